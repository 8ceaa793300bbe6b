package coop.cirrane.testbed.votes;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The HTTP server that plays the webhooks of a set of nodes under the delayed pattern. */
public final class WebhookServer implements AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 32 << 20;

  /** A thread that serves more nodes finds more work per wake-up. These keep it a quarter busy. */
  private static final int NODES_PER_THREAD = 25;

  private final EventLoopGroup group;
  private final Map<String, NodeWebhook> webhooks = new HashMap<>();
  private final AnswerRecorder recorder;
  private final InetSocketAddress address;

  /** Listens on {@code url}: on all interfaces, unless its host is a loopback address. */
  public WebhookServer(Genesis genesis, List<String> nodeIds, URI url, WebhookCertificate tls)
      throws IOException {
    this(
        genesis,
        nodeIds,
        isLoopback(url.getHost())
            ? new InetSocketAddress(url.getHost(), url.getPort())
            : new InetSocketAddress(url.getPort()),
        url.getScheme().equals("https") ? tls.createServerContext() : null);
  }

  WebhookServer(
      Genesis genesis,
      List<String> nodeIds,
      InetSocketAddress listenAddress,
      @Nullable SslContext tls)
      throws IOException {
    int threadCount =
        Math.clamp(
            Math.ceilDiv(nodeIds.size(), NODES_PER_THREAD),
            1,
            Runtime.getRuntime().availableProcessors());
    group = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    recorder = new AnswerRecorder(genesis, nodeIds);
    var pattern = new DelayedPattern(WeightTable.fromSnapshot(genesis.snapshot()));
    Map<String, Integer> thresholdsByType =
        DevnetTypes.WORKLOAD_TYPES.stream()
            .collect(Collectors.toMap(ProposalType::name, ProposalType::thresholdPercent));
    for (int index = 0; index < nodeIds.size(); index++) {
      int nodeIndex = index;
      pattern
          .findNode(nodeIds.get(index))
          .map(node -> new NodeWebhook(node, nodeIndex, thresholdsByType, recorder))
          .ifPresent(webhook -> webhooks.put(nodeIds.get(nodeIndex), webhook));
    }
    try {
      address = listen(listenAddress, tls);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static boolean isLoopback(String host) {
    return InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress();
  }

  InetSocketAddress getAddress() {
    return address;
  }

  private InetSocketAddress listen(InetSocketAddress address, @Nullable SslContext tls)
      throws IOException {
    var handler = new RequestHandler();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(MAX_REQUEST_BYTES),
                            handler);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "the webhook cannot listen on " + address + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /** Stops the server and returns what it answered. */
  public AnswerLog finishLog() {
    close();
    return recorder.createLog();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ChannelHandler.Sharable
  private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
      try {
        WebhookRequest request = WebhookRequest.parse(new ByteBufInputStream(message.content()));
        NodeWebhook webhook = webhooks.get(request.nodeId());
        checkArgument(webhook != null, "node_id is not one of this server's nodes");
        webhook.answerRequest(
            request, context.executor(), body -> respond(context, HttpResponseStatus.OK, body));
      } catch (IOException | IllegalArgumentException e) {
        respond(context, HttpResponseStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
      }
    }

    private void respond(ChannelHandlerContext context, HttpResponseStatus status, String body) {
      var response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              status,
              Unpooled.wrappedBuffer(body.getBytes(StandardCharsets.UTF_8)));
      HttpUtil.setContentLength(response, response.content().readableBytes());
      context.writeAndFlush(response);
    }

    /** A killed node resets its connections. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
