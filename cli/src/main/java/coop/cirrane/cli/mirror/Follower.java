package coop.cirrane.cli.mirror;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.node.mirror.MirrorLedger;
import coop.cirrane.node.objectstore.ArchiveWaits;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Extends a mirror's ledger. One thread fetches segments and starts their signature checks, a few
 * segments ahead of the thread that executes them.
 */
final class Follower implements AutoCloseable {
  private static final int MAX_QUEUED_SEGMENT_COUNT = 3;
  private static final long POLL_INTERVAL_MS = 200;

  private final MirrorLedger ledger;
  private final Sources sources;
  private final BlockingQueue<Work> queue = new ArrayBlockingQueue<>(MAX_QUEUED_SEGMENT_COUNT);
  private final Thread fetchThread;
  private final Thread executionThread;
  private final Thread comparisonThread;
  private volatile boolean isClosed;

  private record Work(MirrorLedger.CheckedSegment segment, Source source) {}

  private interface Loop {
    void run() throws IOException, InterruptedException;
  }

  Follower(MirrorLedger ledger, Sources sources, Consumer<Throwable> onFailure) {
    this.ledger = ledger;
    this.sources = sources;
    executionThread = startThread("mirror-execute", this::executeSegments, onFailure);
    comparisonThread = startThread("mirror-compare", this::compareHeads, onFailure);
    fetchThread = startThread("mirror-fetch", this::fetchSegments, onFailure);
  }

  private static Thread startThread(String name, Loop loop, Consumer<Throwable> onFailure) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            () ->
                ArchiveWaits.runWithWaits(
                    () -> {
                      try {
                        loop.run();
                      } catch (InterruptedException _) {
                        // The mirror is closing.
                      } catch (IOException | RuntimeException | Error e) {
                        onFailure.accept(e);
                      }
                    }));
  }

  private void fetchSegments() throws InterruptedException {
    long height = ledger.readState(LedgerState::height);
    Epoch epoch = getSupportedEpoch();
    while (!isClosed) {
      Optional<Sources.Fetched> fetched = sources.fetchBlocks(height + 1, epoch);
      if (fetched.isPresent()) {
        ChainSegment segment = fetched.get().segment();
        queue.put(new Work(ledger.startChecks(segment, epoch), fetched.get().source()));
        BlockHeader last = segment.blocks().getLast().header();
        height = last.height();
        if (last.closesEpoch()) {
          // Only the execution yields the keys of the next epoch.
          var _ = ledger.awaitHeight(height, Duration.ofNanos(Long.MAX_VALUE));
          epoch = getSupportedEpoch();
        }
      }
    }
  }

  private Epoch getSupportedEpoch() {
    Epoch epoch = ledger.readState(LedgerState::epoch);
    if (!ledger.readState(LedgerState::isSupported)) {
      throw new UnsupportedRulesException(epoch.number(), epoch.rulesVersion());
    }
    return epoch;
  }

  private void executeSegments() throws IOException, InterruptedException {
    while (!isClosed) {
      if (ledger.getStorage().awaitsArchiveTier()) {
        Thread.sleep(POLL_INTERVAL_MS);
        continue;
      }
      Work work = queue.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      if (work != null) {
        ledger.appendSegment(work.segment(), work.source().getUrl().toString());
      }
    }
  }

  /** It has its own thread, because a source can show a head whose block is slow to read. */
  private void compareHeads() throws IOException, InterruptedException {
    while (!isClosed) {
      for (Source source : sources.getAll()) {
        source.compareHeads(ledger);
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /** A thread that reads files is not interrupted, because that would close them. */
  @Override
  public void close() {
    isClosed = true;
    fetchThread.interrupt();
    Uninterruptibles.joinUninterruptibly(fetchThread);
    Uninterruptibles.joinUninterruptibly(executionThread);
    Uninterruptibles.joinUninterruptibly(comparisonThread);
  }
}
