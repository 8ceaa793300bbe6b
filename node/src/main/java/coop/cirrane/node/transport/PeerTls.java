package coop.cirrane.node.transport;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.config.TlsKey;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Mutual TLS 1.3 on BoringSSL. */
final class PeerTls {
  private final SslContext serverContext;
  private final SslContext clientContext;
  private final AtomicReference<Predicate<Digest>> clientFilter;

  PeerTls(TlsKey key, Predicate<Digest> isKnownClient) throws IOException {
    // A local variable, so that the trust manager does not refer to this object and its contexts.
    AtomicReference<Predicate<Digest>> filter = new AtomicReference<>(isKnownClient);
    clientFilter = filter;
    serverContext =
        build(
            SslContextBuilder.forServer(key.privateKey(), key.certificate())
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(
                    new PinnedTrustManager(hash -> requireNonNull(filter.get()).test(hash))));
    // The expected key differs per peer, so Connection compares it before it sends or accepts a
    // frame.
    clientContext =
        build(
            SslContextBuilder.forClient()
                .keyManager(key.privateKey(), key.certificate())
                .endpointIdentificationAlgorithm(null)
                .trustManager(new PinnedTrustManager(_ -> true)));
  }

  private static SslContext build(SslContextBuilder builder) throws IOException {
    // The key store exists only in memory. The default type spends 0.3 s on encrypting its key.
    return builder
        .keyStoreType("JKS")
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }

  /** BoringSSL holds the trust manager as a root, which would keep a stopped node in memory. */
  void refuseAllClients() {
    clientFilter.set(_ -> false);
  }

  SslHandler createHandler(Channel channel, boolean isClient) {
    SslHandler handler = (isClient ? clientContext : serverContext).newHandler(channel.alloc());
    // Connection limits the time of the handshake and the hello together.
    handler.setHandshakeTimeoutMillis(0);
    // One call into BoringSSL and one output buffer per chunk, instead of one per record.
    handler.setWrapDataSize(Connection.CHUNK_BYTES);
    return handler;
  }
}
