package coop.cirrane.ledger.archive;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import java.io.IOException;

/** Reads encoded proposals of a stored {@link ArchivedBlock}, without the rest of it. */
public final class ProposalBytes {
  /** Covers an encoding up to its first proposal or part. */
  private static final int MAX_PREFIX_BYTES = 400;

  /** Covers the length, the tag and the input count of a part. */
  private static final int MAX_PART_PREFIX_BYTES = 11;

  private static final int PROPOSALS_TAG = 0;

  /** Reads a range of an encoding, or less of it at the end of its file. */
  @FunctionalInterface
  public interface RangeReader {
    byte[] readRange(int offset, int byteCount) throws IOException;
  }

  private ProposalBytes() {}

  /**
   * Checks no checksum. Throws {@link IllegalArgumentException} if the framing is damaged.
   *
   * @param offset in the concatenation of the body's proposals
   */
  public static byte[] read(RangeReader stored, int offset, int byteCount) throws IOException {
    byte[] prefix = stored.readRange(0, MAX_PREFIX_BYTES);
    ByteReader reader = ArchivedBlock.skipHeader(prefix);
    int bodyEndOffset = reader.readCount(Limits.MAX_BODY_BYTES) + reader.getOffset();
    if (prefix[0] == ArchivedBlock.FORMAT_VERSION) {
      BlockBody.skipToProposals(reader);
      return stored.readRange(reader.getOffset() + offset, byteCount);
    }
    var _ = reader.readCount(Integer.MAX_VALUE); // The marker of a body of parts.
    ByteWriter result = new ByteWriter(byteCount);
    int skipCount = offset;
    for (int partOffset = reader.getOffset(); result.size() < byteCount; ) {
      checkArgument(partOffset < bodyEndOffset, "the proposals end before offset %s", offset);
      ByteReader part = new ByteReader(stored.readRange(partOffset, MAX_PART_PREFIX_BYTES));
      int endOffset = partOffset + part.readCount(Limits.MAX_BODY_BYTES) + part.getOffset();
      if (part.readByte() == PROPOSALS_TAG) {
        var _ = part.readCount(Limits.MAX_BATCH_SIZE);
        int startOffset = partOffset + part.getOffset() + skipCount;
        skipCount = Math.max(0, startOffset - endOffset);
        if (startOffset < endOffset) {
          result.writeFixed(
              stored.readRange(
                  startOffset, Math.min(endOffset - startOffset, byteCount - result.size())));
        }
      }
      partOffset = endOffset;
    }
    return result.toBytes();
  }
}
