package coop.cirrane.core.block;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;

/**
 * The fields that a header has from rules version 4 on. A tail block repeats them.
 *
 * @param firstProposalNumber the number of position 0 of the block's batch
 * @param headerCount the size of the header log before this block, and so the index of its own leaf
 * @param headerRoot the Merkle root of those {@link HeaderLogLeaf leaves}
 * @param valueRoot the root of the value map after this block
 * @param isValueMapComplete false while values of earlier rules versions are missing from the map
 */
public record HeaderExtension(
    long firstProposalNumber,
    long headerCount,
    Digest headerRoot,
    Digest valueRoot,
    boolean isValueMapComplete)
    implements Encodable {
  public HeaderExtension {
    Limits.checkCounter("first_proposal_number", firstProposalNumber);
    Limits.checkCounter("header_count", headerCount);
  }

  public static HeaderExtension read(ByteReader reader) {
    return new HeaderExtension(
        reader.readLong(),
        reader.readLong(),
        Digest.read(reader),
        Digest.read(reader),
        reader.readBoolean());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(firstProposalNumber)
        .writeLong(headerCount)
        .write(headerRoot)
        .write(valueRoot)
        .writeBoolean(isValueMapComplete);
  }
}
