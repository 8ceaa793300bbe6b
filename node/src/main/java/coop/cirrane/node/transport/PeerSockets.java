package coop.cirrane.node.transport;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.Limits;
import coop.cirrane.node.config.Addresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Opens TCP sockets on the replica thread, with the options that peer connections need. */
final class PeerSockets implements AutoCloseable {
  /** One arena suffices for one thread, and small chunks keep the resident memory low. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8 << 10, 7, 256, 64, true);

  private static final int READ_BYTES = 64 << 10;

  /** A block arrives in one poll, so no other task runs between its parts. */
  private static final int MAX_READS_PER_POLL = 8;

  private static final int RECEIVE_BUFFER_BYTES = 1 << 20;
  private static final int ACCEPTS_PER_INTERVAL = 5;
  private static final long ACCEPT_INTERVAL_MS = 20;

  private static final ImmutableMap<ChannelOption<?>, Object> OPTIONS =
      ImmutableMap.<ChannelOption<?>, Object>builder()
          .put(ChannelOption.ALLOCATOR, ALLOCATOR)
          .put(ChannelOption.TCP_NODELAY, true)
          // Only a full read is followed by another, which saves the one that would return EAGAIN.
          .put(
              ChannelOption.RECVBUF_ALLOCATOR,
              new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(MAX_READS_PER_POLL))
          .put(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(4 << 10, 8 << 10))
          // The default window is 64 KB until it has been used, which delays the first block on
          // each connection by two round trips. See journal/peer-transport.md.
          .put(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
          .put(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) Tuning.MAX_ROUND_TRIP_MS)
          // A backlog stays in the outbound queue, where it can expire, instead of in the kernel.
          .put(EpollChannelOption.TCP_NOTSENT_LOWAT, 256L << 10)
          // The kernel closes a connection whose data or keepalive probes stay unacknowledged.
          .put(EpollChannelOption.TCP_USER_TIMEOUT, (int) Tuning.MAX_ROUND_TRIP_MS)
          .put(ChannelOption.SO_KEEPALIVE, true)
          .put(EpollChannelOption.TCP_KEEPIDLE, 30)
          .put(EpollChannelOption.TCP_KEEPINTVL, 5)
          .buildOrThrow();

  private final EventLoop eventLoop;
  private final ChannelFactory<Channel> channelFactory;

  /**
   * Name lookups block, and a slow one must not delay another peer. A peer has one dial at a time.
   */
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolver-", 0).daemon().factory());

  PeerSockets(EventLoop eventLoop, ChannelFactory<Channel> channelFactory) {
    this.eventLoop = eventLoop;
    this.channelFactory = channelFactory;
  }

  /** Binds {@code address}. It must not be called on the event loop. */
  @SuppressWarnings("unchecked")
  void listen(InetSocketAddress address, Consumer<Channel> initializeChannel) throws IOException {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, Limits.MAX_NODE_COUNT)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .handler(new AcceptPacer())
            .childHandler(createInitializer(initializeChannel));
    OPTIONS.forEach(
        (option, value) -> bootstrap.childOption((ChannelOption<Object>) option, value));
    ChannelFuture binding = bootstrap.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + address + ": " + binding.cause().getMessage(),
          binding.cause());
    }
  }

  /**
   * Dials {@code address}. The channel is closed if that fails, also if the name is unknown. If no
   * channel can be created, {@code onCreationFailure} runs instead, on any thread.
   */
  void connect(
      String address,
      int failureCount,
      Consumer<Channel> initializeChannel,
      Runnable onCreationFailure) {
    Runnable connect =
        () ->
            connect(Addresses.resolve(address, failureCount), initializeChannel, onCreationFailure);
    if (InetAddresses.isInetAddress(HostAndPort.fromString(address).getHost())) {
      connect.run();
    } else {
      resolver.execute(connect);
    }
  }

  @SuppressWarnings("unchecked")
  private void connect(
      InetSocketAddress address, Consumer<Channel> initializeChannel, Runnable onCreationFailure) {
    AtomicBoolean isCreated = new AtomicBoolean();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(channelFactory)
            .disableResolver()
            .handler(createInitializer(initializeChannel.andThen(_ -> isCreated.set(true))));
    OPTIONS.forEach((option, value) -> bootstrap.option((ChannelOption<Object>) option, value));
    bootstrap
        .connect(address)
        .addListener(
            _ -> {
              if (!isCreated.get()) {
                onCreationFailure.run();
              }
            });
  }

  /** Limits the rate of inbound handshakes. The other connections wait in the listen backlog. */
  private final class AcceptPacer extends ChannelInboundHandlerAdapter {
    private int acceptedCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object acceptedChannel) {
      if (++acceptedCount % ACCEPTS_PER_INTERVAL == 0) {
        var config = context.channel().config();
        config.setAutoRead(false);
        eventLoop.schedule(
            () -> config.setAutoRead(true), ACCEPT_INTERVAL_MS, TimeUnit.MILLISECONDS);
      }
      context.fireChannelRead(acceptedChannel);
    }
  }

  private static ChannelInitializer<Channel> createInitializer(
      Consumer<Channel> initializeChannel) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializeChannel.accept(channel);
      }
    };
  }

  @Override
  public void close() {
    resolver.shutdownNow();
  }
}
