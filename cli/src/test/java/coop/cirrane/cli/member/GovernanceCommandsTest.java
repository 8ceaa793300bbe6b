package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.Main;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Governs and reports through the commands. Each test has a cluster of its own. */
class GovernanceCommandsTest {
  @TempDir private Path directory;
  private ApiCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ApiCluster(Files.createDirectory(directory.resolve("cluster")));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private CommandResult runOffline(Object... arguments) {
    return CommandResult.runCommand(List.of(arguments), "--genesis", cluster.getGenesisFile());
  }

  private JsonNode run(int expectedExitCode, Object... arguments) {
    return runOffline(
            ObjectArrays.concat(
                arguments,
                new Object[] {"--node", cluster.getUrl(0), "--timeout", "90s"},
                Object.class))
        .assertExitCode(expectedExitCode);
  }

  private JsonNode propose(
      int expectedExitCode, String type, String key, String value, Object... options) {
    return run(
        expectedExitCode,
        ObjectArrays.concat(
            new Object[] {
              "propose",
              "--member-key",
              cluster.getMemberKeyFile(0),
              "--type",
              type,
              "--key",
              key,
              "--value",
              value
            },
            options,
            Object.class));
  }

  private JsonNode proposeFile(int expectedExitCode, String content, Object... options)
      throws IOException {
    Path file = Files.writeString(directory.resolve("proposals.csv"), content);
    return run(
        expectedExitCode,
        ObjectArrays.concat(
            new Object[] {"propose", "--member-key", cluster.getMemberKeyFile(0), "--file", file},
            options,
            Object.class));
  }

  private void awaitEpoch(int number) {
    TestSupport.waitUntil(
        "epoch " + number + " has started",
        () -> cluster.get(0, "/v1/epochs/" + number).statusCode() == 200);
  }

  private static List<String> listColumn(JsonNode rows, String name) {
    return rows.valueStream().map(row -> row.path(name).asText()).toList();
  }

  private static void assertContains(String expected, JsonNode actual) {
    assertTrue(actual.toString().contains(expected), actual.toString());
  }

  private List<String> listStatuses(String type, String key) {
    return listColumn(run(0, "history", "--type", type, "--key", key).get("entries"), "status");
  }

  @Test
  void theWeightOfABannedNodeIsNotInForce() {
    propose(0, "weight_change", "node-3", "16");
    awaitEpoch(1);
    propose(0, "weight_change", "node-4", "11");
    awaitEpoch(2);
    Object[] query = {"value", "--type", "weight_change", "--key", "node-4"};
    String decisionTime = run(0, query).get("time").asText();
    propose(0, "node_ban", "node-4", "\"signed twice\"");
    awaitEpoch(3);

    JsonNode keys = run(0, "keys", "--type", "weight_change").get("keys");
    assertEquals(List.of("16", "null"), listColumn(keys, "value"));
    assertEquals(List.of("", "11"), listColumn(keys, "latest_value"));
    assertEquals(List.of("in_force"), listStatuses("weight_change", "node-3"));
    assertEquals(List.of("replaced"), listStatuses("weight_change", "node-4"));
    assertContains("under another key", run(1, query));
    run(1, ObjectArrays.concat(query, new Object[] {"--at", "2200-01-01"}, Object.class));
    run(0, ObjectArrays.concat(query, new Object[] {"--at", decisionTime}, Object.class));
  }

  @Test
  void aBanAndAnAdmissionOverrideEachOther() throws IOException {
    propose(0, "weight_change", "node-3", "16");
    awaitEpoch(1);
    propose(0, "node_ban", "node-4", "\"signed twice\"");
    awaitEpoch(2);
    assertEquals(List.of("in_force"), listStatuses("node_ban", "node-4"));
    try (FaultyNode faultyNode = new FaultyNode(cluster)) {
      List<String> query =
          List.of(
              "value",
              "--type=node_ban",
              "--key=node-4",
              "--timeout=90s",
              "--genesis=" + cluster.getGenesisFile());
      CommandResult.runCommand(query, "--node", faultyNode.getUrl()).assertExitCode(0);
      NodeInfo node = cluster.getGenesis().snapshot().getNode(4);
      propose(0, "membership_change", "node-4", TestNetwork.formatNodeAddition(node));
      awaitEpoch(3);
      assertEquals(List.of("replaced"), listStatuses("node_ban", "node-4"));
      assertEquals(List.of("in_force"), listStatuses("membership_change", "node-4"));
      assertEquals(
          List.of("null"), listColumn(run(0, "keys", "--type=node_ban").get("keys"), "value"));
      faultyNode.setFault(FaultyNode.Fault.REPLAY);
      String urls = faultyNode.getUrl() + "," + cluster.getUrl(1) + "," + cluster.getUrl(2);
      CommandResult.runCommand(query, "--node", urls).assertExitCode(1);
    }
    propose(0, "node_ban", "node-4", "\"signed twice again\"");
    awaitEpoch(4);
    assertEquals(List.of("replaced", "in_force"), listStatuses("node_ban", "node-4"));
    assertEquals(List.of("replaced"), listStatuses("membership_change", "node-4"));
  }

