package coop.cirrane.node.transport;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.nio.ByteBuffer;

/**
 * A frame on a peer connection: the payload length (4 bytes), the version, the channel, and the
 * payload. One instance is shared by the queues of all its recipients.
 */
final class Frame {
  /** The peer protocol. Release 0.1.0 speaks only version 1, and release 0.2.0 only version 2. */
  static final int VERSION = 5;

  static final int HEADER_BYTES = 6;
  static final int MAX_PAYLOAD_BYTES = Message.MAX_BYTE_COUNT;

  /**
   * The first frame in each direction is a {@link Hello} on this channel; later ones are {@link
   * ControlMessage}s.
   */
  static final int CONTROL_CHANNEL = 255;

  final byte[] bytes;
  final long creationTimeNs = System.nanoTime();

  /** The number of outbound queues that hold this frame. */
  int referenceCount;

  Frame(int channel, Encodable payload) {
    bytes =
        new ByteWriter().writeInt(0).writeByte(VERSION).writeByte(channel).write(payload).toBytes();
    int length = bytes.length - HEADER_BYTES;
    checkArgument(
        length <= MAX_PAYLOAD_BYTES,
        "payload must have <= %s bytes, got %s",
        MAX_PAYLOAD_BYTES,
        length);
    ByteBuffer.wrap(bytes).putInt(length);
  }
}
