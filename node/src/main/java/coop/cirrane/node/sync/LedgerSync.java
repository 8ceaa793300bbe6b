package coop.cirrane.node.sync;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.node.rpc.PendingRequests;
import coop.cirrane.node.runtime.BackgroundBudget;
import coop.cirrane.node.transport.PeerTransport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches and serves checkpoints, and backfills history. See docs/internals/fast-sync.md. */
public final class LedgerSync implements AutoCloseable {
  /** The peer transport's channel for {@link #onFrame}. */
  public static final int CHANNEL = 1;

  private static final Logger LOG = LoggerFactory.getLogger(LedgerSync.class);

  /** A node whose last block is younger starts without asking its peers. */
  private static final Duration RECENT_STATE_AGE = Duration.ofSeconds(20);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration JOINING_PROBE_TIMEOUT = Duration.ofSeconds(15);

  /** TCP, TLS, the hellos, a late answer and a timely one take a round trip each. */
  private static final Duration MAX_JOINING_PROBE_TIME =
      Duration.ofMillis(5 * Tuning.MAX_ROUND_TRIP_MS);

  private final StateMachine ledger;
  private final Settings settings;
  private final SyncClient client;
  private final SyncServer server;
  private final PeerChooser peers;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private @Nullable Thread backfillThread;

  /**
   * The thresholds of fast sync.
   *
   * @param maxReplayCost the lag, in entries, above which a checkpoint is faster than the blocks
   */
  public record Settings(long maxReplayCost, Duration requestTimeout) {
    public static final Settings DEFAULT = new Settings(200_000, Duration.ofSeconds(4));

    /** For a disk that cannot hold the history: only a backfill waits for free space. */
    public static final Settings SHORT_REPLAY = new Settings(2_000, DEFAULT.requestTimeout);
  }

  /** Builds Merkle consistency proofs, like {@code LedgerArchive.proveConsistency}. */
  @FunctionalInterface
  public interface ConsistencyProver {
    List<Digest> proveConsistency(long oldSize, long newSize);
  }

  /** {@code sendRequest} and {@code sendResponse} send a frame to one peer, from any thread. */
  public LedgerSync(
      StateMachine ledger,
      LedgerStore store,
      ConsistencyProver prover,
      String nodeId,
      List<String> bootstrapPeerIds,
      Settings settings,
      BiConsumer<String, Encodable> sendRequest,
      BiConsumer<String, Encodable> sendResponse) {
    this.ledger = ledger;
    this.settings = settings;
    client = new SyncClient(sendRequest, new PendingRequests<>(settings.requestTimeout));
    server = new SyncServer(store, prover, sendResponse);
    peers = new PeerChooser(ledger, nodeId, bootstrapPeerIds);
  }

  public void registerChannel(PeerTransport transport) {
    transport.registerChannel(
        CHANNEL, new PeerTransport.DecodingHandler<>(SyncMessage::read, this::onFrame));
    transport.registerResponseChannel(
        CHANNEL, new PeerTransport.DecodingHandler<>(SyncMessage::read, this::onUnverifiedFrame));
  }

  /** Handles a frame of {@link #CHANNEL} without blocking. */
  void onFrame(String peerId, SyncMessage message) {
    switch (message.body()) {
      case SyncMessage.Request request ->
          server.submitRequest(peerId, message.requestId(), request);
      case SyncMessage.Response response ->
          client.requests().completeRequest(peerId, message.requestId(), response);
    }
  }

  /** Like {@link #onFrame}, for a sender without a known key, which is not served. */
  private void onUnverifiedFrame(String peerId, SyncMessage message) {
    if (message.body() instanceof SyncMessage.Response response) {
      client.requests().completeRequest(peerId, message.requestId(), response);
    }
  }

  /**
   * Moves the ledger to a peer's checkpoint if it is far behind, and returns whether it did. It
   * blocks, and must be called before anything else uses the ledger.
   *
   * @param isJoining whether the node is wiped or joins through a bootstrap peer, so that it is
   *     worth waiting longer for the first answer
   * @param hasOpenSocket whether a peer may yet answer, which prolongs that wait
   */
  public boolean fetchCheckpointAtStart(boolean isJoining, BooleanSupplier hasOpenSocket) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long stateAgeMs = System.currentTimeMillis() - ledger.getFinalizedState().timestampMs();
    return stateAgeMs > RECENT_STATE_AGE.toMillis()
        && fetchCheckpointIfBehind(
            isJoining ? JOINING_PROBE_TIMEOUT : PROBE_TIMEOUT,
            () ->
                isJoining
                    && hasOpenSocket.getAsBoolean()
                    && stopwatch.elapsed().compareTo(MAX_JOINING_PROBE_TIME) < 0);
  }

  /**
   * Like {@link #fetchCheckpointAtStart}, for a ledger that is before the epoch of {@code trusted}.
   * Catch-up would trust retired keys there, so this blocks until a peer delivers a checkpoint.
   */
  public boolean fetchTrustedCheckpoint(TrustedHead trusted) {
    if (ledger.getFinalizedState().epoch().number() >= trusted.getEpochNumber()) {
      return false;
    }
    var fetcher = new CheckpointFetcher(ledger, client, peers, Long.MIN_VALUE, trusted);
    while (!fetcher.fetchIfBehind(JOINING_PROBE_TIMEOUT, () -> false)) {
      LOG.warn(
          "this node waits for a checkpoint of epoch {} or later, which trusted_head_file requires",
          trusted.getEpochNumber());
      checkState(
          !Uninterruptibles.awaitUninterruptibly(stopSignal, PROBE_TIMEOUT),
          "the node has stopped before the epoch of its trusted head");
    }
    return true;
  }

  @VisibleForTesting
  boolean fetchCheckpointIfBehind(Duration probeTimeout) {
    return fetchCheckpointIfBehind(probeTimeout, () -> false);
  }

  boolean fetchCheckpointIfBehind(Duration probeTimeout, BooleanSupplier isAnswerExpected) {
    return new CheckpointFetcher(ledger, client, peers, settings.maxReplayCost, TrustedHead.GENESIS)
        .fetchIfBehind(probeTimeout, isAnswerExpected);
  }

  /** Starts or resumes the backfill of the blocks that a checkpoint skipped, if there are any. */
  public void startBackfill(
      BiConsumer<ExecutedBlock, Optional<Head>> storeBlock,
      BackgroundBudget budget,
      BooleanSupplier isDiskSpaceLow,
      MeterRegistry registry,
      Consumer<Throwable> onFailure) {
    Optional<HistoryBackfill> backfill = HistoryBackfill.open(ledger, storeBlock);
    Gauge.builder(
            "cirrane.sync.missing.blocks",
            () -> backfill.map(open -> open.getEndHeight() - open.getHeight()).orElse(0L))
        .description("Blocks that a checkpoint skipped and that are not backfilled yet")
        .register(registry);
    if (backfill.isPresent()) {
      backfillThread =
          Thread.ofPlatform()
              .name("sync-backfill")
              .daemon()
              .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
              .start(
                  new BackfillTask(
                      backfill.get(), client, peers, budget, isDiskSpaceLow, stopSignal));
    }
  }

  @Override
  public void close() {
    stopSignal.countDown();
    client.requests().close();
    if (backfillThread != null) {
      Uninterruptibles.joinUninterruptibly(backfillThread);
    }
    server.close();
  }
}
