package coop.cirrane.cli.member;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lists without proofs, behind a node that edits them, and on a ledger that changes. */
class ConfirmedListsTest {
  private static final String KEYS_PATH = "/v1/keys";
  private static final String SCHEDULES_PATH = "/v1/schedules";
  private static final String OPEN_PATH = "/v1/proposals/open";
  private static final String KEYS_QUERY = "keys --prefix=price";
  private static final String OPEN_QUERY = "list --open --key=open-a";
  private static final Duration EFFECTIVE_INTERVAL = Duration.ofMillis(250);
  private static final AtomicInteger NEXT_VALUE = new AtomicInteger(1);

  private static ApiCluster cluster;
  private static CirraneClient honestClient;
  private static SignedProposal withdrawn;

  private FaultyNode firstProxy;
  private FaultyNode secondProxy;

  record Forgery(String query, String path, Consumer<ObjectNode> edit) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ApiCluster(directory);
    honestClient = cluster.createClient(cluster.getUrl(1));
    Stream.of("price-a", "price-b", "price-c").forEach(key -> setValue(key).join());
    scheduleValue("price-a");
    scheduleValue("price-a");
    withdrawn = openProposal("open-a");
    runAsMember("withdraw " + withdrawn.id());
    IntStream.range(0, 3).forEach(_ -> openProposal("open-a"));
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

  private static void scheduleValue(String key) {
    int value = NEXT_VALUE.getAndIncrement();
    runAsMember(
        "propose --type=dispatch_rule --key=%s --value=%d --effective=%s"
            .formatted(
                key,
                value,
                Instant.ofEpochSecond(Instant.now().getEpochSecond() + 86_400 + value)));
  }

  private static SignedProposal openProposal(String key) {
    SignedProposal open =
        cluster.createProposal(cluster.getMemberKey(0), "dispatch_rule", key, "1", 86_400_000);
    honestClient.submit(open, TIMEOUT).join();
    waitUntilOpen(open);
    return open;
  }

