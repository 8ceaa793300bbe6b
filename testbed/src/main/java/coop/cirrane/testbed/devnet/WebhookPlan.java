package coop.cirrane.testbed.devnet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import coop.cirrane.testbed.votes.WebhookServer;
import coop.cirrane.testbed.votes.WebhookWarmUp;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/**
 * Where the nodes send the requests of the delayed pattern. It follows from the node list and the
 * hosts, so a network stores nothing about it.
 */
public final class WebhookPlan {
  /** A loopback network's nodes listen on 127.0.0.1 only, so their ports are free here. */
  private static final String LOOPBACK_ADDRESS = "127.0.0.2";

  private final Map<String, Server> serversByNodeId = new LinkedHashMap<>();

  /** A webhook server, and the machine that runs it. */
  private record Server(String host, URI url) {}

  WebhookPlan(Devnet devnet, List<DevnetNode> nodes, Devnet.Manifest manifest) {
    String loopbackScheme =
        Files.exists(devnet.getWebhookCertificate().certificateFile()) ? "https" : "http";
    int firstPort = nodes.stream().mapToInt(node -> node.apiUrl().getPort()).min().orElseThrow();
    List<Host> webhookHosts = manifest.listHosts(Host.Role.WEBHOOK);
    Multiset<String> nodeCounts = HashMultiset.create();
    for (DevnetNode node : nodes) {
      Server server;
      if (manifest.isLoopback()) {
        server = new Server(Host.LOOPBACK, createUrl(loopbackScheme, LOOPBACK_ADDRESS, firstPort));
      } else if (webhookHosts.isEmpty()) {
        server = new Server(node.host(), createUrl("http", Host.LOOPBACK, firstPort - 1));
      } else {
        String name =
            Collections.min(
                    webhookHosts,
                    Comparator.comparing((Host host) -> !host.servesRegion(node.region()))
                        .thenComparingInt(host -> nodeCounts.count(host.name())))
                .name();
        nodeCounts.add(name);
        server = new Server(name, createUrl("https", name, firstPort - 1));
      }
      serversByNodeId.put(node.nodeId(), server);
    }
  }

  static WebhookPlan read(Devnet devnet) throws IOException {
    return new WebhookPlan(devnet, devnet.readNodes(), devnet.readManifest());
  }

  /** Makes the nodes of a loopback network that has not started reach their webhook over TLS. */
  static void enableLoopbackTls(Devnet devnet) throws IOException {
    devnet.getWebhookCertificate().generate(List.of(LOOPBACK_ADDRESS));
    WebhookPlan plan = read(devnet);
    for (DevnetNode node : devnet.readNodes()) {
      var _ = devnet.writePolicy(node, plan);
    }
  }

  private static URI createUrl(String scheme, String host, int port) {
    return URI.create(scheme + "://" + host + ":" + port + "/");
  }

  URI getUrl(String nodeId) {
    return requireNonNull(serversByNodeId.get(nodeId)).url();
  }

  private List<String> listNodeIds(String host) {
    return List.copyOf(
        Maps.filterValues(serversByNodeId, server -> server.host().equals(host)).keySet());
  }

  /** Compiles the server's code by a load of about 25 s. Requires a dedicated webhook host. */
  public static void warmUp(Devnet devnet, String host)
      throws IOException, InterruptedException, ExecutionException {
    var plan = read(devnet);
    var _ =
        WebhookWarmUp.run(
            devnet.readGenesis(), plan.listNodeIds(host), devnet.getWebhookCertificate());
  }

  /** Starts the server of {@code host}, if any node sends its requests there. */
  public static Optional<WebhookServer> startServer(Devnet devnet, String host) throws IOException {
    var plan = read(devnet);
    List<String> nodeIds = plan.listNodeIds(host);
    return nodeIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new WebhookServer(
                devnet.readGenesis(),
                nodeIds,
                plan.getUrl(nodeIds.getFirst()),
                devnet.getWebhookCertificate()));
  }
}
