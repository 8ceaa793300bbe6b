package coop.cirrane.node.storage;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.HistoryUnavailableException;

/** Reads the parts of proofs from a {@link DiskLedgerStore}. Thread-safe. */
record DiskChainSource(DiskLedgerStore store, Ledger ledger) implements ChainSource {
  @Override
  public BlockHeader getHeader(long height) {
    return store.getDecodedBlocks().getHeader(height);
  }

  /** Requires a closed epoch. */
  @Override
  public BlockHeader getHeaderOfEpoch(long epochNumber) {
    BlockHeader closing = getTransition(epochNumber).closingHead().header();
    return closing.isTail() ? getHeader(closing.height()) : closing;
  }

  @Override
  public Snapshot getSnapshot(long epochNumber) {
    return ledger
        .findEpoch(epochNumber)
        .orElseThrow(
            () -> new HistoryUnavailableException("epoch " + epochNumber + " has not started here"))
        .snapshot();
  }

  @Override
  public EpochTransition getTransition(long closedEpochNumber) {
    return store
        .findTransition(closedEpochNumber)
        .orElseThrow(
            () -> new IllegalArgumentException("epoch " + closedEpochNumber + " is not closed"));
  }

  @Override
  public MerkleNodeSource getLedgerTree() {
    return new EntryReader(store);
  }

  @Override
  public MerkleNodeSource getHeaderLog() {
    return store::getHeaderLogNode;
  }

  @Override
  public MerkleNodeSource getBatchTree(BlockHeader opening) {
    MerkleTree prepared = store.getPreparedReceipts().findBatchTree(opening.height());
    return prepared != null
        ? prepared
        : store.getDecodedBlocks().getBatch(opening.height()).tree().get();
  }

  @Override
  public long getCarriedLeafIndex(BlockHeader opening) {
    return store
        .getRecordIndex()
        .findCarriedPage(opening.height())
        .orElseThrow(
            () ->
                new HistoryUnavailableException(
                    "the block that carried batch " + opening.height() + " over is not held"))
        .logIndex();
  }
}