  @Test
  void oneNodeCannotPresentABannedWeightAsInForce() throws IOException {
    propose(0, "weight_change", "node-3", "16");
    awaitEpoch(1);
    propose(0, "weight_change", "node-4", "11");
    awaitEpoch(2);
    try (FaultyNode faultyNode = new FaultyNode(cluster)) {
      List<String> query =
          List.of("value", "--type=weight_change", "--key=node-4", "--timeout=90s");
      Path genesisFile = cluster.getGenesisFile();
      CommandResult.runCommand(query, "--genesis", genesisFile, "--node", faultyNode.getUrl())
          .assertExitCode(0);
      propose(0, "node_ban", "node-4", "\"signed twice\"");
      awaitEpoch(3);
      faultyNode.setFault(FaultyNode.Fault.REPLAY);
      String urls = faultyNode.getUrl() + "," + cluster.getUrl(1) + "," + cluster.getUrl(2);
      CommandResult.runCommand(query, "--genesis", genesisFile, "--node", urls).assertExitCode(1);
    }
  }

  @Test
  void aThresholdThatAnotherTypeHasRaisedIsNotInForce() {
    propose(0, "charter_change", "charter_change", "{\"threshold_percent\": 91}");
    awaitEpoch(1);
    assertEquals(List.of("in_force"), listStatuses("charter_change", "charter_change"));
    propose(0, "charter_change", "dispatch_rule", "{\"threshold_percent\":95}");
    awaitEpoch(2);

    assertEquals(List.of("replaced"), listStatuses("charter_change", "charter_change"));
    assertEquals(List.of("in_force"), listStatuses("charter_change", "dispatch_rule"));
  }

  @Test
  void doublingAllWeightsInOneFileKeepsTheShares() throws IOException {
    List<String> percents = listColumn(run(0, "weights", "current").get("nodes"), "percent");
    String table =
        """
        type,key,value
        weight_change,node-0,60
        weight_change,node-1,50
        dispatch_rule,rule,1
        weight_change,node-2,40
        weight_change,node-3,30
        weight_change,node-4,20
        """;
    assertEquals(
        percents, listColumn(proposeFile(0, table, "--dry-run").get("weights"), "percent"));

    assertEquals(
        "10",
        propose(0, "weight_change", "node-4", "11", "--dry-run").get("current_value").asText());
    JsonNode report = proposeFile(0, table);

    assertEquals(List.of("2", "3", "4", "5", "6", "7"), listColumn(report.get("rows"), "line"));
    assertEquals(6, report.at("/counts/passed").asInt());
    awaitEpoch(1);
    Path weightsFile = directory.resolve("weights.csv");
    JsonNode weights = run(0, "weights", "current", "--output", weightsFile);
    assertEquals(
        List.of(1, 200),
        List.of(weights.get("epoch").asInt(), weights.get("total_weight").asInt()));
    assertEquals(percents, listColumn(weights.get("nodes"), "percent"));

    String saved = Files.readString(weightsFile);
    assertContains(
        "lacks 1 of the 5 nodes, such as node-4",
        proposeFile(2, saved.replaceFirst("node-4.*", "")));
    assertContains("line 3: member_id is", proposeFile(2, saved.replace("member-1", "member-0")));
    assertEquals(
        "passed",
        proposeFile(0, saved.replace(",20,", ",25,"), "--atomic").get("outcome").asText());
    awaitEpoch(2);
    assertEquals(205, run(0, "weights", "current").get("total_weight").asInt());
  }

