package coop.cirrane.client;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.Ed25519PrivateKey;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A loopback server of one proposal stream. It answers pings, and a test sends the other frames.
 */
final class ScriptedNode implements AutoCloseable {
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final BlockingQueue<StreamFrame> frames = new LinkedBlockingQueue<>();
  private volatile CompletableFuture<Channel> stream = new CompletableFuture<>();
  private final Channel listener;

  ScriptedNode() {
    listener =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(8_192),
                            new WebSocketServerProtocolHandler(
                                ApiLimits.STREAM_PATH, ApiLimits.STREAM_SUBPROTOCOL),
                            new FrameHandler());
                  }
                })
            .bind(InetAddress.ofLiteral("127.0.0.1"), 0)
            .syncUninterruptibly()
            .channel();
  }

  URI getUrl() {
    return URI.create(
        "http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
  }

  /** Waits for the handshake. A pong then opens the stream. */
  void sendFrame(StreamFrame frame) {
    stream.join().writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame.encode())));
  }

  /** Closes the stream. The next frame waits for a new one. */
  void closeStream() {
    Channel channel = stream.join();
    stream = new CompletableFuture<>();
    channel.close().syncUninterruptibly();
  }

  /** Returns the next frame that is not a ping. */
  StreamFrame takeFrame() throws InterruptedException {
    return requireNonNull(frames.poll(1, TimeUnit.MINUTES), "no frame arrived");
  }

  /** Returns whether a frame that has not been taken submits {@code proposal}. */
  boolean hasSubmission(SignedProposal proposal) {
    return frames.stream()
        .anyMatch(
            frame ->
                frame instanceof StreamFrame.Submit submit
                    && submit.proposals().contains(proposal));
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private final class FrameHandler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof WebSocketServerProtocolHandler.HandshakeComplete) {
        stream.complete(context.channel());
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame message) {
      StreamFrame frame =
          ByteReader.decode(ByteBufUtil.getBytes(message.content()), StreamFrame::read);
      if (frame instanceof StreamFrame.Ping) {
        sendFrame(new StreamFrame.Pong(true, 0));
      } else {
        frames.add(frame);
      }
    }
  }

  static SignedProposal createProposal(Genesis genesis, long nonce) {
    return createProposal(genesis, nonce, 600_000);
  }

  static SignedProposal createProposal(Genesis genesis, long nonce, long lifetimeMs) {
    Ed25519PrivateKey key = Ed25519PrivateKey.fromSeed(new byte[Ed25519PrivateKey.SEED_LENGTH]);
    return SignedProposal.sign(
        genesis.ledgerId(),
        new Proposal(
            "member",
            key.getPublicKey(),
            "type",
            "key",
            "1",
            System.currentTimeMillis() + lifetimeMs,
            Proposal.ANY_VERSION,
            nonce),
        key);
  }
}
