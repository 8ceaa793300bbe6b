package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.api.EvidencePreview;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.vote.Views;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands and routes for conflicting records of node-4, on real nodes. */
class EvidenceCommandsTest {
  @TempDir private Path directory;
  private ApiCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ApiCluster(directory);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private JsonNode runEvidence(int exitCode, Object... arguments) {
    return CommandResult.runCommand(
            Streams.concat(
                    Stream.of("evidence"),
                    Stream.of(arguments),
                    Stream.of("--node", cluster.getUrl(0), "--genesis", cluster.getGenesisFile()))
                .toArray())
        .assertExitCode(exitCode);
  }

  private JsonNode submitPair(int exitCode, String nodeId, EpochRecord first, EpochRecord second)
      throws IOException {
    Path file = directory.resolve("pair.json");
    Json.writeFile(file, new EvidencePreview.Request(null, nodeId, first, second));
    return runEvidence(exitCode, "submit", file);
  }

  /** Returns what {@code verify} prints for the exported entry, which {@code submit} also takes. */
  private JsonNode exportAndVerify(JsonNode entries) {
    Path file = directory.resolve("entry-" + entries.at("/0/ledger_index") + ".json");
    runEvidence(0, "export", entries.at("/0/ledger_index"), "--output", file);
    assertEquals(entries, runEvidence(0, "submit", file).get("entries"));
    return CommandResult.runCommand("verify", file, "--genesis", cluster.getGenesisFile())
        .assertExitCode(0);
  }

  private Anchor getHeadAnchor() {
    BlockHeader header =
        cluster.createClient(cluster.getUrl(0)).getHead(ApiCluster.TIMEOUT).join().head().header();
    return new Anchor(header.height(), header.computeChainHash());
  }

  private void passProposal(SignedProposal proposal) {
    var _ = cluster.createClient(cluster.getUrl(0)).propose(proposal, ApiCluster.TIMEOUT).join();
  }

  private boolean hasOffenseMetric(int count) {
    return cluster
        .get(0, "/metrics")
        .body()
        .lines()
        .anyMatch(line -> line.matches("cirrane_offenses_total.* " + count + ".0"));
  }

  @Test
  void aPairAcrossAFenceIsAConflictAndSuppressesNoOffense() throws IOException {
    passProposal(cluster.createProposal("key", "1"));
    EpochRecord beforeFence = cluster.signRecord(getHeadAnchor(), 0, Choice.NO);
    cluster.stopNode(4);
    cluster.startNodes(4);
    passProposal(cluster.createProposal("key", "2"));
    EpochRecord afterFence = cluster.signRecord(getHeadAnchor(), 0, Choice.YES);

    JsonNode conflicts = submitPair(0, "node-4", afterFence, beforeFence).get("entries");
    assertEquals(conflicts, runEvidence(0, "list", "--conflicts").get("entries"));
    assertTrue(runEvidence(0, "list").get("entries").isEmpty());
    JsonNode verified = exportAndVerify(conflicts);
    assertTrue(verified.get("offenders").isEmpty());
    assertEquals("fence", verified.at("/conflicts/0/cause").asText());
    assertTrue(hasOffenseMetric(0));

    // The records name epoch 0, and the entry must name the current one.
    passProposal(
        cluster.createProposal(
            cluster.getMemberKey(1), ProposalType.WEIGHT_CHANGE, "node-4", "11", 600_000));
    TestSupport.waitUntil(
        "epoch 1 has started", () -> cluster.get(0, "/v1/epochs/1").statusCode() == 200);
    EpochRecord later = cluster.signRecord(getHeadAnchor(), 0, Choice.ABSTAIN);
    JsonNode offenses = submitPair(0, "node-4", afterFence, later).get("entries");
    assertEquals(1, offenses.at("/0/offense_epoch").asInt());
    assertEquals(offenses, runEvidence(0, "list").get("entries"));
    assertEquals("node-4", exportAndVerify(offenses).at("/offenders/0").asText());
    TestSupport.waitUntil("the metric counts the offense", () -> hasOffenseMetric(1));
  }

