package coop.cirrane.node.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.primitives.Bytes;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.epoch.Release;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  @Property(tries = 200, seed = "1")
  void queuedFramesSurviveAnySplitOfTheStream(@ForAll long seed) {
    RandomValues values = new RandomValues(new Random(seed));
    List<byte[]> payloads =
        values.nextList(
            1,
            8,
            () -> values.nextBytes(values.random().nextInt(1 << values.random().nextInt(18))));
    OutboundQueue.Totals totals = new OutboundQueue.Totals();
    OutboundQueue queue = new OutboundQueue(totals);
    payloads.forEach(payload -> queue.add(new Frame(3, writer -> writer.writeFixed(payload))));
    FrameDecoder decoder = new FrameDecoder();
    List<byte[]> decoded = new ArrayList<>();
    while (queue.getByteCount() > 0) {
      ByteBuf chunk = Unpooled.buffer();
      queue.transferTo(
          chunk,
          Math.min(
              queue.getByteCount(), 1 + values.random().nextInt(1 << values.random().nextInt(16))));
      while (chunk.isReadable()) {
        FrameDecoder.Payload payload = decoder.decode(chunk, Frame.MAX_PAYLOAD_BYTES);
        if (payload != null) {
          assertEquals(3, payload.channel());
          decoded.add(payload.bytes());
        }
      }
    }
    assertArrayEquals(payloads.toArray(), decoded.toArray());
    assertEquals(0, totals.byteCount);
  }

  @Property(tries = 2_000, seed = "2")
  void acceptsExactlyTheValidHeaders(
      @ForAll int length, @ForAll byte version, @ForAll byte channel) {
    ByteBuf input = Unpooled.buffer().writeInt(length).writeByte(version % 5).writeByte(channel);
    FrameDecoder decoder = new FrameDecoder();
    if (version % 5 == Frame.VERSION && length >= 0 && length <= Frame.MAX_PAYLOAD_BYTES) {
      assertEquals(length == 0, decoder.decode(input, Frame.MAX_PAYLOAD_BYTES) != null);
      assertEquals(0, decoder.getBufferedByteCount());
    } else {
      assertThrows(DecodingException.class, () -> decoder.decode(input, Frame.MAX_PAYLOAD_BYTES));
    }
  }

  @Test
  void anotherProtocolVersionNamesTheNodeToUpgrade() {
    ByteBuf input = Unpooled.buffer().writeInt(0).writeByte(2).writeByte(0);
    assertEquals(
        "the peer speaks version 2 of the peer protocol, and this node version 5; upgrade the peer",
        assertThrows(DecodingException.class, () -> new FrameDecoder().decode(input, 0))
            .getMessage());
  }

  @Test
  void queueDropsStaleFramesButFinishesStartedOne() {
    OutboundQueue queue = new OutboundQueue(new OutboundQueue.Totals());
    Frame frame = new Frame(0, writer -> writer.writeLong(1));
    queue.add(frame);
    queue.add(frame);
    queue.transferTo(Unpooled.buffer(), 4);
    queue.dropStaleFrames(frame.creationTimeNs + OutboundQueue.MAX_AGE_NS + 1);
    assertEquals(frame.bytes.length - 4, queue.getByteCount());
  }

  @Test
  void decodesOrRefusesAMutatedStreamOfHellos() {
    byte[] frame =
        new Frame(Frame.CONTROL_CHANNEL, new Hello(Digest.ZERO, 1, true, Release.CURRENT)).bytes;
    Fuzzer.fuzzBinary(
        Bytes.concat(frame, frame),
        new Random(1),
        5_000,
        input -> {
          FrameDecoder decoder = new FrameDecoder();
          for (ByteBuf stream = Unpooled.wrappedBuffer(input); stream.isReadable(); ) {
            FrameDecoder.Payload payload = decoder.decode(stream, Frame.MAX_PAYLOAD_BYTES);
            if (payload != null) {
              assertArrayEquals(
                  payload.bytes(), ByteReader.decode(payload.bytes(), Hello::read).encode());
            }
          }
        });
  }

  @Test
  void refusesAPayloadOneByteAboveTheLimit() {
    byte[] frame = new Frame(0, writer -> writer.writeFixed(new byte[100])).bytes;
    assertNotNull(new FrameDecoder().decode(Unpooled.wrappedBuffer(frame), 100));
    assertThrows(
        DecodingException.class,
        () -> new FrameDecoder().decode(Unpooled.wrappedBuffer(frame), 99));
    assertThrows(
        IllegalArgumentException.class,
        () -> new Frame(0, writer -> writer.writeFixed(new byte[Frame.MAX_PAYLOAD_BYTES + 1])));
  }

  @Test
  void queueDropsAFrameOnlyPastItsCountOrByteLimit() {
    Map.of(OutboundQueue.MAX_FRAME_COUNT, Frame.HEADER_BYTES, 4, OutboundQueue.MAX_BYTE_COUNT / 4)
        .forEach(
            (frameCount, frameLength) -> {
              OutboundQueue.Totals totals = new OutboundQueue.Totals();
              OutboundQueue queue = new OutboundQueue(totals);
              Frame smallest = new Frame(0, _ -> {});
              Collections.nCopies(
                      frameCount,
                      new Frame(
                          0,
                          writer -> writer.writeFixed(new byte[frameLength - Frame.HEADER_BYTES])))
                  .forEach(queue::add);
              assertEquals(0, totals.droppedFrameCount.sum());
              queue.add(smallest);
              assertEquals(1, totals.droppedFrameCount.sum());
            });
  }
}
