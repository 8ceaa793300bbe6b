package coop.cirrane.node.transport;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;

/**
 * A frame of the control channel after the {@link Hello}.
 *
 * @param incarnation that of the sender for {@link Kind#PONG}, and that of the receiver otherwise
 */
record ControlMessage(Kind kind, long incarnation) implements Encodable {
  /** The ordinal is the tag on the wire. */
  enum Kind {
    /** Asks whether the receiver still runs. */
    PING,
    PONG,
    /** The sender keeps its connection to another running process with the receiver's key. */
    REFUSED,
    /** The sender has refused another process with the receiver's key. */
    DUPLICATE_SEEN
  }

  static ControlMessage read(ByteReader reader) {
    return new ControlMessage(
        Kind.values()[reader.readTag(Kind.values().length)], reader.readLong());
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void write(ByteWriter writer) {
    writer.writeByte(kind.ordinal()).writeLong(incarnation);
  }

  Frame toFrame() {
    return new Frame(Frame.CONTROL_CHANNEL, this);
  }
}
