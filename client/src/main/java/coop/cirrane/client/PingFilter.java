package coop.cirrane.client;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Holds a ping back until the bundles before it are verified, since the pong lets the node send the
 * next part of a backlog. It drops further pings meanwhile, and those of a node that does not read,
 * for each of which Netty would queue a pong.
 */
final class PingFilter extends ChannelInboundHandlerAdapter {
  private final Supplier<CompletableFuture<?>> awaitVerifications;
  private boolean holdsPing;

  PingFilter(Supplier<CompletableFuture<?>> awaitVerifications) {
    this.awaitVerifications = awaitVerifications;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!(message instanceof PingWebSocketFrame ping)) {
      context.fireChannelRead(message);
    } else if (holdsPing || !context.channel().isWritable()) {
      ping.release();
    } else if (awaitVerifications.get().isDone()) {
      context.fireChannelRead(ping);
    } else {
      holdsPing = true;
      var _ =
          awaitVerifications
              .get()
              .whenCompleteAsync(
                  (_, _) -> {
                    holdsPing = false;
                    context.fireChannelRead(ping);
                  },
                  context.executor());
    }
  }
}