  @Test
  void aDryRunRefusesToGiveOneMemberAThirdOfTheWeight() {
    NodeInfo node =
        TestNetwork.createNative(1, 1, 1, 1).createNode("second", "member-0", 5, "east");
    String value = TestNetwork.formatNodeAddition(node);
    JsonNode refused = propose(1, "membership_change", "second", value, "--dry-run");
    assertEquals("refused", refused.get("status").asText());
    assertContains("member member-0 holds 35 of the total weight 105", refused);
    propose(
        0,
        "membership_change",
        "second",
        value,
        "--dry-run",
        "--accept-dominant-member",
        "member-0");
  }

  @Test
  void saysThatNoNodeImplementsAProposedRulesVersion() {
    String value = "{\"rules_version\":30}";
    String expected = "implement rules_version 30 have weight 0";
    JsonNode report = propose(1, "charter_change", "rules_version", value, "--dry-run");
    assertEquals("would_not_pass", report.get("status").asText());
    assertContains(expected, report);
    String errors =
        runOffline(
                "propose",
                "--node",
                cluster.getUrl(0),
                "--member-key",
                cluster.getMemberKeyFile(0),
                "--type",
                "charter_change",
                "--key",
                "rules_version",
                "--value",
                value,
                "--no-wait")
            .stderr();
    assertTrue(errors.contains(expected), errors);
  }

  @Test
  void warnsProposerAndVotersOfADominantMember() {
    NodeInfo node =
        TestNetwork.createNative(1, 1, 1, 1).createNode("open-node", "member-0", 5, "east");
    String expected = "member member-0 holds 35 of the total weight 105";
    String errors =
        runOffline(
                "propose",
                "--node",
                cluster.getUrl(0),
                "--timeout=90s",
                "--member-key",
                cluster.getMemberKeyFile(0),
                "--type=membership_change",
                "--key=open-node",
                "--value",
                TestNetwork.formatNodeAddition(node),
                "--no-wait")
            .stderr();
    assertTrue(errors.contains(expected), errors);
    Object[] list = {
      "ballots", "list", "--token-file", directory.resolve("cluster/node-0/operator.token")
    };
    TestSupport.waitUntil(
        "the proposal awaits a vote", () -> !run(0, list).get("ballots").isEmpty());
    assertContains(expected, run(0, list).at("/ballots/0/warning"));
  }

