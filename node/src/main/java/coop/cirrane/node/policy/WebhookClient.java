package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Encodes the requests to one webhook and decodes its responses. The policy thread calls it. */
final class WebhookClient {

  private static final String LATER = "later";
  private static final long MAX_RETRY_AFTER_MS = 60_000;

  /** The field names are IDs that never recur, so a table of known names would only grow. */
  private static final ObjectMapper RESPONSE_MAPPER =
      JsonMapper.builder(
              Json.MAPPER
                  .getFactory()
                  .rebuild()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final WebhookEndpoint endpoint;

  /** Created on first use, as it costs two threads. */
  private @Nullable HttpPoster poster;

  /** The answers of one response by item ID, and the items that a later response will answer. */
  record Votes(Map<Digest, Action> actions, Set<Digest> laterIds) {}

  /** The webhook has asked for a pause, so the request's content is not the cause. */
  static final class RetryAfterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long delayMs;

    RetryAfterException(int status, long delayMs) {
      super("HTTP status " + status + "; Retry-After pauses the requests for " + delayMs + " ms");
      this.delayMs = delayMs;
    }
  }

  WebhookClient(WebhookEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  CompletableFuture<Votes> requestVotes(byte[] body) {
    Optional<String> token;
    try {
      token = readToken();
    } catch (IOException | IllegalArgumentException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (poster == null) {
      poster = new HttpPoster(endpoint.url(), endpoint.caFile());
    }
    return poster
        .post(body, token, endpoint.timeoutMs())
        .thenApply(
            response -> {
              checkRetryAfter(response);
              try {
                return parseVotes(response.status(), response.body());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private static void checkRetryAfter(HttpPoster.Response response) {
    if ((response.status() == 429 || response.status() == 503) && response.retryAfterMs() > 0) {
      throw new RetryAfterException(
          response.status(), Math.min(response.retryAfterMs(), MAX_RETRY_AFTER_MS));
    }
  }

  private Optional<String> readToken() throws IOException {
    if (endpoint.tokenFile().isEmpty()) {
      return Optional.empty();
    }
    String token = Files.readString(endpoint.tokenFile().get()).strip();
    // The HTTP library's own check would quote the token in its message.
    checkArgument(
        token.matches("\\p{Graph}+"), "webhook.token_file must hold one line of printable ASCII");
    return Optional.of(token);
  }

  /** A response with any invalid part is refused as a whole. */
  static Votes parseVotes(int status, byte[] body) throws IOException {
    checkArgument(status == 200, "expected HTTP status 200, got %s", status);
    JsonNode json = RESPONSE_MAPPER.readTree(body).path("votes");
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
  void close() {
    if (poster != null) {
      poster.close();
    }
  }
}
