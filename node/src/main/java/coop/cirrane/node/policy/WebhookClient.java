package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Performs the requests to one webhook. It follows no redirects. Thread-safe. */
final class WebhookClient {
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final String LATER = "later";

  private final WebhookEndpoint endpoint;

  /** Created on first use, as it costs threads and a TLS setup. */
  private @Nullable HttpClient httpClient;

  private boolean isClosed;

  /** The answers of one response by item ID, and the items that a later response will answer. */
  record Votes(Map<Digest, Action> actions, Set<Digest> laterIds) {}

  WebhookClient(WebhookEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Fails with an exception whose message names the cause. The caller must not change the body. */
  CompletableFuture<Votes> requestVotes(JsonNode body) {
    CompletableFuture<Votes> votes = new CompletableFuture<>();
    Thread.ofVirtual()
        .name("webhook")
        .start(
            () -> {
              try {
                votes.complete(performRequest(body));
              } catch (IOException
                  | GeneralSecurityException
                  | InterruptedException
                  | RuntimeException e) {
                votes.completeExceptionally(new IOException(e.toString(), e));
              }
            });
    return votes;
  }

  private Votes performRequest(JsonNode body)
      throws IOException, GeneralSecurityException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(endpoint.url())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
    if (endpoint.tokenFile().isPresent()) {
      String token = Files.readString(endpoint.tokenFile().get()).strip();
      // The HTTP client's own check would quote the token in its message.
      checkArgument(
          token.matches("\\p{Graph}+"), "webhook.token_file must hold one line of printable ASCII");
      request.header("Authorization", "Bearer " + token);
    }
    // HttpRequest.timeout would not cover the response body.
    Future<HttpResponse<byte[]>> future =
        getHttpClient()
            .sendAsync(
                request.build(),
                BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
    try {
      HttpResponse<byte[]> response = future.get(endpoint.timeoutMs(), TimeUnit.MILLISECONDS);
      return parseVotes(response.statusCode(), response.body());
    } catch (TimeoutException e) {
      throw new IOException("no complete response within " + endpoint.timeoutMs() + " ms", e);
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } finally {
      future.cancel(true);
    }
  }

  private synchronized HttpClient getHttpClient() throws IOException, GeneralSecurityException {
    checkState(!isClosed, "the policy has been replaced");
    if (httpClient == null) {
      HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
      if (endpoint.caFile().isPresent()) {
        builder.sslContext(createTlsContext(endpoint.caFile().get()));
      }
      httpClient = builder.build();
    }
    return httpClient;
  }

  private static SSLContext createTlsContext(Path caFile)
      throws IOException, GeneralSecurityException {
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      for (Certificate anchor :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        anchors.setCertificateEntry(Integer.toString(anchors.size()), anchor);
      }
    }
    checkArgument(anchors.size() > 0, "webhook.ca_file %s holds no certificate", caFile);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(anchors);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  /** A response with any invalid part is refused as a whole. */
  static Votes parseVotes(int status, byte[] body) throws IOException {
    checkArgument(status == 200, "expected HTTP status 200, got %s", status);
    JsonNode json = Json.MAPPER.readTree(body).path("votes");
    checkArgument(json.isObject(), "the response must have an object named votes");
    var votes = new Votes(new HashMap<>(), new HashSet<>());
    json.forEachEntry(
        (id, vote) -> {
          if (vote.asText().equals(LATER)) {
            votes.laterIds().add(Digest.fromHex(id));
          } else {
            votes
                .actions()
                .put(Digest.fromHex(id), Action.parse("a vote", vote.asText(), Action.MANUAL));
          }
        });
    return votes;
  }

  /** Aborts the running requests. */
  synchronized void close() {
    isClosed = true;
    if (httpClient != null) {
      httpClient.shutdownNow();
    }
  }
}
