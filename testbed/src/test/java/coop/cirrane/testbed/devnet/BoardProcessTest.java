package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Boards vote on six node processes, of which member north has three. The timeouts only bound a
 * hang.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BoardProcessTest {
  private static final String WEIGHTS =
      "node_id,member_id,weight\nn1,north,10\nn2,north,10\nn3,north,10\ns1,south,24\ne1,east,24\nw1,west,22\n";

  private final Map<String, String> keysByOfficer = new HashMap<>();
  private Path directory;
  private Devnet devnet;
  private int fileCount;

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    for (String id : List.of("ann", "bob", "cy", "dee")) {
      JsonNode key =
          runCommand("ceremony", "officer", "--officer-id", id, "--output", directory.resolve(id))
              .getJson();
      keysByOfficer.put(id, key.path("public_key").asText());
    }
    Path weights = Files.writeString(directory.resolve("weights.csv"), WEIGHTS);
    Path policy = writePolicy("policy.yaml", "ann", "bob", "cy");
    runDevnet(
            "up", "--weights", weights, "--policy", policy, "--java-option=-XX:TieredStopAtLevel=1")
        .getJson();
    devnet = Devnet.open(directory.resolve("net"));
  }

  @AfterAll
  void stopNetwork() {
    runDevnet("kill", "all");
  }

  private Path writePolicy(String name, String... officerIds) throws IOException {
    String officers =
        Stream.of(officerIds)
            .map(id -> id + ": '" + keysByOfficer.get(id) + "'")
            .collect(Collectors.joining(", "));
    return Files.writeString(
        directory.resolve(name),
        """
        version: 2
        rules: [{when: proposal_type == "dispatch_rule", vote: board}]
        default: yes
        board: {required_count: 2, officers: {%s}}
        """
            .formatted(officers));
  }

  @Test
  void oneSubmissionReachesANodeThatIsDownAndOneThatRestarts() throws IOException {
    String id = propose("30d");
    assertEquals(
        "reserved",
        runOperator("n1", "ballots", "vote", "yes", id)
            .assertExitCode(1)
            .findValue("result")
            .asText());
    runDevnet("kill", "n3").getJson();
    assertStatus("awaiting_officers", submit("n1", sign("ann", "north", "yes", id)));
    runDevnet("kill", "n1").getJson();
    runDevnet("start", "n1").getJson();
    Path second = sign("bob", "north", "yes", id);
    JsonNode partial = runAt("n1", "3s", "ballots", "submit", second).assertExitCode(3);
    assertTrue(partial.findValue("missing_node_ids").toString().contains("n3"), partial.toString());

    submit("s1", sign("ann", "south", "yes", id), sign("cy", "south", "yes", id)).getJson();
    submit("e1", sign("ann", "east", "yes", id), sign("cy", "east", "yes", id)).getJson();
    runDevnet("start", "n3").getJson();
    assertEquals(3, submit("n2", second).getJson().findValue("recorded_node_count").asInt());

    Path proof = directory.resolve("proof.json");
    runOperator("n3", "ballots", "export", id, "--output", proof).getJson();
    JsonNode report = verify(proof, directory.resolve("policy.yaml")).getJson();
    assertEquals(
        Set.of("because of ann", "because of bob"), Set.copyOf(report.findValuesAsText("reason")));
    assertEquals(List.of("yes", "yes", "yes"), report.get("ballots").findValuesAsText("choice"));
    verify(proof, writePolicy("other.yaml", "ann", "dee")).assertExitCode(1);
    ObjectNode unrelated = Json.readFile(sign("ann", "n0rth", "yes", id), ObjectNode.class);
    unrelated.set("receipt", Json.readFile(proof, JsonNode.class).get("receipt"));
    Path unrelatedFile = directory.resolve("unrelated.json");
    Json.writeFile(unrelatedFile, unrelated);
    verify(unrelatedFile, directory.resolve("policy.yaml")).assertExitCode(1);
    Files.writeString(proof, Files.readString(proof).replace("because of bob", "because"));
    verify(proof, directory.resolve("policy.yaml")).assertExitCode(1);
  }

  @Test
  void differentChoicesAndRepeatsCastNothing() throws IOException {
    String id = propose("30d");
    Path yes = sign("ann", "north", "yes", id);
    Path no = sign("bob", "north", "no", id);
    submit("n1", yes, no).assertBadInput("ann signed yes, and bob signed no");
    submit("n1", yes, yes).assertBadInput("repeat the instruction of officer ann");
    assertStatus("awaiting_officers", submit("n1", yes));
    assertStatus("awaiting_officers", submit("n1", yes));
    assertStatus("conflicting", submit("n1", no));
    assertRefusal("has already signed yes", submit("n1", sign("ann", "north", "no", id)));
    assertEquals(
        100, runAt("n1", "120s", "tally", id).getJson().path("outstanding_weight").asInt());

    submit("n1", sign("cy", "north", "no", id)).getJson();
  }

  @Test
  void refusesForeignAlteredAndExpiredInstructions() throws IOException {
    String id = propose("30d");
    submit("n1", sign("dee", "north", "yes", id)).assertBadInput("does not list that officer");
    submit("n1", sign("ann", "south", "yes", id)).assertBadInput("nodes of member south");
    assertRefusal("has not opened", submit("n1", sign("ann", "north", "yes", Digest.ZERO.toHex())));
    String expiredId = propose("6s");
    Path replayed = sign("ann", "north", "yes", expiredId);
    Files.writeString(replayed, Files.readString(replayed).replace(expiredId, id));
    submit("n1", replayed).assertBadInput("signature");
    runAt("n1", "120s", "receipt", expiredId).assertExitCode(1);
    submit("n1", sign("ann", "north", "yes", expiredId), sign("bob", "north", "yes", expiredId))
        .assertBadInput("deadline has passed");
  }

  @Test
  void theSignatureOfARemovedOfficerStopsCounting() throws IOException {
    String id = propose("30d");
    Path removed = sign("cy", "north", "yes", id);
    assertStatus("awaiting_officers", submit("n1", removed));
    try {
      loadPolicy("ann", "bob");
      submit("n1", removed).assertBadInput("does not list that officer");
      assertStatus("awaiting_officers", submit("n1", sign("ann", "north", "yes", id)));
      submit("n1", sign("bob", "north", "yes", id)).getJson();
    } finally {
      loadPolicy("ann", "bob", "cy");
    }
  }

  @Test
  void policyDiffShowsHeldAndDecidedProposals() throws IOException {
    String id = propose("30d");
    runAt(
            "n1",
            "120s",
            "propose",
            "--member-key",
            devnet.getMemberKeyFile("north"),
            "--type=tariff_parameter",
            "--key=a",
            "--value=7")
        .getJson();
    runOperator("n1", "ballots", "list").getJson();
    Path candidate =
        Files.writeString(
            directory.resolve("candidate.yaml"),
            "version: 2\nrules: [{when: value == 7 && current_value == null, vote: no}]\ndefault: yes");
    List<String> changes =
        runOperator("n1", "policy", "diff", candidate)
            .getJson()
            .get("changes")
            .valueStream()
            .filter(
                row ->
                    row.get("proposal_id").asText().equals(id)
                        || row.get("key").asText().equals("a"))
            .map(
                row ->
                    Stream.of("ballot", "vote", "new_vote")
                        .map(name -> row.get(name).asText())
                        .collect(Collectors.joining(" ")))
            .toList();
    assertEquals(List.of("held board yes", "decided yes no"), changes);
  }

  private void loadPolicy(String... officerIds) throws IOException {
    String hash = Digest.hash(Files.readAllBytes(writePolicy("policy.yaml", officerIds))).toHex();
    for (DevnetNode node : devnet.readNodes()) {
      while (!runAt(node.nodeId(), "120s", "status").stdout().contains(hash)) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
    }
  }

  private static void assertStatus(String expected, CommandResult result) {
    assertEquals(expected, result.assertExitCode(1).findValue("status").asText());
  }

  private static void assertRefusal(String expectedText, CommandResult result) {
    assertTrue(
        result.assertExitCode(1).path("error").asText().contains(expectedText), result.stdout());
  }

  /** Returns when the proposal is open. */
  private String propose(String deadline) throws IOException {
    String id =
        runAt(
                "n2",
                "120s",
                "propose",
                "--member-key",
                devnet.getMemberKeyFile("north"),
                "--type=dispatch_rule",
                "--key=bylaw",
                "--value=1",
                "--deadline",
                deadline,
                "--no-wait")
            .getJson()
            .path("proposal_id")
            .asText();
    while (runAt("n2", "120s", "tally", id).exitCode() != 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
    return id;
  }

  private Path sign(String officerId, String memberId, String choice, String proposalId) {
    Path file = directory.resolve("instruction-" + fileCount++);
    runCommand(
            "ballots",
            "sign",
            "--genesis",
            devnet.getGenesisFile(),
            "--member",
            memberId,
            "--officer-key",
            directory.resolve(officerId),
            "--reason",
            "because of " + officerId,
            "--output",
            file,
            choice,
            proposalId)
        .getJson();
    return file;
  }

  private CommandResult submit(String nodeId, Path... files) throws IOException {
    return runAt(nodeId, "120s", "ballots", "submit", List.of(files));
  }

  private CommandResult verify(Path proof, Path policy) {
    return runCommand(
        "ballots", "verify", proof, "--genesis", devnet.getGenesisFile(), "--policy", policy);
  }

  private CommandResult runOperator(String nodeId, Object... arguments) throws IOException {
    Path tokenFile = devnet.getConfigDirectory(nodeId).resolve("operator.token");
    return runAt(nodeId, "120s", List.of(arguments), "--token-file", tokenFile);
  }

  private CommandResult runAt(String nodeId, String timeout, Object... arguments)
      throws IOException {
    DevnetNode node =
        devnet.readNodes().stream()
            .filter(each -> each.nodeId().equals(nodeId))
            .findFirst()
            .orElseThrow();
    List<Object> words = new ArrayList<>(List.of(arguments));
    words.add(
        List.of(
            "--genesis", devnet.getGenesisFile(), "--timeout", timeout, "--node", node.apiUrl()));
    return runCommand(words.toArray());
  }

  private CommandResult runDevnet(Object... arguments) {
    return runCommand("devnet", List.of(arguments), "--dir", directory.resolve("net"));
  }
}
