package coop.cirrane.client;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The threads and the verifier that any number of {@link CirraneClient}s share. Thread-safe. */
public final class ClientContext implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 5_000;

  private final ReceiptVerifier verifier;
  private final EventLoopGroup eventLoops;
  private final RunningClock clock;
  private final VerifierThreads verifierThreads;
  private final Supplier<SslContext> tlsContext;
  private final NameResolver resolver = new NameResolver(InetAddress::getAllByName);
  private final AtomicLong verifiedHeight = new AtomicLong();
  private final AtomicLong verifiedLedgerSize = new AtomicLong();
  private final AtomicLong verifiedOpeningCount = new AtomicLong();

  private volatile Freshness freshness = Freshness.DEFAULT;
  private volatile BiConsumer<Digest, URI> deliveryListener = (_, _) -> {};

  /** Uses one I/O thread and one verifier thread. */
  public ClientContext(Genesis genesis) {
    this(new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis), 1, 1);
  }

  public ClientContext(ReceiptVerifier verifier, int ioThreadCount, int verifierThreadCount) {
    this(verifier, ioThreadCount, verifierThreadCount, null);
  }

  /**
   * @param trustedCertificatesFile PEM certificates that HTTPS servers are checked against, or null
   *     for the JDK's trust store
   */
  public ClientContext(
      ReceiptVerifier verifier,
      int ioThreadCount,
      int verifierThreadCount,
      @Nullable Path trustedCertificatesFile) {
    this.verifier = verifier;
    tlsContext = Suppliers.memoize(() -> createTlsContext(trustedCertificatesFile));
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            ioThreadCount,
            new DefaultThreadFactory("cirrane-client", true),
            NioIoHandler.newFactory());
    clock = RunningClock.start(eventLoops.next());
    verifierThreads = new VerifierThreads(verifierThreadCount);
  }

  private static SslContext createTlsContext(@Nullable Path trustedCertificatesFile) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (trustedCertificatesFile != null) {
      builder.trustManager(trustedCertificatesFile.toFile());
    }
    try {
      return builder.build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ReceiptVerifier getVerifier() {
    return verifier;
  }

  public Freshness getFreshness() {
    return freshness;
  }

  /** Applies to the later calls of all clients of this context. */
  public void setFreshness(Freshness newFreshness) {
    freshness = newFreshness;
  }

  /**
   * The listener gets the ID of a proposal and the node's URL whenever a client sends one over a
   * stream. It runs on an I/O thread, and must not block.
   */
  public void setDeliveryListener(BiConsumer<Digest, URI> listener) {
    deliveryListener = listener;
  }

  void reportDelivery(Digest proposalId, URI node) {
    deliveryListener.accept(proposalId, node);
  }

  /** Returns the clock of all timeouts. */
  public RunningClock getClock() {
    return clock;
  }

  long getKnownEpoch() {
    return verifier.getLatestEpoch().number();
  }

  /** Returns the greatest ledger size of a verified head. */
  long getVerifiedLedgerSize() {
    return verifiedLedgerSize.get();
  }

  /** Returns the greatest height of a verified head. */
  long getVerifiedHeight() {
    return verifiedHeight.get();
  }

  /** Returns the greatest number of proposals that a verified head has opened. */
  long getVerifiedOpeningCount() {
    return verifiedOpeningCount.get();
  }

  void recordVerifiedHead(Head head) {
    head.header()
        .extension()
        .ifPresent(
            extension ->
                verifiedOpeningCount.accumulateAndGet(
                    extension.firstProposalNumber() + head.header().batchSize(), Math::max));
    verifiedHeight.accumulateAndGet(head.header().height(), Math::max);
    verifiedLedgerSize.accumulateAndGet(head.header().ledgerSize(), Math::max);
  }

  /** Returns the headers of every request. A node of another ledger refuses them. */
  HttpHeaders createHeaders() {
    return new DefaultHttpHeaders()
        .set(ApiLimits.LEDGER_ID_HEADER, verifier.genesis().ledgerId().toHex())
        .set(ApiLimits.MAX_AGE_HEADER, freshness.getMaxAgeMs().orElse(Limits.MAX_JSON_INTEGER))
        .set(TransitionPages.REQUEST_HEADER, "true");
  }

  EventLoop selectEventLoop() {
    return eventLoops.next();
  }

  Executor getVerifierThreads() {
    return getVerifierThreads(0);
  }

  Executor getVerifierThreads(long deferralNs) {
    return verifierThreads.withDeferral(deferralNs);
  }

  ChannelFuture connect(EventLoop eventLoop, URI node, ChannelHandler... handlers) {
    boolean isTls = node.getScheme().equals("https");
    int port = node.getPort() >= 0 ? node.getPort() : isTls ? 443 : 80;
    HostAndPort endpoint = HostAndPort.fromParts(node.getHost(), port);
    int failureCount = resolver.getFailureCount(endpoint);
    return new Bootstrap()
        .group(eventLoop)
        .resolver(resolver)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .option(ChannelOption.TCP_NODELAY, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (isTls) {
                  channel
                      .pipeline()
                      .addLast(tlsContext.get().newHandler(channel.alloc(), node.getHost(), port));
                }
                channel.pipeline().addLast(handlers);
              }
            })
        .connect(node.getHost(), port)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                resolver.recordFailure(endpoint, failureCount);
              }
            });
  }

  /** Returns {@code target} under the node's URL, whose path is the prefix of a reverse proxy. */
  static String prefixTarget(URI node, String target) {
    return CharMatcher.is('/').trimTrailingFrom(node.getRawPath()) + target;
  }

  /** Stops the threads. Close the clients first, so that their pending calls fail. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    verifierThreads.shutdown();
  }
}
