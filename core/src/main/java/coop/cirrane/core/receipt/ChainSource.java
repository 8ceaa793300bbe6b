package coop.cirrane.core.receipt;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleNodeSource;

/** The parts of a final chain that proofs of rules version 4 are built from. */
public interface ChainSource {
  /** Returns the block at {@code height}, which is never a tail block. */
  BlockHeader getHeader(long height);

  /** Returns any block of an epoch of rules version 4 or later, other than a tail block. */
  BlockHeader getHeaderOfEpoch(long epochNumber);

  Snapshot getSnapshot(long epochNumber);

  EpochTransition getTransition(long closedEpochNumber);

  MerkleNodeSource getLedgerTree();

  MerkleNodeSource getHeaderLog();

  /** Returns the tree of the IDs of the proposals that {@code opening} opened. */
  MerkleNodeSource getBatchTree(BlockHeader opening);

  /** Returns the index in the header log of a batch from before rules version 4. */
  long getCarriedLeafIndex(BlockHeader opening);
}
