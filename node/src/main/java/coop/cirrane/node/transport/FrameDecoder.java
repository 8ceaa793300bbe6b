package coop.cirrane.node.transport;

import coop.cirrane.core.codec.DecodingException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies a byte stream straight into payload arrays. An array grows with the bytes that have
 * arrived, so a header alone reserves little memory.
 */
final class FrameDecoder {
  private static final int INITIAL_CAPACITY = 16 << 10;
  private static final int GROWTH_FACTOR = 16;
  private static final byte[] EMPTY = new byte[0];

  /** A complete frame. */
  record Payload(int channel, byte[] bytes) {}

  private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
  private byte[] payload = EMPTY;
  private int payloadLength;
  private int receivedLength;

  /**
   * Consumes {@code input} up to the end of the next frame. Returns null if the frame is
   * incomplete, and throws {@link DecodingException} if its header is invalid.
   */
  @Nullable Payload decode(ByteBuf input, int maxPayloadLength) {
    if (header.hasRemaining()) {
      while (header.hasRemaining() && input.isReadable()) {
        header.put(input.readByte());
      }
      if (header.hasRemaining()) {
        return null;
      }
      parseHeader(maxPayloadLength);
    }
    int count = Math.min(input.readableBytes(), payloadLength - receivedLength);
    if (receivedLength + count > payload.length) {
      int capacity = Math.max(INITIAL_CAPACITY, GROWTH_FACTOR * (receivedLength + count));
      payload = Arrays.copyOf(payload, Math.min(capacity, payloadLength));
    }
    input.readBytes(payload, receivedLength, count);
    receivedLength += count;
    if (receivedLength < payloadLength) {
      return null;
    }
    Payload complete = new Payload(Byte.toUnsignedInt(header.get(5)), payload);
    header.clear();
    payload = EMPTY;
    receivedLength = 0;
    return complete;
  }

  private void parseHeader(int maxPayloadLength) {
    int version = Byte.toUnsignedInt(header.get(4));
    if (version != Frame.VERSION) {
      throw new DecodingException(
          "the peer speaks version "
              + version
              + " of the peer protocol, and this node version "
              + Frame.VERSION
              + (version < Frame.VERSION ? "; upgrade the peer" : "; upgrade this node"));
    }
    payloadLength = header.getInt(0);
    if (payloadLength < 0 || payloadLength > maxPayloadLength) {
      throw new DecodingException(
          "frame length must be <= "
              + maxPayloadLength
              + ", got "
              + Integer.toUnsignedString(payloadLength));
    }
  }

  /** Returns the memory that the incomplete frame holds. */
  int getBufferedByteCount() {
    return payload.length;
  }
}
