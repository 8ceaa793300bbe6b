package coop.cirrane.cli.member;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.member.FaultyNode.Fault;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.api.RecoveryRoutes;
import coop.cirrane.node.board.BoardRoutes;
import coop.cirrane.node.policy.BallotRoutes;
import coop.cirrane.node.policy.PolicyDiffRoute;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the commands of operators and boards with one faulty node, or two that collude, before an
 * honest one. The faulty nodes are proxies of node 0, whose member has a board.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FaultyOperatorRoutesTest {
  private static final String TIMEOUT = "--timeout=90s";

  /** For a command that cannot succeed. */
  private static final String SHORT_TIMEOUT = "--timeout=2s";

  /** Exceeds the timeout of a test, so the test fails if the command waits for a node. */
  private static final String LONG_TIMEOUT = "--timeout=1h";

  private record Endpoint(URI url, int nodeIndex) {}

  /** Makes an authentic answer invalid. */
  private record Edit(String name, Consumer<ObjectNode> action) {}

  @TempDir private static Path directory;
  private static ApiCluster cluster;
  private static CirraneClient client;
  private static List<FaultyNode> faultyNodes;
  private static Digest boardDecisionId;
  private static Path newPolicy;
  private static int fileCount;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ApiCluster(directory);
    client = cluster.createClient(cluster.getUrl(1));
    faultyNodes = List.of(new FaultyNode(cluster), new FaultyNode(cluster));
    Path policy =
        Files.writeString(
            cluster.getNode(0).getConfig().policy().file(),
            """
            version: 2
            rules: [{when: key.contains("board"), vote: board}]
            default: manual
            board: {required_count: 2, officers: {ann: '%s', bob: '%s'}}
            """
                .formatted(createOfficer("ann"), createOfficer("bob")));
    String policyHash = Digest.hash(Files.readAllBytes(policy)).toHex();
    TestSupport.waitUntil(
        "node 0 has loaded the policy",
        () ->
            runAsOperator(List.of(getHonestNode(0)), TIMEOUT, "ballots", "list")
                .stdout()
                .contains(policyHash));
    newPolicy = Files.writeString(directory.resolve("new.yaml"), "version: 2\ndefault: 'no'");
    boardDecisionId = openProposal("board");
    submitInstructions(List.of(getHonestNode(0)), TIMEOUT, boardDecisionId, "ann", "bob")
        .assertExitCode(0);
    runAsOperator(List.of(getHonestNode(2)), TIMEOUT, "ballots", "vote", "yes", boardDecisionId)
        .assertExitCode(0);
    client.awaitOutcome(boardDecisionId, ApiCluster.TIMEOUT).join();
  }

  @AfterAll
  static void stopCluster() {
    faultyNodes.forEach(FaultyNode::close);
    cluster.close();
  }

  @BeforeEach
  void clearFaults() {
    faultyNodes.forEach(node -> node.setFault(Fault.NONE));
  }

  private static String createOfficer(String officerId) {
    return CommandResult.runCommand(
            "ceremony",
            "officer",
            "--officer-id",
            officerId,
            "--output",
            directory.resolve(officerId))
        .getJson()
        .get("public_key")
        .asText();
  }

  private static Digest openProposal(String key) {
    SignedProposal proposal = cluster.createProposal("open-" + key, "1");
    client.submit(proposal, ApiCluster.TIMEOUT).join();
    TestSupport.waitUntil(
        "node 1 has voted",
        () ->
            cluster
                .get(0, "/v1/proposals/" + proposal.id() + "/tally")
                .body()
                .contains("\"yes_weight\":25"));
    return proposal.id();
  }

  private static Choice getRecordedChoice(Digest proposalId, int nodeIndex) {
    return client
        .getTally(proposalId, ApiCluster.TIMEOUT)
        .join()
        .votes()
        .get(nodeIndex)
        .findRecordedChoice();
  }

  private static Endpoint getHonestNode(int nodeIndex) {
    return new Endpoint(cluster.getUrl(nodeIndex), nodeIndex);
  }

  private static List<Endpoint> listFaultyNodes(int faultyCount) {
    return faultyNodes.stream()
        .limit(faultyCount)
        .map(node -> new Endpoint(node.getUrl(), 0))
        .toList();
  }

  private static List<Endpoint> listNodes(int faultyCount, int honestIndex) {
    return Stream.concat(
            listFaultyNodes(faultyCount).stream(), Stream.of(getHonestNode(honestIndex)))
        .toList();
  }

  private static void editAnswers(String path, Consumer<ObjectNode> edit) {
    faultyNodes.forEach(node -> node.editAnswers(path, edit));
  }

  private static CommandResult runCommand(
      List<Endpoint> nodes, String timeout, Object... arguments) {
    return CommandResult.runCommand(
        List.of(arguments),
        timeout,
        "--genesis=" + cluster.getGenesisFile(),
        "--node=" + nodes.stream().map(node -> node.url.toString()).collect(joining(",")));
  }

  private static CommandResult runAsOperator(
      List<Endpoint> nodes, String timeout, Object... arguments) {
    String tokenFiles =
        nodes.stream()
            .map(node -> directory.resolve("node-" + node.nodeIndex + "/operator.token").toString())
            .collect(joining(","));
    return runCommand(
        nodes,
        timeout,
        Stream.concat(Stream.of(arguments), Stream.of("--token-file=" + tokenFiles)).toArray());
  }

  private static Path createFilePath() {
    return directory.resolve("file-" + fileCount++);
  }

  private static Path signInstruction(String officerId, Digest... proposalIds) {
    Path file = createFilePath();
    CommandResult.runCommand(
            "ballots",
            "sign",
            "--genesis=" + cluster.getGenesisFile(),
            "--member=member-0",
            "--officer-key=" + directory.resolve(officerId),
            "--reason=minutes",
            "--output=" + file,
            "yes",
            List.of(proposalIds))
        .assertExitCode(0);
    return file;
  }

  private static CommandResult submitInstructions(
      List<Endpoint> nodes, String timeout, Digest proposalId, String... officerIds) {
    List<Object> words = new ArrayList<>(List.of("ballots", "submit"));
    Stream.of(officerIds).forEach(id -> words.add(signInstruction(id, proposalId)));
    return runCommand(nodes, timeout, words.toArray());
  }

  private static CommandResult exportVote(List<Endpoint> nodes, String timeout, Path file) {
    return runAsOperator(nodes, timeout, "ballots", "export", "--output=" + file, boardDecisionId);
  }

  private static void assertValidExport(Path file) {
    JsonNode report =
        CommandResult.runCommand(
                "ballots",
                "verify",
                file,
                "--genesis=" + cluster.getGenesisFile(),
                "--policy=" + cluster.getNode(0).getConfig().policy().file())
            .getJson();
    assertEquals(List.of("minutes", "minutes"), report.findValuesAsText("reason"));
  }

  private static List<String> listUrls(List<Endpoint> nodes) {
    return nodes.stream().map(node -> node.url.toString()).toList();
  }

  private static void assertReportedBy(List<Endpoint> nodes, JsonNode result) {
    assertEquals("false", result.path("proved").asText(), result.toString());
    assertEquals(
        listUrls(nodes), result.get("reported_by").valueStream().map(JsonNode::asText).toList());
  }

  private static void assertErrorsOf(List<Endpoint> nodes, JsonNode result) {
    assertEquals(
        listUrls(nodes), result.path("errors").findValuesAsText("node"), result.toString());
  }

  private static List<Edit> listInvalidResults() {
    return List.of(
        new Edit("no fields", ObjectNode::removeAll),
        new Edit("no results", answer -> answer.putArray("results")),
        new Edit("a null result", answer -> answer.putArray("results").addNull()),
        new Edit(
            "a truncated result", answer -> answer.withObject("/results/0").retain("proposal_id")),
        new Edit(
            "another proposal",
            answer -> answer.withObject("/results/0").put("proposal_id", boardDecisionId.toHex())));
  }

  @Test
  void readsReportAStoppedNodeWhileVoteAndReleaseWaitForIt() throws IOException {
    Digest proposalId = openProposal("stopped");
    List<Endpoint> stopped = List.of(getHonestNode(4));
    List<Endpoint> nodes = List.of(getHonestNode(4), getHonestNode(0));
    Path file = createFilePath();
    cluster.stopNode(4);
    List<CompletableFuture<CommandResult>> waitingCommands = new ArrayList<>();
    try {
      waitingCommands.add(startAsOperator(stopped, "ballots", "list"));
      waitingCommands.add(startAsOperator(nodes, "ballots", "release", "--all"));
      waitingCommands.add(startAsOperator(nodes, "ballots", "vote", "no", proposalId));
      TestSupport.waitUntil(
          "node 0 has voted", () -> getRecordedChoice(proposalId, 0) == Choice.NO);
      Digest awaitingId = openProposal("listed");
      JsonNode listing = runAsOperator(nodes, LONG_TIMEOUT, "ballots", "list").assertExitCode(3);
      assertErrorsOf(stopped, listing);
      assertTrue(listing.findValuesAsText("proposal_id").contains(awaitingId.toHex()));
      assertErrorsOf(stopped, exportVote(nodes, LONG_TIMEOUT, file).assertExitCode(3));
      assertValidExport(file);
      assertTrue(waitingCommands.stream().noneMatch(CompletableFuture::isDone));
    } finally {
      cluster.startNodes(4);
    }
    waitingCommands.forEach(command -> command.join().assertExitCode(0));
    assertEquals(Choice.NO, getRecordedChoice(proposalId, 4));
  }

  private static CompletableFuture<CommandResult> startAsOperator(
      List<Endpoint> nodes, Object... arguments) {
    return CompletableFuture.supplyAsync(
        () -> runAsOperator(nodes, TIMEOUT, arguments), Thread::startVirtualThread);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void submitRefutesAFalseCast(int faultyCount) {
    Digest proposalId = openProposal("board-cast-" + faultyCount);
    editAnswers(
        BoardRoutes.SUBMIT_PATH,
        answer -> answer.withObject("/results/0").put("status", "cast").put("choice", "yes"));
    editAnswers(
        "/v1/proposals/" + proposalId + "/tally",
        answer -> answer.withObject("/tally/votes/0").put("choice", "yes"));
    JsonNode result =
        submitInstructions(listNodes(faultyCount, 0), "--timeout=15s", proposalId, "ann")
            .assertExitCode(3);
    assertEquals("node-0", result.at("/results/0/missing_node_ids/0").asText(), result.toString());
    assertEquals("false", result.path("proved").asText());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void submitSaysThatAFalseStatusIsOnlyReported(int faultyCount) {
    editAnswers(
        BoardRoutes.SUBMIT_PATH,
        answer -> answer.withObject("/results/0").put("status", "not_cast"));
    JsonNode result =
        submitInstructions(listFaultyNodes(faultyCount), TIMEOUT, boardDecisionId, "ann", "bob")
            .assertExitCode(1);
    assertTrue(result.path("unproved").asText().contains("status"), result.toString());
  }

  /** The first request is full with the instructions on 64 proposals. */
  @Test
  void submitCastsNothingBeforeARefusalOrReportsWhatItHasCast() {
    Digest[] ids =
        IntStream.range(0, 64)
            .mapToObj(index -> cluster.createProposal("open-board-" + index, "1"))
            .peek(proposal -> client.submit(proposal, ApiCluster.TIMEOUT).join())
            .map(SignedProposal::id)
            .toArray(Digest[]::new);
    openProposal("board-last");
    Object[] words = {
      "ballots",
      "submit",
      signInstruction("ann", ids),
      signInstruction("bob", ids),
      signInstruction("ann", Digest.ZERO)
    };
    runCommand(List.of(getHonestNode(0)), TIMEOUT, words).assertExitCode(1);
    JsonNode result =
        submitInstructions(List.of(getHonestNode(0)), TIMEOUT, ids[0], "ann").assertExitCode(1);
    assertEquals("awaiting_officers", result.at("/results/0/status").asText());

    faultyNodes
        .getFirst()
        .replaceBodies(BoardRoutes.SUBMIT_PATH + "/dry-run", _ -> new byte[] {'{', '}'});
    result = runCommand(listFaultyNodes(1), TIMEOUT, words).assertExitCode(3);
    assertEquals(Collections.nCopies(64, "cast"), result.findValuesAsText("status"));
    assertEquals(Digest.ZERO.toHex(), result.at("/unconfirmed_proposal_ids/0").asText());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void submitFailsOverAfterAnInvalidAnswer(int faultyCount) {
    Digest proposalId = openProposal("board-invalid-" + faultyCount);
    for (Edit edit : listInvalidResults()) {
      editAnswers(BoardRoutes.SUBMIT_PATH, edit.action);
      CommandResult result =
          submitInstructions(listNodes(faultyCount, 0), TIMEOUT, proposalId, "ann", "bob");
      assertEquals(0, result.exitCode(), edit.name + result);
      assertEquals("cast", result.getJson().at("/results/0/status").asText());
      assertEquals(Choice.YES, getRecordedChoice(proposalId, 0));
    }
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "PRUNED", "STALL"})
  void submitCastsDespiteOneOrTwoFaultyNodes(Fault fault) {
    faultyNodes.forEach(node -> node.setFault(fault));
    for (int faultyCount : List.of(1, 2)) {
      Digest proposalId = openProposal("board-" + fault + faultyCount);
      submitInstructions(listNodes(faultyCount, 0), TIMEOUT, proposalId, "ann", "bob")
          .assertExitCode(0);
      assertEquals(Choice.YES, getRecordedChoice(proposalId, 0));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void exportKeepsTheHonestInstructionsBesideInvalidOnes(int faultyCount) throws IOException {
    JsonNode foreign =
        Json.readFile(signInstruction("ann", Digest.ZERO), JsonNode.class).at("/instructions/0");
    for (Edit edit :
        List.of(
            new Edit("no fields", ObjectNode::removeAll),
            new Edit("a null instruction", answer -> answer.putArray("instructions").addNull()),
            new Edit(
                "an altered reason",
                answer -> answer.withObject("/instructions/0").put("reason", "forged")),
            new Edit(
                "another proposal",
                answer -> ((ArrayNode) answer.get("instructions")).add(foreign)))) {
      editAnswers(BoardRoutes.LIST_PATH + boardDecisionId, edit.action);
      Path file = createFilePath();
      CommandResult result = exportVote(listNodes(faultyCount, 0), TIMEOUT, file);
      assertEquals(3, result.exitCode(), edit.name + result);
      assertErrorsOf(listFaultyNodes(faultyCount), result.assertExitCode(3));
      assertValidExport(file);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void exportRestoresAnOmittedInstructionOrSaysThatItsListIsOnlyReported(int faultyCount) {
    editAnswers(
        BoardRoutes.LIST_PATH + boardDecisionId,
        answer -> ((ArrayNode) answer.get("instructions")).remove(0));
    Path file = createFilePath();
    exportVote(listNodes(faultyCount, 0), TIMEOUT, file).assertExitCode(0);
    assertValidExport(file);
    List<Endpoint> nodes = listFaultyNodes(faultyCount);
    assertReportedBy(nodes, exportVote(nodes, TIMEOUT, createFilePath()).getJson());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void exportWritesNoForgedReceipt(int faultyCount) {
    editAnswers(
        "/v1/proposals/" + boardDecisionId + "/receipt",
        receipt -> receipt.findParent("value").put("value", "666"));
    Path file = createFilePath();
    exportVote(listFaultyNodes(faultyCount), SHORT_TIMEOUT, file).assertExitCode(3);
    assertFalse(Files.exists(file));
    exportVote(listNodes(faultyCount, 0), TIMEOUT, file).assertExitCode(0);
    assertValidExport(file);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void statusSaysThatAFalseWeightIsOnlyReported(int faultyCount) {
    editAnswers("/v1/status", status -> status.put("reachable_weight", 666));
    JsonNode result =
        Json.parse(
            runCommand(listNodes(faultyCount, 3), TIMEOUT, "status").stdout(), JsonNode.class);
    // A slow first node is joined by the next.
    Endpoint reporter =
        listNodes(faultyCount, 3).stream()
            .filter(node -> node.url.toString().equals(result.at("/reported_by/0").asText()))
            .findAny()
            .orElseThrow();
    assertReportedBy(List.of(reporter), result);
    assertEquals(reporter.nodeIndex == 0, result.get("reachable_weight").intValue() == 666);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void recoverSaysThatAStateIsOnlyReportedAndAFalseNodeIdHidesNone(int faultyCount) {
    editAnswers(
        RecoveryRoutes.PATH, answer -> answer.put("node_id", "node-3").put("is_recovering", true));
    List<Endpoint> nodes = listNodes(faultyCount, 3).reversed();
    JsonNode result = runAsOperator(nodes, TIMEOUT, "recover").assertExitCode(0);
    assertEquals(faultyCount + 1, result.get("nodes").size());
    assertEquals("false", result.at("/nodes/node-3/is_recovering").asText());
    assertReportedBy(nodes, result);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFalseNodeIdHidesNoVoteResultOfAnHonestNode(int faultyCount) {
    Digest proposalId = openProposal("node-id-" + faultyCount);
    runAsOperator(List.of(getHonestNode(3)), TIMEOUT, "ballots", "vote", "no", proposalId)
        .assertExitCode(0);
    editAnswers(
        BallotRoutes.PATH,
        answer ->
            answer.put("node_id", "node-3").withObject("/results/0").put("recorded_choice", "yes"));
    JsonNode result =
        runAsOperator(listNodes(faultyCount, 3), TIMEOUT, "ballots", "vote", "yes", proposalId)
            .assertExitCode(1);
    assertEquals("no", result.findValuesAsText("recorded_choice").getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void voteSaysThatAFalseRecordedChoiceIsOnlyReported(int faultyCount) {
    Digest proposalId = openProposal("board-vote-" + faultyCount);
    editAnswers(
        BallotRoutes.PATH,
        answer ->
            answer.withObject("/results/0").put("result", "accepted").put("recorded_choice", "no"));
    List<Endpoint> nodes = listNodes(faultyCount, 4);
    assertReportedBy(
        nodes, runAsOperator(nodes, TIMEOUT, "ballots", "vote", "no", proposalId).getJson());
    assertEquals(Choice.BLANK, getRecordedChoice(proposalId, 0));
    assertEquals(Choice.NO, getRecordedChoice(proposalId, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void voteReportsAnInvalidAnswerAndReachesTheHonestNode(int faultyCount) {
    Digest proposalId = openProposal("invalid-" + faultyCount);
    for (Edit edit : listInvalidResults()) {
      editAnswers(BallotRoutes.PATH, edit.action);
      JsonNode result =
          runAsOperator(
                  listNodes(faultyCount, 4), TIMEOUT, "ballots", "vote", "abstain", proposalId)
              .assertExitCode(3);
      assertErrorsOf(listFaultyNodes(faultyCount), result);
      assertEquals(List.of("node-4"), result.findValuesAsText("node_id"), edit.name);
    }
    TestSupport.waitUntil(
        "node 4 has voted", () -> getRecordedChoice(proposalId, 4) == Choice.ABSTAIN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void releaseRefusesATruncatedAnswerAndSaysThatACountIsOnlyReported(int faultyCount) {
    List<Endpoint> nodes = listNodes(faultyCount, 3);
    editAnswers(BallotRoutes.RELEASE_PATH, answer -> answer.remove("released_count"));
    assertErrorsOf(
        listFaultyNodes(faultyCount),
        runAsOperator(nodes, TIMEOUT, "ballots", "release", "--all").assertExitCode(3));
    editAnswers(BallotRoutes.RELEASE_PATH, answer -> answer.put("released_count", 1));
    JsonNode result = runAsOperator(nodes, TIMEOUT, "ballots", "release", Digest.ZERO).getJson();
    assertReportedBy(nodes, result);
    assertEquals("0", result.findValuesAsText("released_count").getLast());
  }

  @Test
  void policyDiffRefusesAnInvalidAnswer() {
    for (Edit edit :
        List.of(
            new Edit("another policy", page -> page.put("new_policy_hash", Digest.ZERO.toHex())),
            new Edit("no groups", page -> page.remove("groups")),
            new Edit(
                "a truncated group", page -> page.putArray("groups").addObject().put("count", 1)),
            new Edit("a null change", page -> page.putArray("changes").addNull()),
            new Edit("a repeated page", page -> page.put("next_from", 0)))) {
      editAnswers(PolicyDiffRoute.PATH, edit.action);
      CommandResult result =
          runAsOperator(listFaultyNodes(1), TIMEOUT, "policy", "diff", newPolicy);
      assertTrue(
          result.assertExitCode(3).path("error").asText().startsWith("invalid answer"),
          edit.name + result);
    }
  }

  @Test
  void policyDiffSaysThatItsOnlyNodeReportsTheAnswer() {
    editAnswers(PolicyDiffRoute.PATH, page -> List.of("groups", "changes").forEach(page::putArray));
    JsonNode result =
        runAsOperator(listFaultyNodes(1), TIMEOUT, "policy", "diff", newPolicy).getJson();
    assertEquals(0, result.get("changed_count").asInt());
    assertReportedBy(listFaultyNodes(1), result);
    runAsOperator(listFaultyNodes(2), TIMEOUT, "policy", "diff", newPolicy)
        .assertBadInput("must name one node");
  }
}
