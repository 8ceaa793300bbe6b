package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.JsonTokens;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One HTTP request. A getter throws {@link IllegalArgumentException} for a malformed value. */
public record ApiRequest(
    InetAddress clientAddress,
    HttpHeaders headers,
    Map<String, String> pathParameters,
    Map<String, List<String>> queryParameters,
    byte[] body,
    Cancellation cancellation) {

  /** Returns an object that only the requests of this connection share. */
  Object getConnectionKey() {
    return cancellation;
  }

  /** Returns a path parameter or a query parameter. */
  public Optional<String> findText(String name) {
    if (pathParameters.containsKey(name)) {
      return Optional.of(pathParameters.get(name));
    }
    return queryParameters.getOrDefault(name, List.of()).stream().findFirst();
  }

  public String getText(String name) {
    return findText(name)
        .orElseThrow(() -> new IllegalArgumentException("parameter " + name + " is missing"));
  }

  public long getInteger(String name, long min, long max) {
    return parseInteger(name, getText(name), min, max);
  }

  public long getInteger(String name, long min, long max, long defaultValue) {
    return findText(name).map(text -> parseInteger(name, text, min, max)).orElse(defaultValue);
  }

  static long parseInteger(String name, String text, long min, long max) {
    Long value = Longs.tryParse(text);
    if (value == null || value < min || value > max) {
      throw new IllegalArgumentException(
          "%s must be an integer in %d..%d, got \"%s\"".formatted(name, min, max, text));
    }
    return value;
  }

  /** Returns a ledger index, a size, a height or an epoch number. */
  public long getIndex(String name, long defaultValue) {
    return getInteger(name, 0, Limits.MAX_JSON_INTEGER, defaultValue);
  }

  /** Returns false if the parameter is absent. */
  boolean getBoolean(String name) {
    String text = findText(name).orElse("false");
    checkArgument(text.matches("true|false"), "%s must be true or false, got \"%s\"", name, text);
    return text.equals("true");
  }

  public Digest getDigest(String name) {
    return Digest.parseHex(name, getText(name));
  }

  public <E extends Enum<E>> Optional<E> findEnum(String name, E[] values) {
    return findText(name)
        .map(
            text ->
                Arrays.stream(values)
                    .filter(value -> Json.toName(value).equals(text))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new IllegalArgumentException(
                                name
                                    + " must be one of "
                                    + Arrays.stream(values).map(Json::toName).toList()
                                    + ", got \""
                                    + text
                                    + "\"")));
  }

  public <T> T parseBody(Class<T> type) {
    JsonTokens.checkCount(body, ApiLimits.MAX_REQUEST_TOKENS);
    return Json.parse(body, type);
  }

  long getWaitMs() {
    return getInteger("wait_ms", 0, ApiLimits.MAX_WAIT_MS, 0);
  }

  long getKnownEpoch() {
    return getIndex("known_epoch", 0);
  }

  /**
   * Returns a JSON response whose transitions are abridged if the client accepts that. It reads up
   * to a page of them, so it must run as a query unless there is none.
   */
  ApiResponse createProofResponse(Object body) {
    return headers.contains(TransitionPages.REQUEST_HEADER)
        ? ApiResponse.createJson(
            TransitionPages.editTransitions(body, TransitionPages::abridgeList))
        : ProofBody.createResponse(body);
  }

  int getPageSize() {
    return (int) getInteger("limit", 1, ApiLimits.MAX_PAGE_SIZE, 100);
  }
}