  @Test
  void aConflictIsNotAnsweredWithAnEarlierOffense() throws IOException {
    passProposal(cluster.createProposal("key", "1"));
    EpochRecord beforeFence = cluster.signRecord(getHeadAnchor(), 0, Choice.NO);
    EpochRecord rival = cluster.signRecord(beforeFence.record().anchor(), 0, Choice.ABSTAIN);
    assertEquals(
        "offense", submitPair(0, "node-4", beforeFence, rival).at("/entries/0/kind").asText());
    cluster.stopNode(4);
    cluster.startNodes(4);
    passProposal(cluster.createProposal("key", "2"));
    EpochRecord afterFence = cluster.signRecord(getHeadAnchor(), 0, Choice.YES);

    JsonNode printed = submitPair(0, "node-4", afterFence, beforeFence).get("entries");
    assertEquals("conflict", printed.at("/0/kind").asText());
    assertEquals(printed, runEvidence(0, "list", "--conflicts").get("entries"));
  }

  @Test
  void aPairThatProvesNothingIsRefusedWithItsCause() throws IOException {
    passProposal(cluster.createProposal("key", "1"));
    Anchor anchor = getHeadAnchor();
    EpochRecord yes = cluster.signRecord(anchor, 0, Choice.YES);
    EpochRecord no = cluster.signRecord(anchor, 0, Choice.NO);
    Digest invented = new Digest(1, 2, 3, 4);

    assertError("no valid signature of node-3", submitPair(2, "node-3", yes, no));
    assertError("has no node node-9", submitPair(2, "node-9", yes, no));
    assertError("no proposal number with different choices", submitPair(2, "node-4", yes, yes));
    for (long height : List.of(1L, anchor.height(), 1L << 40)) {
      assertError(
          "this chain lacks one",
          submitPair(
              2, "node-4", yes, cluster.signRecord(new Anchor(height, invented), 0, Choice.NO)));
    }
    assertError(
        "no offense or conflict at index 0",
        runEvidence(1, "export", 0, "--output", directory.resolve("none.json")));
    assertEquals(400, cluster.get(0, "/v1/evidence/0/proof").statusCode());
    assertEquals(404, cluster.get(0, "/v1/evidence/99/proof").statusCode());
    assertEquals(
        400,
        cluster
            .post(0, "/v1/evidence", new Evidence.OfContradiction(0, 4, 0, no.record()))
            .statusCode());
    assertTrue(runEvidence(0, "list").get("entries").isEmpty());
  }

  private static void assertError(String expected, JsonNode result) {
    assertTrue(result.get("error").asText().contains(expected), result.toString());
  }

  @Test
  void aNullificationIsServedAfterARestart() throws IOException {
    JsonNode diagnostics = Json.MAPPER.readTree(cluster.get(0, "/v1/diagnostics").body());
    int leaderIndex =
        Integer.parseInt(diagnostics.get("leader_id").asText().substring("node-".length()));
    int otherIndex = leaderIndex == 4 ? 3 : 4;
    String target =
        "/v1/epochs/0/nullifications/"
            + Views.getLastView(Views.getWindow(diagnostics.get("view").asLong()));
    cluster.stopNode(leaderIndex);
    TestSupport.waitUntil(
        "the window is nullified", () -> cluster.get(otherIndex, target).statusCode() == 200);
    String expected = cluster.get(otherIndex, target).body();
    cluster.startNodes(leaderIndex);
    cluster.stopNode(otherIndex);
    cluster.startNodes(otherIndex);

    assertEquals(expected, cluster.get(otherIndex, target).body());
    assertEquals(404, cluster.get(otherIndex, "/v1/epochs/0/nullifications/999999").statusCode());
  }
}
