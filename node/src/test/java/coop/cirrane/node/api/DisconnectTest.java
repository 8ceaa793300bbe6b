package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The work of a request ends when its client disconnects. */
class DisconnectTest {
  @TempDir private Path directory;

  private static Socket startRequest(ApiCluster cluster, String target) throws IOException {
    URI url = cluster.getUrl(0);
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket
        .getOutputStream()
        .write(
            ("GET " + target + " HTTP/1.1\r\nHost: " + url.getAuthority() + "\r\n\r\n")
                .getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  /** Returns the number of handlers of {@code path} that are running. */
  private static AtomicInteger addCountedRoute(
      ApiCluster cluster, String path, Router.Handler handler) {
    AtomicInteger runningCount = new AtomicInteger();
    Router router = cluster.getNode(0).getApi().getRouter();
    router.addPublicRoute(
        "GET",
        path,
        request -> {
          runningCount.incrementAndGet();
          try {
            return handler.handle(request);
          } finally {
            runningCount.decrementAndGet();
          }
        },
        "wait_ms");
    return runningCount;
  }

  private static void assertDisconnectEndsHandler(
      ApiCluster cluster, String target, AtomicInteger runningCount) throws IOException {
    try (Socket _ = startRequest(cluster, target)) {
      TestSupport.waitUntil(target + " runs", () -> runningCount.get() == 1);
    }
    TestSupport.waitUntil(target + " ends", () -> runningCount.get() == 0);
  }

  @Test
  void endsWaitsAndDropsQueuedQueries() throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      ApiServer api = cluster.getNode(0).getApi();
      for (String path : List.of("/v1/entries", "/v1/proposals/{proposal_id}/receipt")) {
        Router.Handler handler = api.getRouter().match("GET", path).route().handler();
        AtomicInteger endedByTimeoutCount = new AtomicInteger();
        AtomicInteger runningCount =
            addCountedRoute(
                cluster,
                "/counted" + path,
                request -> {
                  try {
                    var _ = handler.handle(request);
                  } catch (ApiException e) {
                    assertEquals(ErrorCode.NOT_FOUND, e.getError().code());
                  }
                  return ApiResponse.createJson(endedByTimeoutCount.incrementAndGet());
                });
        assertDisconnectEndsHandler(
            cluster,
            "/counted" + path.replace("{proposal_id}", Digest.ZERO.toHex()) + "?wait_ms=30000",
            runningCount);
        assertEquals(0, endedByTimeoutCount.get(), path);
      }

      Semaphore permits = new Semaphore(0);
      AtomicInteger startedCount = new AtomicInteger();
      Router.Handler slowHandler =
          request ->
              api.getGateway()
                  .runQuery(
                      request,
                      () -> {
                        int count = startedCount.incrementAndGet();
                        permits.acquireUninterruptibly();
                        return ApiResponse.createJson(count);
                      });
      AtomicInteger runningCount = addCountedRoute(cluster, "/slow", slowHandler);
      try {
        for (int count = 1; count <= QueryExecutor.THREAD_COUNT; count++) {
          int expectedCount = count;
          try (Socket _ = startRequest(cluster, "/slow")) {
            TestSupport.waitUntil("a query runs", () -> startedCount.get() == expectedCount);
          }
        }
        TestSupport.waitUntil("the requests end", () -> runningCount.get() == 0);
        assertDisconnectEndsHandler(cluster, "/slow", runningCount);
      } finally {
        permits.release(100);
      }
      assertEquals(
          String.valueOf(QueryExecutor.THREAD_COUNT + 1), cluster.get(0, "/slow").body().strip());
    }
  }
}
