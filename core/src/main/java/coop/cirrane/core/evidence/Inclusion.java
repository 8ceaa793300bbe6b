package coop.cirrane.core.evidence;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * From rules version 5 on, shows that a block at or below the second anchor of two records holds
 * the first record. {@code RecordEvidence} creates and verifies it. Each buffer wraps a whole
 * array, and is never read or written in place.
 *
 * @param header the encoded header of that block
 * @param partHashes the hashes of all parts of its body
 * @param part the encoded part with the record
 * @param ancestry from that block to the second anchor; empty if it is that anchor
 */
public record Inclusion(
    ByteBuffer header, List<Digest> partHashes, ByteBuffer part, Optional<Ancestry> ancestry)
    implements Encodable {
  /** A part adds a tag and two counts to its records. */
  public static final int MAX_PART_BYTES = Limits.MAX_RECORD_BYTES_PER_PART + 8;

  public Inclusion {
    checkArgument(
        part.capacity() <= MAX_PART_BYTES,
        "part must have at most %s bytes, got %s",
        MAX_PART_BYTES,
        part.capacity());
    partHashes = List.copyOf(partHashes);
  }

  static Inclusion read(ByteReader reader) {
    return new Inclusion(
        ByteBuffer.wrap(reader.readBytes(Ancestry.MAX_HEADER_BYTES)),
        reader.readList(Limits.MAX_PARTS_PER_BLOCK, Digest::read),
        ByteBuffer.wrap(reader.readBytes(MAX_PART_BYTES)),
        reader.readOptional(Ancestry::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeBytes(header.array())
        .writeList(partHashes)
        .writeBytes(part.array())
        .writeOptional(ancestry);
  }
}
