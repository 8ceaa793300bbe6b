package coop.cirrane.consensus.safety;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.merkle.MerkleHashes;

/** Builds the empty blocks that follow a boundary block until its epoch is closed. */
public final class TailBlocks {
  private TailBlocks() {}

  /** Returns the only valid child of {@code parent} at {@code view}. */
  public static Block create(BlockHeader parent, long view, int leaderIndex) {
    return Block.create(
        BlockBody.EMPTY,
        bodyHash ->
            new BlockHeader(
                parent.epoch(),
                parent.snapshotHash(),
                view,
                parent.height(),
                parent.view(),
                parent.computeHash(),
                leaderIndex,
                parent.timestampMs(),
                bodyHash,
                0,
                MerkleHashes.EMPTY_ROOT,
                parent.ledgerSize(),
                parent.ledgerRoot(),
                parent.stateHash(),
                parent.nextSnapshotHash(),
                parent.computeChainHash(),
                parent.extension()));
  }
}
