package coop.cirrane.core.values;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;

/**
 * A version below the latest one of its key.
 *
 * @param endMs the start of the next version that the map holds
 */
public record ValuePeriod(ValueVersion version, long endMs) implements Encodable {
  @Override
  public void write(ByteWriter writer) {
    writer.write(version).writeLong(endMs);
  }
}
