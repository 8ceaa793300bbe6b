package coop.cirrane.core.evidence;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.RangeRecord;

/** A record with an epoch whose keys verify it, and whose node indexes its aggregate uses. */
public record EpochRecord(long epoch, RangeRecord record) implements Encodable {
  public EpochRecord {
    Limits.checkCounter("epoch", epoch);
  }

  public static EpochRecord read(ByteReader reader) {
    return new EpochRecord(reader.readLong(), RangeRecord.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(epoch).write(record);
  }
}
