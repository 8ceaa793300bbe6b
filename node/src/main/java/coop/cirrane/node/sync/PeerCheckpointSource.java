package coop.cirrane.node.sync;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointSource;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.node.transport.PeerTransport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches one peer's checkpoint. Other peers serve in parallel the rows that have not changed in
 * their own state since; the offering peer serves the rest.
 */
final class PeerCheckpointSource implements CheckpointSource {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCheckpointSource.class);

  /** A peer may see this node as a guest. The rest of the frame is for the message's header. */
  private static final int MAX_REQUEST_BYTES = PeerTransport.MAX_GUEST_PAYLOAD_BYTES - 64;

  private final SyncClient client;
  private final String offeringPeerId;
  private final long height;
  private final Set<String> peerIds;
  private final RateLimiter logLimiter = RateLimiter.create(0.5);
  private long rowCount;
  private long byteCount;

  private record Call(
      String peerId,
      List<RowRequest> requests,
      CompletableFuture<Optional<SyncMessage.Rows>> response) {
    List<byte[]> awaitValues() {
      return response.join().map(SyncMessage.Rows::values).orElse(List.of());
    }
  }

  /** A peer that fails is removed from {@code peerIds}, which includes {@code offeringPeerId}. */
  PeerCheckpointSource(SyncClient client, String offeringPeerId, long height, Set<String> peerIds) {
    this.client = client;
    this.offeringPeerId = offeringPeerId;
    this.height = height;
    this.peerIds = peerIds;
  }

  long getByteCount() {
    return byteCount;
  }

  @Override
  public List<EpochTransition> fetchTransitions(long fromEpoch) throws CheckpointException {
    return client
        .sendRequest(
            offeringPeerId,
            new SyncMessage.TransitionsRequest(fromEpoch),
            SyncMessage.Transitions.class)
        .join()
        .map(SyncMessage.Transitions::transitions)
        .filter(transitions -> !transitions.isEmpty())
        .orElseThrow(
            () -> new CheckpointException("it did not serve the transition of epoch " + fromEpoch));
  }

  @Override
  public void fetchRows(
      List<RowRequest> requests, boolean isOrdered, BiPredicate<RowRequest, byte[]> acceptRow)
      throws CheckpointException {
    if (isOrdered) {
      fetchInOrder(requests, acceptRow);
    } else {
      fetchInParallel(requests, acceptRow);
    }
  }

  /** Sends the next request before it verifies a response, so that both nodes work at once. */
  private void fetchInOrder(List<RowRequest> requests, BiPredicate<RowRequest, byte[]> acceptRow)
      throws CheckpointException {
    int nextIndex = 0;
    for (Call call = sendRequest(offeringPeerId, requests); call != null; ) {
      Call answered = call;
      nextIndex += answered.awaitValues().size();
      call =
          nextIndex < requests.size()
              ? sendRequest(offeringPeerId, requests.subList(nextIndex, requests.size()))
              : null;
      var _ = readResponse(answered, acceptRow, new ArrayDeque<>());
      logProgress();
    }
  }

  private void fetchInParallel(List<RowRequest> requests, BiPredicate<RowRequest, byte[]> acceptRow)
      throws CheckpointException {
    Deque<RowRequest> sharedQueue = new ArrayDeque<>(requests);
    Deque<RowRequest> offeringPeerQueue = new ArrayDeque<>();

    while (!sharedQueue.isEmpty() || !offeringPeerQueue.isEmpty()) {
      int shareCount = Math.ceilDiv(sharedQueue.size(), peerIds.size());
      List<Call> calls = new ArrayList<>();
      for (String peerId : peerIds) {
        boolean takesOwnQueue = peerId.equals(offeringPeerId) && !offeringPeerQueue.isEmpty();
        List<RowRequest> share =
            takeRequests(
                takesOwnQueue ? offeringPeerQueue : sharedQueue,
                takesOwnQueue ? offeringPeerQueue.size() : shareCount);
        if (!share.isEmpty()) {
          calls.add(sendRequest(peerId, share));
        }
      }
      for (Call call : calls) {
        int answeredCount = readResponse(call, acceptRow, offeringPeerQueue);
        // Only the offering peer may hold the rows that it was asked for.
        Deque<RowRequest> queue =
            call.peerId.equals(offeringPeerId) ? offeringPeerQueue : sharedQueue;
        call.requests
            .subList(answeredCount, call.requests.size())
            .reversed()
            .forEach(queue::addFirst);
      }
      logProgress();
    }
  }

  /**
   * Asks for as many of {@code requests} as fit in one message. A server pauses for three times the
   * duration of a costly response, which can outlast the next request's timeout. Losing the
   * offering peer discards the import, so it is asked twice once rows have arrived.
   */
  private Call sendRequest(String peerId, List<RowRequest> requests) {
    List<RowRequest> share = requests.subList(0, countFittingRequests(requests));
    Supplier<CompletableFuture<Optional<SyncMessage.Rows>>> send =
        () ->
            client.sendRequest(
                peerId, new SyncMessage.RowsRequest(height, share), SyncMessage.Rows.class);
    boolean allowsRetry = peerId.equals(offeringPeerId) && rowCount > 0;
    return new Call(
        peerId,
        share,
        send.get()
            .thenCompose(
                rows ->
                    rows.isEmpty() && allowsRetry
                        ? send.get()
                        : CompletableFuture.completedFuture(rows)));
  }

  private static int countFittingRequests(Iterable<RowRequest> requests) {
    int count = 0;
    int byteCount = 0;
    for (RowRequest request : Iterables.limit(requests, SyncMessage.MAX_ROW_COUNT)) {
      byteCount += request.encode().length;
      if (byteCount > MAX_REQUEST_BYTES) {
        break;
      }
      count++;
    }
    return count;
  }

  private void logProgress() {
    if (logLimiter.tryAcquire()) {
      LOG.info(
          "checkpoint at height {}: verified {} rows, {} MB, from {} peers",
          height,
          rowCount,
          byteCount >> 20,
          peerIds.size());
    }
  }

  private static List<RowRequest> takeRequests(Deque<RowRequest> queue, int count) {
    return Stream.generate(queue::remove)
        .limit(Math.min(count, countFittingRequests(queue)))
        .toList();
  }

  /** Returns how many of the call's first requests are settled. Drops a peer that fails. */
  private int readResponse(
      Call call, BiPredicate<RowRequest, byte[]> acceptRow, Deque<RowRequest> offeringPeerQueue)
      throws CheckpointException {
    List<byte[]> values = call.awaitValues();
    // A short response is a failure, or a peer could serve one row per round.
    if (values.size() > call.requests.size()
        || (values.size() < call.requests.size()
            && values.stream().mapToLong(value -> value.length).sum()
                < SyncMessage.RESPONSE_BYTES)) {
      dropPeer(call.peerId, "it sent no complete response in time");
      return 0;
    }
    for (int index = 0; index < values.size(); index++) {
      byte[] value = values.get(index);
      if (value.length == 0 && !call.peerId.equals(offeringPeerId)) {
        offeringPeerQueue.add(call.requests.get(index));
      } else if (acceptRow.test(call.requests.get(index), value)) {
        rowCount++;
        byteCount += value.length;
      } else {
        dropPeer(call.peerId, value.length == 0 ? "it lacks a row" : "it served a false row");
        return index;
      }
    }
    return values.size();
  }

  private void dropPeer(String peerId, String reason) throws CheckpointException {
    if (peerId.equals(offeringPeerId)) {
      throw new CheckpointException(reason);
    }
    peerIds.remove(peerId);
    LOG.warn("bypassing peer {}: {}", peerId, reason);
  }
}
