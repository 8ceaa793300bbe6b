package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Puts a node under a path prefix of a proxy that, like nginx by default, replaces Host and drops
 * Upgrade.
 */
class ReverseProxyTest {
  private static final String PREFIX = "/ledger";

  @Test
  void servesTheClientAndTheExplorer(@TempDir Path directory) throws Exception {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (ApiCluster cluster = new ApiCluster(directory);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      proxy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      proxy.createContext(PREFIX, exchange -> forwardRequest(exchange, http, cluster.getUrl(0)));
      proxy.start();
      URI url = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort() + PREFIX + "/");
      SignedProposal proposal = cluster.createProposal("proxied", "1");
      CirraneClient client = cluster.createClient(url);
      assertEquals(Outcome.PASSED, client.propose(proposal, ApiCluster.TIMEOUT).join().outcome());
      assertEquals(
          proposal.id(),
          client.awaitOutcome(proposal.id(), ApiCluster.TIMEOUT).join().proposalId());

      HttpRequest.Builder request = HttpRequest.newBuilder().header("Origin", "http://proxy.test");
      var discard = HttpResponse.BodyHandlers.discarding();
      assertEquals(
          200,
          http.send(request.uri(url.resolve("explorer/src/main.js")).build(), discard)
              .statusCode());
      assertEquals(
          403, http.send(request.uri(url.resolve("v1/head")).build(), discard).statusCode());
    } finally {
      proxy.stop(0);
    }
  }

  private static void forwardRequest(HttpExchange exchange, HttpClient http, URI node)
      throws IOException {
    try (exchange) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(
                  node.resolve(exchange.getRequestURI().toString().substring(PREFIX.length())))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      exchange
          .getRequestHeaders()
          .getOrDefault("Origin", List.of())
          .forEach(origin -> request.header("Origin", origin));
      HttpResponse<byte[]> response =
          http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    }
  }
}
