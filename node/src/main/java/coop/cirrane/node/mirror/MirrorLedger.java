package coop.cirrane.node.mirror;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.LedgerAccess;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.runtime.ForkReport;
import coop.cirrane.node.runtime.ListenerList;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.runtime.StartupChecks;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ledger that grows by final blocks from untrusted sources. Unlike an audit, it has readers, so a
 * block's signatures are checked before its commit. One thread appends, and any thread reads.
 */
public final class MirrorLedger implements LedgerAccess, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorLedger.class);

  private final Resources resources = new Resources();
  private final ListenerList listeners = new ListenerList();

  /** Fair, so that a read of the state waits for one block at most. */
  private final ReentrantLock stateLock = new ReentrantLock(true);

  private final Condition newHead = stateLock.newCondition();

  private final Genesis genesis;
  private final SignatureScheme scheme;
  private final DataDirectory directory;
  private final LedgerStorage storage;
  private final ExecutorService signatureThreads;

  /** The head that proved the last block, which is stored only with the block at its height. */
  private volatile @Nullable Head provingHead;

  /** A final segment, with the running signature check of each block. */
  public record CheckedSegment(ChainSegment segment, List<CompletableFuture<Boolean>> checks) {}

  /** {@code onFailure} must stop the mirror. */
  public MirrorLedger(
      Path dataDirectory, Genesis genesis, SignatureScheme scheme, Consumer<Throwable> onFailure)
      throws IOException {
    this.genesis = genesis;
    this.scheme = scheme;
    try {
      directory = resources.add(DataDirectory.lock(dataDirectory));
      checkArgument(
          !Files.exists(directory.getJournalFile()),
          "%s is the data directory of a node; a mirror needs its own",
          dataDirectory);
      StartupChecks.checkNoFork(directory);
      StartupChecks.checkGenesis(directory, genesis, scheme);
      storage =
          resources.add(
              LedgerStorage.openForMirror(directory.getRoot(), genesis, scheme, onFailure::accept));
      checkArgument(
          storage.getArchive().getFirstHeldIndex() == 0,
          "%s lacks old blocks, as a pruned or backfilling node does; a mirror needs all",
          dataDirectory);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
    signatureThreads =
        Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().name("mirror-verify-", 0).daemon().factory());
    resources.add(
        () -> {
          signatureThreads.shutdownNow();
          signatureThreads.close();
        });
  }

  public void addListener(ReplicaListener listener) {
    listeners.add(listener);
  }

  /** Starts to check the signatures in a segment of the current epoch. Thread-safe. */
  public CheckedSegment startChecks(ChainSegment segment, Epoch epoch) {
    return new CheckedSegment(
        segment,
        segment.blocks().stream()
            .map(
                block ->
                    CompletableFuture.supplyAsync(
                        () -> hasValidSignatures(epoch, block), signatureThreads))
            .toList());
  }

  private boolean hasValidSignatures(Epoch epoch, Block block) {
    try {
      return ledger().verifySignatures(epoch, block);
    } catch (IllegalArgumentException _) {
      return false; // The execution names what is malformed.
    }
  }

  /**
   * Appends the blocks after the tip, whose finality the caller has verified. Throws {@link
   * ForkException} if they have another parent, and {@link VerificationException} if one is
   * invalid.
   */
  public void appendSegment(CheckedSegment checked, String sourceName) throws IOException {
    ChainSegment segment = checked.segment();
    LedgerState tip = ledger().getFinalizedState();
    if (tip.height() > 0
        && !segment.blocks().getFirst().header().parentHash().equals(tip.blockHash())) {
      throw reportFork(tip.height(), segment.head(), sourceName);
    }
    for (int index = 0; index < segment.blocks().size(); index++) {
      Block block = segment.blocks().get(index);
      appendBlock(block, segment.findHead(block), checked.checks().get(index).join());
      provingHead = segment.head();
    }
  }

  private void appendBlock(Block block, Optional<Head> head, boolean hasValidSignatures) {
    long height = block.header().height();
    stateLock.lock();
    try {
      ExecutedBlock executed = ledger().execute(ledger().getFinalizedState(), block);
      check(hasValidSignatures, "the final block %s holds an invalid signature", height);
      check(
          head.isPresent() || !block.header().closesEpoch(),
          "the final block %s closes its epoch without a head",
          height);
      ledger().commit(executed, head);
      if (block.header().closesEpoch()) {
        listeners.onEpochStarted(executed.state().epoch());
      }
      listeners.onCommitted(executed, head);
      if (head.isPresent()) {
        newHead.signalAll();
      }
    } catch (InvalidBlockException e) {
      throw new VerificationException(
          "the final block " + height + " is invalid: " + e.getMessage());
    } finally {
      stateLock.unlock();
    }
  }

  /**
   * Compares a verified head with this chain, and returns false if this chain is too short for
   * that. Throws {@link ForkException} if they conflict. Requires that the heads which closed its
   * earlier epochs have been compared. Thread-safe.
   */
  public boolean compareHead(Head head, String sourceName) throws IOException {
    BlockHeader header = head.header();
    long height =
        ledger()
            .findClosingHead(header.epoch())
            .map(closing -> Math.min(closing.header().height(), header.height()))
            .orElse(header.height());
    if (height > getHeadHeight()) {
      return false;
    }
    Optional<Digest> ownHash = findChainHash(header.epoch(), height);
    if (ownHash.isPresent() && !ownHash.get().equals(header.computeChainHash())) {
      throw reportFork(height, head, sourceName);
    }
    return true;
  }

  /** Returns empty if the block is unreadable. The source's next head is then compared instead. */
  private Optional<Digest> findChainHash(long epochNumber, long height) {
    return ledger()
        .findClosingHead(epochNumber)
        .or(ledger()::findLatestHead)
        .filter(own -> own.header().height() == height)
        .map(own -> own.header().computeChainHash())
        .or(() -> storage.getStore().findIntactBlock(height).map(Block::hash));
  }

  private synchronized ForkException reportFork(long height, Head other, String sourceName)
      throws IOException {
    Head own =
        ledger()
            .readChain(height, 0)
            .map(ChainSegment::head)
            .or(() -> Optional.ofNullable(provingHead))
            .or(ledger()::findLatestHead)
            .orElseThrow();
    byte[] report =
        Json.toBytes(
            ForkReport.create(
                EpochCertificate.fromStoredHead(ledger(), own),
                EpochCertificate.fromStoredHead(ledger(), other),
                ledger().getVoteArchive()));
    // The log keeps the certificates even if the disk is full.
    LOG.error("conflicting finalizations: {}", new String(report, StandardCharsets.UTF_8));
    DurableFiles.replace(directory.getForkFile(), report);
    return new ForkException(
        "two blocks are final at height %d: the mirrored one, and one of %s; both finalizations are in %s"
            .formatted(height, sourceName, directory.getForkFile()));
  }

  /** Reads the finalized state between two blocks. */
  public <T> T readState(Function<LedgerState, T> read) {
    stateLock.lock();
    try {
      return read.apply(ledger().getFinalizedState());
    } finally {
      stateLock.unlock();
    }
  }

  public long getHeadHeight() {
    return ledger().findLatestHead().map(head -> head.header().height()).orElse(0L);
  }

  /** Returns whether a stored head reaches {@code height} within {@code timeout}. */
  public boolean awaitHeight(long height, Duration timeout) throws InterruptedException {
    if (getHeadHeight() >= height) {
      return true;
    }
    stateLock.lock();
    try {
      for (long remainingNs = timeout.toNanos(); getHeadHeight() < height && remainingNs > 0; ) {
        remainingNs = newHead.awaitNanos(remainingNs);
      }
      return getHeadHeight() >= height;
    } finally {
      stateLock.unlock();
    }
  }

  public LedgerStorage getStorage() {
    return storage;
  }

  @Override
  public Genesis genesis() {
    return genesis;
  }

  @Override
  public SignatureScheme scheme() {
    return scheme;
  }

  @Override
  public Ledger ledger() {
    return storage.getLedger();
  }

  @Override
  public LedgerArchive archive() {
    return storage.getArchive();
  }

  @Override
  public BiFunction<Digest, Long, Optional<Receipt>> fetchReceiptFromPeers() {
    return (_, _) -> Optional.empty();
  }

  @Override
  public void close() {
    resources.close();
  }
}
