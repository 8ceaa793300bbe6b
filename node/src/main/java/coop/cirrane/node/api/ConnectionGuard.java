package coop.cirrane.node.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.net.InetAddress;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * The first handler of a connection. It closes the connection if its address exceeds a fair share
 * of the connections, of the bytes in incomplete messages or of the unsent bytes.
 */
final class ConnectionGuard extends ChannelDuplexHandler {
  static final int MAX_CONNECTION_COUNT = 4_096;
  static final int MAX_BUFFERED_BYTES = 64 << 20;
  static final int MAX_UNSENT_BYTES = 128 << 20;

  /** The heap that Netty needs to queue one write. */
  static final int WRITE_OVERHEAD_BYTES = 256;

  /** The state that all connections of a server share. */
  static final class Totals {
    private final IntSupplier descriptorCount;
    private final FairLimiter<InetAddress> connections = new FairLimiter<>(0);
    private final FairLimiter<InetAddress> bufferedBytes = new FairLimiter<>(MAX_BUFFERED_BYTES);
    private final FairLimiter<InetAddress> unsentBytes = new FairLimiter<>(MAX_UNSENT_BYTES);
    private final AtomicLong sentByteCount = new AtomicLong();

    /** {@code descriptorCount} gives the API's current share of the file descriptors. */
    Totals(IntSupplier descriptorCount) {
      this.descriptorCount = descriptorCount;
    }

    private boolean tryAddConnection(InetAddress clientAddress) {
      connections.setCapacity(Math.min(MAX_CONNECTION_COUNT, descriptorCount.getAsInt()));
      return connections.tryAcquire(clientAddress, 1);
    }

    long getSentByteCount() {
      return sentByteCount.get();
    }
  }

  private final Totals totals;
  private final InetAddress clientAddress;
  private boolean isAdmitted;
  private long bufferedByteCount;

  ConnectionGuard(Totals totals, InetAddress clientAddress) {
    this.totals = totals;
    this.clientAddress = clientAddress;
  }

  InetAddress getClientAddress() {
    return clientAddress;
  }

  /** Records that the bytes read so far have left the decoders as a complete message. */
  void releaseBufferedBytes() {
    totals.bufferedBytes.release(clientAddress, bufferedByteCount);
    bufferedByteCount = 0;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    isAdmitted = totals.tryAddConnection(clientAddress);
    if (isAdmitted) {
      context.fireChannelActive();
    } else {
      context.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (totals.bufferedBytes.tryAcquire(clientAddress, bytes.readableBytes())) {
      bufferedByteCount += bytes.readableBytes();
      context.fireChannelRead(message);
    } else {
      bytes.release();
      context.close();
    }
  }

  /** Netty's decoders ask for the rest of an incomplete message even while auto-read is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }

  /** Netty queues a write whatever the channel's writability. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    long cost = (long) bytes.readableBytes() + WRITE_OVERHEAD_BYTES;
    if (totals.unsentBytes.tryAcquire(clientAddress, cost)) {
      totals.sentByteCount.addAndGet(bytes.readableBytes());
      context.write(
          bytes,
          promise.unvoid().addListener(_ -> totals.unsentBytes.release(clientAddress, cost)));
    } else {
      bytes.release();
      context.close();
      promise.tryFailure(new ClosedChannelException());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (isAdmitted) {
      totals.connections.release(clientAddress, 1);
    }
    releaseBufferedBytes();
    context.fireChannelInactive();
  }
}
