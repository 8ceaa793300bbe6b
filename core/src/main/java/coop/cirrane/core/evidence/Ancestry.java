package coop.cirrane.core.evidence;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleProofs;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Shows that one anchor is an ancestor of another, so that a number means one proposal under both.
 * {@code RecordEvidence} creates and verifies it.
 *
 * @param laterHeader the encoded header of the later anchor, whose package depends on this one. It
 *     wraps a whole array, and is never read or written in place.
 * @param firstProposalNumber that of the earlier anchor
 * @param path from the earlier anchor's leaf to the {@code header_root} of {@code laterHeader}
 */
public record Ancestry(ByteBuffer laterHeader, long firstProposalNumber, List<Digest> path)
    implements Encodable {
  static final int MAX_HEADER_BYTES = 1_024;

  public Ancestry {
    Limits.checkCounter("first_proposal_number", firstProposalNumber);
    checkArgument(
        path.size() <= MerkleProofs.MAX_PATH_LENGTH,
        "path must have at most %s hashes, got %s",
        MerkleProofs.MAX_PATH_LENGTH,
        path.size());
    path = List.copyOf(path);
  }

  static Ancestry read(ByteReader reader) {
    return new Ancestry(
        ByteBuffer.wrap(reader.readBytes(MAX_HEADER_BYTES)),
        reader.readLong(),
        reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeBytes(laterHeader.array()).writeLong(firstProposalNumber).writeList(path);
  }
}
