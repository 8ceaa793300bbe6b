package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A proxy of node 0 that drops the WebSocket upgrade, and applies a fault to each request. */
final class FaultyNode implements AutoCloseable {
  enum Fault {
    /** Forwards, and records the answers for {@link #REPLAY}. */
    NONE,
    /** Changes values, versions and IDs in the answers. */
    FORGE,
    /** Gives authentic answers of an earlier time. */
    REPLAY,
    /** Ends each list of entries at once, and finds nothing else. */
    OMIT,
    /** Forwards each request, and then refuses it. */
    REFUSE,
    /** Acknowledges submissions without forwarding them, and is unavailable otherwise. */
    UNAVAILABLE,
    /** Is unavailable where an honest node finds nothing. */
    PRUNED,
    /** Never answers. */
    STALL,
    /** Acknowledges submissions without forwarding them, and closes the connection otherwise. */
    DROP
  }

  private record Answer(int status, byte[] body) {}

  /** Lets each edited answer reflect what the previous edit, of any proxy, has committed. */
  private static final Object EDIT_LOCK = new Object();

  private final ApiCluster cluster;
  private final HttpServer server;
  private final Map<String, Answer> answersByTarget = new ConcurrentHashMap<>();
  private final Map<String, Consumer<ObjectNode>> editsByPath = new ConcurrentHashMap<>();
  private final Map<String, Function<Map<String, String>, byte[]>> bodiesByPath =
      new ConcurrentHashMap<>();
  private final AtomicInteger receiptRequestCount = new AtomicInteger();
  private final AtomicInteger submissionCount = new AtomicInteger();
  private volatile Predicate<String> isRateLimited = _ -> false;
  private final Map<String, Supplier<ErrorCode>> refusalsByPath = new ConcurrentHashMap<>();
  private volatile Runnable beforeRequest = () -> {};
  private volatile String missingPath = "";
  private volatile int slowByteCount;
  private volatile boolean isHeadUnavailable;
  private volatile Fault fault = Fault.NONE;

