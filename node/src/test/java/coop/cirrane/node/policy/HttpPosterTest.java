package coop.cirrane.node.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.node.TestCertificate;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers with raw bytes, as servers of all kinds do. */
@Timeout(value = 2, unit = TimeUnit.MINUTES)
class HttpPosterTest {
  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

  private final EventLoop loop = PolicyThread.createEventLoop();
  private ServerSocket server;
  private HttpPoster poster;

  @BeforeEach
  void startServer() throws IOException {
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    poster =
        new HttpPoster(
            loop,
            URI.create("http://localhost:" + server.getLocalPort() + "?a=%20"),
            Optional.empty());
  }

  @AfterEach
  void stopServer() throws IOException {
    poster.close();
    loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
    server.close();
  }

  private CompletableFuture<HttpPoster.Response> post() {
    return poster.post(new byte[] {'$'}, true, Optional.empty(), 60_000);
  }

  private static void answerRequest(Socket socket, String response) throws IOException {
    StringBuilder request = new StringBuilder();
    for (int next = socket.getInputStream().read();
        next != '$' && next >= 0;
        next = socket.getInputStream().read()) {
      request.append((char) next);
    }
    assertTrue(request.toString().startsWith("POST /?a=%20 HTTP/1.1\r\n"), request.toString());
    socket.getOutputStream().write(response.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OK,
        "HTTP/1.0 200 OK\r\n\r\nok",
        "HTTP/1.1 103 Early Hints\r\n\r\n" + OK,
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n"
      })
  void readsEveryFraming(String response) throws IOException {
    var result = post();
    try (Socket socket = server.accept()) {
      answerRequest(socket, response);
    }
    assertEquals("ok", new String(result.join().body(), UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "nonsense\r\n\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 1048577\r\n\r\n"
      })
  void failsOnAnIncompleteOrOversizedResponse(String response) throws IOException {
    var result = post();
    try (Socket socket = server.accept()) {
      answerRequest(socket, response);
    }
    String cause = assertThrows(CompletionException.class, result::join).toString();
    assertFalse(cause.contains("within"), cause);
  }

  @Test
  void aPauseOfThisProcessIsNoTimeoutOfTheServer() throws IOException {
    var result = poster.post(new byte[] {'$'}, false, Optional.empty(), 1_000);
    try (Socket socket = server.accept()) {
      answerRequest(socket, "");
      loop.submit(() -> Uninterruptibles.sleepUninterruptibly(1_500, TimeUnit.MILLISECONDS))
          .syncUninterruptibly();
      loop.schedule(() -> {}, 0, TimeUnit.MILLISECONDS).syncUninterruptibly();
      socket.getOutputStream().write(OK.getBytes(UTF_8));
      assertEquals("ok", new String(result.join().body(), UTF_8));
    }
  }

  @Test
  void readsLargeHeadersAndRetryAfter() throws IOException {
    var result = post();
    try (Socket socket = server.accept()) {
      answerRequest(
          socket,
          "HTTP/1.1 429 Busy\r\nRetry-After: 7\r\nCookie: %s\r\nContent-Length: 0\r\n\r\n"
              .formatted("a".repeat(100_000)));
      assertEquals(7_000, result.join().retryAfterMs());
    }
  }

  @Test
  void aRefusedResendDoesNotClaimThatNothingWasSent() throws IOException {
    var first = post();
    CompletableFuture<HttpPoster.Response> second;
    try (Socket socket = server.accept()) {
      answerRequest(socket, OK);
      assertEquals(200, first.join().status());
      second = post();
      answerRequest(socket, "");
      server.close();
    }
    Throwable cause = assertThrows(CompletionException.class, second::join).getCause();
    assertEquals(IOException.class, cause.getClass(), cause.toString());
    assertTrue(cause.getMessage().contains("a new one failed"), cause.toString());
  }

  @Test
  void reusesAConnectionAndReplacesOneThatTheServerCloses() throws IOException {
    var first = post();
    CompletableFuture<HttpPoster.Response> second;
    try (Socket socket = server.accept()) {
      answerRequest(socket, OK);
      assertEquals(200, first.join().status());
      second = post();
      answerRequest(socket, "");
    }
    try (Socket socket = server.accept()) {
      answerRequest(socket, OK);
      assertEquals(200, second.join().status());
    }
  }

  @ParameterizedTest
  @CsvSource({"localhost, true, true", "localhost, false, false", "other.invalid, true, false"})
  void acceptsOnlyATrustedCertificateOfTheHost(
      String certifiedName, boolean isTrusted, boolean isAccepted, @TempDir Path directory)
      throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var name = new X500Name("CN=test");
    Instant now = Instant.now();
    X509Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(now.plusSeconds(3_600)),
                        name,
                        pair.getPublic())
                    .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, certifiedName)))
                    .build(
                        new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate())));
    Path caFile =
        Files.writeString(
            directory.resolve("ca.pem"),
            "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                .formatted(Base64.getMimeEncoder().encodeToString(certificate.getEncoded())));
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(pair.getPrivate(), certificate)
                .sslProvider(SslProvider.JDK)
                .build();
    poster.close();
    poster =
        new HttpPoster(
            loop,
            URI.create("https://localhost:" + server.getLocalPort() + "?a=%20"),
            Optional.of(caFile).filter(_ -> isTrusted));
    var result = post();
    try (Socket socket =
        tls.context().getSocketFactory().createSocket(server.accept(), null, true)) {
      if (isAccepted) {
        answerRequest(socket, OK);
        assertEquals(200, result.join().status());
      } else {
        assertThrows(IOException.class, () -> answerRequest(socket, OK));
        assertThrows(CompletionException.class, result::join);
      }
    }
    if (isAccepted) {
      Files.writeString(caFile, TestCertificate.generate(now.plusSeconds(3_600)).certificatePem());
      var afterReplacement = post();
      try (Socket socket =
          tls.context().getSocketFactory().createSocket(server.accept(), null, true)) {
        assertThrows(IOException.class, () -> answerRequest(socket, OK));
        assertThrows(CompletionException.class, afterReplacement::join);
      }
    }
  }
}