  private static void waitUntilOpen(SignedProposal proposal) {
    TestSupport.waitUntil(
        "the proposal is open",
        () -> cluster.get(1, "/v1/proposals/" + proposal.id() + "/tally").statusCode() == 200);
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

  static List<Forgery> listForgeries() {
    return List.of(
        new Forgery(
            KEYS_QUERY, KEYS_PATH, page -> page.withObject("/keys/1/in_force").put("value", "666")),
        new Forgery(
            KEYS_QUERY,
            KEYS_PATH,
            page ->
                page.withObject("/keys/1/in_force").put("version", 9).put("ledger_index", 9_999)),
        new Forgery(KEYS_QUERY, KEYS_PATH, page -> page.withObject("/keys/0").putNull("latest")),
        new Forgery(KEYS_QUERY, KEYS_PATH, page -> page.withArray("/keys").remove(1)),
        new Forgery(KEYS_QUERY, KEYS_PATH, page -> page.withArray("/keys").remove(2)),
        new Forgery(
            KEYS_QUERY,
            KEYS_PATH,
            page -> page.put("next_cursor", "dispatch_rule\t a").putArray("keys")),
        new Forgery(
            KEYS_QUERY,
            SCHEDULES_PATH,
            page -> page.withObject("/schedules/0/versions/0").put("value", "666")),
        new Forgery(
            KEYS_QUERY, SCHEDULES_PATH, page -> page.withArray("/schedules/0/versions").remove(0)),
        new Forgery(OPEN_QUERY, OPEN_PATH, page -> page.put("next_cursor", 1L << 53)),
        new Forgery(OPEN_QUERY, OPEN_PATH, page -> page.putArray("proposals")),
        new Forgery(
            OPEN_QUERY + " --limit=2", OPEN_PATH, page -> page.withArray("/proposals").remove(1)),
        new Forgery(
            OPEN_QUERY,
            OPEN_PATH,
            page ->
                page.withArray("/proposals")
                    .addObject()
                    .putPOJO("proposal_id", withdrawn.id())
                    .putPOJO("proposal", withdrawn)));
  }

  @ParameterizedTest
  @MethodSource("listForgeries")
  void listsLikeAnHonestNode(Forgery forgery) {
    firstProxy.editAnswers(forgery.path, forgery.edit);
    JsonNode expected = runQuery(cluster.getUrl(1), forgery.query);
    for (String urls : List.of(joinProxyUrls(), cluster.getUrl(1) + "," + firstProxy.getUrl())) {
      assertEquals(expected, runQuery(urls + "," + cluster.getUrl(2), forgery.query));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAValueThatComesIntoForceBeforeTheSchedulesAreRead(boolean isEarlierRelease) {
    JsonNode expected = runQuery(cluster.getUrl(1), KEYS_QUERY);
    firstProxy.editAnswers(
        SCHEDULES_PATH,
        page -> {
          JsonNode due = page.withArray("/schedules/0/versions").remove(0);
          page.withObject("/schedules/0").set("in_force_version", due.get("version"));
          if (isEarlierRelease) {
            page.withObject("/schedules/0").remove("in_force_version");
          }
        });
    assertEquals(expected, runQuery(firstProxy.getUrl(), KEYS_QUERY));
  }

  @Test
  void readsNoHistoryForACorrectedSchedule() {
    for (int value = 1; value <= 2; value++) {
      runAsMember(
          "propose --type=dispatch_rule --key=corrected --effective=2130-01-01 --value=" + value);
    }
    AtomicInteger historyCount = new AtomicInteger();
    changeAfterEachAnswer("/v1/history", historyCount::incrementAndGet);
    JsonNode result = runQuery(joinProxyUrls(), "keys --prefix=corrected");
    assertEquals(List.of("2"), result.at("/keys/0/scheduled").findValuesAsText("value"));
    assertEquals(0, historyCount.get());
  }

  @Test
  void dropsAVersionInForceThatOnlyOneNodeReports() {
    List<KeySchedule.Key> keys = List.of(new KeySchedule.Key("dispatch_rule", "price-a"));
    KeySchedule schedule = honestClient.getSchedules(keys, TIMEOUT).join().schedules().getFirst();
    assertEquals(1L, schedule.inForceVersion());
    secondProxy.editAnswers(
        SCHEDULES_PATH, page -> page.withObject("/schedules/0").put("in_force_version", 0));
    assertEquals(
        List.of(schedule.withoutInForceVersion()),
        createProxyClient().getSchedules(keys, TIMEOUT).join().schedules());
  }

  @Test
  void ignoresACommitBetweenTheKeysAndTheirSchedules() {
    setValue("joined").join();
    for (int year : List.of(2130, 2133, 2131, 2132)) {
      runAsMember(
          "propose --type=dispatch_rule --key=joined --value=%d --effective=%<d-01-01"
              .formatted(year));
    }
    JsonNode expected = runQuery(cluster.getUrl(1), "keys --prefix=joined");
    assertEquals(
        List.of("2130", "2131", "2132"),
        expected.at("/keys/0/scheduled").findValuesAsText("value"));
    firstProxy.editAnswers(KEYS_PATH, _ -> setValue("joined").join());
    assertEquals(expected, runQuery(firstProxy.getUrl(), "keys --prefix=joined"));
  }

  @Test
  void failsIfOnlyTwoNodesAnswerAndContradictEachOther() {
    firstProxy.editAnswers(KEYS_PATH, page -> page.putArray("keys"));
    // The decisions that could explain the difference are unavailable too.
    firstProxy.refuseHeads();
    secondProxy.refuseHeads();
    CompletableFuture<Boolean> honestAnswer = new CompletableFuture<>();
    secondProxy.editAnswers(KEYS_PATH, _ -> honestAnswer.complete(true));
    firstProxy.runBeforeEachRequest(honestAnswer::join);
    runCommand(joinProxyUrls(), KEYS_QUERY, Duration.ofSeconds(8)).assertExitCode(3);
  }

  @Test
  void comparesPagesWithoutTheHeadOfAThirdNode() {
    firstProxy.editAnswers(KEYS_PATH, page -> page.putArray("keys"));
    AtomicInteger headCount = new AtomicInteger();
    secondProxy.editAnswers("/v1/head", _ -> headCount.incrementAndGet());
    // A slow answer causes a hedged request to the third node, so one call without it suffices.
    TestSupport.waitUntil(
        "a list requests no head from the third node",
        () -> {
          headCount.set(0);
          var _ =
              runQuery(
                  firstProxy.getUrl() + "," + cluster.getUrl(1) + "," + secondProxy.getUrl(),
                  KEYS_QUERY);
          return headCount.get() == 0;
        });
  }

  @Test
  void acceptsASlowAnswerWhileTheOtherNodeIsPaused() {
    firstProxy.setFault(FaultyNode.Fault.STALL);
    Duration timeout = Duration.ofMillis(6_500);
    secondProxy.editAnswers(
        SCHEDULES_PATH, _ -> Uninterruptibles.sleepUninterruptibly(timeout.dividedBy(4)));
    List<KeySchedule.Key> keys = List.of(new KeySchedule.Key("dispatch_rule", "price-a"));
    assertEquals(
        honestClient.getSchedules(keys, TIMEOUT).join(),
        createProxyClient().getSchedules(keys, timeout).join());
  }

  @Test
  void acceptsNoUnconfirmedPageAtTheEndOfATimeout() {
    secondProxy.setFault(FaultyNode.Fault.STALL);
    CirraneClient client = cluster.createClient(firstProxy.getUrl(), secondProxy.getUrl());
    var _ = client.getReceipt(withdrawn.id(), TIMEOUT).join();
    var page = client.listKeys(null, "price", null, 10, Duration.ofSeconds(2));
    assertThrows(CompletionException.class, page::join);
  }

  /** Commits a change after each answer of {@code path}, so that no two answers are equal. */
  private void changeAfterEachAnswer(String path, Runnable change) {
    firstProxy.editAnswers(path, _ -> change.run());
    secondProxy.editAnswers(path, _ -> change.run());
  }

  @Test
  void listsKeysThatChangeBetweenAllAnswers() {
    setValue("busy").join();
    changeAfterEachAnswer(
        KEYS_PATH,
        () ->
            CompletableFuture.allOf(setValue("busy"), setValue("busy" + NEXT_VALUE.get())).join());
    JsonNode row = runQuery(joinProxyUrls(), "keys --prefix=busy").at("/keys/0");
    JsonNode entry =
        runQuery(cluster.getUrl(1), "list --limit=1 --from=" + row.get("ledger_index"))
            .at("/entries/0");
    assertEquals("busy", entry.get("key").asText());
    assertEquals(entry.get("value"), row.get("value"));
  }

  @Test
  void listsKeysWhoseValuesComeIntoForceBetweenAllAnswers() {
    List<KeyList.Version> versions = createDenseSchedule();
    editAfterEachInterval(
        KEYS_PATH,
        nowMs ->
            new KeyList(
                versions.stream()
                    .map(
                        version -> {
                          boolean isDue = requireNonNull(version.effectiveMs()) <= nowMs;
                          return new KeyList.Item(
                              "dispatch_rule",
                              version.value(),
                              isDue ? version : null,
                              isDue ? null : version);
                        })
                    .toList(),
                null));
    assertEquals(
        versions,
        createProxyClient()
            .listKeys(null, "", null, versions.size(), TIMEOUT)
            .join()
            .keys()
            .stream()
            .map(item -> item.latest() == null ? item.inForce() : item.latest())
            .toList());
  }

  @Test
  void listsSchedulesWhoseValuesComeIntoForceBetweenAllAnswers() {
    List<KeyList.Version> versions = createDenseSchedule();
    editAfterEachInterval(
        SCHEDULES_PATH,
        nowMs ->
            new KeySchedule.Page(
                versions.stream()
                    .map(
                        version ->
                            new KeySchedule.Version(
                                version.value(),
                                1,
                                version.ledgerIndex(),
                                requireNonNull(version.effectiveMs())))
                    .map(
                        version ->
                            version.effectiveMs() <= nowMs
                                ? KeySchedule.EMPTY
                                : new KeySchedule(List.of(version), true))
                    .toList()));
    List<KeySchedule.Key> keys =
        versions.stream()
            .map(version -> new KeySchedule.Key("dispatch_rule", version.value()))
            .toList();
    List<KeySchedule> schedules =
        createProxyClient().getSchedules(keys, TIMEOUT).join().schedules();
    assertEquals(KeySchedule.EMPTY, schedules.getFirst());
    assertEquals(versions.getLast().value(), schedules.getLast().versions().getFirst().value());
  }

  /** Returns first versions whose effective times span more than {@code TIMEOUT}. */
  private static List<KeyList.Version> createDenseSchedule() {
    appendEntries(400); // The ledger indexes of the versions must exist.
    long startMs = System.currentTimeMillis();
    return IntStream.range(0, 400)
        .mapToObj(
            index ->
                new KeyList.Version(
                    String.valueOf(1_000 + index),
                    1,
                    index,
                    null,
                    startMs + index * EFFECTIVE_INTERVAL.toMillis()))
        .toList();
  }

  /** Replaces each answer of {@code path} by the page of a time after the next effective time. */
  private void editAfterEachInterval(String path, LongFunction<Object> createPage) {
    Consumer<ObjectNode> edit =
        page -> {
          Uninterruptibles.sleepUninterruptibly(EFFECTIVE_INTERVAL);
          page.setAll(
              Json.MAPPER.<ObjectNode>valueToTree(createPage.apply(System.currentTimeMillis())));
        };
    firstProxy.editAnswers(path, edit);
    secondProxy.editAnswers(path, edit);
  }

  private CirraneClient createProxyClient() {
    return cluster.createClient(firstProxy.getUrl(), secondProxy.getUrl());
  }

  @Test
  void listsNoPartOfAnAtomicProposal(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("pair.csv"),
            "type,key,value\ndispatch_rule,pair-a,1\ndispatch_rule,pair-b,1\n");
    Runnable setPair = () -> runAsMember("propose --atomic --file=" + file);
    setPair.run();
    AtomicInteger answerCount = new AtomicInteger();
    // Each page is split until the client has refused several, so that any early result is wrong.
    Consumer<ObjectNode> splitPage =
        page -> {
          if (answerCount.incrementAndGet() <= 6) {
            setPair.run();
            page.withArray("/keys")
                .set(
                    1,
                    Json.parse(cluster.get(1, KEYS_PATH + "?prefix=pair").body(), JsonNode.class)
                        .at("/keys/1"));
          }
        };
    firstProxy.editAnswers(KEYS_PATH, splitPage);
    secondProxy.editAnswers(KEYS_PATH, splitPage);
    JsonNode result = runQuery(joinProxyUrls(), "keys --prefix=pair");
    assertEquals(List.of("7", "7"), result.findValuesAsText("version"));
  }

  @Test
  void listsNoScheduleThatOmitsARecentVersion() {
    scheduleValue("gap");
    AtomicInteger answerCount = new AtomicInteger();
    Consumer<ObjectNode> omitVersion =
        page -> {
          int versionCount = answerCount.incrementAndGet();
          if (versionCount <= 8) {
            page.withArray("/schedules/0/versions").remove(versionCount - 2);
            scheduleValue("gap");
          }
        };
    firstProxy.editAnswers(SCHEDULES_PATH, omitVersion);
    secondProxy.editAnswers(SCHEDULES_PATH, omitVersion);
    List<KeySchedule.Key> keys = List.of(new KeySchedule.Key("dispatch_rule", "gap"));
    KeySchedule.Page page = createProxyClient().getSchedules(keys, TIMEOUT).join();
    assertEquals(9, page.schedules().getFirst().versions().size());
  }

  @Test
  void listsAScheduleThatChangesBetweenAllAnswers() {
    scheduleValue("plan");
    JsonNode expected = runQuery(cluster.getUrl(1), "keys --prefix=plan").at("/keys/0/scheduled/0");
    changeAfterEachAnswer(SCHEDULES_PATH, () -> scheduleValue("plan"));
    assertEquals(
        expected, runQuery(joinProxyUrls(), "keys --prefix=plan").at("/keys/0/scheduled/0"));
  }

  @Test
  void listsOpenProposalsThatChangeBetweenAllAnswers() {
    SignedProposal lasting = openProposal("open-b");
    SignedProposal[] current = {openProposal("open-b")};
    changeAfterEachAnswer(
        OPEN_PATH,
        () -> {
          runAsMember("withdraw " + current[0].id());
          current[0] = openProposal("open-b");
        });
    assertTrue(
        runQuery(joinProxyUrls(), "list --open --key=open-b")
            .findValuesAsText("proposal_id")
            .contains(lasting.id().toHex()));
  }

  @Test
  void listsOpenProposalsOfAKeyThatIsRotatedDuringTheCall() throws IOException {
    MemberKey newKey = MemberKey.generate("member-3");
    SignedProposal open =
        cluster.createProposal(newKey, "dispatch_rule", "open-c", "1", 86_400_000);
    Supplier<?> rotation =
        Suppliers.memoize(
            () -> {
              String change =
                  Json.MAPPER
                      .valueToTree(
                          Map.of(
                              "action",
                              "update_member",
                              "key",
                              newKey.toPrivateKey().getPublicKey()))
                      .toString();
              honestClient
                  .propose(
                      cluster.createProposal(
                          cluster.getMemberKey(3),
                          "membership_change",
                          "member-3",
                          change,
                          600_000),
                      TIMEOUT)
                  .join();
              TestSupport.waitUntil(
                  "the new key is accepted",
                  () -> cluster.post(1, "/v1/proposals", open).statusCode() == 202);
              waitUntilOpen(open);
              return open;
            });
    firstProxy.editAnswers(
        OPEN_PATH,
        page -> {
          var _ = rotation.get();
          page.putArray("proposals");
        });
    // The honest answers follow the rotation, whichever request arrives first.
    Consumer<ObjectNode> readAfterRotation =
        page -> {
          var _ = rotation.get();
          page.setAll(
              Json.parse(
                  cluster.get(1, OPEN_PATH + "?key=open-c&cursors=true").body(), ObjectNode.class));
        };
    try (FaultyNode thirdProxy = new FaultyNode(cluster)) {
      secondProxy.editAnswers(OPEN_PATH, readAfterRotation);
      thirdProxy.editAnswers(OPEN_PATH, readAfterRotation);
      assertEquals(
          List.of(open.id().toHex()),
          runQuery(joinProxyUrls() + "," + thirdProxy.getUrl(), "list --open --key=open-c")
              .findValuesAsText("proposal_id"));
    }
  }

  @Test
  void failsIfShortPagesKeepAFilteredListFromItsEnd() {
    appendEntries(1_500);
    setValue("last").join();
    secondProxy.replacePages(
        parameters -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
          return "{\"entries\":[],\"next_index\":%d,\"proof\":null}"
              .formatted(Long.parseLong(parameters.get("from")) + 250);
        });
    CommandResult result = runCommand(joinProxyUrls(), "list --key=last", Duration.ofSeconds(10));
    // The honest page stands, and the list is complete, if the other node counts as silent.
    assertEquals(
        Json.parse(result.stdout(), JsonNode.class).findValuesAsText("key").equals(List.of("last"))
            ? 0
            : 3,
        result.exitCode(),
        result.stdout());
  }

  @Test
  void printsTheConfirmedPagesBeforeAnUnavailableOne() {
    firstProxy.editAnswers(
        KEYS_PATH,
        page -> {
          page.put("next_cursor", "dispatch_rule price-c").withArray("/keys").remove(2);
          page.withObject("/keys/0").putNull("latest");
          firstProxy.setFault(FaultyNode.Fault.UNAVAILABLE);
        });
    JsonNode result =
        runCommand(firstProxy.getUrl(), KEYS_QUERY, Duration.ofSeconds(15)).assertExitCode(3);
    assertEquals(List.of("price-a", "price-b"), result.findValuesAsText("key"));
    assertEquals("dispatch_rule price-c", result.get("next_from").asText());
  }
}
