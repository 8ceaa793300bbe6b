package coop.cirrane.client;

import io.netty.handler.codec.http.QueryStringEncoder;
import org.jspecify.annotations.Nullable;

/** Builds a path with its query. */
final class RequestTarget {
  private final QueryStringEncoder encoder;

  RequestTarget(String path) {
    encoder = new QueryStringEncoder(path);
  }

  /** Omits a null {@code value}. */
  RequestTarget add(String name, @Nullable Object value) {
    if (value != null) {
      encoder.addParam(name, value.toString());
    }
    return this;
  }

  HttpTransport.Request toGet() {
    return HttpTransport.Request.createGet(encoder.toString());
  }
}
