package coop.cirrane.core.range;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;

/** The block whose hash fixes which proposal each number of a record means. */
public record Anchor(long height, Digest hash) implements Encodable, Comparable<Anchor> {
  public Anchor {
    checkArgument(
        height >= 1 && height <= Limits.MAX_JSON_INTEGER,
        "anchor height must be in 1..%s, got %s",
        Limits.MAX_JSON_INTEGER,
        height);
  }

  public static Anchor read(ByteReader reader) {
    return new Anchor(reader.readLong(), Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(height).write(hash);
  }

  /** Orders by height, then by hash. */
  @Override
  public int compareTo(Anchor other) {
    return height == other.height ? hash.compareTo(other.hash) : Long.compare(height, other.height);
  }
}
