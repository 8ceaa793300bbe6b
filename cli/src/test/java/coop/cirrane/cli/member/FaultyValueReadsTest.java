package coop.cirrane.cli.member;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts one faulty node, and two that collude, before each command and call that reads values. */
class FaultyValueReadsTest {
  private static final String TYPE = ProposalType.DISPATCH_RULE;
  private static final Instant APRIL = Instant.parse("2200-04-01T00:00:00Z");
  private static final List<String> PATHS =
      List.of(
          "/v1/head",
          "/v1/proofs/value",
          "/v1/proofs/keys",
          "/v1/proofs/history",
          "/v1/proofs/schedules");
  private static final List<String> WITNESS_FIELDS =
      List.of("shape", "before", "leaves", "after", "history");

  /** Only calls that must fail have this timeout. */
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  private static ApiCluster cluster;
  private static CirraneClient honestClient;
  private static List<FaultyNode> faultyNodes;
  private static long oldTimeMs;
  private static final Map<String, ObjectNode> OLD_PROOFS = new ConcurrentHashMap<>();
  private static final Map<String, Read> READS = new LinkedHashMap<>();
  private static final Map<String, Object> EXPECTED = new ConcurrentHashMap<>();

  /**
   * Returns an answer without the fields that depend on its head, or empty if it is unavailable.
   */
  private interface Read {
    Optional<Object> run(List<URI> urls, Duration timeout);
  }

  enum Attack {
    /** The leaves and entries of an earlier head, under the newest one. */
    SPLICE_OLD_STATE(
        proof ->
            Optional.ofNullable(OLD_PROOFS.get(proof.get("query").toString()))
                .ifPresent(old -> proof.setAll(old.deepCopy().retain(WITNESS_FIELDS)))),
    /** An authentic proof of an absence, as the answer to another query. */
    SPLICE_OTHER_KEY(
        proof ->
            proof.setAll(
                fetchProof("value?type=" + TYPE + "&key=a-missing").<ObjectNode>without("query"))),
    /** An authentic proof, with its own query. */
    ANSWER_OTHER_QUERY(
        proof ->
            proof.setAll(fetchProof("keys?type=" + TYPE + "&prefix=a-missing&schedules=true"))),
    FORGE_VALUE(
        proof ->
            proof
                .findParents("value")
                .forEach(parent -> ((ObjectNode) parent).put("value", "666"))),
    OMIT_LEAF(proof -> removeItem(proof.get("leaves"), proof.get("leaves").size() / 2)),
    OMIT_NEWEST_VERSION(proof -> removeItem(proof.get("history"), 0)),
    OMIT_SCHEDULED_VERSION(
        proof -> proof.findValues("scheduled").forEach(versions -> removeItem(versions, 0))),
    TRUNCATE_HISTORY(proof -> removeItem(proof.get("history"), proof.get("history").size() - 1)),
    /** An authentic page of one key, as the whole list. */
    TRUNCATE_KEYS(
        proof -> {
          if (proof.at("/query/prefix/key").asText().equals("zone/")) {
            proof.setAll(
                fetchProof("keys?type=" + TYPE + "&prefix=zone/&limit=1&schedules=true")
                    .<ObjectNode>without("query"));
          }
        });

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<ObjectNode> edit;

    Attack(Consumer<ObjectNode> edit) {
      this.edit = edit;
    }
  }

  private static void removeItem(JsonNode array, int index) {
    var _ = ((ArrayNode) array).remove(index);
  }

