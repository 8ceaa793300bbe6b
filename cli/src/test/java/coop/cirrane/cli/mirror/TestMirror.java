package coop.cirrane.cli.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.ArchiveConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A mirror in the test's process. */
public final class TestMirror implements AutoCloseable {
  final Mirror mirror;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public TestMirror(Genesis genesis, Path directory, URI... sourceUrls) throws IOException {
    this(genesis, directory, null, List.of(sourceUrls));
  }

  TestMirror(Genesis genesis, Path directory, @Nullable ArchiveConfig archive, List<URI> sourceUrls)
      throws IOException {
    mirror =
        new Mirror(
            new Mirror.Config(
                sourceUrls,
                genesis,
                directory,
                ApiConfig.createDefault("127.0.0.1:" + findFreePort()),
                null,
                archive));
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + mirror.getAddress().getPort());
  }

  public HttpResponse<String> get(String target) {
    return send(target, HttpResponse.BodyHandlers.ofString());
  }

  <T> HttpResponse<T> send(String target, HttpResponse.BodyHandler<T> handler) {
    return client
        .sendAsync(HttpRequest.newBuilder(getUrl().resolve(target)).build(), handler)
        .join();
  }

  JsonNode getJson(String target) {
    HttpResponse<String> response = get(target);
    assertEquals(200, response.statusCode(), response.body());
    return Json.parse(response.body(), JsonNode.class);
  }

  long getHeight() {
    return getJson("/v1/status").get("finalized_height").asLong();
  }

  void awaitHeight(long height) {
    TestSupport.waitUntil(
        "the mirror has height " + height,
        () -> mirror.getTermination().getNow(null) == null && getHeight() >= height);
  }

  Throwable awaitFailure() {
    return assertThrows(
            ExecutionException.class, () -> mirror.getTermination().get(90, TimeUnit.SECONDS))
        .getCause();
  }

  @Override
  public void close() {
    client.shutdownNow();
    mirror.close();
  }
}
