package coop.cirrane.node.audit;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.execution.StateMachine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes a chain from the genesis and checks every signature. Execution is sequential; decoding
 * and signature checks run on a pool. A fault throws {@link VerificationException}, possibly from a
 * later call, so that only {@link #awaitChecks} confirms a block. Not thread-safe.
 */
public final class Auditor implements Closeable {

  private final SignatureScheme scheme;
  private final Ledger ledger;
  private final @Nullable ScratchLedgerStore scratchStore;
  private final BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted;
  private final ExecutorService pool =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("audit-", 0).daemon().factory());

  /** A separate pool, so that execution never waits behind queued signature checks. */
  private final ExecutorService decodingPool =
      Executors.newFixedThreadPool(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8),
          Thread.ofPlatform().name("audit-decode-", 0).daemon().factory());

  private final TaskWindow<Boolean> checks = new TaskWindow<>(pool, _ -> {});
  private long ballotCount;
  private long lateBallotCount;
  private long offenseCount;
  private long decisionCount;
  private Report report;

  /** What the audit has confirmed: the chain up to its last head. */
  public record Report(
      long blockCount,
      long ledgerSize,
      Digest ledgerRoot,
      long epoch,
      long decisionCount,
      long ballotCount,
      long lateBallotCount,
      long offenseCount) {}

  private Auditor(
      SignatureScheme scheme,
      Ledger ledger,
      @Nullable ScratchLedgerStore scratchStore,
      BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted) {
    this.scheme = scheme;
    this.ledger = ledger;
    this.scratchStore = scratchStore;
    this.onExecuted = onExecuted;
    report = new Report(0, 0, MerkleHashes.EMPTY_ROOT, 0, 0, 0, 0, 0);
    Snapshot snapshot = ledger.getFinalizedState().epoch().snapshot();
    snapshot.members().forEach(member -> submitCheck(0, () -> member.verifyKey(scheme)));
    snapshot.nodes().forEach(node -> submitCheck(0, () -> node.verifyKeys(scheme)));
  }

  /**
   * Keeps the state in a temporary directory. {@code onExecuted} sees blocks before they are
   * confirmed.
   */
  public static Auditor create(
      Genesis genesis, SignatureScheme scheme, BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted)
      throws IOException {
    ScratchLedgerStore store = new ScratchLedgerStore();
    return new Auditor(scheme, new StateMachine(genesis, scheme, store), store, onExecuted);
  }

  /** Commits to {@code ledger}, which must be empty, and which is invalid after a fault. */
  static Auditor createInto(
      Ledger ledger, SignatureScheme scheme, BiConsumer<ExecutedBlock, ArchivedBlock> onExecuted) {
    return new Auditor(scheme, ledger, null, onExecuted);
  }

  public long getNextHeight() {
    return ledger.getFinalizedState().height() + 1;
  }

  /** Returns the epoch of the next block. */
  public Epoch getEpoch() {
    return ledger.getFinalizedState().epoch();
  }

  public Epoch getEpoch(long number) {
    return ledger.findEpoch(number).orElseThrow();
  }

  /**
   * Adds the blocks of a segment, which must start at {@link #getNextHeight}. The caller must have
   * proved a truncated one.
   */
  public void addSegment(ChainSegment segment) {
    Epoch epoch = getEpoch();
    if (!segment.isTruncated()
        && (!segment.laterHeaders().isEmpty()
            || segment.findHead(segment.blocks().getLast()).isEmpty())) {
      submitCheck(
          0,
          () ->
              check(
                  segment.verify(scheme, epoch),
                  "the blocks from height %s lack a valid finalization",
                  segment.blocks().getFirst().header().height()));
    }
    TaskWindow<Block> decoded =
        new TaskWindow<>(decodingPool, block -> addBlock(block, segment.findHead(block), null));
    for (Block block : segment.blocks()) {
      decoded.submit(block.getBodyByteCount(), () -> decodeBody(block));
    }
    decoded.drain();
  }

  /**
   * Adds the blocks of a directory up to its last head, and also checks what is stored with them.
   */
  public void addDirectory(Path directory) throws IOException {
    addSegments(SegmentSource.of(directory));
  }

  public void addSegments(SegmentSource directory) throws IOException {
    TaskWindow<ArchivedBlock> decoded =
        new TaskWindow<>(
            decodingPool, archived -> addBlock(archived.block(), archived.head(), archived));
    try (SegmentReader reader = new SegmentReader(directory, 1)) {
      for (byte[] payload = reader.readNextFinal();
          payload != null;
          payload = reader.readNextFinal()) {
        byte[] record = payload;
        decoded.submit(4 * record.length, () -> decodeRecord(record));
      }
    }
    decoded.drain();
  }

  private static ArchivedBlock decodeRecord(byte[] payload) {
    ArchivedBlock archived = ByteReader.decode(payload, ArchivedBlock::read);
    decodeBody(archived.block());
    return archived;
  }

  @CanIgnoreReturnValue
  private static Block decodeBody(Block block) {
    if (ArchivedBlock.hasBodyOfParts(block)) {
      var _ = block.getParts();
    } else {
      var _ = block.getBody();
    }
    return block;
  }

  private void addBlock(Block block, Optional<Head> head, @Nullable ArchivedBlock stored) {
    long height = getNextHeight();
    ExecutedBlock executed;
    try {
      executed = ledger.execute(ledger.getFinalizedState(), block);
    } catch (InvalidBlockException e) {
      throw new VerificationException("block " + height + " is invalid: " + e.getMessage());
    }
    check(
        head.isPresent() || !block.header().closesEpoch(),
        "block %s closes its epoch without a head",
        height);
    check(
        head.isEmpty() || head.get().header().computeChainHash().equals(block.hash()),
        "block %s has the finalization of another block",
        height);
    Epoch epoch = executed.epoch();
    ArchivedBlock expected = ArchivedBlock.create(executed, head);
    onExecuted.accept(executed, expected);
    if (executed instanceof BlockOutcome outcome) {
      ballotCount += outcome.ballotCount();
      lateBallotCount += outcome.lateBallotCount();
    } else if (!block.hasParts()) {
      countBallots(block.getBody());
    }
    submitCheck(
        block.getBodyByteCount(),
        () -> {
          check(
              stored == null || stored.equals(expected),
              "the entries stored with block %s differ from its execution",
              height);
          check(
              ledger.verifySignatures(epoch, block), "block %s holds an invalid signature", height);
          check(
              head.isEmpty() || head.get().verify(scheme, epoch),
              "block %s lacks a valid finalization",
              height);
        });
    if (!block.header().hasFormOf(executed.state().epoch().rulesVersion())) {
      // After this commit, the ledger checks signatures by rules version 4.
      checks.drain();
    }
    ledger.commit(executed, head);
    countContents(executed);
  }

  private void countContents(ExecutedBlock executed) {
    decisionCount += executed.decisions().size();
    offenseCount +=
        executed.entries().stream()
            .filter(entry -> entry.content() instanceof Entry.Offense)
            .count();

    BlockHeader header = executed.block().header();
    report =
        new Report(
            header.height(),
            header.ledgerSize(),
            header.ledgerRoot(),
            header.epoch(),
            decisionCount,
            ballotCount,
            lateBallotCount,
            offenseCount);
  }

  /** Requires that the finalized state is the parent of the body's block. */
  private void countBallots(BlockBody body) {
    for (BatchBallots ballots : body.ballots()) {
      for (BallotRecord record : ballots.records()) {
        countLeaf(
            new BallotLeaf(ballots.openingHash(), SparseChoices.of(record.choices())),
            record.attestation().streamSigners().count());
      }
    }
    body.ballotSets().forEach(set -> set.leaves().forEach(leaf -> countLeaf(leaf, 1)));
    for (LateBallots record : body.lateBallots()) {
      ballotCount += record.items().size();
      lateBallotCount += record.items().size();
    }
  }

  private void countLeaf(BallotLeaf leaf, long signerCount) {
    Batch batch = ledger.getFinalizedState().findBatch(leaf.openingHash()).orElse(null);
    if (batch != null && leaf.fitsBatchSize(batch.size())) {
      ballotCount += signerCount * leaf.choices().countBallots();
      leaf.choices()
          .forEachBallot(
              (position, _) -> lateBallotCount += batch.isDecided(position) ? signerCount : 0);
    }
  }

  private void submitCheck(int byteCount, Runnable task) {
    checks.submit(byteCount, Executors.callable(task, true));
  }

  /** Waits for all signature checks, and reports the chain up to the last head. */
  @CanIgnoreReturnValue
  public Report awaitChecks() {
    checks.drain();
    return report;
  }

  @Override
  public void close() throws IOException {
    decodingPool.shutdownNow();
    pool.shutdownNow();
    pool.close();
    if (scratchStore != null) {
      scratchStore.close();
    }
  }
}
