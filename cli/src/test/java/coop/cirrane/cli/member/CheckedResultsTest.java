package coop.cirrane.cli.member;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandProcess;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that an exit code states what the ledger holds. */
class CheckedResultsTest {
  @TempDir private static Path clusterDirectory;
  private static ApiCluster cluster;
  private static CirraneClient client;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ApiCluster(clusterDirectory);
    client = cluster.createClient(cluster.getUrl(0));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.of(arguments)
            .flatMap(word -> word instanceof List<?> list ? list.stream() : Stream.of(word))
            .toList(),
        "--node=" + cluster.getUrl(0),
        "--genesis=" + cluster.getGenesisFile(),
        "--timeout=90s");
  }

  private static Path getTokenFile(int nodeIndex) {
    return clusterDirectory.resolve("node-" + nodeIndex + "/operator.token");
  }

  private static CommandResult castVote(String choice, Digest proposalId, int... nodeIndexes) {
    return CommandResult.runCommand(
        List.of("ballots", "vote", choice, proposalId, "--timeout=90s"),
        "--genesis=" + cluster.getGenesisFile(),
        "--node="
            + IntStream.of(nodeIndexes)
                .mapToObj(index -> cluster.getUrl(index).toString())
                .collect(joining(",")),
        "--token-file="
            + IntStream.of(nodeIndexes)
                .mapToObj(index -> getTokenFile(index).toString())
                .collect(joining(",")));
  }

  private static Tally getTally(Digest proposalId) {
    return client.getTally(proposalId, ApiCluster.TIMEOUT).join();
  }

  /** Only node 1 votes by a rule, which is yes. */
  private static Digest openProposal(String key) {
    SignedProposal proposal = cluster.createProposal("open-" + key, "1");
    client.submit(proposal, ApiCluster.TIMEOUT).join();
    TestSupport.waitUntil(
        "node 1 has voted",
        () ->
            cluster.get(0, "/v1/proposals/" + proposal.id() + "/tally").statusCode() == 200
                && getTally(proposal.id()).yesWeight() > 0);
    return proposal.id();
  }

  @Test
  void aVoteIsInTheLedgerWhenItsCommandSucceeds() {
    Digest proposalId = openProposal("recorded");

    JsonNode open = castVote("abstain", proposalId, 4).getJson();
    assertEquals(List.of("abstain"), open.findValuesAsText("recorded_choice"));
    assertEquals(Choice.ABSTAIN, getTally(proposalId).votes().get(4).choice());

    castVote("yes", proposalId, 0, 2).assertExitCode(0);
    JsonNode late = castVote("no", proposalId, 3).getJson();
    assertEquals(List.of("late"), late.findValuesAsText("result"));
    assertEquals(List.of("no"), late.findValuesAsText("recorded_choice"));
    assertEquals(Choice.NO, getTally(proposalId).votes().get(3).lateChoice());
  }

  @Test
  void aVoteThatNoBlockHoldsTimesOut() throws IOException {
    Digest proposalId = openProposal("unrecorded");
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.editAnswers(
          "/v1/operator/ballots",
          answer -> ((ObjectNode) answer.at("/results/0")).putNull("recorded_choice"));
      CommandResult.runCommand(
              List.of("ballots", "vote", "abstain", proposalId, "--timeout=3s"),
              "--genesis=" + cluster.getGenesisFile(),
              "--node=" + proxy.getUrl(),
              "--token-file=" + getTokenFile(0))
          .assertExitCode(3);
    }
  }

  @ParameterizedTest
  @CsvSource({"no, 1", "yes, 0"})
  void aVoteFailsIfANodeHasAnotherChoice(String choice, int expectedExitCode) {
    Digest proposalId = openProposal(choice);
    castVote("yes", proposalId, 0, 2).assertExitCode(0);
    client.awaitOutcome(proposalId, ApiCluster.TIMEOUT).join();

    JsonNode report = castVote(choice, proposalId, 1, 3).assertExitCode(expectedExitCode);

    assertEquals(List.of("decided", "late"), report.findValuesAsText("result"));
    assertEquals(List.of("yes", choice), report.findValuesAsText("recorded_choice"));
  }

  @Test
  void aVoteThatNoNodeStoresNamesTheCause() {
    CommandResult result = castVote("yes", openProposal("by-rule"), 1);
    result.assertExitCode(1);

    assertTrue(
        result
            .stderr()
            .contains(
                "no node stored a vote on 1 proposals: [not_awaiting]; the ledger already holds yes of every given node on 1 of them"),
        result.stderr());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "list",
        "list --open",
        "watch --duration=1s",
        "report --from=2020-01-01 --to=2999-01-01",
        "export --format=csv --output=@",
        "export --format=csv --ballots --output=@"
      })
  void refusesAnUnknownMember(String command) {
    List<String> words =
        List.of(command.replace("@", directory.resolve("rows.csv").toString()).split(" ", -1));
    runCommand(words.getFirst(), "--member=south", words.subList(1, words.size()))
        .assertBadInput("--member \"south\"");
    assertFalse(Files.exists(directory.resolve("rows.csv")));
    runCommand(words.getFirst(), "--member=member-4", words.subList(1, words.size()))
        .assertExitCode(0);
  }

  @Test
  void refusesAnUnknownDominantMember() {
    runCommand(
            "propose",
            "--dry-run",
            "--type=weight_change",
            "--key=node-4",
            "--value=11",
            "--member-key=" + cluster.getMemberKeyFile(0),
            "--accept-dominant-member=south")
        .assertBadInput("--accept-dominant-member \"south\"");
  }

  private CommandResult proposeRow(String key, String cell) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "type;key;value\ntariff_parameter;other;\"\"\"a\"\"\"\ndispatch_rule;"
                + key
                + ";"
                + cell);
    return runCommand("propose", "--file=" + file, "--member-key=" + cluster.getMemberKeyFile(0));
  }

  @ParameterizedTest
  @CsvSource({"flag, true, tiesa", "price, 15, fifteen lei", "limits, [5], none"})
  void refusesBareTextForAKeyOfAnotherJsonType(String key, String value, String text)
      throws IOException {
    proposeRow(key, value).assertExitCode(0);
    proposeRow(key, text)
        .assertBadInput("line 3: value \"" + text + "\" is text, but the key now has");
    proposeRow(key, "\"\"\"" + text + "\"\"\"").assertExitCode(0);
    proposeRow(key, text).assertExitCode(0);
  }

  @Test
  void repeatsNoSubmissionAfterAProxyRefusesAReceipt() throws IOException {
    AtomicInteger refusalCount = new AtomicInteger();
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.limitRate(target -> target.contains("/receipt") && refusalCount.incrementAndGet() <= 5);
      cluster
          .createClient(proxy.getUrl())
          .propose(cluster.createProposal("limited", "1"), ApiCluster.TIMEOUT)
          .join();
      // Only a receipt request that has reached the node can cause another submission.
      assertTrue(
          proxy.countSubmissions() <= proxy.countReceiptRequests(),
          proxy.countSubmissions() + " submissions");
    }
  }

  @Test
  void aPauseOfTheCommandIsNoTimeout() throws Exception {
    CountDownLatch requested = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.runBeforeEachRequest(
          () -> {
            requested.countDown();
            Uninterruptibles.awaitUninterruptibly(resumed);
          });
      try (CommandProcess process =
          new CommandProcess(
              directory,
              List.of(
                  "head",
                  "--timeout=15s",
                  "--node=" + proxy.getUrl(),
                  "--genesis=" + cluster.getGenesisFile()))) {
        assertTrue(requested.await(2, TimeUnit.MINUTES), process::readOutput);
        process.sendSignal("STOP");
        Thread.sleep(Duration.ofSeconds(16));
        process.sendSignal("CONT");
        resumed.countDown();
        process.assertExitCode(0);
      } finally {
        resumed.countDown();
      }
    }
  }
}
