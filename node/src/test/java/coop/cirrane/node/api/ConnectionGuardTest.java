package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.net.InetAddresses;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionGuardTest {
  private int descriptorCount = Integer.MAX_VALUE;
  private final ConnectionGuard.Totals totals = new ConnectionGuard.Totals(() -> descriptorCount);
  private final List<ChannelPromise> unsentWrites = new ArrayList<>();
  private int readCount;

  /** Stands in for a socket whose client reads nothing. */
  private final class StalledSocket extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {
      readCount++;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      unsentWrites.add(promise);
    }
  }

  private EmbeddedChannel openChannel(int addressNumber) {
    return new EmbeddedChannel(
        new StalledSocket(), new ConnectionGuard(totals, InetAddresses.fromInteger(addressNumber)));
  }

  private static ByteBuf createBytes(int length) {
    return Unpooled.wrappedBuffer(new byte[length]);
  }

  private boolean survivesWrite(int addressNumber, int length) {
    EmbeddedChannel channel = openChannel(addressNumber);
    channel.write(createBytes(length));
    return channel.isOpen();
  }

  @Test
  void followsAShareOfDescriptorsThatChanges() {
    assertTrue(openChannel(1).isOpen());
    assertTrue(openChannel(1).isOpen());
    descriptorCount = 2;
    assertFalse(openChannel(2).isOpen());
    descriptorCount = 8;
    assertTrue(openChannel(2).isOpen());
  }

  @Test
  void givesAnAddressHalfOfTheConnections() {
    for (int count = 0; count < ConnectionGuard.MAX_CONNECTION_COUNT / 2; count++) {
      assertTrue(openChannel(1).isOpen());
    }
    assertFalse(openChannel(1).isOpen());
    assertTrue(openChannel(2).isOpen());
  }

  @Test
  void givesAnAddressHalfOfTheBytesOfIncompleteMessages() {
    assertTrue(openChannel(1).writeInbound(createBytes(ConnectionGuard.MAX_BUFFERED_BYTES / 2)));
    assertFalse(openChannel(1).writeInbound(createBytes(1)));
    assertTrue(openChannel(2).writeInbound(createBytes(1)));
  }

  @Test
  void givesAnAddressHalfOfTheUnsentBytes() {
    assertTrue(
        survivesWrite(
            1, ConnectionGuard.MAX_UNSENT_BYTES / 2 - ConnectionGuard.WRITE_OVERHEAD_BYTES));
    assertFalse(survivesWrite(1, 1));
    assertTrue(survivesWrite(2, 1));
    unsentWrites.getFirst().setSuccess();
    assertTrue(survivesWrite(1, 1));
  }

  @Test
  void anIncompleteMessageDoesNotOverrideBackpressure() {
    EmbeddedChannel channel = openChannel(1);
    channel.pipeline().addLast(new WebSocketFrameAggregator(100));
    channel.config().setAutoRead(false);
    readCount = 0;

    channel
        .pipeline()
        .context(ConnectionGuard.class)
        .fireChannelRead(new BinaryWebSocketFrame(false, 0, createBytes(1)))
        .fireChannelReadComplete();
    assertEquals(0, readCount);
    channel.config().setAutoRead(true);
    assertEquals(1, readCount);
  }
}
