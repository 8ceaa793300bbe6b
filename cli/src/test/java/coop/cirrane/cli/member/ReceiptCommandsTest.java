package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ObjectArrays;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.proof.HeadFiles;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that wait for receipts, on a cluster whose epochs and nodes change. */
class ReceiptCommandsTest {
  @TempDir private Path directory;
  private ApiCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = new ApiCluster(clusterDirectory);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private CommandResult run(List<Object> arguments, Object... options) {
    List<Object> all = new ArrayList<>(arguments);
    all.addAll(List.of(options));
    all.addAll(List.of("--genesis", cluster.getGenesisFile()));
    if (!arguments.getFirst().equals("verify")) {
      all.addAll(List.of("--node", cluster.getUrl(0)));
      all.addAll(all.contains("--timeout") ? List.of() : List.of("--timeout", "90s"));
    }
    return CommandResult.runCommand(all.toArray());
  }

  private String propose(String type, String key, Object value, Object... options) {
    return run(
            List.of(
                "propose",
                "--member-key",
                cluster.getMemberKeyFile(0),
                "--type",
                type,
                "--key",
                key,
                "--value",
                value),
            options)
        .assertExitCode(0)
        .get("proposal_id")
        .asText();
  }

  private void advanceEpochs(int firstWeight, int count) {
    for (int weight = firstWeight; weight < firstWeight + count; weight++) {
      var _ = propose("weight_change", "node-4", weight);
      var _ = propose("dispatch_rule", "between", weight);
    }
  }

  private Receipt saveReceipt(String proposalId, Object... options) throws IOException {
    Path file = directory.resolve("receipt.json");
    run(List.of("receipt", proposalId, "--output", file), options).assertExitCode(0);
    return Json.readFile(file, Receipt.class);
  }

  @Test
  void aReceiptDoesNotGrowWithLaterEpochsAndCanStartAtATrustedHead() throws IOException {
    advanceEpochs(11, 1);
    String oldId = propose("dispatch_rule", "old", 1);
    advanceEpochs(12, 1);
    Receipt first = saveReceipt(oldId);
    assertEquals(1, first.head().header().epoch());
    advanceEpochs(13, 2);
    assertEquals(first, saveReceipt(oldId));
    Path receiptFile = directory.resolve("receipt.json");
    run(List.of("verify", receiptFile)).assertExitCode(0);

    Path headFile = directory.resolve("head.json");
    Path snapshotFile = directory.resolve("snapshot.json");
    run(List.of("head", "--output", headFile)).assertExitCode(0);
    run(List.of("verify", headFile, "--save-snapshot", snapshotFile)).assertExitCode(0);
    Json.writeFile(headFile, HeadFiles.read(headFile).head());
    Object[] trust = {"--trusted-head", headFile, "--snapshot", snapshotFile};
    advanceEpochs(15, 1);

    Receipt old = saveReceipt(oldId, trust);
    assertEquals(List.of(4L, 0), List.of(old.head().header().epoch(), old.transitions().size()));
    run(List.of("verify", receiptFile), trust).assertExitCode(0);
    var _ =
        propose(
            "dispatch_rule",
            "new",
            1,
            ObjectArrays.concat(trust, new Object[] {"--receipt", receiptFile}, Object.class));
    Receipt recent = Json.readFile(receiptFile, Receipt.class);
    assertEquals(List.of(4L, 1), List.of(recent.getFirstEpoch(), recent.transitions().size()));
    run(List.of("verify", receiptFile), trust).assertExitCode(0);
    run(List.of("verify", receiptFile)).assertBadInput("no verdict");
    assertEquals(
        oldId,
        run(List.of("watch", "--from", old.entry().index(), "--count", 1), trust)
            .assertExitCode(0)
            .findValue("proposal_id")
            .asText());
    run(List.of("receipt", oldId, "--trusted-head", receiptFile, "--snapshot", snapshotFile))
        .assertBadInput("not a head of this ledger");
  }

