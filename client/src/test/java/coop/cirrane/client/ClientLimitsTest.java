package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.timeout.ReadTimeoutException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientLimitsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ClientContext context;
  private final HttpServer server;
  private final URI url;

  ClientLimitsTest() throws IOException {
    context =
        new ClientContext(
            Json.readFile(
                Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json"),
                Genesis.class));
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @AfterEach
  void closeResources() {
    context.close();
    server.stop(0);
  }

  private static Throwable getFailure(CompletableFuture<?> result) {
    return result.handle((_, failure) -> failure).join();
  }

  private static ErrorCode getErrorCode(CompletableFuture<?> result) {
    return assertInstanceOf(ApiException.class, getFailure(result)).getError().code();
  }

  @Test
  void limitsPendingProposals() {
    List<CompletableFuture<?>> results = new ArrayList<>();
    try (CirraneClient client = new CirraneClient(context, List.of(url))) {
      for (int index = 0; index <= ReceiptTracker.MAX_PENDING_COUNT; index++) {
        results.add(client.awaitOutcome(Digest.hash(Ints.toByteArray(index)), TIMEOUT));
      }
      assertEquals(ErrorCode.OVERLOADED, getErrorCode(results.removeLast()));
      assertFalse(results.stream().anyMatch(CompletableFuture::isDone));
    }
    results.forEach(result -> assertEquals(ErrorCode.UNAVAILABLE, getErrorCode(result)));
  }

  /** The test's own requests keep the node answering, for three times the delay of a hedge. */
  @Test
  void hedgesASubmissionLaterWhileItsNodeAnswersOthers() {
    server.createContext("/first/held", _ -> {});
    server.createContext("/first/quick", ClientLimitsTest::answerEmpty);
    server.createContext("/second", ClientLimitsTest::answerEmpty);
    var requests =
        new RequestExecutor(
            context,
            context.selectEventLoop(),
            List.of(url.resolve("/first"), url.resolve("/second")));
    Function<String, CompletableFuture<?>> submit =
        target ->
            requests.execute(
                new Query<>(
                    HttpTransport.Request.createPost(target, List.of(), true),
                    Duration.ZERO,
                    body -> body),
                TIMEOUT);
    fetchResponse(1, false).join(); // Loads the classes.
    CompletableFuture<?> held = submit.apply("/held");
    long maxGapNs = 0;
    for (long timeNs = System.nanoTime(), endNs = timeNs + 1_200_000_000L; timeNs < endNs; ) {
      submit.apply("/quick").join();
      maxGapNs = Math.max(maxGapNs, System.nanoTime() - timeNs);
      timeNs = System.nanoTime();
    }
    assumeTrue(maxGapNs < 280_000_000L, "the node paused, so a hedge was right");
    assertFalse(held.isDone());
    while (!held.isDone()) {
      submit.apply("/quick").join();
    }
    held.join();
    requests.close();
  }

  private static void answerEmpty(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, -1);
    }
  }

  private CompletableFuture<HttpTransport.Response> fetchResponse(
      int byteCount, boolean isChunked) {
    String path = "/" + byteCount;
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, isChunked ? 0 : byteCount);
            byte[] chunk = new byte[1 << 16];
            for (int offset = 0; offset < byteCount; offset += chunk.length) {
              exchange
                  .getResponseBody()
                  .write(chunk, 0, Math.min(chunk.length, byteCount - offset));
            }
          }
        });
    EventLoop eventLoop = context.selectEventLoop();
    return CompletableFuture.completedFuture(HttpTransport.Request.createGet(path))
        .thenComposeAsync(
            request -> new HttpTransport(context, eventLoop).send(url, request, TIMEOUT, () -> {}),
            eventLoop);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsResponseSize(boolean isChunked) {
    int limit = ApiLimits.MAX_RESPONSE_BYTES;
    assertEquals(limit, fetchResponse(limit, isChunked).join().body().length);
    assertInstanceOf(
        TooLongFrameException.class,
        assertThrows(CompletionException.class, fetchResponse(limit + 1, isChunked)::join)
            .getCause());
  }

  /** Any thread that finishes a dependent stage of a future can run the future's other stages. */
  @Test
  void onlyTheEventLoopReturnsAConnectionToThePool() {
    Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            clientAddresses.add(exchange.getRemoteAddress());
            exchange.sendResponseHeaders(204, -1);
          }
        });
    EventLoop eventLoop = context.selectEventLoop();
    var transport = new HttpTransport(context, eventLoop);
    Supplier<CompletableFuture<HttpTransport.Response>> send =
        () -> transport.send(url, HttpTransport.Request.createGet("/"), TIMEOUT, () -> {});

    CompletableFuture.supplyAsync(
            () -> {
              var first = send.get();
              return first.thenCompose(
                  response -> {
                    // The event loop is blocked while another thread runs the remaining stages.
                    CompletableFuture.runAsync(
                            () -> first.complete(response), Thread.ofVirtual()::start)
                        .join();
                    return send.get();
                  });
            },
            eventLoop)
        .thenCompose(Function.identity())
        .join();

    assertEquals(2, clientAddresses.size(), "the first connection was pooled by another thread");
  }

  @Test
  void completesADownloadThatOutlastsTheReadTimeout() {
    server.createContext(
        "/slow",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            for (int count = 0; count < 24; count++) {
              exchange.getResponseBody().write(' ');
              exchange.getResponseBody().flush();
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            }
          }
        });
    var requests = new RequestExecutor(context, context.selectEventLoop(), List.of(url));
    assertEquals(
        24,
        requests
            .execute(
                new Query<>(
                    HttpTransport.Request.createGet("/slow"), Duration.ZERO, body -> body.length),
                TIMEOUT)
            .join());
  }

  /** The server ignores every connection that was open before the first timeout. */
  @Test
  void closesTheIdleConnectionsOfANodeAfterATimeout() {
    Set<InetSocketAddress> oldAddresses = ConcurrentHashMap.newKeySet();
    List<HttpExchange> heldExchanges = new ArrayList<>();
    server.createContext(
        "/fill",
        exchange -> {
          oldAddresses.add(exchange.getRemoteAddress());
          heldExchanges.add(exchange);
          if (heldExchanges.size() == 3) {
            for (HttpExchange held : heldExchanges) {
              answerEmpty(held);
            }
          }
        });
    server.createContext(
        "/probe",
        exchange -> {
          if (!oldAddresses.contains(exchange.getRemoteAddress())) {
            answerEmpty(exchange);
          }
        });
    EventLoop eventLoop = context.selectEventLoop();
    HttpTransport transport = new HttpTransport(context, eventLoop);
    BiFunction<String, Duration, CompletableFuture<HttpTransport.Response>> send =
        (target, timeout) ->
            CompletableFuture.completedFuture(HttpTransport.Request.createGet(target))
                .thenComposeAsync(
                    request -> transport.send(url, request, timeout, () -> {}), eventLoop);
    Stream.generate(() -> send.apply("/fill", TIMEOUT))
        .limit(3)
        .toList()
        .forEach(CompletableFuture::join);
    // The retry starts at the earliest moment: while the first request's result completes.
    var probe = HttpTransport.Request.createGet("/probe");
    CompletableFuture<HttpTransport.Response> retried =
        CompletableFuture.completedFuture(probe)
            .thenComposeAsync(
                _ ->
                    transport
                        .send(url, probe, Duration.ofMillis(50), () -> {})
                        .handle(
                            (_, failure) -> assertInstanceOf(ReadTimeoutException.class, failure))
                        .thenCompose(
                            _ -> transport.send(url, probe, Duration.ofSeconds(30), () -> {})),
                eventLoop);
    assertEquals(200, retried.join().status());
  }

  @Test
  void acceptsATimeoutBeyondTheRangeOfNanoseconds() {
    server.createContext("/", ClientLimitsTest::answerEmpty);
    var requests = new RequestExecutor(context, context.selectEventLoop(), List.of(url));
    var query =
        new Query<>(HttpTransport.Request.createGet("/"), Duration.ZERO, body -> body.length);
    assertEquals(
        0,
        requests
            .execute(query, ChronoUnit.FOREVER.getDuration())
            .orTimeout(1, TimeUnit.MINUTES)
            .join());
  }
}
