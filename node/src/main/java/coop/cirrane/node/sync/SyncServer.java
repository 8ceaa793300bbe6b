package coop.cirrane.node.sync;

import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.checkpoint.CheckpointExport;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.node.objectstore.ArchiveWaits;
import coop.cirrane.node.rpc.RequestQueue;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Answers sync requests on one background thread, at a limited rate. */
final class SyncServer implements AutoCloseable {

  private static final int BYTES_PER_SECOND = 16 << 20;

  /** Charges the CPU time of a response, so that the thread uses a quarter of a core at most. */
  private static final long WORK_NS_PER_BYTE = Math.ceilDiv(250_000_000, BYTES_PER_SECOND);

  /** A stored header lacks its body hash, so reading it costs as much as reading the body. */
  private static final int MAX_HEADER_SCAN_BYTES = 8 << 20;

  private static final int MAX_EXPORT_COUNT = 4;
  private static final Duration EXPORT_REUSE_TIME = Duration.ofSeconds(5);
  private static final Duration EXPORT_IDLE_TIMEOUT = Duration.ofMinutes(1);

  /** An export keeps the store from freeing replaced rows, so no peer may hold one forever. */
  private static final Duration MAX_EXPORT_AGE = Duration.ofHours(1);

  private final LedgerStore store;
  private final LedgerSync.ConsistencyProver prover;
  private final BiConsumer<String, Encodable> send;

