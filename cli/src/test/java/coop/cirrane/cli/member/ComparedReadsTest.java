package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.HeightReader;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.DecisionCounts;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.ledger.archive.TallyArchive;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.SigningKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lists, tallies, reports, exports and dry runs behind nodes that replay, splice, omit and truncate
 * authentic data, and on a ledger that changes.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ComparedReadsTest {
  private static final Duration TIMEOUT = ApiCluster.TIMEOUT;
  private static final String ENTRIES_PATH = "/v1/entries";
  private static final String OPEN_PATH = "/v1/proposals/open";
  private static final String DRY_RUN_PATH = "/v1/proposals/dry-run";
  private static final String OPEN_QUERY = "list --open --key=open-a";
  private static final String KEY_QUERY = "list --key=price";
  private static final String REPORT_QUERY =
      "report --from=2020-01-01 --to=2200-01-01 --key=open-a";
  private static final String EXPORT_QUERY = "export --format=csv --since=2020-01-01";

  /** The client detects these without a second node. */
  private static final ImmutableSet<String> INVALID_FORGERIES =
      ImmutableSet.of(
          "omits an entry",
          "omits the start of a period",
          "omits an entry of an export",
          "truncates an export",
          "has a cursor out of range",
          "replays an open tally",
          "splices in another tally",
          "changes a threshold");

  private static final AtomicInteger NEXT_VALUE = new AtomicInteger(1);

  @TempDir private static Path directory;
  private static ApiCluster cluster;
  private static CirraneClient honestClient;

  /** It has the counted ballot of node-1, and a late one of node-3. */
  private static SignedProposal withdrawn;

  /** It has the ballot of node-1. */
  private static SignedProposal open;

  private static ObjectNode tallyBeforeWithdrawal;
  private static ObjectNode listBeforeWithdrawal;

  private FaultyNode firstProxy;
  private FaultyNode secondProxy;

  record Forgery(String name, String query, String path, Consumer<ObjectNode> edit) {
    @Override
    public String toString() {
      return name;
    }
  }

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ApiCluster(directory);
    honestClient = cluster.createClient(cluster.getUrl(1));
    Stream.of("price", "other", "price", "other", "price").forEach(key -> setValue(key).join());
    withdrawn = openProposal("open-a");
    open = openProposal("open-a");
    IntStream.range(0, 2).forEach(_ -> openProposal("open-a"));
    tallyBeforeWithdrawal = fetchJson(getTallyPath(withdrawn));
    listBeforeWithdrawal = fetchJson(OPEN_PATH + "?key=open-a&cursors=true");
    runAsMember("withdraw " + withdrawn.id());
    runQuery(
        cluster.getUrl(3),
        "ballots vote no "
            + withdrawn.id()
            + " --token-file="
            + directory.resolve("node-3/operator.token"));
    waitForAllBallots(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startProxies() throws IOException {
    firstProxy = new FaultyNode(cluster);
    secondProxy = new FaultyNode(cluster);
  }

  @AfterEach
  void stopProxies() {
    firstProxy.close();
    secondProxy.close();
  }

  private static CompletableFuture<?> setValue(String key) {
    return honestClient.propose(
        cluster.createProposal(key, String.valueOf(NEXT_VALUE.getAndIncrement())), TIMEOUT);
  }

  private static void appendEntries(int count) {
    IntStream.range(0, count)
        .mapToObj(index -> setValue("filler" + index))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static SignedProposal openProposal(String key) {
    SignedProposal open =
        cluster.createProposal(cluster.getMemberKey(0), "dispatch_rule", key, "1", 86_400_000);
    honestClient.submit(open, TIMEOUT).join();
    waitUntilOpen(open);
    return open;
  }

  private static void runAsMember(String command) {
    runCommand(cluster.getUrl(1), command + " --member-key=" + cluster.getMemberKeyFile(0), TIMEOUT)
        .assertExitCode(0);
  }

  private static CommandResult runCommand(Object urls, String command, Duration timeout) {
    return CommandResult.runCommand(
        List.of(command.split(" ", -1)),
        "--node=" + urls,
        "--genesis=" + cluster.getGenesisFile(),
        "--timeout=" + timeout.toSeconds() + "s");
  }

  private static JsonNode runQuery(Object urls, String query) {
    return runCommand(urls, query, TIMEOUT).assertExitCode(0);
  }

  private String joinProxyUrls() {
    return firstProxy.getUrl() + "," + secondProxy.getUrl();
  }

  /** Commits a change after each answer of {@code path}, so that no two answers are equal. */
  private void changeAfterEachAnswer(String path, Runnable change) {
    firstProxy.editAnswers(path, _ -> change.run());
    secondProxy.editAnswers(path, _ -> change.run());
  }

  private static String getTallyPath(SignedProposal proposal) {
    return "/v1/proposals/" + proposal.id() + "/tally";
  }

  private static ObjectNode fetchJson(String target) {
    return Json.parse(cluster.get(1, target).body(), ObjectNode.class);
  }

  private static void waitUntilOpen(SignedProposal proposal) {
    TestSupport.waitUntil(
        "node-1 has voted",
        () -> fetchJson(getTallyPath(proposal)).at("/tally/yes_weight").asInt() > 0);
  }

  static void waitForAllBallots(ApiCluster votingCluster) {
    TestSupport.waitUntil(
        "each passed proposal has all ballots",
        () ->
            Json.parse(
                    votingCluster.get(1, ENTRIES_PATH + "?ballots=true&outcome=passed").body(),
                    JsonNode.class)
                .findValues("ballots")
                .stream()
                .allMatch(
                    ballots ->
                        CharMatcher.is('y')
                                .countIn(
                                    ballots.get("counted").asText() + ballots.get("late").asText())
                            == 5));
  }

  private static String getDryRunQuery() {
    return "propose --dry-run --type=dispatch_rule --key=price --value=0 --member-key="
        + cluster.getMemberKeyFile(0);
  }

  /** A command's exit code and output. The content is what must not depend on the nodes. */
  private record Answer(int exitCode, ObjectNode output, String file) {
    List<Object> getContent() {
      return List.of(
          exitCode,
          output.deepCopy().without(List.of("height", "head_time", "head_age_ms", "reported_by")),
          file);
    }

    List<String> listReporters() {
      return output.path("reported_by").valueStream().map(JsonNode::asText).toList();
    }
  }

  private static Answer readAnswer(Object urls, String query, Duration timeout) throws IOException {
    Path file = directory.resolve("export-" + NEXT_VALUE.getAndIncrement());
    CommandResult result =
        runCommand(urls, query + (query.startsWith("export") ? " --output=" + file : ""), timeout);
    return new Answer(
        result.exitCode(),
        Json.parse(result.stdout(), ObjectNode.class),
        Files.exists(file) ? Files.readString(file) : "");
  }

  /** Keeps the proofs of the other entries valid. */
  private static void removeEntry(ObjectNode page, int offset) {
    ArrayNode entries = page.withArray("/entries");
    if (offset >= entries.size()) {
      return;
    }
    entries.remove(offset);
    if (offset > 0) {
      long height =
          cluster.getNode(1).getArchive().findLatestHead().orElseThrow().header().height();
      String target =
          ENTRIES_PATH
              + "?limit=1&at_height="
              + height
              + "&from="
              + entries.get(offset - 1).at("/entry/index");
      ((ObjectNode) entries.get(offset - 1))
          .set("inclusion_path", fetchJson(target).at("/entries/0/inclusion_path"));
    }
  }

  private static void replaceAtSameHeight(ObjectNode answer, ObjectNode replacement) {
    JsonNode height = answer.get("height");
    answer.setAll(replacement);
    answer.set("height", height);
  }

  /** Replaces the records of a tally, and gives node {@code nodeIndex} the choice that follows. */
  private static void setRecords(
      ObjectNode answer,
      List<EpochRecord> records,
      List<Long> heights,
      int nodeIndex,
      Choice choice) {
    TallyResponse response = Json.MAPPER.convertValue(answer, TallyResponse.class);
    List<Tally.Vote> votes = response.tally().votes();
    ChoiceVector all =
        ChoiceVector.create(
            votes.size(),
            index -> index == nodeIndex ? choice : votes.get(index).findRecordedChoice());
    Epoch epoch = Epoch.createFirst(cluster.getGenesis());
    Receipt receipt = response.receipt();
    if (receipt == null) {
      answer.set(
          "tally",
          Json.MAPPER.valueToTree(
              Tally.create(epoch, response.openBallots().proposal(), null, all, all)));
      answer.withObject("/open_ballots").set("records", Json.MAPPER.valueToTree(records));
    } else {
      answer.set(
          "tally",
          Json.MAPPER.valueToTree(
              Tally.create(
                  epoch,
                  receipt.proposal(),
                  receipt.entry(),
                  ((RangeReceipt) receipt).column(),
                  all)));
      answer.withObject("/receipt").set("late_records", Json.MAPPER.valueToTree(records));
      if (records.isEmpty()) {
        answer.withObject("/receipt").remove("late_records");
      }
    }
    answer.set("record_heights", Json.MAPPER.valueToTree(heights));
  }

  /** Adds a ballot that node-4 has signed and sent to no peer. */
  private static void addUnrecordedBallot(ObjectNode answer) {
    TallyResponse response = Json.MAPPER.convertValue(answer, TallyResponse.class);
    RangeRecord recorded = response.listUncountedRecords().getFirst().record();
    long number =
        response.receipt() == null
            ? response.openBallots().proposalNumber()
            : answer.at("/receipt/entry/proposal_number").asLong();
    Ed25519PrivateKey key;
    try {
      key = SigningKeys.read(cluster.getNode(4).getConfig().signingKeyFile()).toEd25519Key();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    RangeRecord added =
        RangeRecord.sign(
            cluster.getGenesis().ledgerId(),
            recorded.anchor(),
            RangeChoices.of(Map.of(number, Choice.NO)),
            4,
            key);
    setRecords(
        answer,
        List.of(new EpochRecord(0, recorded), new EpochRecord(0, added)),
        Collections.nCopies(2, response.recordHeights().getFirst()),
        4,
        Choice.NO);
  }

  private static void hideOutcome(ObjectNode answer) {
    TallyArchive tallies = cluster.getNode(0).getArchive().getTallies();
    answer.setAll(
        Json.MAPPER.<ObjectNode>valueToTree(
            tallies.createOpenTally(
                answer.at("/receipt/opening_header/height").asLong(),
                answer.at("/receipt/entry/position").asInt(),
                tallies.getReadPoint(answer.get("height").asLong()),
                0)));
  }

  private static Consumer<ObjectNode> replaceLateBallots(String late) {
    return page ->
        page.findValues("ballots").stream()
            .filter(ballots -> ballots.get("counted").asText().equals("-y---"))
            .forEach(ballots -> ((ObjectNode) ballots).put("late", late));
  }

  static List<Forgery> listForgeries() {
    String openTally = "tally " + open.id();
    String finalTally = "tally " + withdrawn.id();
    return List.of(
        new Forgery("omits a match", KEY_QUERY, ENTRIES_PATH, page -> removeEntry(page, 1)),
        new Forgery(
            "omits the newest match",
            KEY_QUERY + " --newest-first --limit=2",
            ENTRIES_PATH,
            page -> removeEntry(page, 1)),
        new Forgery(
            "ends a list at a full page",
            KEY_QUERY + " --limit=2",
            ENTRIES_PATH,
            page -> page.putNull("next_index")),
        new Forgery("omits all matches", KEY_QUERY, ENTRIES_PATH, page -> page.putArray("entries")),
        new Forgery("omits an entry", "list --limit=5", ENTRIES_PATH, page -> removeEntry(page, 0)),
        new Forgery(
            "omits the start of a period",
            "list --since=2020-01-01 --limit=5",
            ENTRIES_PATH,
            page -> page.setAll(fetchJson(ENTRIES_PATH + "?from=1&limit=1"))),
        new Forgery(
            "omits an entry of an export",
            EXPORT_QUERY,
            ENTRIES_PATH,
            page -> removeEntry(page, 2)),
        new Forgery(
            "truncates an export",
            EXPORT_QUERY,
            ENTRIES_PATH,
            page -> removeEntry(page, Math.max(1, page.get("entries").size() - 1))),
        new Forgery(
            "omits a match of an export",
            EXPORT_QUERY + " --key=price",
            ENTRIES_PATH,
            page -> removeEntry(page, 1)),
        new Forgery(
            "omits a late ballot of a report",
            REPORT_QUERY,
            ENTRIES_PATH,
            replaceLateBallots("-----")),
        new Forgery(
            "adds a late ballot to a report",
            REPORT_QUERY,
            ENTRIES_PATH,
            replaceLateBallots("n--n-")),
        new Forgery(
            "changes a late ballot of an export",
            "export --format=csv --ballots --to=6",
            ENTRIES_PATH,
            replaceLateBallots("---y-")),
        new Forgery(
            "has a cursor out of range",
            OPEN_QUERY,
            OPEN_PATH,
            page -> page.put("next_cursor", 1L << 53)),
        new Forgery(
            "omits all open proposals", OPEN_QUERY, OPEN_PATH, page -> page.putArray("proposals")),
        new Forgery(
            "omits an open proposal",
            OPEN_QUERY + " --limit=2",
            OPEN_PATH,
            page -> page.withArray("/proposals").remove(1)),
        new Forgery(
            "replays an open list",
            OPEN_QUERY,
            OPEN_PATH,
            page -> replaceAtSameHeight(page, listBeforeWithdrawal)),
        new Forgery(
            "splices in an unsubmitted proposal",
            OPEN_QUERY,
            OPEN_PATH,
            page -> {
              SignedProposal unsent = cluster.createProposal("open-a", "2");
              page.withArray("/proposals")
                  .insertObject(0)
                  .putPOJO("proposal_id", unsent.id())
                  .putPOJO("proposal", unsent)
                  .put("cursor", 0);
            }),
        new Forgery(
            "omits a ballot",
            openTally,
            getTallyPath(open),
            answer -> setRecords(answer, List.of(), List.of(), 1, Choice.BLANK)),
        new Forgery(
            "adds an unrecorded ballot",
            openTally,
            getTallyPath(open),
            ComparedReadsTest::addUnrecordedBallot),
        new Forgery(
            "omits a late ballot",
            finalTally,
            getTallyPath(withdrawn),
            answer -> setRecords(answer, List.of(), List.of(), 3, Choice.BLANK)),
        new Forgery(
            "adds an unrecorded late ballot",
            finalTally,
            getTallyPath(withdrawn),
            ComparedReadsTest::addUnrecordedBallot),
        new Forgery(
            "replays an open tally",
            finalTally,
            getTallyPath(withdrawn),
            answer -> replaceAtSameHeight(answer, tallyBeforeWithdrawal)),
        new Forgery(
            "hides an outcome",
            finalTally,
            getTallyPath(withdrawn),
            ComparedReadsTest::hideOutcome),
        new Forgery(
            "splices in another tally",
            openTally,
            getTallyPath(open),
            answer -> answer.setAll(fetchJson(getTallyPath(withdrawn)))),
        new Forgery(
            "replays a version",
            getDryRunQuery(),
            DRY_RUN_PATH,
            answer -> answer.put("current_version", 1).put("current_value", "1")),
        new Forgery(
            "changes a value",
            getDryRunQuery(),
            DRY_RUN_PATH,
            answer -> answer.put("current_value", "666")),
        new Forgery(
            "changes a threshold",
            getDryRunQuery(),
            DRY_RUN_PATH,
            answer -> answer.put("required_weight", 1)));
  }

  @ParameterizedTest
  @MethodSource("listForgeries")
  @Order(1) // Other tests add entries and late ballots.
  void answersLikeAnHonestNodeOrNamesTheReporters(Forgery forgery) throws IOException {
    AtomicInteger editCount = new AtomicInteger();
    for (FaultyNode proxy : List.of(firstProxy, secondProxy)) {
      proxy.editAnswers(forgery.path, forgery.edit.andThen(_ -> editCount.incrementAndGet()));
    }
    URI honest = cluster.getUrl(1);
    Answer expected = readAnswer(honest, forgery.query, TIMEOUT);
    assertEquals(0, expected.exitCode, expected.toString());
    for (String urls :
        List.of(firstProxy.getUrl() + "," + honest, joinProxyUrls() + "," + honest)) {
      Answer actual = readAnswer(urls, forgery.query, TIMEOUT);
      assertEquals(expected.getContent(), actual.getContent(), urls);
      assertEquals(expected.listReporters(), actual.listReporters());
    }
    assertTrue(editCount.get() > 0);

    if (INVALID_FORGERIES.contains(forgery.name)) {
      assertEquals(
          ExitCode.UNAVAILABLE,
          readAnswer(joinProxyUrls(), forgery.query, Duration.ofSeconds(2)).exitCode);
    } else {
      Answer unchecked = readAnswer(joinProxyUrls(), forgery.query, TIMEOUT);
      assertNotEquals(expected.getContent(), unchecked.getContent());
      assertEquals(BooleanNode.FALSE, unchecked.output.get("proved"), unchecked.toString());
      assertTrue(
          unchecked.listReporters().contains(firstProxy.getUrl().toString())
              || unchecked.listReporters().contains(secondProxy.getUrl().toString()));
      assertFalse(unchecked.output.has("valid"));
    }
  }

  @Test
  @Order(2)
  void callsOnlyACompleteExportValid() throws IOException {
    Answer complete = readAnswer(cluster.getUrl(1), EXPORT_QUERY, TIMEOUT);
    assertTrue(
        complete.output.get("valid").asBoolean() && complete.output.get("proved").asBoolean());
    assertEquals(complete.output.get("ledger_size"), complete.output.get("entry_count"));

    firstProxy.editAnswers(ENTRIES_PATH, page -> removeEntry(page, 1));
    Answer filtered = readAnswer(firstProxy.getUrl(), EXPORT_QUERY + " --key=price", TIMEOUT);
    assertEquals(2, filtered.output.get("entry_count").asInt());
    assertFalse(filtered.output.has("valid"));
    assertEquals(List.of(firstProxy.getUrl().toString()), filtered.listReporters());
  }

  @Test
  void failsIfNoProofDecidesBetweenTwoFaultyNodesAndAnHonestOne() {
    for (FaultyNode proxy : List.of(firstProxy, secondProxy)) {
      proxy.editAnswers(DRY_RUN_PATH, answer -> answer.put("superseded_reason", "a false reason"));
    }
    String error =
        runCommand(joinProxyUrls() + "," + cluster.getUrl(1), getDryRunQuery(), TIMEOUT)
            .assertExitCode(3)
            .get("error")
            .asText();
    assertTrue(error.contains("[" + cluster.getUrl(1) + "] gave another"), error);
  }

  @Test
  void namesTheReportersOfStoredCountsAndFailsIfTheyDiffer() {
    DecisionCounts falseCounts = new DecisionCounts(Map.of("passed", 666L), List.of());
    for (FaultyNode proxy : List.of(firstProxy, secondProxy)) {
      proxy.replaceBodies("/v1/report", _ -> Json.toBytes(falseCounts));
    }
    HeightReader reader =
        cluster
            .createClient(firstProxy.getUrl(), secondProxy.getUrl(), cluster.getUrl(1))
            .createReader();
    TimeRange period = new TimeRange(0, Long.MAX_VALUE);

    Provenance provenance = reader.findCounts(0, period, TIMEOUT).join().orElseThrow().provenance();
    assertEquals(List.of(firstProxy.getUrl(), secondProxy.getUrl()), provenance.reportedBy());

    secondProxy.replaceBodies(
        "/v1/report", _ -> Json.toBytes(new DecisionCounts(Map.of(), List.of())));
    CompletionException failure =
        assertThrows(CompletionException.class, reader.findCounts(0, period, TIMEOUT)::join);
    assertTrue(failure.getMessage().contains("the nodes contradict each other"), failure::toString);
  }

  @Test
  void namesTheNodesOfARefusal() {
    Digest unknownId = Digest.hash(new byte[0]);
    CirraneClient client = cluster.createClient(cluster.getUrl(1), cluster.getUrl(2));
    for (CompletableFuture<?> call :
        List.of(client.getTally(unknownId, TIMEOUT), client.getReceipt(unknownId, TIMEOUT))) {
      ApiError error =
          assertInstanceOf(ApiException.class, call.handle((_, failure) -> failure).join())
              .getError();
      assertEquals(ErrorCode.NOT_FOUND, error.code());
      assertTrue(
          error.message().contains("reported by")
              && error.message().contains(cluster.getUrl(2).toString()),
          error.message());
    }
  }

  @Test
  void namesTheOnlyNodeThatAnswers() {
    secondProxy.setFault(FaultyNode.Fault.STALL);
    HeightReader reader =
        cluster.createClient(firstProxy.getUrl(), secondProxy.getUrl()).createReader();
    EntryQuery query = new EntryQuery(0, 10, false, null, null, "open-a", null);
    for (Provenance provenance :
        List.of(
            reader.listEntries(query, TIMEOUT).join().provenance(),
            reader.listOpenProposals(query, TIMEOUT).join().provenance(),
            reader.getTally(open.id(), TIMEOUT).join().provenance(),
            reader.getTally(withdrawn.id(), TIMEOUT).join().provenance())) {
      assertFalse(provenance.isProved());
      assertEquals(List.of(firstProxy.getUrl()), provenance.reportedBy());
    }
    assertTrue(
        reader.listEntries(EntryQuery.forRange(0, 1_000), TIMEOUT).join().provenance().isProved());
  }

  @Test
  void acceptsASlowAnswerWhileTheOtherNodeIsPaused() {
    firstProxy.setFault(FaultyNode.Fault.STALL);
    Duration timeout = Duration.ofSeconds(9);
    secondProxy.editAnswers(
        getTallyPath(open), _ -> Uninterruptibles.sleepUninterruptibly(timeout.dividedBy(4)));
    assertEquals(
        25,
        cluster
            .createClient(firstProxy.getUrl(), secondProxy.getUrl())
            .getTally(open.id(), timeout)
            .join()
            .yesWeight());
  }

  @Test
  void acceptsNoLoneAnswerAtTheEndOfALongerTimeout() {
    HeightReader reader =
        cluster.createClient(firstProxy.getUrl(), secondProxy.getUrl()).createReader();
    reader.getHead(TIMEOUT).join();
    secondProxy.setFault(FaultyNode.Fault.STALL);
    assertThrows(
        CompletionException.class, reader.getTally(open.id(), Duration.ofSeconds(2))::join);
  }

  @Test
  void readsAtOneHeightWhileTheLedgerChangesBetweenAllAnswers() {
    SignedProposal lasting = openProposal("open-b");
    SignedProposal first = openProposal("open-b");
    SignedProposal[] current = {first};
    setValue("busy").join();
    HeightReader reader =
        cluster.createClient(firstProxy.getUrl(), secondProxy.getUrl()).createReader();
    reader.getHead(TIMEOUT).join();
    for (String path : List.of(OPEN_PATH, ENTRIES_PATH, getTallyPath(first))) {
      changeAfterEachAnswer(
          path,
          () -> {
            runAsMember("withdraw " + current[0].id());
            current[0] = openProposal("open-b");
            setValue("busy").join();
          });
    }
    OpenProposalList list =
        reader
            .listOpenProposals(new EntryQuery(0, 10, false, null, null, "open-b", null), TIMEOUT)
            .join();
    assertEquals(
        List.of(lasting, first),
        Lists.transform(list.proposals(), OpenProposalList.Item::proposal));
    assertNull(reader.getTally(first.id(), TIMEOUT).join().outcome());
    assertEquals(
        1,
        reader
            .listEntries(new EntryQuery(0, 10, false, null, null, "busy", null), TIMEOUT)
            .join()
            .entries()
            .size());
  }

  @Test
  void listsOpenProposalsOfARotatedKeyButNoneOfAnUnknownKey(@TempDir Path otherDirectory)
      throws IOException {
    try (ApiCluster other = new ApiCluster(otherDirectory);
        FaultyNode proxy = new FaultyNode(other)) {
      MemberKey newKey = MemberKey.generate("member-3");
      SignedProposal signed =
          other.createProposal(newKey, "dispatch_rule", "open-c", "1", 86_400_000);
      EntryQuery query = EntryQuery.forRange(0, 10);
      CirraneClient client = other.createClient(proxy.getUrl());
      proxy.editAnswers(
          OPEN_PATH,
          page ->
              page.putArray("proposals")
                  .addObject()
                  .putPOJO("proposal_id", signed.id())
                  .putPOJO("proposal", signed)
                  .put("cursor", 0));
      assertThrows(
          CompletionException.class, client.listOpenProposals(query, Duration.ofSeconds(2))::join);

      proxy.setFault(FaultyNode.Fault.NONE);
      String change =
          "{\"action\":\"update_member\",\"key\":\""
              + newKey.toPrivateKey().getPublicKey().toHex()
              + "\"}";
      other
          .createClient(other.getUrl(1))
          .propose(
              other.createProposal(
                  other.getMemberKey(3), "membership_change", "member-3", change, 600_000),
              TIMEOUT)
          .join();
      TestSupport.waitUntil(
          "the new key is accepted",
          () -> other.post(1, "/v1/proposals", signed).statusCode() == 202);
      TestSupport.waitUntil(
          "the proposal is listed",
          () -> !client.listOpenProposals(query, TIMEOUT).join().proposals().isEmpty());
    }
  }

  @Test
  void completesAFilteredListDespiteTheSlowShortPagesOfTheOtherNode() {
    appendEntries(3_000);
    setValue("last").join();
    secondProxy.replacePages(
        parameters -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
          return "{\"entries\":[],\"next_index\":%d,\"proof\":null}"
              .formatted(Long.parseLong(parameters.get("from")) + 250);
        });
    JsonNode result =
        runCommand(joinProxyUrls(), "list --key=last", Duration.ofSeconds(20)).assertExitCode(0);
    assertEquals(List.of("last"), result.findValuesAsText("key"));
    assertEquals(
        List.of(firstProxy.getUrl().toString()),
        result.get("reported_by").valueStream().map(JsonNode::asText).toList());
  }

  @Test
  void printsThePagesBeforeAnUnavailableOne() {
    firstProxy.editAnswers(
        ENTRIES_PATH,
        page -> {
          removeEntry(page.put("next_index", 3), 2);
          firstProxy.setFault(FaultyNode.Fault.UNAVAILABLE);
        });
    JsonNode result =
        runCommand(firstProxy.getUrl(), KEY_QUERY, Duration.ofSeconds(10)).assertExitCode(3);
    assertEquals(List.of("0", "2"), result.findValuesAsText("ledger_index"));
    assertEquals(3, result.get("next_from").asInt());
  }

  @Test
  void leavesANodeThatSendsOneBlockPerCall() {
    AtomicInteger requestCount = new AtomicInteger();
    firstProxy.replaceBodies(
        "/v1/blocks",
        parameters -> {
          requestCount.incrementAndGet();
          ChainSegment segment =
              cluster
                  .getNode(0)
                  .getLedger()
                  .readChain(Long.parseLong(parameters.get("from_height")), 0, 1)
                  .orElseThrow();
          return new ByteWriter().writeByte(Domain.FORMAT_VERSION).write(segment).toBytes();
        });
    Epoch epoch = Epoch.createFirst(cluster.getGenesis());
    CirraneClient client = cluster.createClient(firstProxy.getUrl(), cluster.getUrl(1));
    TestSupport.waitUntil(
        "a call skips the first node",
        () ->
            client.getBlocks(1, epoch, TIMEOUT).join().blocks().size() > 1
                && requestCount.get() > 0);
  }

  /** Expected: the matches, or no answer. The honest node is down, and the list has no proof. */
  @Test
  @Tag("known-issue")
  void knownIssueAFaultyNodeEmptiesAFilteredListIfNoHonestOneAnswers() {
    assertFalse(runQuery(cluster.getUrl(1), KEY_QUERY).findValues("key").isEmpty());
    firstProxy.editAnswers(ENTRIES_PATH, page -> page.putArray("entries"));
    secondProxy.close();
    JsonNode list = runQuery(joinProxyUrls(), KEY_QUERY);
    assertEquals(List.of(), list.findValues("key"));
    assertEquals(BooleanNode.FALSE, list.get("proved"));
  }
}
