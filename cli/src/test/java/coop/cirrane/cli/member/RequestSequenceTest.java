package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that make several requests, behind a proxy that observes them. */
class RequestSequenceTest {
  private static ApiCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ApiCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static JsonNode runCommand(URI url, String command) {
    return CommandResult.runCommand(
            List.of(command.strip().split(" +", -1)),
            "--node=" + url,
            "--genesis=" + cluster.getGenesisFile(),
            "--timeout=90s")
        .assertExitCode(0);
  }

  private static void proposeValue(String options) {
    var _ =
        runCommand(
            cluster.getUrl(0),
            "propose --value=1 --member-key=" + cluster.getMemberKeyFile(0) + options);
  }

  @ParameterizedTest
  @CsvSource({
    "a, '', ''",
    "b, --newest-first, ''",
    "c, '', --effective=2130-01-01",
    "d, --until=2200-01-01, ''"
  })
  void historyIgnoresACommitBetweenItsEntriesAndTheirStatuses(
      String key, String queryOption, String commitOption) throws IOException {
    String keyOptions = " --type=dispatch_rule --key=" + key + " ";
    for (String option : List.of("", "", "--effective=2132-01-01", "--effective=2131-01-01")) {
      proposeValue(keyOptions + option);
    }
    String query = "history" + keyOptions + queryOption;
    JsonNode expected = runCommand(cluster.getUrl(0), query).get("entries");
    AtomicBoolean hasCommitted = new AtomicBoolean();
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.editAnswers(
          "/v1/proofs/history",
          _ -> {
            if (!hasCommitted.getAndSet(true)) {
              proposeValue(keyOptions + commitOption);
            }
          });
      assertEquals(expected, runCommand(proxy.getUrl(), query).get("entries"));
    }
    assertTrue(hasCommitted.get());
  }

  private static void commitChange(
      ApiCluster target, CirraneClient client, String type, String key, String value) {
    assertEquals(
        Outcome.PASSED,
        client
            .propose(
                target.createProposal(target.getMemberKey(0), type, key, value, 600_000),
                ApiCluster.TIMEOUT)
            .join()
            .outcome());
  }

  @Test
  void theHistoryOfABanIgnoresACommitBetweenItsRequests(@TempDir Path directory)
      throws IOException {
    try (ApiCluster ownCluster = new ApiCluster(directory);
        FaultyNode proxy = new FaultyNode(ownCluster)) {
      CirraneClient client = ownCluster.createClient(ownCluster.getUrl(1));
      BiConsumer<String, Integer> setWeight =
          (nodeId, weight) ->
              commitChange(ownCluster, client, "weight_change", nodeId, weight.toString());
      setWeight.accept("node-0", 25);
      commitChange(ownCluster, client, "node_ban", "node-3", "\"reason\"");
      Function<URI, JsonNode> readHistory =
          url ->
              CommandResult.runCommand(
                      List.of("history", "--type=node_ban", "--key=node-3", "--timeout=90s"),
                      "--node=" + url,
                      "--genesis=" + ownCluster.getGenesisFile())
                  .getJson()
                  .get("entries");
      JsonNode expected = readHistory.apply(ownCluster.getUrl(0));
      AtomicInteger weight = new AtomicInteger(10);
      proxy.runBeforeEachRequest(() -> setWeight.accept("node-4", weight.incrementAndGet()));

      assertEquals(expected, readHistory.apply(proxy.getUrl()));
      assertEquals("in_force", expected.at("/0/status").asText());
    }
  }

  @Test
  void historyCountsTheVersionsBeyondItsRange() {
    String keyOptions = " --type=dispatch_rule --key=range ";
    proposeValue(keyOptions);
    proposeValue(keyOptions);
    JsonNode second = runCommand(cluster.getUrl(0), "history" + keyOptions).at("/entries/1");
    for (String range :
        List.of(
            "--limit=1",
            "--newest-first --from=" + second.get("ledger_index"),
            "--until=" + second.get("time").asText())) {
      assertEquals(
          List.of("replaced"),
          runCommand(cluster.getUrl(0), "history" + keyOptions + range).findValuesAsText("status"),
          range);
    }
  }

  @Test
  void historyRefusesAPageWithAFalseMember() throws IOException {
    proposeValue(" --type=dispatch_rule --key=signed");
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      AtomicInteger requestCount = new AtomicInteger();
      proxy.editAnswers(
          "/v1/proofs/history",
          page -> {
            if (requestCount.incrementAndGet() == 1) {
              page.withObject("/history/0/proposal").put("member_id", "member-1");
            }
          });
      String query = "history --type=dispatch_rule --key=signed";
      assertEquals(
          runCommand(cluster.getUrl(0), query).get("entries"),
          runCommand(proxy.getUrl(), query).get("entries"));
      assertEquals(2, requestCount.get());
    }
  }

  /** The current epoch needs a quorum, which a submission does not. */
  @Test
  void readsARationaleOfSeveralLinesWithoutTheCurrentEpoch(@TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "type,key,value,rationale\ndispatch_rule,lines,1,\"first\nthe second, third, last\"");
    AtomicInteger requestCount = new AtomicInteger();
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.editAnswers("/v1/epochs/current", _ -> requestCount.incrementAndGet());
      var _ =
          runCommand(
              proxy.getUrl(),
              "propose --no-wait --file=" + file + " --member-key=" + cluster.getMemberKeyFile(0));
    }
    assertEquals(0, requestCount.get());
  }
}