  private static ObjectNode fetchProof(String target) {
    return Json.parse(cluster.get(0, "/v1/proofs/" + target).body(), ObjectNode.class);
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ApiCluster(directory);
    honestClient = cluster.createClient(cluster.getUrl(1));
    faultyNodes = List.of(new FaultyNode(cluster), new FaultyNode(cluster));
    passChange(TYPE, "price", "1", null);
    oldTimeMs = passChange(TYPE, "price", "2", null);
    passChange(TYPE, "plan", "1", null);
    // These values fill two pages.
    IntStream.range(10, 30)
        .forEach(
            index -> passChange(TYPE, "zone/" + index, "\"" + "x".repeat(16_000) + "\"", null));
    passChange(ProposalType.WEIGHT_CHANGE, "node-4", "11", null);
    addReads();
    editProofs(proof -> OLD_PROOFS.put(proof.get("query").toString(), proof.deepCopy()));
    READS.values().forEach(read -> read.run(List.of(faultyNodes.getFirst().getUrl()), TIMEOUT));

    passChange(TYPE, "price", "3", null);
    passChange(TYPE, "new", "1", null);
    passChange(TYPE, "zone/29", "0", null);
    passChange(TYPE, "plan", "2", APRIL);
    passChange(TYPE, "plan", "3", APRIL.plus(Duration.ofDays(1)));
    passChange(ProposalType.WEIGHT_CHANGE, "node-4", "12", null);
    TestSupport.waitUntil(
        "the weight applies", () -> honestClient.getCurrentEpoch(TIMEOUT).join().number() == 2);
    READS.forEach(
        (name, read) ->
            EXPECTED.put(name, read.run(List.of(cluster.getUrl(1)), TIMEOUT).orElseThrow()));
  }

  @AfterAll
  static void stopCluster() {
    faultyNodes.forEach(FaultyNode::close);
    cluster.close();
  }

  @BeforeEach
  void clearFaults() {
    faultyNodes.forEach(node -> node.setFault(FaultyNode.Fault.NONE));
    // Some tests add entries.
    List.of("head", "getHead")
        .forEach(
            name ->
                EXPECTED.put(name, READS.get(name).run(listUrls(0, true), TIMEOUT).orElseThrow()));
  }

