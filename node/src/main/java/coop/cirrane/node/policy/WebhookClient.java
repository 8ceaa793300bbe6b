package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Encodes the requests to one webhook and decodes its responses. The policy thread calls it. */
final class WebhookClient {

  private static final String LATER = "later";
  private static final long MAX_RETRY_AFTER_MS = 60_000;

  /** About the length of one vote in a response. */
  private static final int VOTE_BYTES = 72;

  /** The field names are IDs that never recur, so a table of known names would only grow. */
  private static final JsonFactory RESPONSE_FACTORY =
      Json.MAPPER
          .getFactory()
          .rebuild()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final WebhookEndpoint endpoint;
  private final HttpPoster poster;

  /** The answers of one response, and the items that a later response will answer. */
  record Votes(Map<Digest, Action> answers, Set<Digest> laterIds) {}

  /** {@code isResent} says that the response to an earlier attempt may be lost. */
  record Reply(Votes votes, boolean isResent) {}

  /** The webhook has asked for a pause, so the request's content is not the cause. */
  static final class RetryAfterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long delayMs;

    RetryAfterException(int status, long delayMs) {
      super("HTTP status " + status + "; Retry-After pauses the requests for " + delayMs + " ms");
      this.delayMs = delayMs;
    }
  }

  WebhookClient(EventLoop loop, WebhookEndpoint endpoint) {
    poster = new HttpPoster(loop, endpoint.url(), endpoint.caFile());
    this.endpoint = endpoint;
  }

  CompletableFuture<Reply> requestVotes(WebhookRequest request) {
    Optional<String> token;
    try {
      token = endpoint.readToken();
    } catch (IOException | IllegalArgumentException e) {
      return CompletableFuture.failedFuture(e);
    }
    // The webhook hands each promised answer to one poll, so a repeated poll would hide its loss.
    boolean isIdempotent = !request.ballots().isEmpty();
    return poster
        .post(request.body(), isIdempotent, token, endpoint.timeoutMs())
        .thenApply(
            response -> {
              checkRetryAfter(response);
              try {
                return new Reply(
                    parseVotes(response.status(), response.body()), response.isResent());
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

  /** A response with any invalid part is refused as a whole. */
  static Votes parseVotes(int status, byte[] body) throws IOException {
    checkArgument(status == 200, "expected HTTP status 200, got %s", status);
    Votes votes = null;
    try (JsonParser parser = RESPONSE_FACTORY.createParser(body)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          if (parser.nextToken() == JsonToken.START_OBJECT && name.equals("votes")) {
            checkArgument(votes == null, "the response has two objects named votes");
            votes = readVotes(parser, body.length / VOTE_BYTES);
          } else {
            parser.skipChildren();
          }
        }
      }
      checkArgument(
          votes != null && parser.nextToken() == null,
          "the response must be one object with an object named votes");
    }
    return requireNonNull(votes);
  }

  private static Votes readVotes(JsonParser parser, int expectedCount) throws IOException {
    var votes = new Votes(HashMap.newHashMap(expectedCount), HashSet.newHashSet(expectedCount / 2));
    for (String id = parser.nextFieldName(); id != null; id = parser.nextFieldName()) {
      parser.nextToken();
      String vote = parser.getText();
      if (vote.equals(LATER)) {
        votes.laterIds().add(Digest.fromHex(id));
      } else {
        // A proposal that was sent twice can get two answers, which must then be equal.
        Action action = Action.parse("a vote", vote, Action.MANUAL);
        Action earlier = votes.answers().put(Digest.fromHex(id), action);
        if (earlier != null && earlier != action) {
          throw new IOException("the response has two different votes on " + id);
        }
      }
    }
    return votes;
  }

  /** Aborts the running requests. */
  void close() {
    poster.close();
  }
}
