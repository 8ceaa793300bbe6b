package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IdleDetectorTest {
  private static void advanceTime(EmbeddedChannel channel, int seconds) {
    for (int count = 0; count < seconds; count++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }
  }

  @Test
  void reportsADownloadOnlyAfterItStalls() {
    EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          protected void doWrite(ChannelOutboundBuffer buffer) {}
        };
    channel.freezeTime();
    channel
        .pipeline()
        .addLast(
            new IdleDetector(90_000),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                context.close();
              }
            });
    channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[100]));
    for (int count = 0; count < 30; count++) {
      advanceTime(channel, 10);
      assertTrue(channel.isOpen());
      channel.unsafe().outboundBuffer().progress(1);
    }
    advanceTime(channel, 91);
    assertFalse(channel.isOpen());
  }
}