  private static String formatAdditionRow(String nodeId, int weight) {
    NodeInfo node =
        TestNetwork.createNative(1, 1, 1, 1).createNode(nodeId, "member-0", weight, "east");
    return "membership_change,%s,\"%s\"\n"
        .formatted(nodeId, TestNetwork.formatNodeAddition(node).replace("\"", "\"\""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void warnsOfADominantMemberIfAStaleRowWouldLowerItsShare(boolean needsTwoRows)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "type,key,value,notes,expected_version\n"
                + (needsTwoRows
                    ? formatAdditionRow("second", 2) + formatAdditionRow("third", 3)
                    : formatAdditionRow("second", 5))
                + "weight_change,node-4,20,stale,7\n");
    Path signedFile = directory.resolve("signed.jsonl");
    runOffline(
            "sign",
            "--member-key=" + cluster.getMemberKeyFile(0),
            "--file=" + file,
            "--output=" + signedFile)
        .assertExitCode(0);
    String errors =
        runOffline(
                "submit", signedFile, "--node=" + cluster.getUrl(0), "--timeout=90s", "--no-wait")
            .stderr();
    assertTrue(errors.contains("member member-0 holds 35 of the total weight 105"), errors);
  }

  /** Each operation is a node index after '-' for its removal, or '+' for its readmission. */
  private static List<KeyChange> createNodeChanges(Snapshot snapshot, String operations) {
    return Stream.of(operations.split(" ", -1))
        .map(
            operation -> {
              NodeInfo node = snapshot.getNode(Integer.parseInt(operation.substring(1)));
              return new KeyChange(
                  "membership_change",
                  node.nodeId(),
                  operation.startsWith("+")
                      ? TestNetwork.formatNodeAddition(node)
                      : "{\"action\":\"remove_node\"}");
            })
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-3 +3 -4 +4", "-3 -4 +3 +4"})
  void warnsOfADominantMemberIfLaterRowsReadmitRemovedNodes(String operations) {
    TestNetwork network = TestNetwork.createNative(80, 100, 100, 40, 40, 100);
    Snapshot first = network.genesis().snapshot();
    NodeInfo second = network.createNode("second", first.getNode(0).memberId(), 80, "east");
    Snapshot snapshot =
        new Snapshot(
            0, first.members(), Stream.concat(first.nodes().stream(), Stream.of(second)).toList());
    List<String> warnings =
        DominanceOptions.listWarnings(
            snapshot, createNodeChanges(snapshot, operations).stream().map(List::of).toList());
    assertEquals(1, warnings.size());
    assertTrue(
        warnings.getFirst().contains("holds 160 of the total weight 460"), warnings.getFirst());
  }

  /** Both files send the two removals at once, which would leave 3 nodes. */
  @Test
  void refusesRowsThatAreValidOnlyInFileOrder() throws IOException {
    propose(0, "weight_change", "node-2", "26");
    awaitEpoch(1);
    Function<String, String> formatTable =
        operations ->
            createNodeChanges(cluster.getGenesis().snapshot(), operations).stream()
                .map(
                    change -> CSVFormat.DEFAULT.format(change.type(), change.key(), change.value()))
                .collect(Collectors.joining("\n", "type,key,value\n", "\n"));
    for (String operations : List.of("-3 -4 +3 +4", "-3 +3 -4 +4")) {
      assertContains("pass --atomic", proposeFile(2, formatTable.apply(operations), "--dry-run"));
      assertContains("pass --atomic", proposeFile(2, formatTable.apply(operations)));
    }
    assertEquals(
        2, proposeFile(0, formatTable.apply("-4 +4"), "--dry-run").at("/counts/valid").asInt());
  }

  @Test
  void refusesARowThatNeedsARowOfAnotherKey() throws IOException {
    String table = "type,key,value\nweight_change,node-2,26\nnode_ban,node-4,\"\"\"offline\"\"\"\n";
    assertContains("line 3 depends on", proposeFile(2, table, "--dry-run"));
    assertContains("line 3 depends on", proposeFile(2, table));
    proposeFile(0, table, "--atomic");
  }

  @Test
  void countsTwoChangesOfOneNodeOnceForADominantMember() {
    Snapshot snapshot = TestNetwork.createNative(101, 100, 100, 100, 100).genesis().snapshot();
    String nodeId = snapshot.getNode(4).nodeId();
    assertEquals(
        List.of(),
        DominanceOptions.listWarnings(
            snapshot,
            List.of(
                List.of(new KeyChange("weight_change", nodeId, "1")),
                List.of(new KeyChange("node_ban", nodeId, "\"offline\"")))));
  }

  @Test
  void warnsOfADominantMemberThroughARowThatNeedsAnEarlierOne() {
    TestNetwork network = TestNetwork.createNative(100, 100, 100, 100, 100);
    Snapshot snapshot = network.genesis().snapshot();
    NodeInfo node = network.createNode("second", "added", 1, "east");
    String addition = TestNetwork.formatNodeAddition(node);
    String admission =
        Json.MAPPER
            .valueToTree(
                Map.of(
                    "action",
                    "add_member",
                    "key",
                    network.createNode("third", "added", 1, "east").ed25519Key()))
            .toString();
    List<String> warnings =
        DominanceOptions.listWarnings(
            snapshot,
            List.of(
                List.of(new KeyChange("membership_change", "added", admission)),
                List.of(new KeyChange("membership_change", "second", addition)),
                List.of(new KeyChange("weight_change", "second", "130")),
                List.of(
                    new KeyChange(
                        "membership_change",
                        "fourth",
                        TestNetwork.formatNodeAddition(
                            network.createNode("fourth", "added", 130, "east")))),
                List.of(new KeyChange("weight_change", snapshot.getNode(4).nodeId(), "150"))));
    assertTrue(
        warnings.toString().contains("added holds 260 of the total weight 760"),
        warnings.toString());
  }

  @Test
  void refusesARowThatGivesAThirdOnlyWithAnother() throws IOException {
    JsonNode report =
        proposeFile(
            2,
            "type,key,value\n" + formatAdditionRow("second", 3) + formatAdditionRow("third", 3),
            "--dry-run",
            "--accept-dominant-member=member-0");
    assertContains("member-0 would have a third of the weight", report);
  }

  @Test
  void warnsOfADominantMemberIfAnotherRowIsInvalid() throws IOException {
    NodeInfo node =
        TestNetwork.createNative(1, 1, 1, 1).createNode("second", "member-0", 5, "east");
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "type,key,value\nnode_ban,removed-node,offline\nmembership_change,second,\"%s\"\n"
                .formatted(TestNetwork.formatNodeAddition(node).replace("\"", "\"\"")));
    String errors =
        runOffline(
                "propose",
                "--node=" + cluster.getUrl(0),
                "--timeout=90s",
                "--member-key=" + cluster.getMemberKeyFile(0),
                "--file=" + file,
                "--no-wait")
            .stderr();
    assertTrue(errors.contains("member member-0 holds 35 of the total weight 105"), errors);
  }

  @Test
  void refusesAMembershipValueUnderAnotherKey() {
    for (List<String> command :
        List.of(
            List.of("remove-node", "node-4"),
            List.of("change-address", "node-4", "host:1"),
            List.of(
                "rotate-keys",
                "node-4",
                "--old-keys",
                "trusted",
                "--output-dir",
                directory.resolve("keys").toString()))) {
      String value =
          CommandResult.runCommand("membership", command).assertExitCode(0).get("value").toString();
      assertContains(
          "the value is for node_id node-4, but the key is node-3",
          propose(2, "membership_change", "node-3", value));
      // Under its own key it is admitted. Without node-4, node-0 would hold a third.
      propose(
          command.contains("remove-node") ? 1 : 0,
          "membership_change",
          "node-4",
          value,
          "--dry-run");
    }
  }

  @Test
  void appliesAFileAtomicallyAndProvesWhatWasDecided() throws IOException {
    propose(0, "tariff_parameter", "peak", "1");
    String table =
        "type,key,value,expected_version,rationale\ndispatch_rule,season,summer,,Heat\ntariff_parameter,peak,-0.02,VERSION,Surplus\n";
    assertEquals(
        "superseded",
        proposeFile(1, table.replace("VERSION", "0"), "--atomic").get("outcome").asText());
    run(1, "value", "--type", "dispatch_rule", "--key", "season");

    Path receiptFile = directory.resolve("receipt.json");
    assertEquals(
        75,
        proposeFile(0, table.replace("VERSION", "current"), "--atomic", "--receipt", receiptFile)
            .get("required_weight")
            .asInt());

    JsonNode verified = runOffline("verify", receiptFile, "--votes").assertExitCode(0);
    assertEquals("Heat\nSurplus", verified.get("rationale").asText());
    assertEquals(List.of("\"summer\"", "-0.02"), listColumn(verified.get("changes"), "value"));
    assertEquals(List.of("1", "2"), listColumn(verified.get("changes"), "version"));
    assertEquals(
        verified.get("yes_weight").asInt(),
        verified
            .get("votes")
            .valueStream()
            .filter(vote -> vote.get("choice").asText().equals("yes"))
            .mapToInt(vote -> vote.get("weight").asInt())
            .sum());
    assertEquals(
        2, run(0, "value", "--type", "tariff_parameter", "--key", "peak").get("version").asInt());
    assertEquals(
        List.of("-0.02", "1"),
        listColumn(
            run(0, "history", "--type", "tariff_parameter", "--key", "peak", "--newest-first")
                .get("entries"),
            "value"));
    assertEquals(List.of("season", "peak"), listColumn(run(0, "keys").get("keys"), "key"));
    JsonNode firstPage = run(0, "keys", "--limit", 1);
    assertEquals(
        List.of("peak"),
        listColumn(
            run(0, "keys", "--from", firstPage.get("next_from").asText()).get("keys"), "key"));
    assertEquals(List.of("peak"), listColumn(run(0, "keys", "--prefix", "pe").get("keys"), "key"));
  }

  @Test
  void passesAProposalOfTheGreatestSize() throws IOException {
    IntFunction<String> createTable =
        valueLength ->
            IntStream.range(0, Limits.MAX_CHANGES_PER_PROPOSAL)
                .mapToObj(
                    index ->
                        "dispatch_rule,key-%04d,%s\n".formatted(index, "1".repeat(valueLength)))
                .collect(Collectors.joining("", "type,key,value\n", ""));
    assertContains("1 to 131072 bytes", proposeFile(2, createTable.apply(32), "--atomic"));

    proposeFile(0, createTable.apply(31), "--atomic", "--expected-version", "current");

    assertEquals(
        Limits.MAX_CHANGES_PER_PROPOSAL, run(0, "keys", "--limit", 3_000).get("keys").size());
    assertEquals(
        1, run(0, "value", "--type", "dispatch_rule", "--key", "key-2047").get("version").asInt());
    assertEquals(
        1,
        Json.parse(cluster.get(0, "/v1/keys?contains=Y-2047").body(), KeyList.class).keys().size());
  }

  @Test
  void aValueIsInForceFromItsEffectiveTime() throws IOException {
    Object[] query = {"value", "--type", "tariff_parameter", "--key", "peak"};
    proposeFile(0, "type,key,value,effective\ntariff_parameter,peak,1,2100-01-01\n");
    run(1, query);
    propose(0, "tariff_parameter", "peak", "2", "--expected-version", "current");
    propose(
        0,
        "tariff_parameter",
        "peak",
        "3",
        "--expected-version",
        "current",
        "--effective",
        "2200-01-01T01:00+01:00");

    assertEquals("2", run(0, query).get("value").asText());
    Function<String, Object[]> createQuery =
        time -> ObjectArrays.concat(query, new Object[] {"--at", time}, Object.class);
    run(1, createQuery.apply("2001-01-01"));
    assertEquals("2", run(0, createQuery.apply("2199-12-31T23:59:59.999Z")).get("value").asText());
    assertEquals("3", run(0, createQuery.apply("2200-01-01")).get("value").asText());
    run(2, createQuery.apply("2200-01-01T00:00"));
    JsonNode key = run(0, "keys").at("/keys/0");
    assertEquals(
        List.of("2", "3", "2200-01-01T00:00:00Z"),
        Stream.of("value", "latest_value", "latest_effective")
            .map(name -> key.get(name).asText())
            .toList());
  }

  @Test
  void checksAReceiptAgainstTheThresholdsOfItsOwnEpoch() throws IOException {
    Path oldFile = directory.resolve("old.json");
    String oldId = propose(0, "dispatch_rule", "rule", "1").get("proposal_id").asText();
    propose(2, "budget", "2028", "1");
    proposeFile(
        0,
        "type,key,value\ncharter_change,budget,\"{\"\"threshold_percent\"\":70}\"\ncharter_change,dispatch_rule,\"{\"\"threshold_percent\"\":95}\"\n",
        "--atomic");
    awaitEpoch(1);

    assertEquals(70, propose(0, "budget", "2028", "1").get("required_weight").asInt());
    assertEquals(95, propose(0, "dispatch_rule", "rule", "2").get("required_weight").asInt());
    assertEquals(1, run(0, "history", "--type", "budget", "--key", "2028").get("entries").size());
    run(0, "receipt", oldId, "--output", oldFile);
    assertEquals(
        67, runOffline("verify", oldFile).assertExitCode(0).get("threshold_percent").asInt());
  }

  @Test
  void reportsAndExportsAPeriodWithItsLateBallots() throws IOException {
    propose(0, "dispatch_rule", "before", "1");
    String endOfFirst =
        Instant.parse(run(0, "list").at("/entries/0/time").asText()).plusMillis(1).toString();
    propose(1, "dispatch_rule", "no-rule", "-0.02", "--rationale", "=why");
    String openId =
        propose(0, "dispatch_rule", "open-rule", "1", "--no-wait").get("proposal_id").asText();
    TestSupport.waitUntil(
        "node-1 has voted",
        () ->
            cluster
                .get(0, "/v1/proposals/" + openId + "/tally")
                .body()
                .contains("\"yes_weight\":25"));
    vote(0, openId, "yes");
    vote(2, openId, "yes");
    run(0, "receipt", openId);
    vote(3, openId, "no");
    Object[] report = {"report", "--from", endOfFirst, "--to", "2999-01-01"};
    TestSupport.waitUntil(
        "the late ballots are recorded",
        () ->
            listColumn(run(0, report).get("members"), "no_count")
                .equals(List.of("1", "1", "1", "2", "1")));

    JsonNode result = run(0, report);
    assertEquals(List.of("rejected", "passed"), listColumn(result.get("decisions"), "outcome"));
    assertEquals("[\"member-3\"]", result.at("/decisions/1/dissenters").toString());
    assertEquals(List.of("1", "1", "1", "0", "0"), listColumn(result.get("members"), "yes_count"));
    assertEquals(
        List.of("0", "0", "0", "0", "1"), listColumn(result.get("members"), "absent_count"));
    assertEquals(
        List.of("0", "0", "0", "1", "0"), listColumn(result.get("members"), "dissent_count"));
    assertEquals(
        List.of("before"), listColumn(run(0, "list", "--until", endOfFirst).get("entries"), "key"));
    assertEquals(
        List.of("open-rule", "no-rule"),
        listColumn(run(0, "list", "--since", endOfFirst, "--newest-first").get("entries"), "key"));

    Path receiptFile = directory.resolve("receipt.json");
    run(0, "receipt", openId, "--late-ballots", "--output", receiptFile);
    assertEquals(
        List.of("null", "null", "null", "no", "null"),
        listColumn(
            runOffline("verify", receiptFile, "--votes").getJson().get("votes"), "late_choice"));

    Path csvFile = directory.resolve("entries.csv");
    run(0, "export", "--format", "csv", "--output", csvFile, "--since", endOfFirst, "--ballots");
    try (CSVParser parser =
        CSVFormat.DEFAULT.builder().setHeader().get().parse(Files.newBufferedReader(csvFile))) {
      List<CSVRecord> rows = parser.getRecords();
      assertEquals(2, rows.size());
      assertEquals(
          List.of("-0.02", "'=why", result.at("/decisions/0/time").asText()),
          Stream.of("value", "rationale", "time").map(rows.getFirst()::get).toList());
      assertEquals(
          List.of("node-0 node-1 node-2", "node-3"),
          Stream.of("yes_nodes", "late_no_nodes").map(rows.getLast()::get).toList());
    }
  }

  @Test
  void reportWritesTheSignedTextAsCsv() throws IOException {
    String value = "{\n  \"mw\": 40\n}";
    String rationale = "First\nSecond: 5\u00a0%";
    propose(0, "dispatch_rule", "rule", value, "--rationale", rationale);
    StringWriter stdout = new StringWriter();
    String[] arguments = {
      "report",
      "--from=2020-01-01",
      "--to=2999-01-01",
      "--csv=decisions",
      "--timeout=90s",
      "--node=" + cluster.getUrl(0),
      "--genesis=" + cluster.getGenesisFile()
    };
    assertEquals(
        0, Main.execute(new PrintWriter(stdout), new PrintWriter(new StringWriter()), arguments));
    try (CSVParser parser =
        CSVFormat.DEFAULT.builder().setHeader().get().parse(new StringReader(stdout.toString()))) {
      CSVRecord row = parser.getRecords().getFirst();
      assertEquals(List.of(value, rationale), List.of(row.get("value"), row.get("rationale")));
    }
  }

  @Test
  void reportListsTheMembersOfItsPeriod() throws IOException {
    String value =
        "{\"action\":\"add_member\",\"key\":\"%s\"}"
            .formatted(
                HexFormat.of().formatHex(MemberKey.generate("new").toMemberInfo().key().toBytes()));
    propose(0, "membership_change", "new", value);
    awaitEpoch(1);
    BiFunction<String, String, Boolean> listsNewMember =
        (start, end) ->
            listColumn(
                    run(0, "report", "--from", start, "--to", end, "--key", "none").get("members"),
                    "member_id")
                .contains("new");
    assertEquals(
        List.of(false, true, true),
        List.of(
            listsNewMember.apply("2020-01-01", "2020-12-31"),
            listsNewMember.apply("2020-01-01", "2999-01-01"),
            listsNewMember.apply("2998-01-01", "2999-01-01")));
  }

  @Test
  void filtersByAMemberThatWasAddedAndRemoved() {
    Object key = MemberKey.generate("former").toPrivateKey().getPublicKey();
    String admission =
        Json.MAPPER.valueToTree(Map.of("action", "add_member", "key", key)).toString();
    propose(0, "membership_change", "former", admission);
    awaitEpoch(1);
    propose(0, "membership_change", "former", "{\"action\":\"remove_member\"}");
    awaitEpoch(2);

    run(0, "list", "--member=former");
    run(0, "export", "--member=former", "--format=csv", "--output=" + directory.resolve("a.csv"));
    run(2, "list", "--member=never");
  }

  private void vote(int nodeIndex, String proposalId, String choice) throws IOException {
    try (CirraneClient client = cluster.createClient(cluster.getUrl(nodeIndex))) {
      client
          .callOperatorRoute(
              "/v1/operator/ballots",
              Map.of("vote", choice, "proposal_ids", List.of(proposalId)),
              cluster.readOperatorToken(nodeIndex),
              ApiCluster.TIMEOUT)
          .join();
    }
  }
}
