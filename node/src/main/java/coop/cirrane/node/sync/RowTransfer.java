package coop.cirrane.node.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Queues;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.node.transport.PeerTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one list of rows. Each peer gets its next request as soon as it has answered, and a peer
 * without work repeats another's overdue request, so no peer waits for a slower one. See
 * journal/checkpoint-from-many-peers.md.
 */
final class RowTransfer {
  /** A peer may see this node as a guest. The rest of the frame is for the message's header. */
  private static final int MAX_REQUEST_BYTES = PeerTransport.MAX_GUEST_PAYLOAD_BYTES - 64;

  /** Ordered rows that await earlier ones. The requests in flight can exceed this. */
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  /** After this many helpers have lacked a row, only the offering peer is asked for it. */
  private static final int MAX_MISS_COUNT = 3;

  /** The rows of a request until the size of a row is known. */
  private static final int FIRST_ROW_COUNT = 16;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(125);

  private static final class Row {
    final RowRequest request;
    boolean isAccepted;

    /** A value that is not verified yet, and its sender. */
    byte @Nullable [] value;

    String senderId = "";
    int callCount;
    long requestedNs;
    int missCount;
    String lastMissingPeerId = "";

    Row(RowRequest request) {
      this.request = request;
    }

    boolean isNeeded() {
      return !isAccepted && value == null;
    }
  }

  private record Response(String peerId, List<Row> rows, List<byte[]> values, Duration delay) {}

  private final RowPeers peers;
  private final BiFunction<String, List<RowRequest>, CompletableFuture<Optional<SyncMessage.Rows>>>
      send;
  private final List<Row> rows;
  private final boolean isOrdered;
  private final BiPredicate<RowRequest, byte[]> acceptRow;
  private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
  private final Set<String> busyPeerIds = new HashSet<>();

  /** All rows before this index are accepted. */
  private int firstIndex;

  private long bufferedByteCount;
  private long receivedRowCount;
  private long receivedByteCount;

  RowTransfer(
      RowPeers peers,
      BiFunction<String, List<RowRequest>, CompletableFuture<Optional<SyncMessage.Rows>>> send,
      List<RowRequest> requests,
      boolean isOrdered,
      BiPredicate<RowRequest, byte[]> acceptRow) {
    this.peers = peers;
    this.send = send;
    rows = requests.stream().map(Row::new).toList();
    this.isOrdered = isOrdered;
    this.acceptRow = acceptRow;
  }

  void fetchRows() throws CheckpointException {
    while (firstIndex < rows.size()) {
      sendRequests();
      Response response = pollResponse();
      if (response != null) {
        List<Row> received = readResponse(response);
        // Peers work while this node verifies.
        sendRequests();
        verifyRows(received);
      }
    }
  }

  private @Nullable Response pollResponse() {
    List<Response> polled = new ArrayList<>();
    Queues.drainUninterruptibly(responses, polled, 1, POLL_INTERVAL);
    return polled.isEmpty() ? null : polled.getFirst();
  }

  private void sendRequests() {
    for (String peerId : peers.listActiveIds()) {
      List<Row> share = busyPeerIds.contains(peerId) ? List.of() : selectRows(peerId);
      if (!share.isEmpty()) {
        busyPeerIds.add(peerId);
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (Row row : share) {
          row.callCount++;
          row.requestedNs = System.nanoTime();
        }
        var _ =
            send.apply(peerId, List.copyOf(Lists.transform(share, row -> row.request)))
                .thenAccept(
                    answer ->
                        responses.add(
                            new Response(
                                peerId,
                                share,
                                answer.map(SyncMessage.Rows::values).orElse(List.of()),
                                stopwatch.elapsed())));
      }
    }
  }

