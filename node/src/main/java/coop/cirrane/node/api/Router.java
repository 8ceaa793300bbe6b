package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The registration point for HTTP routes. Thread-safe. */
public final class Router {
  /** Answers a request on a virtual thread, so it may block. */
  @FunctionalInterface
  public interface Handler {
    /**
     * Reports an error by throwing {@link ApiException}, or {@link IllegalArgumentException} for
     * status 400.
     */
    ApiResponse handle(ApiRequest request) throws InterruptedException;
  }

  /**
   * @param template a path in which a segment such as <code>{id}</code> is a parameter
   * @param queryNames the query parameters that it accepts, or null if it ignores the query
   */
  public record Route(
      String method,
      String template,
      boolean isOperatorOnly,
      @Nullable List<String> queryNames,
      Handler handler) {}

  record Match(Route route, Map<String, String> pathParameters) {}

  private final List<Route> routes = new CopyOnWriteArrayList<>();

  /**
   * Adds a route that anyone who reaches the listener may call. It refuses a query parameter
   * outside {@code queryNames}.
   */
  public void addPublicRoute(
      String method, String template, Handler handler, String... queryNames) {
    routes.add(new Route(method, template, false, List.of(queryNames), handler));
  }

  /**
   * Adds a public route for browsers. It ignores the query, to which mail programs and other sites
   * append parameters.
   */
  public void addPageRoute(String template, Handler handler) {
    routes.add(new Route("GET", template, false, null, handler));
  }

  /**
   * Throws {@link IllegalArgumentException} for an unknown or repeated parameter. Clients add
   * {@code known_epoch} to any request, and it selects nothing, so every route accepts it.
   */
  static void checkQuery(Map<String, List<String>> parameters, List<String> queryNames) {
    parameters.forEach(
        (name, values) -> {
          checkArgument(
              queryNames.contains(name) || name.equals("known_epoch"),
              "unknown parameter \"%s\"; this route has the parameters %s",
              name,
              queryNames);
          checkArgument(values.size() == 1, "parameter %s appears more than once", name);
        });
  }

  /** Adds a route that needs the operator token. */
  public void addOperatorRoute(
      String method, String template, Handler handler, String... queryNames) {
    routes.add(new Route(method, template, true, List.of(queryNames), handler));
  }

  public List<Route> getRoutes() {
    return List.copyOf(routes);
  }

  Match match(String method, String rawPath) {
    String[] segments = rawPath.split("/", -1);
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Optional<Map<String, String>> parameters = matchTemplate(route.template(), segments);
      if (parameters.isPresent()) {
        if (route.method().equals(method)) {
          return new Match(route, parameters.get());
        }
        allowedMethods.add(route.method());
      }
    }
    throw allowedMethods.isEmpty()
        ? new ApiException(
            ErrorCode.NOT_FOUND,
            "no route has the path " + rawPath + "; /v1/openapi.json lists the routes")
        : new ApiException(
            ErrorCode.METHOD_NOT_ALLOWED,
            "method must be " + String.join(" or ", allowedMethods) + ", got " + method);
  }

  private static Optional<Map<String, String>> matchTemplate(String template, String[] segments) {
    String[] patterns = template.split("/", -1);
    if (patterns.length != segments.length) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < patterns.length; index++) {
      String pattern = patterns[index];
      if (pattern.startsWith("{")) {
        parameters.put(
            pattern.substring(1, pattern.length() - 1),
            new QueryStringDecoder(segments[index]).path());
      } else if (!pattern.equals(segments[index])) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }
}
