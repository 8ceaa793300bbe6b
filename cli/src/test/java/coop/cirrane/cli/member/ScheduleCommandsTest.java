package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every command agrees on scheduled values. The tests share a cluster, and each has its own key.
 */
class ScheduleCommandsTest {
  private static final String APRIL = "2130-04-01T00:00:00Z";
  private static final String JULY = "2130-07-01T00:00:00Z";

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
        "--genesis",
        cluster.getGenesisFile(),
        "--node",
        cluster.getUrl(0),
        "--timeout",
        "90s");
  }

  /** Each row has the cells key, value, effective and expected_version. */
  private static CommandResult proposeRows(List<String> rows, Object... options)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            rows.stream()
                .collect(
                    Collectors.joining(
                        "\ntariff_parameter,",
                        "type,key,value,effective,expected_version\ntariff_parameter,",
                        "\n")));
    return runOnline(
        Stream.concat(
                Stream.of("propose", "--member-key", cluster.getMemberKeyFile(0), "--file", file),
                Stream.of(options))
            .toArray());
  }

  private static List<String> listColumn(JsonNode rows, String name) {
    return rows.valueStream().map(row -> row.path(name).asText()).toList();
  }

  private static JsonNode readHistory(String key, Object... options) {
    return runOnline(
            Stream.concat(
                    Stream.of("history", "--type", "tariff_parameter", "--key", key),
                    Stream.of(options))
                .toArray())
        .getJson()
        .get("entries");
  }

  @Test
  void aDryRunAppliesTheLimitOfScheduledVersions() throws IOException {
    List<String> rows =
        IntStream.range(0, 402)
            .mapToObj(index -> "full,1," + Instant.parse(APRIL).plusSeconds(900L * index) + ",")
            .toList();
    List<String> statuses =
        listColumn(proposeRows(rows, "--dry-run").assertExitCode(1).get("rows"), "status");
    assertEquals(List.of("valid", "would_be_superseded", "not_sent"), statuses.subList(399, 402));

    proposeRows(rows.subList(0, 102)).assertExitCode(0);
    proposeRows(rows.subList(102, 400), "--dry-run").assertExitCode(0);
    proposeRows(rows.subList(102, 401), "--dry-run").assertExitCode(1);
  }

  @Test
  void theDryRunRouteAppliesTheLimitOfScheduledVersions() throws IOException {
    List<String> rows =
        IntStream.range(0, 401)
            .mapToObj(index -> "route,1," + Instant.parse(APRIL).plusSeconds(900L * index) + ",")
            .toList();
    proposeRows(rows.subList(0, 399)).assertExitCode(0);
    assertNull(previewSchedule(JULY).supersededReason());
    proposeRows(rows.subList(399, 400)).assertExitCode(0);
    assertEquals(
        "the tariff_parameter key route already has 400 scheduled versions",
        previewSchedule(JULY).supersededReason());
    assertNull(previewSchedule(APRIL).supersededReason());
    proposeRows(rows.subList(400, 401), "--dry-run").assertExitCode(1);
  }

  private static DryRunResult previewSchedule(String effectiveTime) {
    SignedProposal signed =
        new MemberSigner(cluster.getGenesis(), "member-0", cluster.getMemberKey(0).toPrivateKey())
            .signProposal(
                List.of(new KeyChange("tariff_parameter", "route", "1")),
                "",
                Instant.parse(effectiveTime),
                Duration.ofHours(1));
    return cluster
        .createClient(cluster.getUrl(0))
        .previewProposal(signed.proposal(), ApiCluster.TIMEOUT)
        .join();
  }

  @Test
  void countsTheDeadlineFromAGivenTime() throws IOException {
    List<String> rows = List.of("deadline,0.24,,");
    proposeRows(rows, "--dry-run", "--atomic").assertExitCode(0);
    proposeRows(rows, "--dry-run", "--atomic", "--deadline-from", "2020-01-01")
        .assertBadInput("deadline_ms 1577840400000");
  }

  @Test
  void tellsTheProposerAndTheHistoryOfACancelledValue() throws IOException {
    List<String> rows = List.of("cancel,0.24," + JULY + ",", "cancel,0.22," + APRIL + ",");
    assertEquals(
        JULY, proposeRows(rows, "--dry-run").getJson().at("/rows/1/cancels/0/effective").asText());
    proposeRows(rows.subList(0, 1)).assertExitCode(0);
    assertEquals(
        "0.24",
        proposeRows(rows.subList(1, 2), "--dry-run", "--atomic")
            .getJson()
            .at("/cancels/0/value")
            .asText());
    CommandResult result = proposeRows(rows.subList(1, 2));
    assertTrue(
        result.stderr().contains("cancels the scheduled 0.24 from " + JULY), result.stderr());
    assertEquals(List.of("cancelled", "scheduled"), listColumn(readHistory("cancel"), "status"));
    assertEquals(List.of("cancelled"), listColumn(readHistory("cancel", "--limit", 1), "status"));
  }

  @Test
  void aRepeatedSubmitWarnsOfNoCancellation() throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("repeated.csv"),
            "type,key,value,effective\ntariff_parameter,repeated,0.24," + JULY + "\n");
    Path signedFile = directory.resolve("repeated.jsonl");
    CommandResult.runCommand(
            "sign",
            "--genesis=" + cluster.getGenesisFile(),
            "--member-key=" + cluster.getMemberKeyFile(0),
            "--file=" + table,
            "--output=" + signedFile)
        .assertExitCode(0);
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      CommandResult result = runOnline("submit", signedFile);
      result.assertExitCode(0);
      assertFalse(result.stderr().contains("warning"), result.stderr());
    }
    assertEquals(List.of("scheduled"), listColumn(readHistory("repeated"), "status"));

    Files.delete(signedFile);
    CommandResult.runCommand(
            "sign",
            "--genesis=" + cluster.getGenesisFile(),
            "--member-key=" + cluster.getMemberKeyFile(0),
            "--file=" + table,
            "--output=" + signedFile)
        .assertExitCode(0);
    String stderr = runOnline("submit", signedFile).stderr();
    assertTrue(stderr.contains("cancels the scheduled 0.24"), stderr);
  }

  @Test
  void submitsAndWarnsIfTheSchedulesTakeLongerThanTheTimeout() throws IOException {
    proposeRows(List.of("paged0,0.24," + JULY + ",")).assertExitCode(0);
    Path file =
        Files.writeString(
            directory.resolve("paged.csv"),
            IntStream.range(0, 50)
                .mapToObj(index -> "tariff_parameter,paged" + index + ",1")
                .collect(Collectors.joining("\n", "type,key,value\n", "\n")));
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.editAnswers(
          "/v1/proofs/schedules",
          page -> {
            JsonNode first = page.at("/proofs/0");
            page.putArray("proofs").add(first);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
          });
      CommandResult result =
          CommandResult.runCommand(
              List.of("propose", "--atomic", "--no-wait", "--timeout=20s"),
              "--file=" + file,
              "--member-key=" + cluster.getMemberKeyFile(0),
              "--genesis=" + cluster.getGenesisFile(),
              "--node=" + proxy.getUrl());
      result.assertExitCode(0);
      assertTrue(result.stderr().contains("paged0 cancels the scheduled 0.24"), result.stderr());
      assertTrue(result.stderr().contains(" of 50 keys"), result.stderr());
    }
  }

  @Test
  void warnsOfACancelledValueIfANodePausesAfterAnEarlierCall() throws IOException {
    CommandResult result =
        proposeWhileANodePauses(
            "paused",
            "90s",
            (firstProxy, secondProxy) ->
                firstProxy.editAnswers(
                    "/v1/proofs/schedules", _ -> secondProxy.setFault(FaultyNode.Fault.STALL)));
    result.assertExitCode(0);
    assertTrue(result.stderr().contains("paused cancels the scheduled 0.24"), result.stderr());
  }

  /** The check gets under 5 s, which is less than a wait for the paused node. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void checksForCancelledValuesWithinAShortTimeoutIfANodePauses(int pausedIndex)
      throws IOException {
    CountDownLatch resumed = new CountDownLatch(1);
    try {
      String stderr =
          proposeWhileANodePauses(
                  "short" + pausedIndex,
                  "10s",
                  (firstProxy, secondProxy) ->
                      List.of(firstProxy, secondProxy)
                          .get(pausedIndex)
                          .editAnswers(
                              "/v1/proofs/schedules",
                              _ -> Uninterruptibles.awaitUninterruptibly(resumed)))
              .stderr();
      assertTrue(stderr.contains("short" + pausedIndex + " cancels the scheduled 0.24"), stderr);
      assertFalse(stderr.contains("no check"), stderr);
    } finally {
      resumed.countDown();
    }
  }

  private CommandResult proposeWhileANodePauses(
      String key, String timeout, BiConsumer<FaultyNode, FaultyNode> injectPause)
      throws IOException {
    proposeRows(List.of(key + ",0.24," + JULY + ",")).assertExitCode(0);
    try (FaultyNode firstProxy = new FaultyNode(cluster);
        FaultyNode secondProxy = new FaultyNode(cluster)) {
      injectPause.accept(firstProxy, secondProxy);
      // The capitalized type makes the command read the epoch first.
      Path file =
          Files.writeString(
              directory.resolve("paused.csv"), "type,key,value\nTariff_parameter," + key + ",1\n");
      return CommandResult.runCommand(
          List.of("propose", "--file=" + file, "--no-wait", "--timeout=" + timeout),
          "--member-key=" + cluster.getMemberKeyFile(0),
          "--genesis=" + cluster.getGenesisFile(),
          "--node=" + firstProxy.getUrl() + "," + secondProxy.getUrl());
    }
  }

  @Test
  void tellsAVoterWhatAProposalCancels() throws IOException {
    proposeRows(List.of("voter,0.24," + JULY + ",")).assertExitCode(0);
    proposeRows(
            List.of("voter,0.22," + APRIL + ",", "open,1," + APRIL + ","), "--atomic", "--no-wait")
        .assertExitCode(0);
    Path tokenFile = directory.resolve("node-0").resolve("operator.token");
    Supplier<JsonNode> listBallots =
        () -> runOnline("ballots", "list", "--token-file", tokenFile).getJson().get("ballots");
    TestSupport.waitUntil("the proposal awaits a vote", () -> !listBallots.get().isEmpty());
    JsonNode changes = listBallots.get().at("/0/changes");
    assertEquals("0.24", changes.at("/0/cancels/0/value").asText());
    assertFalse(changes.get(1).has("cancels"));
  }

  @Test
  void listsEveryScheduledValueInOrder() throws IOException {
    proposeRows(List.of("order,0.2,,", "order,0.22," + APRIL + ",", "order,0.24," + JULY + ","))
        .assertExitCode(0);
    JsonNode key = runOnline("keys", "--prefix", "order").getJson().at("/keys/0");
    assertEquals(List.of(APRIL, JULY), listColumn(key.path("scheduled"), "effective"));
    assertEquals(
        List.of("in_force", "scheduled", "scheduled"), listColumn(readHistory("order"), "status"));
    assertEquals(List.of(APRIL, JULY, "null"), listColumn(readHistory("order"), "until"));
  }

  @ParameterizedTest
  @CsvSource({
    "current, current, valid, passed",
    "0, 1, valid, passed",
    "'', 0, would_be_superseded, superseded",
    "7, 0, not_sent, not_sent"
  })
  void dryRunOfARepeatedKeyAgreesWithTheRealRun(
      String firstVersion, String secondVersion, String forecast, String outcome)
      throws IOException {
    String key = "repeat-" + firstVersion;
    List<String> rows =
        List.of(
            key + ",0.22," + APRIL + "," + firstVersion,
            key + ",0.24," + JULY + "," + secondVersion);
    assertEquals(
        forecast,
        Json.parse(proposeRows(rows, "--dry-run").stdout(), JsonNode.class)
            .at("/rows/1/status")
            .asText());
    assertEquals(
        outcome,
        Json.parse(proposeRows(rows).stdout(), JsonNode.class).at("/rows/1/status").asText());
  }
}
