package coop.cirrane.core.ballot;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.EpochId;

/** Ballots that a node has signed as one leaf of a {@link BallotSet}. */
public sealed interface SignedLeaf extends BallotProof permits LeafProof, SetLeaf {
  SparseChoices choices();

  int setSize();

  /** Returns the root of the set that has these choices on the batch at this leaf's index. */
  Digest computeRoot(Digest openingHash);

  @Override
  default Choice getChoice(int position) {
    return choices().get(position);
  }

  @Override
  default boolean fitsBatchSize(int batchSize) {
    return choices().getEndPosition() <= batchSize;
  }

  @Override
  default byte[] toSignedBytes(EpochId epochId, Digest openingHash) {
    return BallotSet.toSignedBytes(epochId, setSize(), computeRoot(openingHash));
  }

  @Override
  default void writeSignedContent(Digest openingHash, ByteWriter writer) {
    writer.writeCount(setSize()).writeDigest(computeRoot(openingHash));
  }
}