  @Test
  void savesTheLateBallotsAlsoAgainstAGivenHead() throws IOException {
    cluster.stopNode(4);
    String proposalId = propose("dispatch_rule", "late", 1);
    Path earlyHead = directory.resolve("early.json");
    run(List.of("head", "--output", earlyHead)).assertExitCode(0);
    var _ = propose("weight_change", "node-4", 11);
    cluster.startNodes(4);
    TestSupport.waitUntil(
        "the ballot of node-4 is recorded",
        () ->
            cluster
                .get(0, "/v1/proposals/" + proposalId + "/receipt?late_ballots=true")
                .body()
                .contains("\"voter_number\":4"));
    assertEquals(List.of(), ((RangeReceipt) saveReceipt(proposalId)).lateRecords());
    var _ = saveReceipt(proposalId, "--late-ballots");
    Path file = directory.resolve("receipt.json");
    assertEquals(
        "yes",
        run(List.of("verify", file, "--votes"))
            .assertExitCode(0)
            .at("/votes/4/late_choice")
            .asText());
    var _ = saveReceipt(proposalId, "--late-ballots", "--head", earlyHead);
    assertTrue(
        run(List.of("verify", file, "--votes", "--head", earlyHead))
            .assertExitCode(0)
            .at("/votes/4/late_choice")
            .isNull());
  }

  @Test
  void provesBallotsOfEarlierEpochsAgainstAGivenHeadFromATrustedOne() throws IOException {
    String earlyId = propose("dispatch_rule", "early", 1);
    String proposalId = propose("dispatch_rule", "open-season", 1, "--no-wait");
    for (int nodeIndex : List.of(0, 2)) {
      advanceEpochs(11 + nodeIndex, 1);
      CommandResult.runCommand(
              List.of("ballots", "vote", "yes", proposalId, "--timeout=90s"),
              "--node=" + cluster.getUrl(nodeIndex),
              "--genesis=" + cluster.getGenesisFile(),
              "--token-file=" + cluster.getNode(nodeIndex).getConfig().api().operatorTokenFile())
          .assertExitCode(0);
    }
    Path headFile = directory.resolve("head.json");
    run(List.of("head", "--output", headFile)).assertExitCode(0);
    advanceEpochs(14, 1);
    Object[] options = {"--trusted-head", headFile, "--head", headFile};

    Receipt receipt = saveReceipt(proposalId, options);

    assertEquals(HeadFiles.read(headFile).head(), receipt.head());
    assertEquals(List.of(), receipt.transitions());
    run(List.of("verify", directory.resolve("receipt.json")), options).assertExitCode(0);

    try (FaultyNode earlierRelease = new FaultyNode(cluster)) {
      earlierRelease.removeRoute("/v1/proofs/header");
      for (String id : List.of(earlyId, proposalId)) {
        CommandResult.runCommand(
                List.of("receipt", id, "--timeout=90s", "--node=" + earlierRelease.getUrl()),
                "--genesis=" + cluster.getGenesisFile(),
                List.of(options))
            .assertExitCode(id.equals(earlyId) ? 0 : 3);
      }
    }
  }

  @Test
  void withdrawWaitsForAProposalThatAStoppedNodeHolds() throws IOException {
    for (int index = 0; index < 4; index++) {
      cluster.stopNode(index);
    }
    SignedProposal held = cluster.createProposal("open", "1");
    assertTrue(cluster.post(4, "/v1/proposals", held).body().contains("has stored it"));
    cluster.stopNode(4);
    cluster.startNodes(0, 1, 2, 3);
    List<Object> withdraw =
        List.of("withdraw", held.id(), "--member-key", cluster.getMemberKeyFile(0));

    CommandResult unknown = run(withdraw, "--timeout", "5s");
    var _ = unknown.assertExitCode(3);
    assertTrue(unknown.stderr().contains("can open it until its deadline"), unknown.stderr());
    CompletableFuture<CommandResult> waiting =
        CompletableFuture.supplyAsync(() -> run(withdraw), task -> Thread.ofPlatform().start(task));
    cluster.startNodes(4);
    assertEquals("withdrawn", waiting.join().assertExitCode(0).get("outcome").asText());
  }
}
