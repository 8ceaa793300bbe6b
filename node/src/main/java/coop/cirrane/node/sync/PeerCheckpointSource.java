package coop.cirrane.node.sync;

import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointSource;
import coop.cirrane.ledger.checkpoint.RowRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches one peer's checkpoint, with the help of other peers. */
final class PeerCheckpointSource implements CheckpointSource {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCheckpointSource.class);

  private final SyncClient client;
  private final RowPeers peers;
  private final long height;
  private final RateLimiter logLimiter = RateLimiter.create(0.5);
  private long rowCount;
  private long byteCount;

  PeerCheckpointSource(SyncClient client, RowPeers peers, long height) {
    this.client = client;
    this.peers = peers;
    this.height = height;
  }

  long getByteCount() {
    return byteCount;
  }

  @Override
  public List<EpochTransition> fetchTransitions(long fromEpoch) throws CheckpointException {
    return client
        .sendRequest(
            peers.offeringPeerId,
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
    BiPredicate<RowRequest, byte[]> acceptAndCount =
        (request, value) -> {
          boolean isAccepted = acceptRow.test(request, value);
          if (isAccepted) {
            countRow(value);
          }
          return isAccepted;
        };
    new RowTransfer(peers, this::sendRequest, requests, isOrdered, acceptAndCount).fetchRows();
  }

  /**
   * A server pauses for three times the duration of a costly response, which can outlast the next
   * request's timeout. Losing the offering peer ends the import, so it is asked twice once rows
   * have arrived.
   */
  private CompletableFuture<Optional<SyncMessage.Rows>> sendRequest(
      String peerId, List<RowRequest> requests) {
    Supplier<CompletableFuture<Optional<SyncMessage.Rows>>> send =
        () ->
            client.sendRequest(
                peerId, new SyncMessage.RowsRequest(height, requests), SyncMessage.Rows.class);
    boolean allowsRetry = peers.isOffering(peerId) && rowCount > 0;
    return send.get()
        .thenCompose(
            rows ->
                rows.isEmpty() && allowsRetry
                    ? send.get()
                    : CompletableFuture.completedFuture(rows));
  }

  private void countRow(byte[] value) {
    rowCount++;
    byteCount += value.length;
    if (logLimiter.tryAcquire()) {
      LOG.info(
          "checkpoint at height {}: verified {} rows, {} MB, from {} peers",
          height,
          rowCount,
          byteCount >> 20,
          peers.listActiveIds().size());
    }
  }
}
