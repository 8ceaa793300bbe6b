package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PingFilterTest {
  @Test
  void holdsOnePingUntilEarlierBundlesAreVerified() {
    CompletableFuture<Void> verification = new CompletableFuture<>();
    EmbeddedChannel channel = new EmbeddedChannel(new PingFilter(() -> verification));
    assertFalse(channel.writeInbound(new PingWebSocketFrame(), new PingWebSocketFrame()));
    assertTrue(channel.writeInbound(new BinaryWebSocketFrame()));
    channel.releaseInbound();
    verification.complete(null);
    channel.runPendingTasks();
    assertEquals(1, channel.inboundMessages().size());
    channel.releaseInbound();
    assertTrue(channel.writeInbound(new PingWebSocketFrame()));
    channel.finishAndReleaseAll();
  }

  @Test
  void dropsOnlyThePingsOfAnUnwritableChannel() {
    EmbeddedChannel channel =
        new EmbeddedChannel(new PingFilter(() -> CompletableFuture.completedFuture(null)));
    assertTrue(channel.writeInbound(new PingWebSocketFrame()));
    channel.releaseInbound();
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    assertFalse(channel.writeInbound(new PingWebSocketFrame()));
    assertTrue(channel.writeInbound(new BinaryWebSocketFrame()));
    channel.finishAndReleaseAll();
  }
}
