package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.TestCertificate;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.runtime.Resources;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiCertificateTest {
  private record Answer(X509Certificate certificate, String text) {}

  /** Does not verify the certificate, like the probe of a container platform. */
  private static Answer getUnverified(int port, String path) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      try (var socket =
          (SSLSocket)
              context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
        socket
            .getOutputStream()
            .write(
                ("GET " + path + " HTTP/1.0\r\nHost: localhost\r\n\r\n")
                    .getBytes(StandardCharsets.UTF_8));
        return new Answer(
            (X509Certificate) socket.getSession().getPeerCertificates()[0],
            new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void anExpiredCertificateMakesTheNodeUnreadyUntilBothFilesAreRenewed(@TempDir Path directory)
      throws Exception {
    Path certificateFile = directory.resolve("api.crt");
    Path keyFile = directory.resolve("api.key");
    TestCertificate expired = TestCertificate.generate(Instant.now().minusSeconds(60));
    TestCertificate renewed = TestCertificate.generate(Instant.now().plus(Duration.ofDays(90)));
    Files.writeString(certificateFile, expired.certificatePem());
    Files.writeString(keyFile, expired.keyPem());
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));
    String refusal =
        assertThrows(
                IllegalArgumentException.class, () -> new ApiCertificate(certificateFile, keyFile))
            .getMessage();
    assertTrue(refusal.contains("chmod 600"), refusal);
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
    try (ApiCluster cluster = new ApiCluster(directory);
        Resources resources = new Resources()) {
      // The node's own listener has no TLS, and its gauge would hide that of the second one.
      var registry = cluster.getNode(0).getMeterRegistry();
      registry.remove(registry.get("cirrane.api.certificate.expiry.timestamp.seconds").gauge());
      ApiConfig config =
          new ApiConfig(
              TestSupport.reserveAddress(resources),
              certificateFile,
              keyFile,
              List.of(),
              cluster.getNode(0).getConfig().api().operatorTokenFile());
      int port =
          resources
              .add(new ApiServer(config, cluster.getNode(0).createNodeAccess()))
              .start()
              .getPort();
      Answer first = getUnverified(port, "/v1/ready");
      assertTrue(first.text().matches("(?s)\\S+ 503 .*certificate expired.*"), first.text());

      Files.writeString(certificateFile, renewed.certificatePem());
      TestSupport.waitUntil(
          "the node names the mismatch",
          () -> getUnverified(port, "/v1/ready").text().contains("does not match"));
      assertEquals(first.certificate(), getUnverified(port, "/v1/health").certificate());

      Files.writeString(keyFile, renewed.keyPem());
      TestSupport.waitUntil(
          "the node is ready", () -> getUnverified(port, "/v1/ready").text().contains(" 200 "));
      Answer metrics = getUnverified(port, "/metrics");
      metrics.certificate().checkValidity();
      double expirySeconds = metrics.certificate().getNotAfter().toInstant().getEpochSecond();
      assertTrue(
          metrics
              .text()
              .contains("cirrane_api_certificate_expiry_timestamp_seconds " + expirySeconds));
    }
  }
}
