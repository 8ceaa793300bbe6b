package coop.cirrane.testbed.votes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.ledger.TestNetwork;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the server's thread CPU time, over TLS, for nodes that each send 20 requests a second and
 * keep a poll open. Runs only on request: {@code bin/test -pl testbed -am
 * -Dtest=WebhookServerBenchmark}.
 */
class WebhookServerBenchmark {
  private static final int NODE_COUNT = 40;
  private static final int REQUESTS_PER_SECOND = 20;
  private static final int STEP_SECONDS = 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final LongAdder pollCount = new LongAdder();
  private HttpClient client;
  private URI url;

  @Test
  void measureCpuTime(@TempDir Path directory) throws Exception {
    Genesis genesis =
        TestNetwork.createModelled(IntStream.generate(() -> 10).limit(NODE_COUNT).toArray())
            .genesis();
    List<String> nodeIds = genesis.snapshot().nodes().stream().map(NodeInfo::nodeId).toList();
    var tls = new WebhookCertificate(directory.resolve("crt"), directory.resolve("key"));
    tls.generate(List.of("localhost"));
    url = URI.create("https://localhost:" + findFreePort() + "/");
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(tls.certificateFile().toFile())
                .build();
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(context.context())
            .build();
    try (var _ = new WebhookServer(genesis, nodeIds, url, tls)) {
      nodeIds.forEach(this::keepPolling);
      for (int proposalCount : new int[] {150, 150, 150, 15, 15}) {
        runStep(nodeIds, proposalCount);
      }
    } finally {
      client.shutdownNow();
    }
  }

  private void runStep(List<String> nodeIds, int proposalCount) throws InterruptedException {
    List<CompletableFuture<HttpResponse<Void>>> responses = new ArrayList<>();
    long startCpuNs = getServerCpuNs();
    long startNs = System.nanoTime();
    pollCount.reset();
    for (int block = 1; block <= STEP_SECONDS * REQUESTS_PER_SECOND; block++) {
      String items = createItems(proposalCount);
      nodeIds.forEach(nodeId -> responses.add(post(nodeId, "\"proposals\":" + items)));
      long dueNs = startNs + block * 1_000_000_000L / REQUESTS_PER_SECOND;
      Thread.sleep(Duration.ofNanos(Math.max(0, dueNs - System.nanoTime())));
    }
    System.out.printf(
        "%d proposals per request: %.1f ms of CPU per node and second, with %d polls%n",
        proposalCount,
        (getServerCpuNs() - startCpuNs) / 1e6 / NODE_COUNT / STEP_SECONDS,
        pollCount.sum() / NODE_COUNT / STEP_SECONDS);
    responses.forEach(response -> assertEquals(200, response.join().statusCode()));
  }

  private String createItems(int count) {
    StringJoiner items = new StringJoiner(",", "[", "]");
    for (int index = 0; index < count; index++) {
      items.add(
          """
          {"proposal_id":"%s","proposer":"member-001","deadline_ms":1800000000000,\
          "type":"dispatch_rule","key":"delayed/12345","value":"\\"%s\\""}"""
              .formatted(new Digest(random.nextLong(), 1, 2, 3).toHex(), "v".repeat(248)));
    }
    return items.toString();
  }

  private void keepPolling(String nodeId) {
    pollCount.increment();
    var _ = post(nodeId, "\"wait_ms\":5000,\"proposals\":[]").thenRun(() -> keepPolling(nodeId));
  }

  private CompletableFuture<HttpResponse<Void>> post(String nodeId, String fields) {
    byte[] body = ("{\"node_id\":\"" + nodeId + "\"," + fields + "}").getBytes(UTF_8);
    return client.sendAsync(
        HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.ofByteArray(body)).build(),
        HttpResponse.BodyHandlers.discarding());
  }

  private static long getServerCpuNs() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("multiThreadIoEventLoopGroup"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
