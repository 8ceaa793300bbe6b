package coop.cirrane.node.api;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.json.Json;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** What a route returns. */
public sealed interface ApiResponse {
  String JSON_CONTENT_TYPE = "application/json";

  static Content createJson(Object value) {
    return createJson(200, value);
  }

  static Content createJson(int status, Object value) {
    return createContent(status, JSON_CONTENT_TYPE, Json.toBytes(value));
  }

  static Content createContent(int status, String contentType, byte[] body) {
    return new Content(status, ImmutableMap.of("content-type", contentType), body);
  }

  static Content createError(ApiError error) {
    Content response = createJson(error.code().getHttpStatus(), error);
    return switch (error.code()) {
      case OVERLOADED, UNAVAILABLE -> response.withHeader("retry-after", "1");
      case UNAUTHORIZED -> response.withHeader("www-authenticate", "Bearer");
      default -> response;
    };
  }

  /** A complete response. */
  record Content(int status, Map<String, String> headers, byte[] body) implements ApiResponse {
    public Content withHeader(String name, String value) {
      return new Content(
          status,
          ImmutableMap.<String, String>builder()
              .putAll(headers)
              .put(name, value)
              .buildKeepingLast(),
          body);
    }
  }

  /** A binary response of status 200, whose parts may share their bytes with other responses. */
  record Buffers(List<ByteBuffer> parts) implements ApiResponse {}

  /** JSON of status 200 and of any size, which holds {@code heldByteCount} until it is sent. */
  record JsonChunks(int heldByteCount, ChunkSource source) implements ApiResponse {}

  /** Supplies a body in parts. Each call runs as a query. */
  @FunctionalInterface
  interface ChunkSource {
    /** Returns no bytes after the last chunk. */
    byte[] readChunk();
  }

  /** Server-sent events, until the client disconnects or {@code source} throws. */
  record EventStream(String preamble, EventSource source) implements ApiResponse {}

  /** Supplies the text of an event stream. */
  @FunctionalInterface
  interface EventSource {
    /** Blocks until there is text to send, for a few seconds at most. */
    String readEvents() throws InterruptedException;
  }
}
