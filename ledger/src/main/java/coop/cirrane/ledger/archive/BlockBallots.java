package coop.cirrane.ledger.archive;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.merkle.MerkleNodeSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The ballots of one block, with the Merkle trees of the sets that were proved. Thread-safe. */
public final class BlockBallots {
  private static final int OBJECT_BYTES_PER_LEAF = 180;
  private static final int OBJECT_BYTES_PER_RECORD = 320;

  final List<BatchBallots> records;
  final List<BallotSet> sets;
  private final AtomicReferenceArray<@Nullable MerkleNodeSource> trees;

  public BlockBallots(BlockBody body) {
    records = body.ballots();
    sets = body.ballotSets();
    trees = new AtomicReferenceArray<>(sets.size());
  }

  LeafProof proveLeaf(int setIndex, int leafIndex) {
    MerkleNodeSource tree = trees.get(setIndex);
    if (tree == null) {
      tree = sets.get(setIndex).buildTree();
      trees.set(setIndex, tree);
    }
    return sets.get(setIndex).proveLeaf(leafIndex, tree);
  }

  /** Estimates the heap size with all trees built. */
  public int estimateByteCount() {
    int byteCount = OBJECT_BYTES_PER_RECORD;
    for (BatchBallots batch : records) {
      for (BallotRecord record : batch.records()) {
        byteCount += OBJECT_BYTES_PER_RECORD + record.choices().size() / 4;
      }
    }
    for (BallotSet set : sets) {
      byteCount +=
          OBJECT_BYTES_PER_RECORD
              + set.getByteCount()
              + OBJECT_BYTES_PER_LEAF * set.leaves().size();
    }
    return byteCount;
  }
}
