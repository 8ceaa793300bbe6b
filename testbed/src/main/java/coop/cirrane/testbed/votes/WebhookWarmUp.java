package coop.cirrane.testbed.votes;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.SocketFactory;

/**
 * Compiles the code of {@link WebhookServer} by sending requests to a scratch server on the
 * loopback address. A cold server of 100 nodes answered too late; see journal/webhook-path.md.
 */
public final class WebhookWarmUp {
  private static final int ROUND_COUNT = 100;
  private static final int ROUNDS_PER_CONNECTION = 10;
  private static final int MAX_ITEM_COUNT = 400;
  private static final int SOCKET_TIMEOUT_MS = 30_000;

  private WebhookWarmUp() {}

  /** Takes about 25 s, and returns the number of responses. */
  public static int run(Genesis genesis, List<String> nodeIds, WebhookCertificate tls)
      throws IOException, InterruptedException, ExecutionException {
    return run(genesis, nodeIds, tls, ROUND_COUNT);
  }

  static int run(Genesis genesis, List<String> nodeIds, WebhookCertificate tls, int roundCount)
      throws IOException, InterruptedException, ExecutionException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(tls.certificateFile().toFile())
                .build();
    SocketFactory sockets = context.context().getSocketFactory();
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server = new WebhookServer(genesis, nodeIds, address, tls.createServerContext());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Integer>> clients = new ArrayList<>();
      for (String nodeId : nodeIds) {
        clients.add(() -> sendRounds(sockets, server.getAddress(), nodeId, roundCount));
      }
      int responseCount = 0;
      for (Future<Integer> client : threads.invokeAll(clients)) {
        responseCount += client.get();
      }
      return responseCount;
    }
  }

  /** A round is a request with proposals and a poll. */
  private static int sendRounds(
      SocketFactory sockets, InetSocketAddress address, String nodeId, int roundCount)
      throws IOException {
    var random = new SplittableRandom(nodeId.hashCode());
    int responseCount = 0;
    for (int round = 0; round < roundCount; ) {
      try (Socket socket = sockets.createSocket(address.getAddress(), address.getPort())) {
        socket.setSoTimeout(SOCKET_TIMEOUT_MS);
        socket.setTcpNoDelay(true);
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        do {
          post(socket, reader, nodeId, "\"proposals\":" + createItems(random));
          post(socket, reader, nodeId, "\"wait_ms\":50,\"proposals\":[]");
          responseCount += 2;
        } while (++round < roundCount && round % ROUNDS_PER_CONNECTION != 0);
      }
    }
    return responseCount;
  }

  private static String createItems(SplittableRandom random) {
    StringJoiner items = new StringJoiner(",", "[", "]");
    // Most requests are small, so that the code per request is compiled as early as the rest.
    for (int count = random.nextInt(1 + random.nextInt(MAX_ITEM_COUNT)); count >= 0; count--) {
      items.add(
          "{\"proposal_id\":\""
              + new Digest(random.nextLong(), random.nextLong(), 0, 0).toHex()
              + "\",\"proposer\":\"member\",\"deadline_ms\":1800000000000,\"type\":\""
              + DevnetTypes.WORKLOAD_TYPES.get(count % DevnetTypes.WORKLOAD_TYPES.size()).name()
              + "\",\"key\":\"delayed/1\",\"value\":\"\\\""
              + "v".repeat(random.nextInt(500))
              + "\\\"\"}");
    }
    return items.toString();
  }

  private static void post(Socket socket, BufferedReader reader, String nodeId, String fields)
      throws IOException {
    String body = "{\"version\":1,\"node_id\":\"" + nodeId + "\",\"offenders\":[]," + fields + "}";
    String head =
        "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.getBytes(UTF_8).length;
    socket.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(UTF_8));
    String status = reader.readLine();
    if (!"HTTP/1.1 200 OK".equals(status)) {
      throw new IOException("expected status 200 from the scratch webhook, got " + status);
    }
    // The server sends one header, and an ASCII body.
    long byteCount = Long.parseLong(reader.readLine().replace("content-length: ", ""));
    if (reader.skip("\r\n".length() + byteCount) < byteCount) {
      throw new IOException("the scratch webhook closed its connection");
    }
  }
}
