package coop.cirrane.core.vote;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;

/** A view of one epoch. These are totally ordered across epochs. */
public record EpochView(long epoch, long view) implements Comparable<EpochView>, Encodable {
  public static final EpochView FIRST = new EpochView(0, 0);

  public static EpochView read(ByteReader reader) {
    return new EpochView(reader.readLong(), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(epoch).writeLong(view);
  }

  public EpochView toWindowStart() {
    return new EpochView(epoch, Views.getFirstView(Views.getWindow(view)));
  }

  public boolean isBefore(EpochView other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(EpochView other) {
    return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(view, other.view);
  }
}
