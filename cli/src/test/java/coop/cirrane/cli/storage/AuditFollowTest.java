package coop.cirrane.cli.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.audit.Auditor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows stub nodes that serve validly signed branches of one genesis. */
class AuditFollowTest {
  private final TestNetwork network = TestNetwork.createNative(100, 100, 100, 100);
  private final List<HttpServer> servers = new ArrayList<>();
  private final Multiset<Integer> blockRequestPorts = ConcurrentHashMultiset.create();
  @TempDir private Path directory;
  private int maxSegmentByteCount;

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  /** Branches differ from their first block on, because each proposal has a new nonce. */
  private TestChain createBranch(int decisionCount, boolean changesEpoch) {
    TestChain chain = new TestChain(network);
    if (changesEpoch) {
      chain.approveProposals(
          chain.createProposal(
              ProposalType.WEIGHT_CHANGE,
              TestNetwork.getNodeId(0),
              String.valueOf(100 + decisionCount)));
      chain.advanceTime(10_000);
      assertTrue(chain.commitEmptyBlock().block().header().closesEpoch());
    }
    for (int count = 0; count < decisionCount; count++) {
      addDecision(chain);
    }
    return chain;
  }

  private static void addDecision(TestChain chain) {
    chain.approveProposals(chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
  }

  /** Each request for the head moves the node to the next of {@code chains}, up to the last. */
  private String startNode(TestChain... chains) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    Iterator<TestChain> remaining = List.of(chains).iterator();
    AtomicReference<TestChain> current = new AtomicReference<>(chains[0]);
    server.createContext(
        "/v1/head",
        exchange -> {
          current.set(Iterators.getNext(remaining, current.get()));
          LedgerStore store = current.get().store();
          long knownEpoch = parseParameter(exchange);
          sendResponse(
              exchange,
              200,
              Json.toBytes(
                  store
                      .findLatestHead()
                      .map(
                          head ->
                              HeadResponse.create(
                                  head,
                                  LongStream.range(knownEpoch, head.header().epoch())
                                      .mapToObj(epoch -> store.findTransition(epoch).orElseThrow())
                                      .toList()))
                      .orElse(HeadResponse.EMPTY)));
        });
    server.createContext(
        "/v1/blocks",
        exchange -> {
          blockRequestPorts.add(exchange.getLocalAddress().getPort());
          Optional<ChainSegment> segment =
              current.get().store().readChain(parseParameter(exchange), maxSegmentByteCount);
          if (segment.isPresent()) {
            sendResponse(
                exchange,
                200,
                new ByteWriter().writeByte(Domain.FORMAT_VERSION).write(segment.get()).toBytes());
          } else {
            sendResponse(
                exchange, 404, Json.toBytes(new ApiError(ErrorCode.NOT_FOUND, "no such block")));
          }
        });
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static long parseParameter(HttpExchange exchange) {
    return Long.parseLong(exchange.getRequestURI().getQuery().replaceFirst(".*=", ""));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private CommandResult followNodes(String duration, String... urls) throws IOException {
    Path genesis = directory.resolve("genesis.json");
    Json.writeFile(genesis, network.genesis());
    return CommandResult.runCommand(
        "audit",
        "--follow",
        "--duration",
        duration,
        "--timeout",
        "1s",
        "--node",
        String.join(",", urls),
        "--genesis",
        genesis);
  }

  private void assertForkAlarm(String... urls) throws IOException {
    CommandResult result = followNodes("60s", urls);
    assertEquals(ExitCode.NEGATIVE_RESULT, result.exitCode(), result.toString());
    assertTrue(result.stdout().contains("two blocks are final at height"), result.stdout());
  }

  @ParameterizedTest(name = "decisionCount={0}, changesEpoch={1}")
  @CsvSource({"1,false", "2,false", "3,false", "1,true", "3,true"})
  void raisesAlarmWhenASecondNodeRevealsAnotherBranch(int decisionCount, boolean changesEpoch)
      throws IOException {
    assertForkAlarm(
        startNode(createBranch(2, changesEpoch)),
        startNode(new TestChain(network), createBranch(decisionCount, changesEpoch)));
  }

  @ParameterizedTest(name = "decisionCount={0}, changesEpoch={1}")
  @CsvSource({"3,false", "1,true"})
  void raisesAlarmWhenOneNodeSwitchesBranches(int decisionCount, boolean changesEpoch)
      throws IOException {
    assertForkAlarm(
        startNode(createBranch(2, changesEpoch), createBranch(decisionCount, changesEpoch)));
  }

  @Test
  void asksAnotherNodeAfterASegmentOfOneBlock() throws IOException {
    TestChain chain = createBranch(5, false);
    List<URI> urls = List.of(URI.create(startNode(chain)), URI.create(startNode(chain)));
    try (RemoteLedger remote =
            new RemoteLedger(new ClientContext(network.genesis()), urls, Duration.ofSeconds(60));
        Auditor auditor = Auditor.create(network.genesis(), network.scheme(), (_, _) -> {})) {
      remote.auditThrough(auditor, chain.store().findLatestHead().orElseThrow(), urls.getFirst());
      assertEquals(10, auditor.awaitChecks().blockCount());
    }

    // Each answer of the first node is followed by a request to the second.
    TestSupport.waitUntil(
        "5 requests at the second node",
        () -> blockRequestPorts.count(urls.getLast().getPort()) >= 5);
  }

  @Test
  void namesALaggingNodeWithoutAnAlarm() throws IOException {
    InMemoryLedgerStore store = new InMemoryLedgerStore();
    TestChain chain = new TestChain(network, store);
    addDecision(chain);
    String laggingUrl = startNode(new TestChain(network, store.copy()));
    addDecision(chain);

    try (RemoteLedger remote =
            new RemoteLedger(
                new ClientContext(network.genesis()),
                List.of(URI.create(laggingUrl), URI.create(startNode(chain))),
                Duration.ofSeconds(60));
        Auditor auditor = Auditor.create(network.genesis(), network.scheme(), (_, _) -> {})) {
      HeadMonitor monitor = new HeadMonitor(remote, auditor);
      TestSupport.waitUntil(
          "the lagging node is named",
          () -> {
            monitor.pollHeads();
            return monitor.getFailuresByUrl().keySet().equals(Set.of(URI.create(laggingUrl)));
          });
      assertEquals(2, auditor.awaitChecks().ledgerSize());
    }
  }

  /** The node answers {@code /v1/head} with {@code head}, and has no blocks. */
  private String startBlocklessNode(HeadResponse head) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/v1/head", exchange -> sendResponse(exchange, 200, Json.toBytes(head)));
    server.createContext(
        "/v1/blocks",
        exchange ->
            sendResponse(
                exchange, 404, Json.toBytes(new ApiError(ErrorCode.NOT_FOUND, "no such block"))));
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static HeadResponse readHead(TestChain chain) {
    return HeadResponse.create(chain.store().findLatestHead().orElseThrow(), List.of());
  }

  @Test
  void auditsAHeadWhoseBlocksOtherNodesDeny() throws IOException {
    TestChain chain = createBranch(2, false);
    List<URI> urls =
        Stream.of(
                startBlocklessNode(HeadResponse.EMPTY),
                startBlocklessNode(HeadResponse.EMPTY),
                startNode(chain))
            .map(URI::create)
            .toList();
    try (RemoteLedger remote =
            new RemoteLedger(new ClientContext(network.genesis()), urls, Duration.ofSeconds(60));
        Auditor auditor = Auditor.create(network.genesis(), network.scheme(), (_, _) -> {})) {
      remote.auditThrough(auditor, chain.store().findLatestHead().orElseThrow(), urls.getFirst());
      assertEquals(2, auditor.awaitChecks().ledgerSize());
    }
  }

  @Test
  void reportsNoSuccessBelowAVerifiedHead() throws IOException {
    TestChain chain = createBranch(1, false);
    CommandResult result =
        followNodes("3s", startNode(chain), startBlocklessNode(readHead(createBranch(3, false))));
    assertEquals(ExitCode.UNAVAILABLE, result.exitCode(), result.toString());
  }

  @Test
  void namesANodeAfterItsFirstInvalidHead() throws IOException {
    HeadResponse valid = readHead(createBranch(1, false));
    URI url =
        URI.create(
            startBlocklessNode(
                new HeadResponse(7, valid.ledgerRoot(), 0, valid.head(), List.of())));
    try (RemoteLedger remote =
            new RemoteLedger(
                new ClientContext(network.genesis()), List.of(url), Duration.ofDays(1));
        Auditor auditor = Auditor.create(network.genesis(), network.scheme(), (_, _) -> {})) {
      HeadMonitor monitor = new HeadMonitor(remote, auditor);
      TestSupport.waitUntil(
          "the forging node is named",
          () -> {
            monitor.pollHeads();
            return monitor.getFailuresByUrl().containsKey(url);
          });
    }
  }

  @Test
  void auditsALongRunWithoutHeads() throws IOException {
    TestChain chain = new TestChain(network);
    chain.commitLongRunWithoutHeads();
    maxSegmentByteCount = 2 << 20;
    Path genesis = directory.resolve("genesis.json");
    Json.writeFile(genesis, network.genesis());
    CommandResult result =
        CommandResult.runCommand(
            "audit", "--node", startNode(chain), "--genesis", genesis, "--max-age=36500d");
    assertEquals(0, result.exitCode(), result.toString());
    assertEquals(
        chain.getState().height(),
        Json.parse(result.stdout(), JsonNode.class).get("block_count").asLong());
  }
}