  FaultyNode(ApiCluster cluster) throws IOException {
    this.cluster = cluster;
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serveRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  int countReceiptRequests() {
    return receiptRequestCount.get();
  }

  int countSubmissions() {
    return submissionCount.get();
  }

  /** Answers the selected targets with a proxy's error page, and does not count them. */
  void limitRate(Predicate<String> newIsRateLimited) {
    isRateLimited = newIsRateLimited;
  }

  void setFault(Fault newFault) {
    fault = newFault;
    bodiesByPath.clear();
    editsByPath.clear();
    isHeadUnavailable = false;
    beforeRequest = () -> {};
  }

  /** Lacks the route {@code path}, as a node of an earlier release does. */
  void removeRoute(String path) {
    missingPath = path;
  }

  /** Refuses the head, as a node without a quorum does. */
  void refuseHeads() {
    isHeadUnavailable = true;
  }

  /** Sends the first {@code count} bytes of each body at one byte per second. */
  void setSlowByteCount(int count) {
    slowByteCount = count;
  }

  void runBeforeEachRequest(Runnable action) {
    beforeRequest = action;
  }

  /** Answers each request for entries with the body that a function of its parameters gives. */
  void replacePages(Function<Map<String, String>, String> newCreatePage) {
    replaceBodies(
        "/v1/entries", newCreatePage.andThen(page -> page.getBytes(StandardCharsets.UTF_8)));
  }

  /** Like {@link #replacePages}, for any route. */
  void replaceBodies(String path, Function<Map<String, String>, byte[]> createBody) {
    bodiesByPath.put(path, createBody);
  }

  /** Applies {@code edit} to each forwarded answer of the route {@code path} with status 200. */
  void editAnswers(String path, Consumer<ObjectNode> edit) {
    editsByPath.put(path, edit);
  }

  /** Answers each request of the route {@code path} with a refusal, and forwards none. */
  void refuseRequests(String path, Supplier<ErrorCode> getCode) {
    refusalsByPath.put(path, getCode);
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    if (fault == Fault.STALL) {
      return;
    }
    try (exchange) {
      Answer answer = createAnswer(exchange, exchange.getRequestBody().readAllBytes());
      exchange.sendResponseHeaders(answer.status, answer.body.length);
      int slowCount = Math.min(slowByteCount, answer.body.length);
      for (int index = 0; index < slowCount; index++) {
        exchange.getResponseBody().write(answer.body[index]);
        exchange.getResponseBody().flush();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      }
      exchange.getResponseBody().write(answer.body, slowCount, answer.body.length - slowCount);
    }
  }

  private Answer createAnswer(HttpExchange exchange, byte[] body) throws IOException {
    String target = exchange.getRequestURI().toString();
    if (target.equals(ApiLimits.STREAM_PATH)) {
      return forwardRequest(exchange, body);
    }
    if (isRateLimited.test(target)) {
      return new Answer(429, "<html>Too Many Requests</html>".getBytes(StandardCharsets.UTF_8));
    }
    if (target.equals("/v1/proposals")) {
      submissionCount.incrementAndGet();
    }
    if (target.contains("/receipt")) {
      receiptRequestCount.incrementAndGet();
    }
    beforeRequest.run();
    if (exchange.getRequestURI().getPath().equals(missingPath)) {
      return createRefusal(ErrorCode.NOT_FOUND);
    }
    if (isHeadUnavailable && target.startsWith("/v1/head")) {
      return createRefusal(ErrorCode.UNAVAILABLE);
    }
    var getCode = refusalsByPath.get(exchange.getRequestURI().getPath());
    if (getCode != null) {
      return createRefusal(getCode.get());
    }
    var createBody = bodiesByPath.get(exchange.getRequestURI().getPath());
    if (createBody != null) {
      String query = exchange.getRequestURI().getQuery();
      Map<String, String> parameters =
          query == null ? Map.of() : Splitter.on('&').withKeyValueSeparator('=').split(query);
      return new Answer(200, createBody.apply(parameters));
    }
    return switch (fault) {
      case NONE, STALL -> {
        Answer answer = forwardRequest(exchange, body);
        if (body.length == 0) {
          answersByTarget.put(removeHeight(target), answer);
        }
        yield answer;
      }
      case FORGE -> {
        Answer answer = forwardRequest(exchange, body);
        yield new Answer(
            answer.status,
            new String(answer.body, StandardCharsets.ISO_8859_1)
                .replaceAll("\"value\":\"\\d+\"", "\"value\":\"666\"")
                .replaceAll("\"(current_version|ledger_size)\":", "$0" + 6)
                .replace("\"in_force\",", "\"cancelled\",")
                .replaceAll("(\"received\",\"proposal_id\":\")\\w+", "$1" + "6".repeat(64))
                .getBytes(StandardCharsets.ISO_8859_1));
      }
      case REPLAY ->
          Optional.ofNullable(answersByTarget.get(removeHeight(target)))
              .orElseGet(() -> forwardRequest(exchange, body));
      case OMIT ->
          target.startsWith("/v1/entries")
              ? new Answer(
                  200,
                  "{\"entries\":[],\"next_index\":null,\"proof\":null}"
                      .getBytes(StandardCharsets.UTF_8))
              : createRefusal(ErrorCode.NOT_FOUND);
      case PRUNED -> {
        Answer answer = forwardRequest(exchange, body);
        yield answer.status == 404 ? createRefusal(ErrorCode.UNAVAILABLE) : answer;
      }
      case REFUSE -> {
        var _ = forwardRequest(exchange, body);
        yield createRefusal(ErrorCode.INVALID_VALUE);
      }
      case DROP, UNAVAILABLE ->
          fault == Fault.UNAVAILABLE && !target.matches("/v1/(proposals|withdrawals|evidence)")
              ? createRefusal(ErrorCode.UNAVAILABLE)
              : new Answer(
                  202,
                  Json.toBytes(
                      SubmissionResult.create(
                          switch (target) {
                            case "/v1/proposals" -> Json.parse(body, SignedProposal.class).id();
                            case "/v1/withdrawals" ->
                                Json.parse(body, Withdrawal.class).proposalId();
                            case "/v1/evidence" -> null;
                            default -> throw new IOException("the request is dropped");
                          },
                          Optional.empty())));
    };
  }

  private static String removeHeight(String target) {
    return target.replaceAll("at_height=\\d+", "");
  }

  private static Answer createRefusal(ErrorCode code) {
    return new Answer(code.getHttpStatus(), Json.toBytes(new ApiError(code, "a false refusal")));
  }

  private Answer forwardRequest(HttpExchange exchange, byte[] body) {
    HttpRequest.Builder request =
        cluster
            .startRequest(0, exchange.getRequestURI().toString())
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    Optional.ofNullable(exchange.getRequestHeaders().getFirst("Authorization"))
        .ifPresent(value -> request.header("Authorization", value));
    Consumer<ObjectNode> edit = editsByPath.get(exchange.getRequestURI().getPath());
    if (edit == null) {
      return sendRequest(request);
    }
    synchronized (EDIT_LOCK) {
      Answer answer = sendRequest(request);
      if (answer.status != 200) {
        return answer;
      }
      ObjectNode json = Json.parse(answer.body, ObjectNode.class);
      edit.accept(json);
      return new Answer(200, Json.toBytes(json));
    }
  }

  private Answer sendRequest(HttpRequest.Builder request) {
    HttpResponse<byte[]> response = cluster.send(request, HttpResponse.BodyHandlers.ofByteArray());
    return new Answer(response.statusCode(), response.body());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