  private final RateLimiter rateLimiter = RateLimiter.create(BYTES_PER_SECOND);
  private final NavigableMap<Long, OpenExport> exportsByHeight = new TreeMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          ArchiveWaits.allowWaits(Thread.ofPlatform().name("sync-server").daemon().factory()));

  private final RequestQueue requests = new RequestQueue(thread);

  private static final class OpenExport {
    final CheckpointExport export;
    final long openTimeNs = System.nanoTime();
    long useTimeNs = openTimeNs;

    OpenExport(CheckpointExport export) {
      this.export = export;
    }
  }

  SyncServer(
      LedgerStore store, LedgerSync.ConsistencyProver prover, BiConsumer<String, Encodable> send) {
    this.store = store;
    this.prover = prover;
    this.send = send;
    thread.scheduleWithFixedDelay(this::closeUnusedExports, 10, 10, TimeUnit.SECONDS);
  }

  void submitRequest(String peerId, long requestId, SyncMessage.Request request) {
    requests.submitRequest(peerId, () -> serveRequest(peerId, requestId, request));
  }

  private void serveRequest(String peerId, long requestId, SyncMessage.Request request) {
    // On a busy core, the elapsed time is mostly the wait for that core.
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startTimeNs = threads.getCurrentThreadCpuTime();
    byte[] frame = new SyncMessage(requestId, createResponse(request)).encode();
    long workCost = (threads.getCurrentThreadCpuTime() - startTimeNs) / WORK_NS_PER_BYTE;
    rateLimiter.acquire(Math.clamp(workCost, frame.length, Integer.MAX_VALUE));
    send.accept(peerId, writer -> writer.writeFixed(frame));
  }

  private SyncMessage.Response createResponse(SyncMessage.Request request) {
    return switch (request) {
      case SyncMessage.StatusRequest(long height) -> createStatus(height);
      case SyncMessage.OfferRequest() ->
          new SyncMessage.Offer(openExport().map(open -> open.export.getOffer()));
      case SyncMessage.TransitionsRequest(long fromEpoch) -> readTransitions(fromEpoch);
      case SyncMessage.RowsRequest(long height, List<RowRequest> rows) -> readRows(height, rows);
      case SyncMessage.ConsistencyRequest(long oldSize, long newSize) ->
          new SyncMessage.Consistency(findConsistencyPath(oldSize, newSize));
      case SyncMessage.ChainRequest(long fromHeight) ->
          new SyncMessage.Chain(store.readChain(fromHeight, SyncMessage.RESPONSE_BYTES));
      case SyncMessage.HeadersRequest(long lastHeight, int count) -> readHeaders(lastHeight, count);
    };
  }

  private SyncMessage.Headers readHeaders(long lastHeight, int count) {
    List<BlockHeader> headers = new ArrayList<>();
    long byteCount = 0;
    while (headers.size() < count && byteCount < MAX_HEADER_SCAN_BYTES) {
      Optional<Block> block = store.findIntactBlock(lastHeight - headers.size());
      if (block.isEmpty()) {
        break;
      }
      headers.add(block.get().header());
      byteCount += block.get().getBodyByteCount();
    }
    return new SyncMessage.Headers(headers);
  }

  private Optional<List<Digest>> findConsistencyPath(long oldSize, long newSize) {
    if (oldSize < 1
        || oldSize > newSize
        || newSize > store.findLatestHead().map(head -> head.header().ledgerSize()).orElse(0L)) {
      return Optional.empty();
    }
    try {
      return Optional.of(prover.proveConsistency(oldSize, newSize));
    } catch (HistoryUnavailableException e) {
      return Optional.empty();
    }
  }

  private SyncMessage.Status createStatus(long peerHeight) {
    return store
        .findLatestHead()
        .map(
            head ->
                new SyncMessage.Status(
                    head.header().height(),
                    head.header().ledgerSize(),
                    store.findIntactBlock(peerHeight + 1).isPresent()))
        .orElseGet(() -> new SyncMessage.Status(0, 0, false));
  }

  private Optional<OpenExport> openExport() {
    boolean isNewestRecent =
        !exportsByHeight.isEmpty()
            && !hasElapsed(exportsByHeight.lastEntry().getValue().openTimeNs, EXPORT_REUSE_TIME);
    if (!isNewestRecent && exportsByHeight.size() < MAX_EXPORT_COUNT) {
      CheckpointExport.open(store)
          .map(export -> exportsByHeight.put(export.getOffer().height(), new OpenExport(export)))
          .ifPresent(replaced -> replaced.export.close());
    }
    Optional<OpenExport> newest =
        Optional.ofNullable(exportsByHeight.lastEntry()).map(Map.Entry::getValue);
    newest.ifPresent(open -> open.useTimeNs = System.nanoTime());
    return newest;
  }

  private SyncMessage.Transitions readTransitions(long fromEpoch) {
    List<EpochTransition> transitions = new ArrayList<>();
    int byteCount = 0;
    while (transitions.size() < SyncMessage.MAX_TRANSITION_COUNT
        && byteCount < SyncMessage.RESPONSE_BYTES) {
      Optional<EpochTransition> transition = store.findTransition(fromEpoch + transitions.size());
      if (transition.isEmpty()) {
        break;
      }
      transitions.add(transition.get());
      byteCount += transition.get().encode().length;
    }
    return new SyncMessage.Transitions(transitions);
  }

  private SyncMessage.Rows readRows(long height, List<RowRequest> requests) {
    OpenExport open = exportsByHeight.get(height);
    if (open != null) {
      open.useTimeNs = System.nanoTime();
    }
    Function<RowRequest, Optional<byte[]>> findRow =
        open == null ? CheckpointExport.createCurrentReader(store) : open.export.createReader();
    Set<ByteBuffer> keys = new HashSet<>();
    List<byte[]> values = new ArrayList<>();
    for (int byteCount = 0;
        values.size() < requests.size() && byteCount < SyncMessage.RESPONSE_BYTES; ) {
      // A large row with a wrong hash adds nothing to the response, so it is read only once.
      values.add(
          Optional.of(requests.get(values.size()))
              .filter(request -> keys.add(ByteBuffer.wrap(request.key())))
              .flatMap(findRow)
              .orElse(new byte[0]));
      byteCount += values.getLast().length;
    }
    return new SyncMessage.Rows(values);
  }

  private void closeUnusedExports() {
    closeExports(
        open ->
            hasElapsed(open.useTimeNs, EXPORT_IDLE_TIMEOUT)
                || hasElapsed(open.openTimeNs, MAX_EXPORT_AGE));
  }

  private void closeExports(Predicate<OpenExport> isObsolete) {
    for (OpenExport open : exportsByHeight.values().stream().filter(isObsolete).toList()) {
      exportsByHeight.remove(open.export.getOffer().height());
      open.export.close();
    }
  }

  private static boolean hasElapsed(long startTimeNs, Duration interval) {
    return System.nanoTime() - startTimeNs >= interval.toNanos();
  }

  @Override
  public void close() {
    thread.close();
    closeExports(_ -> true);
  }
}
