package coop.cirrane.core.proposal;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.List;

/**
 * A member's signature over the Merkle root of a set of proposal IDs, with the path of one ID. A
 * proposal that is signed by itself is a set of one, with an empty path.
 */
public record MemberSignature(
    int setIndex, int setSize, List<Digest> path, Ed25519Signature signature) implements Encodable {
  private static final int MAX_PATH_LENGTH =
      Integer.numberOfTrailingZeros(Limits.MAX_PROPOSAL_SET_SIZE);

  public MemberSignature {
    checkSetIndex(setIndex, setSize);
    checkArgument(
        path.size() <= MAX_PATH_LENGTH,
        "path must have at most %s hashes, got %s",
        MAX_PATH_LENGTH,
        path.size());
    path = List.copyOf(path);
  }

  private static void checkSetIndex(int setIndex, int setSize) {
    if (setIndex < 0 || setIndex >= setSize || setSize > Limits.MAX_PROPOSAL_SET_SIZE) {
      throw new IllegalArgumentException(
          "expected 0 <= set_index < set_size <= "
              + Limits.MAX_PROPOSAL_SET_SIZE
              + ", got "
              + setIndex
              + " and "
              + setSize);
    }
  }

  /** Returns the bytes that {@link #read} would accept, without decoding them. */
  static byte[] readEncoding(ByteReader reader) {
    int startOffset = reader.getOffset();
    checkSetIndex(
        reader.readCount(Limits.MAX_PROPOSAL_SET_SIZE),
        reader.readCount(Limits.MAX_PROPOSAL_SET_SIZE));
    reader.skipFixed(Digest.LENGTH * reader.readCount(MAX_PATH_LENGTH) + Ed25519Signature.LENGTH);
    return reader.copySince(startOffset);
  }

  public static MemberSignature read(ByteReader reader) {
    return new MemberSignature(
        reader.readCount(Limits.MAX_PROPOSAL_SET_SIZE),
        reader.readCount(Limits.MAX_PROPOSAL_SET_SIZE),
        reader.readList(MAX_PATH_LENGTH, Digest::read),
        reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeCount(setIndex).writeCount(setSize).writeList(path).writeFixed(signature.toBytes());
  }
}
