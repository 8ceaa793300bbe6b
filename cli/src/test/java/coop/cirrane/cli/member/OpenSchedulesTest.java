package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys that start with "open" get no outcome. The tests share a cluster, and each has its own. */
class OpenSchedulesTest {
  private static final String APRIL = "2130-04-01";
  private static final String JULY = "2130-07-01";

  @TempDir private static Path directory;
  private static ApiCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ApiCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static CommandResult runOnline(Object... arguments) {
    return CommandResult.runCommand(
        List.of(arguments),
        List.of("--genesis", cluster.getGenesisFile(), "--node", cluster.getUrl(0)),
        List.of("--timeout", "90s"));
  }

  private static List<Object> listOptions(String key, String effective) {
    return Stream.<Object>concat(
            Stream.of(
                "--member-key",
                cluster.getMemberKeyFile(0),
                "--type",
                "tariff_parameter",
                "--key",
                key,
                "--value",
                "0.16"),
            effective.isEmpty() ? Stream.of() : Stream.of("--effective", effective))
        .toList();
  }

  private static CommandResult propose(String key, String effective, Object... options) {
    return runOnline(
        Streams.concat(
                Stream.of("propose", "--no-wait"),
                listOptions(key, effective).stream(),
                Stream.of(options))
            .toArray());
  }

  private static void waitUntilOpen(CommandResult submission) {
    String proposalId = submission.getJson().get("proposal_id").asText();
    TestSupport.waitUntil(
        "the proposal has opened",
        () -> cluster.get(0, "/v1/proposals/" + proposalId + "/tally").statusCode() == 200);
  }

  @Test
  void refusesAnOrderThatTheVotersWouldChooseUntilItIsStated() {
    waitUntilOpen(propose("open-a", APRIL));
    propose("open-a", JULY).assertBadInput("expected version 1");
    propose("open-a", "").assertBadInput("to 0.16 from 2130-04-01");
    propose("open-a", JULY, "--dry-run").assertBadInput("--any-order");
    propose("open-a", JULY, "--expected-version", "current").assertBadInput("expected version 1");

    CommandResult following = propose("open-a", JULY, "--expected-version", 1);
    assertFalse(following.stderr().contains("warning"), following.stderr());
    waitUntilOpen(following);
    CommandResult cancelling = propose("open-a", JULY, "--expected-version", 2, "--dry-run");
    assertTrue(cancelling.stderr().contains("cancels that of the open"), cancelling.stderr());
    propose("open-a", JULY, "--any-order").assertExitCode(0);
  }

  @Test
  void acceptsProposalsWithoutAScheduleAndRivalsThatCannotPassLater() {
    waitUntilOpen(propose("open-b", ""));
    propose("open-b", "").assertExitCode(0);
    propose("open-b", APRIL).assertBadInput("is open");
    propose("open-b2", APRIL).assertExitCode(0);

    waitUntilOpen(propose("open-c", APRIL, "--expected-version", 0));
    propose("open-c", JULY).assertExitCode(0);
  }

  @Test
  void aSilentNodeCostsNeitherTheCheckNorAShortDeadline() throws IOException {
    waitUntilOpen(propose("open-f", APRIL));
    try (FaultyNode silent = new FaultyNode(cluster)) {
      silent.setFault(FaultyNode.Fault.STALL);
      String urls = cluster.getUrl(0) + "," + cluster.getUrl(1) + "," + silent.getUrl();
      List<Object> command =
          List.of(
              "propose",
              "--no-wait",
              "--genesis",
              cluster.getGenesisFile(),
              "--node",
              urls,
              "--timeout",
              "90s");
      CommandResult.runCommand(command, listOptions("open-f", JULY)).assertBadInput("is open");
    }
    CountDownLatch resumed = new CountDownLatch(1);
    try (FaultyNode slow = new FaultyNode(cluster)) {
      slow.editAnswers("/v1/proposals/open", _ -> Uninterruptibles.awaitUninterruptibly(resumed));
      try {
        CommandResult result =
            CommandResult.runCommand(
                List.of("propose", "--no-wait", "--deadline", "6900ms", "--timeout", "90s"),
                List.of("--genesis", cluster.getGenesisFile(), "--node", slow.getUrl()),
                listOptions("short", ""));
        result.assertExitCode(0);
        assertTrue(result.stderr().contains("no check for open proposals"), result.stderr());
      } finally {
        resumed.countDown();
      }
    }
  }

  @Test
  void checksEveryRowOfAFile() throws IOException {
    waitUntilOpen(propose("open-d2", APRIL));
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "type,key,value\ntariff_parameter,open-d1,0.5\ntariff_parameter,open-d2,0.5\n");
    runOnline("propose", "--no-wait", "--member-key", cluster.getMemberKeyFile(0), "--file", file)
        .assertBadInput("tariff_parameter open-d2");
  }

  @Test
  void aRowWhosePreviewIsRefusedDoesNotEndTheCheck() throws IOException {
    waitUntilOpen(propose("open-g1", APRIL));
    waitUntilOpen(propose("open-g2", APRIL));
    Path file =
        Files.writeString(
            directory.resolve("late.csv"),
            "type,key,value,deadline\ntariff_parameter,open-g1,0.5,1h\ntariff_parameter,open-g2,0.5,5d\n");
    CommandResult result =
        runOnline(
            "propose",
            "--no-wait",
            "--member-key",
            cluster.getMemberKeyFile(0),
            "--file",
            file,
            "--deadline-from",
            Instant.now().minus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS));
    result.assertBadInput("tariff_parameter open-g2");
    assertTrue(result.stderr().contains("no check for open proposals"), result.stderr());
  }

  @Test
  void submitChecksANewProposalAndStaysSafeToRepeat() {
    List<Path> files = List.of(directory.resolve("april.jsonl"), directory.resolve("july.jsonl"));
    for (Path file : files) {
      CommandResult.runCommand(
              List.of("sign", "--genesis", cluster.getGenesisFile(), "--output", file),
              listOptions("open-e", file.equals(files.getFirst()) ? APRIL : JULY))
          .assertExitCode(0);
    }
    waitUntilOpen(runOnline("submit", files.getFirst(), "--no-wait"));
    runOnline("submit", files.getLast(), "--no-wait").assertBadInput("is open");
    waitUntilOpen(runOnline("submit", files.getLast(), "--no-wait", "--any-order"));
    files.forEach(file -> runOnline("submit", file, "--no-wait").assertExitCode(0));
  }

  @Test
  void aJsonStringDoesNotReplaceANumberUnlessItIsLiteral() throws IOException {
    runOnline(Stream.concat(Stream.of("propose"), listOptions("price", "").stream()).toArray())
        .assertExitCode(0);
    Path file =
        Files.writeString(
            directory.resolve("rows.json"),
            "[{\"type\": \"tariff_parameter\", \"key\": \"price\", \"value\": \"pending\"}]");
    Path keyFile = cluster.getMemberKeyFile(0);
    runOnline("propose", "--member-key", keyFile, "--file", file)
        .assertBadInput("the key now has the value 0.16");
    runOnline("propose", "--member-key", keyFile, "--file", file, "--literal").assertExitCode(0);
  }
}
