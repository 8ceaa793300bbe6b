package coop.cirrane.core.ballot;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleHashes;

/** Some of a node's ballots on the batch that {@code openingHash} opened: a leaf of its set. */
public record BallotLeaf(Digest openingHash, SparseChoices choices) implements Encodable {
  @Override
  public void write(ByteWriter writer) {
    writer.write(openingHash).write(choices);
  }

  public Digest computeHash() {
    return MerkleHashes.hashLeaf(this, Digest.LENGTH + choices.getByteCount());
  }

  /** Returns whether every position exists in a batch of {@code batchSize} proposals. */
  public boolean fitsBatchSize(int batchSize) {
    return choices.getEndPosition() <= batchSize;
  }

  /** Returns the sheet with these ballots and no other. Requires {@link #fitsBatchSize}. */
  public Sheet toSheet(int batchSize) {
    return new Sheet(openingHash, choices.toVector(batchSize));
  }
}
