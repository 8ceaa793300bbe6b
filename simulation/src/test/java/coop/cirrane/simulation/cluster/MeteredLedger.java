package coop.cirrane.simulation.cluster;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.PageHistory;
import coop.cirrane.ledger.VoteArchive;
import coop.cirrane.ledger.archive.DamagedBlockException;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.offense.RecordComparator;
import java.util.List;
import java.util.Optional;

/** Charges a processor for the work of {@code ledger}, and reports its commits to the disk. */
record MeteredLedger(Ledger ledger, SimulatedDisk disk, CostModel costs, Processor processor)
    implements Ledger {
  @Override
  public LedgerState getFinalizedState() {
    return ledger.getFinalizedState();
  }

  @Override
  public Optional<Head> findLatestHead() {
    return ledger.findLatestHead();
  }

  @Override
  public Optional<Epoch> findEpoch(long epochNumber) {
    return ledger.findEpoch(epochNumber);
  }

  @Override
  public Optional<PackedBatch> findPackedBatch(long openingHeight) {
    return ledger.findPackedBatch(openingHeight);
  }

  @Override
  public Optional<PackedBatch> findPackedBatch(Digest openingHash) {
    return ledger.findPackedBatch(openingHash);
  }

  @Override
  public Optional<Head> findClosingHead(long epochNumber) {
    return ledger.findClosingHead(epochNumber);
  }

  @Override
  public ExecutedBlock execute(LedgerState parent, Block block) throws InvalidBlockException {
    return chargeExecution(ledger.execute(parent, block));
  }

  @Override
  public ExecutedBlock executeFinal(Block block) throws InvalidBlockException {
    return chargeExecution(ledger.executeFinal(block));
  }

  private ExecutedBlock chargeExecution(ExecutedBlock executed) {
    if (executed instanceof BlockOutcome outcome) {
      processor.charge(costs.ballotRecordNs() * outcome.ballotCount());
    }
    return executed;
  }

  @Override
  public boolean verifySignatures(Epoch epoch, Block block) {
    return ledger.verifySignatures(epoch, block);
  }

  @Override
  public boolean verifyParts(Epoch epoch, List<BodyPart> parts) {
    return ledger.verifyParts(epoch, parts);
  }

  @Override
  public ExecutedBlock buildUpgrade(
      LedgerState parent, long view, int leaderIndex, long timestampMs, UpgradeConsent consent) {
    return ledger.buildUpgrade(parent, view, leaderIndex, timestampMs, consent);
  }

  @Override
  public BlockBuilder startBlock(LedgerState parent, long view, int leaderIndex, long timestampMs) {
    return ledger.startBlock(parent, view, leaderIndex, timestampMs);
  }

  @Override
  public void commit(ExecutedBlock block, Optional<Head> head) {
    ledger.commit(block, head);
    disk.countLedgerWrite();
    processor.charge(costs.proposalNs() * block.block().header().batchSize());
  }

  @Override
  public boolean mayHoldOrphanedBlock(long height) {
    return ledger.mayHoldOrphanedBlock(height);
  }

  @Override
  public Optional<ChainSegment> readOrphanedChain(long fromHeight, int maxByteCount) {
    return ledger.readOrphanedChain(fromHeight, maxByteCount);
  }

  @Override
  public Optional<ChainSegment> readChain(long fromHeight, int maxByteCount, int maxBlockCount) {
    return ledger.readChain(fromHeight, maxByteCount, maxBlockCount);
  }

  @Override
  public Optional<Block> findBlock(long height) {
    checkIntact(height);
    if (StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .getCallerClass()
        .equals(RecordComparator.class)) {
      disk.countBlockRead();
    }
    return ledger.findBlock(height);
  }

  private void checkIntact(long height) {
    if (disk.isBlockDamaged(height)) {
      throw new DamagedBlockException(height);
    }
  }

  @Override
  public PageHistory getPageHistory(long number) {
    if (disk.getHistory() != SimulatedDisk.History.COMPLETE) {
      throw new HistoryUnavailableException("the store lacks the blocks of number " + number);
    }
    return ledger.getPageHistory(number);
  }

  @Override
  public VoteArchive getVoteArchive() {
    return ledger.getVoteArchive();
  }
}
