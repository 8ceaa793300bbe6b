package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs real node processes through the commands. The timeouts only bound a hang. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class DevnetProcessTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int CONCURRENT_PROPOSAL_COUNT = 16;
  private static final int RECEIPTS_PER_PHASE = 100;

  @TempDir Path directory;

  private final Queue<VerifiedReceipt> receipts = new ConcurrentLinkedQueue<>();
  private final Semaphore receiptPermits = new Semaphore(0);
  private final AtomicLong submittedCount = new AtomicLong();
  private volatile boolean isLoadStopped;

  @AfterEach
  void stopNodes() {
    isLoadStopped = true;
    runCommand("devnet", "kill", "--dir", directory, "all");
  }

  private JsonNode runDevnet(String subcommand, Object... arguments) {
    return runCommand(
            Stream.concat(
                    Stream.of("devnet", subcommand, "--dir", directory), Arrays.stream(arguments))
                .toArray())
        .getJson();
  }

  @Test
  void killingTheLeaderAndThenAllNodesUnderLoadLosesNoDecision() throws Exception {
    // The quick compiler alone halves the start-up cost on a small machine.
    runDevnet("up", "--nodes", 4, "--java-option=-XX:TieredStopAtLevel=1");
    Devnet devnet = Devnet.open(directory);
    List<URI> urls = devnet.readNodes().stream().map(DevnetNode::apiUrl).toList();
    Genesis genesis = devnet.readGenesis();
    MemberKey key = MemberKey.read(devnet.getMemberKeyFile("member-000"));
    try (ClientContext context = new ClientContext(genesis);
        CirraneClient client = new CirraneClient(context, urls)) {
      List<CompletableFuture<Void>> submitters =
          Stream.generate(
                  () ->
                      CompletableFuture.runAsync(
                          () -> submitUntilStopped(client, genesis, key),
                          Thread::startVirtualThread))
              .limit(CONCURRENT_PROPOSAL_COUNT)
              .toList();
      awaitNewReceipts();
      JsonNode killed = runDevnet("kill", "leader");
      assertEquals(List.of("stopped"), killed.findValuesAsText("state"));
      awaitNewReceipts();
      runDevnet("start", killed.at("/0/node_id").asText());
      runDevnet("wait");
      awaitNewReceipts();
      assertEquals(
          Collections.nCopies(4, "stopped"), runDevnet("kill", "all").findValuesAsText("state"));
      runDevnet("up");
      awaitNewReceipts();
      isLoadStopped = true;
      submitters.forEach(CompletableFuture::join);

      assertEquals(submittedCount.get(), receipts.size());
      for (URI url : urls) {
        assertNodeHoldsEveryReceipt(genesis, url);
      }
    }
    assertBenchVerifiesEveryOutcome();
    assertEquals(Collections.nCopies(4, "stopped"), runDevnet("down").findValuesAsText("state"));
  }

  @Test
  void pinnedNodesStayWithinTheInheritedAffinity() throws IOException {
    runDevnet("up", "--nodes", 4, "--java-option=-XX:TieredStopAtLevel=1");
    runDevnet("down");
    runDevnet("start", "--pin-cores", "--no-wait", "all");

    List<Integer> cores = CpuAffinity.readCores(ProcessHandle.current().pid());
    List<DevnetNode> nodes = Devnet.open(directory).readNodes();
    for (int index = 0; index < nodes.size(); index++) {
      Path file = new StateDirectory(directory).getProcessFile(nodes.get(index).nodeId());
      long pid = Json.readFile(file, NodeProcess.class).pid();
      List<Integer> expected = List.of(cores.get(index % cores.size()));
      while (!ProcessHandle.of(pid).orElseThrow().info().command().orElse("").endsWith("java")) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
      assertEquals(expected, CpuAffinity.readCores(pid));
    }
    assertEquals(List.of(2, 3, 4, 7), CpuAffinity.parseCores("\t2-4,7"));
  }

  /** The other two nodes answer their probes as ready, as on one side of a partition. */
  @Test
  void benchReportsAnOutageOfNodesThatReachNoQuorum() throws Exception {
    runDevnet("up", "--nodes", 4, "--java-option=-XX:TieredStopAtLevel=1");
    Devnet devnet = Devnet.open(directory);
    List<DevnetNode> nodes = devnet.readNodes();
    Path resultFile = directory.resolve("result.json");
    var bench =
        CompletableFuture.runAsync(
            () ->
                runCommand(
                    "bench",
                    "--dir",
                    directory,
                    "--rate=20",
                    "--warmup=0s",
                    "--duration=15s",
                    "--timeout=2s",
                    "--output",
                    resultFile),
            Thread::startVirtualThread);
    try (NodeProber prober = new NodeProber(devnet.readGenesis())) {
      while (prober.probeNodes(nodes).values().stream()
          .allMatch(answer -> answer.localLedgerSize() == 0)) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
    runDevnet("pause", nodes.get(0).nodeId(), nodes.get(1).nodeId());
    bench.join();

    JsonNode outages = Json.readFile(resultFile, JsonNode.class).get("outages");
    assertEquals(
        4, outages.findValuesAsText("node_id").stream().distinct().count(), outages.toString());
  }

  private void submitUntilStopped(CirraneClient client, Genesis genesis, MemberKey key) {
    while (!isLoadStopped) {
      long nonce = submittedCount.incrementAndGet();
      Proposal proposal =
          new Proposal(
              key.memberId(),
              key.toMemberInfo().key(),
              ProposalType.DISPATCH_RULE,
              "key-" + nonce % 10,
              Long.toString(nonce),
              System.currentTimeMillis() + Duration.ofHours(1).toMillis(),
              Proposal.ANY_VERSION,
              nonce);
      receipts.add(
          client
              .propose(
                  SignedProposal.sign(genesis.ledgerId(), proposal, key.toPrivateKey()), TIMEOUT)
              .join());
      receiptPermits.release();
    }
  }

  private void awaitNewReceipts() throws InterruptedException {
    receiptPermits.drainPermits();
    assertTrue(
        receiptPermits.tryAcquire(RECEIPTS_PER_PHASE, TIMEOUT.toSeconds(), TimeUnit.SECONDS),
        "commits did not continue");
  }

  /** A new context knows nothing of earlier heads, so the node's answers stand on their own. */
  private void assertNodeHoldsEveryReceipt(Genesis genesis, URI url) {
    try (ClientContext context = new ClientContext(genesis);
        CirraneClient client = new CirraneClient(context, List.of(url))) {
      assertEquals(receipts.size(), client.getHead(TIMEOUT).join().ledgerSize());
      for (List<VerifiedReceipt> chunk : Iterables.partition(receipts, 500)) {
        var storedReceipts =
            chunk.stream()
                .map(receipt -> client.awaitOutcome(receipt.proposalId(), TIMEOUT))
                .toList();
        for (int index = 0; index < chunk.size(); index++) {
          assertEquals(Outcome.PASSED, chunk.get(index).outcome());
          assertEquals(chunk.get(index).entry(), storedReceipts.get(index).join().entry());
        }
      }
    }
  }

  private void assertBenchVerifiesEveryOutcome() {
    JsonNode result =
        runCommand(
                "bench",
                "--dir",
                directory,
                "--rate",
                100,
                "--duration",
                "3s",
                "--votes",
                "independent",
                "--seed",
                1,
                "--proposals-per-signature",
                2,
                "--head-reads",
                5)
            .getJson();
    assertTrue(result.get("offered_count").asInt() > 200, result.toString());
    assertEquals(result.get("offered_count"), result.get("verified_count"));
    assertEquals(0, result.get("wrong_outcome_count").asInt());
    assertTrue(result.at("/outcome_counts/rejected").asInt() > 0, result.toString());
    assertEquals(result.at("/head_reads/offered_count"), result.at("/head_reads/verified_count"));
  }
}
