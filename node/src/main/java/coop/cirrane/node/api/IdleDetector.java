package coop.cirrane.node.api;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;

/**
 * Reports a connection on which no byte moves. Netty observes the progress of an unfinished write
 * only from its second event on, so this uses two periods of half the timeout.
 */
final class IdleDetector extends IdleStateHandler {
  IdleDetector(long timeoutMs) {
    super(true, 0, 0, timeoutMs / 2, TimeUnit.MILLISECONDS);
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    if (!event.isFirst()) {
      context.fireUserEventTriggered(event);
    }
  }
}
