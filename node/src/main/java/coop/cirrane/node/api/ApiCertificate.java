package coop.cirrane.node.api;

import coop.cirrane.core.keys.SecretReader;
import coop.cirrane.node.config.TlsKeyPairs;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The API's TLS certificate, which follows its PEM files. Thread-safe. */
final class ApiCertificate implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiCertificate.class);
  private static final long POLL_INTERVAL_MS = 2_000;

  private record Loaded(List<String> fileContents, SslContext context, Instant expiryTime) {}

  private final Path certificateFile;
  private final Path keyFile;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("api-certificate").daemon().factory());
  private volatile Loaded loaded;
  private volatile @Nullable String reloadError;

  /** Throws unless the files hold a certificate and its key. An expired one is only a fault. */
  ApiCertificate(Path certificateFile, Path keyFile) throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    loaded = parseFiles(readFiles());
  }

  static void registerMetrics(MeterRegistry registry, Optional<ApiCertificate> certificate) {
    Gauge.builder(
            "cirrane.api.certificate.expiry.timestamp.seconds",
            () ->
                certificate
                    .map(served -> (double) served.loaded.expiryTime.getEpochSecond())
                    .orElse(Double.POSITIVE_INFINITY))
        .description("When the TLS certificate that the API serves expires; infinite without TLS")
        .register(registry);
  }

  void startPolling() {
    var _ =
        thread.scheduleWithFixedDelay(
            this::reloadIfChanged, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns the context for a new connection. */
  SslContext getContext() {
    return loaded.context;
  }

  Optional<String> findFault() {
    Instant expiryTime = loaded.expiryTime;
    String error = reloadError;
    return Instant.now().isAfter(expiryTime)
        ? Optional.of(
            "the API's certificate expired at %s; %s"
                .formatted(expiryTime, error == null ? "renew " + certificateFile : error))
        : Optional.empty();
  }

  /**
   * A renewal replaces two files in turn, so the previous pair stays in use while they are invalid.
   */
  private void reloadIfChanged() {
    try {
      List<String> fileContents = readFiles();
      if (!fileContents.equals(loaded.fileContents)) {
        loaded = parseFiles(fileContents);
        LOG.info("the API serves a new certificate, which expires at {}", loaded.expiryTime);
      }
      reloadError = null;
    } catch (IOException | RuntimeException e) {
      String error = "cannot load its replacement: " + e;
      if (!error.equals(reloadError)) {
        LOG.warn("the API keeps its certificate, and {}", error);
      }
      reloadError = error;
    }
  }

  private List<String> readFiles() throws IOException {
    return List.of(
        Files.readString(certificateFile, StandardCharsets.ISO_8859_1),
        SecretReader.readText(keyFile));
  }

  private Loaded parseFiles(List<String> fileContents) throws IOException {
    TlsKeyPairs.Pair pair =
        TlsKeyPairs.parsePem(
            keyFile, fileContents.getLast(), certificateFile, fileContents.getFirst());
    return new Loaded(
        fileContents,
        SslContextBuilder.forServer(pair.key(), pair.chain())
            .protocols("TLSv1.3", "TLSv1.2")
            .build(),
        pair.chain().getFirst().getNotAfter().toInstant());
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
