package coop.cirrane.core.block;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleHashes;

/**
 * A leaf of the header log, which ties a header's batch to its proposal numbers. The log has one
 * leaf per batch that was carried over from an earlier rules version, then one per block.
 */
public record HeaderLogLeaf(long firstProposalNumber, Digest headerHash) implements Encodable {
  public HeaderLogLeaf {
    Limits.checkCounter("first_proposal_number", firstProposalNumber);
  }

  public static HeaderLogLeaf read(ByteReader reader) {
    return new HeaderLogLeaf(reader.readLong(), Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(firstProposalNumber).write(headerHash);
  }

  /** Returns the RFC 9162 leaf hash. */
  public Digest computeHash() {
    return MerkleHashes.hashLeaf(this);
  }
}