  /** Returns the time of the decision. */
  @CanIgnoreReturnValue
  private static long passChange(
      String type, String key, String value, @Nullable Instant effective) {
    try {
      SignedProposal proposal =
          MemberSigner.load(cluster.getGenesis(), cluster.getMemberKeyFile(0))
              .signProposal(
                  List.of(new KeyChange(type, key, value)), "", effective, Duration.ofMinutes(10));
      VerifiedReceipt receipt = honestClient.propose(proposal, TIMEOUT).join();
      assertEquals(Outcome.PASSED, receipt.outcome());
      return receipt.entry().timestampMs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void addReads() {
    Instant oldTime = Instant.ofEpochMilli(oldTimeMs);
    for (String command :
        List.of(
            "value --type dispatch_rule --key price",
            "value --type dispatch_rule --key new",
            "value --type dispatch_rule --key price --at " + oldTime,
            "value --type dispatch_rule --key plan --at " + APRIL,
            "value --type dispatch_rule --key price --allow-stale",
            "value --type weight_change --key node-4",
            "keys --type dispatch_rule --prefix zone/",
            "keys --prefix p",
            "history --type dispatch_rule --key price",
            "head")) {
      READS.put(command, (urls, timeout) -> readCommand(command, urls, timeout));
    }
    addCall(
        "getValue",
        (client, timeout) ->
            client.getValue(TYPE, "price", timeout).thenApply(VerifiedReceipt::entry));
    addCall(
        "getValueAt",
        (client, timeout) ->
            client.getValueAt(TYPE, "price", oldTime, timeout).thenApply(VerifiedReceipt::entry));
    addCall("listKeys", (client, timeout) -> client.listKeys(TYPE, "zone/", null, 100, timeout));
    addCall(
        "getHistory",
        (client, timeout) -> client.getHistory(TYPE, "price", Long.MAX_VALUE, 2, timeout));
    addCall(
        "getSchedules",
        (client, timeout) ->
            client.getSchedules(List.of(new KeySchedule.Key(TYPE, "plan")), timeout));
    addCall(
        "getHead",
        (client, timeout) -> client.getHead(timeout).thenApply(HeadResponse::ledgerRoot));
  }

  private static void addCall(
      String name, BiFunction<CirraneClient, Duration, CompletableFuture<?>> call) {
    READS.put(
        name,
        (urls, timeout) -> {
          try (var context = new ClientContext(cluster.getGenesis());
              var client = new CirraneClient(context, urls)) {
            return Optional.of(ClientSession.await(call.apply(client, timeout)));
          } catch (ApiException e) {
            assertEquals(ErrorCode.UNAVAILABLE, e.getError().code(), e.getMessage());
            return Optional.empty();
          }
        });
  }

  private static CommandResult runCommand(String command, List<URI> urls, Duration timeout) {
    return CommandResult.runCommand(
        Splitter.on(' ').splitToList(command),
        "--node",
        Joiner.on(',').join(urls),
        "--genesis",
        cluster.getGenesisFile(),
        "--timeout=" + timeout.toSeconds() + "s");
  }

  private static Optional<Object> readCommand(String command, List<URI> urls, Duration timeout) {
    CommandResult result = runCommand(command, urls, timeout);
    if (result.exitCode() == ExitCode.UNAVAILABLE) {
      return Optional.empty();
    }
    ObjectNode json = Json.parse(result.stdout(), ObjectNode.class);
    assertTrue(json.path("proved").booleanValue(), result::toString);
    // A node can withhold the decision of a value, as one that has pruned it does.
    json.remove(
        List.of(
            "height",
            "head_time",
            "head_age_ms",
            "epoch",
            "kind",
            "outcome",
            "proposal_id",
            "member_id"));
    return Optional.of(List.of(result.exitCode(), json));
  }

  private static void editProofs(Consumer<ObjectNode> edit) {
    for (FaultyNode node : faultyNodes) {
      PATHS.forEach(
          path ->
              node.editAnswers(
                  path,
                  answer ->
                      answer
                          .findParents("shape")
                          .forEach(proof -> edit.accept((ObjectNode) proof))));
    }
  }

  private static List<URI> listUrls(int faultyCount, boolean hasHonestNode) {
    return Stream.concat(
            faultyNodes.stream().limit(faultyCount).map(FaultyNode::getUrl),
            Stream.of(cluster.getUrl(1)).filter(_ -> hasHonestNode))
        .toList();
  }

  /** Returns the names of the reads that failed. Each other one must give the right answer. */
  private static Set<String> runReads(int faultyCount, boolean hasHonestNode) {
    return READS.keySet().stream()
        .gather(
            Gatherers.mapConcurrent(
                READS.size(),
                name -> {
                  Optional<Object> answer =
                      READS
                          .get(name)
                          .run(
                              listUrls(faultyCount, hasHonestNode),
                              hasHonestNode ? TIMEOUT : SHORT_TIMEOUT);
                  answer.ifPresent(actual -> assertEquals(EXPECTED.get(name), actual, name));
                  return Optional.of(name).filter(_ -> answer.isEmpty());
                }))
        .flatMap(Optional::stream)
        .collect(Collectors.toSet());
  }

  private static void assertNoWrongAnswer() {
    for (int faultyCount = 1; faultyCount <= 2; faultyCount++) {
      assertNotEquals(Set.of(), runReads(faultyCount, false));
      assertEquals(Set.of(), runReads(faultyCount, true));
    }
  }

  @Test
  void theHonestAnswersAreTheDecidedValues() {
    Function<String, JsonNode> getJson =
        name -> (JsonNode) ((List<?>) EXPECTED.get(name)).getLast();
    assertEquals(
        "3", getJson.apply("value --type dispatch_rule --key price").get("value").asText());
    assertEquals(
        "2",
        getJson.apply("value --type dispatch_rule --key plan --at " + APRIL).get("value").asText());
    assertEquals(
        "2",
        getJson
            .apply("value --type dispatch_rule --key price --at " + Instant.ofEpochMilli(oldTimeMs))
            .get("value")
            .asText());
    assertEquals(
        "12", getJson.apply("value --type weight_change --key node-4").get("value").asText());
    assertEquals(20, getJson.apply("keys --type dispatch_rule --prefix zone/").get("keys").size());
    assertEquals(
        List.of("1", "2", "3", "3"), getJson.apply("keys --prefix p").findValuesAsText("value"));
    assertEquals(
        List.of("replaced", "replaced", "in_force"),
        getJson.apply("history --type dispatch_rule --key price").findValuesAsText("status"));
  }

  @ParameterizedTest
  @EnumSource
  void anAlteredProofGivesNoWrongAnswer(Attack attack) {
    editProofs(attack.edit);
    assertNoWrongAnswer();
  }

  @ParameterizedTest
  @EnumSource(names = {"OMIT", "REFUSE", "FORGE"})
  void aFalseRefusalIsNoAbsence(FaultyNode.Fault fault) {
    faultyNodes.forEach(node -> node.setFault(fault));
    assertNoWrongAnswer();
  }

  @Test
  void aReplayedAnswerLosesToANewerOneAndIsRefusedAfterTheMaximumAge() {
    List<String> commands =
        List.of(
            "value --type tariff_parameter --key replayed",
            "keys --type tariff_parameter --prefix r",
            "history --type tariff_parameter --key replayed",
            "head");
    passChange(ProposalType.TARIFF_PARAMETER, "replayed", "1", null);
    Map<String, JsonNode> oldAnswers = new HashMap<>();
    for (String path : PATHS.subList(0, 4)) {
      oldAnswers.put(
          path,
          Json.parse(
              cluster
                  .get(
                      0,
                      path
                          + switch (path) {
                            case "/v1/head" -> "";
                            case "/v1/proofs/keys" ->
                                "?type=tariff_parameter&prefix=r&schedules=true";
                            case "/v1/proofs/history" ->
                                "?type=tariff_parameter&key=replayed&limit=1000";
                            default -> "?type=tariff_parameter&key=replayed";
                          })
                  .body(),
              JsonNode.class));
    }
    long replayedTimeMs = oldAnswers.get("/v1/proofs/history").at("/head/timestamp_ms").longValue();
    passChange(ProposalType.TARIFF_PARAMETER, "replayed", "2", null);
    faultyNodes.forEach(
        node ->
            oldAnswers.forEach(
                (path, old) -> node.editAnswers(path, answer -> answer.setAll((ObjectNode) old))));
    TestSupport.waitUntil(
        "the replayed heads are old", () -> System.currentTimeMillis() > replayedTimeMs + 1_000);

    for (String command : commands) {
      assertEquals(
          readCommand(command, listUrls(0, true), TIMEOUT),
          readCommand(command, listUrls(2, true), TIMEOUT));
      String oldTime =
          Instant.ofEpochMilli(
                  oldAnswers
                      .get(PATHS.get((commands.indexOf(command) + 1) % 4))
                      .at("/head/timestamp_ms")
                      .longValue())
              .toString();
      CommandResult result =
          runCommand(command + " --max-age 1s", listUrls(2, false), Duration.ofSeconds(8));
      result.assertExitCode(ExitCode.UNAVAILABLE);
      assertTrue(
          result
              .stderr()
              .matches(
                  "(?s).*the head's time "
                      + oldTime
                      + " is \\d+ ms before this client's time 20.*"),
          result::stderr);
    }
  }

  /** A command can need several proofs, so each is replayed for its own query. */
  @Test
  void onlyTheMaximumAgeRefusesACompleteReplay() {
    List<String> commands =
        List.of(
            "value --type tariff_parameter --key stale",
            "keys --type tariff_parameter --prefix stale",
            "history --type tariff_parameter --key stale");
    passChange(ProposalType.TARIFF_PARAMETER, "stale", "1", null);
    Map<String, ObjectNode> firstProofs = new ConcurrentHashMap<>();
    editProofs(
        proof ->
            proof.setAll(
                firstProofs
                    .computeIfAbsent(proof.get("query").toString(), _ -> proof.deepCopy())
                    .deepCopy()));
    Map<String, Object> oldAnswers = new HashMap<>();
    commands.forEach(
        command ->
            oldAnswers.put(
                command, readCommand(command, listUrls(1, false), TIMEOUT).orElseThrow()));
    long recordedTimeMs = System.currentTimeMillis();
    passChange(ProposalType.TARIFF_PARAMETER, "stale", "2", null);
    TestSupport.waitUntil(
        "the replayed heads are old", () -> System.currentTimeMillis() > recordedTimeMs + 1_000);

    for (String command : commands) {
      Object oldAnswer = oldAnswers.get(command);
      String lenientCommand = command + " --max-age 1h";
      assertEquals(
          Optional.of(oldAnswer), readCommand(lenientCommand, listUrls(2, false), TIMEOUT));
      Object newAnswer = readCommand(command, listUrls(0, true), TIMEOUT).orElseThrow();
      assertNotEquals(oldAnswer, newAnswer);
      assertEquals(Optional.of(newAnswer), readCommand(lenientCommand, listUrls(2, true), TIMEOUT));
      assertEquals(
          Optional.empty(),
          readCommand(command + " --max-age 1s", listUrls(2, false), SHORT_TIMEOUT));
    }
  }

  /** Expected: the value 2, or no answer. No signature shows that a head is the newest. */
  @Test
  @Tag("known-issue")
  void knownIssueAReplacedValueIsProvedWithinTheMaximumAge() {
    String command = "value --type tariff_parameter --key recent --max-age 1h";
    passChange(ProposalType.TARIFF_PARAMETER, "recent", "1", null);
    Map<String, ObjectNode> firstProofs = new ConcurrentHashMap<>();
    editProofs(
        proof ->
            proof.setAll(
                firstProofs
                    .computeIfAbsent(proof.get("query").toString(), _ -> proof.deepCopy())
                    .deepCopy()));
    Object oldAnswer = readCommand(command, listUrls(1, false), TIMEOUT).orElseThrow();
    passChange(ProposalType.TARIFF_PARAMETER, "recent", "2", null);
    assertNotEquals(oldAnswer, readCommand(command, listUrls(0, true), TIMEOUT).orElseThrow());
    assertEquals(oldAnswer, readCommand(command, listUrls(1, false), TIMEOUT).orElseThrow());
  }

  /** Delays each answer that has transitions by 7 s, as the verification of a long chain does. */
  private static void delayTransitions(FaultyNode proxy) {
    PATHS.forEach(
        path ->
            proxy.editAnswers(
                path,
                answer -> proxy.setSlowByteCount(answer.path("transitions").isEmpty() ? 0 : 7)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"head", "value --type dispatch_rule --key price"})
  void asksAgainFromTheVerifiedEpochIfTheHeadExpiresWithItsTransitions(String command)
      throws IOException {
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      delayTransitions(proxy);

      assertEquals(
          Optional.of(EXPECTED.get(command)),
          readCommand(command + " --max-age 6s", List.of(proxy.getUrl()), TIMEOUT));
    }
  }

  @Test
  void aReplayDoesNotWinWhileAnExpiredAnswerIsRequestedAgain() throws IOException {
    String command = "value --type tariff_parameter --key expired --max-age 6s";
    passChange(ProposalType.TARIFF_PARAMETER, "expired", "1", null);
    ObjectNode oldProof = fetchProof("value?type=tariff_parameter&key=expired");
    passChange(ProposalType.TARIFF_PARAMETER, "expired", "2", null);
    faultyNodes.getFirst().editAnswers("/v1/proofs/value", answer -> answer.setAll(oldProof));
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      delayTransitions(proxy);

      JsonNode result =
          runCommand(command, List.of(faultyNodes.getFirst().getUrl(), proxy.getUrl()), TIMEOUT)
              .assertExitCode(0);

      assertEquals("2", result.get("value").asText());
    }
  }

  @Test
  void allPagesOfAListHaveOneHeaderWhileItsKeysChange() {
    String value = "\"" + "x".repeat(16_000) + "\"";
    IntStream.range(0, 20)
        .forEach(index -> passChange(ProposalType.TARIFF_PARAMETER, "table/" + index, value, null));
    faultyNodes
        .getFirst()
        .editAnswers(
            "/v1/proofs/keys",
            _ -> passChange(ProposalType.TARIFF_PARAMETER, "table/9", "0", null));

    JsonNode result =
        runCommand("keys --type tariff_parameter --prefix table/", listUrls(1, false), TIMEOUT)
            .assertExitCode(0);

    long latestVersion =
        honestClient
            .getHistory(ProposalType.TARIFF_PARAMETER, "table/9", Long.MAX_VALUE, 1, TIMEOUT)
            .join()
            .versions()
            .getFirst()
            .version();
    // The last key changed after each of the two pages.
    assertEquals(latestVersion - 2, result.at("/keys/19/version").longValue());
  }
}