  /** Prefers the rows that no other peer may have, then unrequested ones, then overdue ones. */
  private List<Row> selectRows(String peerId) {
    boolean isOffering = peers.isOffering(peerId);
    Predicate<Row> mayHold =
        row ->
            isOffering || (row.missCount < MAX_MISS_COUNT && !row.lastMissingPeerId.equals(peerId));
    long overdueNs = System.nanoTime() - peers.getOverdueDelay().toNanos();
    List<Row> share =
        isOffering
            ? listRows(row -> row.callCount == 0 && row.missCount >= MAX_MISS_COUNT)
            : List.of();
    if (share.isEmpty()) {
      share = listRows(mayHold.and(row -> row.callCount == 0));
    }
    return share.isEmpty() ? listRows(mayHold.and(row -> row.requestedNs - overdueNs < 0)) : share;
  }

  /** Returns the first needed rows that fit one request and about one response. */
  private List<Row> listRows(Predicate<Row> isSelected) {
    long maxCount =
        receivedByteCount == 0
            ? FIRST_ROW_COUNT
            : Math.clamp(
                SyncMessage.RESPONSE_BYTES * receivedRowCount / receivedByteCount,
                1,
                SyncMessage.MAX_ROW_COUNT);
    List<Row> share = new ArrayList<>();
    int requestByteCount = 0;
    for (Row row : rows.subList(firstIndex, rows.size())) {
      // A full buffer leaves only the rows that would empty it.
      if (share.size() == maxCount || (row.value != null && isBufferFull())) {
        break;
      }
      if (row.isNeeded() && isSelected.test(row)) {
        requestByteCount += row.request.encode().length;
        if (requestByteCount > MAX_REQUEST_BYTES) {
          break;
        }
        share.add(row);
      }
    }
    return share;
  }

  private boolean isBufferFull() {
    return bufferedByteCount >= MAX_BUFFERED_BYTES;
  }

  /** Buffers the values that are still needed, and returns their rows. */
  private List<Row> readResponse(Response response) throws CheckpointException {
    String peerId = response.peerId();
    busyPeerIds.remove(peerId);
    response.rows().forEach(row -> row.callCount--);
    List<byte[]> values = response.values();
    long byteCount = values.stream().mapToLong(value -> value.length).sum();
    peers.onResponse(response.delay(), byteCount);
    // A short response is a failure, or a peer could serve one row per request.
    if (values.size() > response.rows().size()
        || (values.size() < response.rows().size() && byteCount < SyncMessage.RESPONSE_BYTES)) {
      peers.dropPeer(peerId, "it sent no complete response in time");
      return List.of();
    }
    if (byteCount == 0) {
      peers.moveToEnd(peerId);
    }
    List<Row> received = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      Row row = response.rows().get(index);
      byte[] value = values.get(index);
      if (value.length == 0 && !peers.isOffering(peerId)) {
        row.missCount++;
        row.lastMissingPeerId = peerId;
      } else if (row.isNeeded()) {
        row.value = value;
        row.senderId = peerId;
        bufferedByteCount += value.length;
        received.add(row);
      }
    }
    return received;
  }

  private void verifyRows(List<Row> received) throws CheckpointException {
    if (!isOrdered) {
      for (Row row : received) {
        verifyRow(row);
      }
    }
    while (firstIndex < rows.size() && verifyRow(rows.get(firstIndex))) {
      firstIndex++;
    }
  }

  /** Returns whether the row is accepted. A false value discards its sender's other ones. */
  private boolean verifyRow(Row row) throws CheckpointException {
    if (row.value != null) {
      byte[] value = takeValue(row);
      row.isAccepted = acceptRow.test(row.request, value);
      if (row.isAccepted) {
        receivedRowCount++;
        receivedByteCount += value.length;
      } else {
        peers.dropPeer(
            row.senderId, value.length == 0 ? "it lacks a row" : "it served a false row");
        rows.stream()
            .filter(other -> other.value != null && other.senderId.equals(row.senderId))
            .forEach(this::takeValue);
      }
    }
    return row.isAccepted;
  }

  @CanIgnoreReturnValue
  private byte[] takeValue(Row row) {
    byte[] value = requireNonNull(row.value);
    row.value = null;
    bufferedByteCount -= value.length;
    return value;
  }
}
