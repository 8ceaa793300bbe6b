package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.mirror.TestMirror;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.AwaitingList;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts a cut-off mirror, a replaying node and a node with short pages before each read command. */
class StaleSourcesTest {
  /** {@code currentText} is printed only if the answer reflects what followed the old head. */
  private record Read(String command, String currentText) {}

  private static final ImmutableList<Read> READS =
      ImmutableList.of(
          new Read("head", "\"ledger_size\":4"),
          new Read("value --type=dispatch_rule --key=price", "\"value\":\"2\""),
          new Read("keys --type=dispatch_rule", "\"value\":\"2\""),
          new Read("history --type=dispatch_rule --key=price", "\"value\":\"2\""),
          new Read("list", "weight_change"),
          new Read("list --newest-first", "weight_change"),
          new Read("list --type=weight_change", "node-4"),
          new Read("list --open", "open-late"),
          new Read("list --open --awaiting=member-2", "open-late"),
          new Read("tally OPEN_ID", "\"total_weight\":101"),
          new Read("weights current", "\"total_weight\":101"),
          new Read("evidence list", "\"proved\""),
          new Read("report --from=2020-01-01 --to=2100-01-01", "\"decision_count\":3"),
          new Read("export --since=2020-01-01 --format=csv --output=FILE", "\"entry_count\":4"),
          new Read("export --format=csv --output=FILE", "\"ledger_size\":4"),
          new Read("audit", "\"ledger_size\":4"));

  private static final Resources RESOURCES = new Resources();

  @TempDir static Path directory;
  private static ApiCluster cluster;
  private static CirraneClient client;
  private static TestMirror cutOffMirror;
  private static FaultyNode replayingNode;
  private static SignedProposal early;
  private static SignedProposal open;
  private static NotificationCursor oldCursor;
  private static long oldHeadTimeMs;
  private static Instant periodEnd;

  @BeforeAll
  static void advanceLedgerPastOldHead() throws IOException {
    cluster = RESOURCES.add(new ApiCluster(directory));
    client = cluster.createClient(cluster.getUrl(1));
    early = cluster.createProposal("price", "1");
    client.propose(early, ApiCluster.TIMEOUT).join();
    open = openProposal("open-early");
    oldCursor = client.createPendingReads().getCursor(ApiCluster.TIMEOUT).join();
    try (FaultyNode source = new FaultyNode(cluster)) {
      cutOffMirror =
          RESOURCES.add(
              new TestMirror(cluster.getGenesis(), directory.resolve("mirror"), source.getUrl()));
      TestSupport.waitUntil(
          "the mirror is ready", () -> cutOffMirror.get("/v1/ready").statusCode() == 200);
    }
    replayingNode = RESOURCES.add(new FaultyNode(cluster));
    for (String target :
        List.of(
            "/v1/proofs/value?type=dispatch_rule&key=price",
            "/v1/proofs/keys?type=dispatch_rule",
            "/v1/proofs/history?type=dispatch_rule&key=price",
            "/v1/epochs/current",
            "/v1/head")) {
      byte[] body = cluster.get(0, target).body().getBytes(StandardCharsets.UTF_8);
      replayingNode.replaceBodies(URI.create(target).getPath(), _ -> body);
    }
    String oldPage = cluster.get(0, "/v1/entries").body();
    replayingNode.replacePages(_ -> oldPage);
    oldHeadTimeMs = System.currentTimeMillis();

    client.propose(cluster.createProposal("price", "2"), ApiCluster.TIMEOUT).join();
    client
        .propose(
            cluster.createProposal(
                cluster.getMemberKey(0), ProposalType.WEIGHT_CHANGE, "node-4", "11", 600_000),
            ApiCluster.TIMEOUT)
        .join();
    openProposal("open-late");
    periodEnd = Instant.ofEpochMilli(System.currentTimeMillis() + 1);
    TestSupport.waitUntil(
        "the old head is 2 s old", () -> System.currentTimeMillis() > oldHeadTimeMs + 2_000);
  }

  @AfterAll
  static void stopCluster() {
    RESOURCES.close();
  }

  private static SignedProposal openProposal(String key) {
    SignedProposal proposal = cluster.createProposal(key, "1");
    client.submit(proposal, ApiCluster.TIMEOUT).join();
    TestSupport.waitUntil(
        "the proposal is open",
        () -> cluster.get(0, "/v1/proposals/" + proposal.id() + "/tally").statusCode() == 200);
    return proposal;
  }

  private static CommandResult runCommand(String command, Object urls) {
    return CommandResult.runCommand(
        Splitter.on(' ')
            .splitToStream(command)
            .map(
                word ->
                    word.replace("OPEN_ID", open.id().toHex())
                        .replace(
                            "FILE", directory.resolve(UUID.randomUUID().toString()).toString()))
            .toList(),
        "--node=" + urls,
        "--genesis=" + cluster.getGenesisFile());
  }

  /** Runs the commands at once, since one that refuses its source waits for its timeout. */
  private static void checkReads(
      List<Read> reads, String options, List<?> urlLists, BiConsumer<Read, CommandResult> check) {
    List<Executable> checks = new ArrayList<>();
    for (Object urls : urlLists) {
      for (Read read : reads) {
        CompletableFuture<CommandResult> result =
            CompletableFuture.supplyAsync(
                () -> runCommand(read.command + " " + options, urls),
                task -> Thread.ofVirtual().start(task));
        checks.add(
            () -> assertAll(read.command + " at " + urls, () -> check.accept(read, result.join())));
      }
    }
    assertAll(checks);
  }

  private static List<URI> listStaleUrls() {
    return List.of(cutOffMirror.getUrl(), replayingNode.getUrl());
  }

  private static void assertCurrent(Read read, CommandResult result) {
    JsonNode json = result.getJson();
    assertTrue(json.toString().contains(read.currentText), json.toString());
    assertTrue(json.has("head_time") && json.has("head_age_ms"), json.toString());
  }

  @Test
  void noCommandAnswersFromAnOldHead() {
    checkReads(
        ImmutableList.<Read>builder()
            .addAll(READS)
            .add(new Read("watch --from=1 --duration=1s", ""))
            .build(),
        "--max-age=2s --timeout=4s",
        listStaleUrls(),
        (_, result) -> assertEquals(3, result.exitCode(), result.stdout() + result.stderr()));
  }

  @Test
  void anUnsignedEmptyLedgerIsNoAnswer() throws IOException {
    try (FaultyNode node = new FaultyNode(cluster)) {
      node.replaceBodies("/v1/head", _ -> Json.toBytes(HeadResponse.EMPTY));
      node.replacePages(_ -> "{\"entries\":[],\"next_index\":null,\"proof\":null}");
      checkReads(
          READS.stream().filter(read -> !read.command.matches("(value|keys|history) .*")).toList(),
          "--timeout=2s",
          List.of(node.getUrl()),
          (_, result) -> result.assertExitCode(3));
    }
  }

  @Test
  void eachCommandTakesTheCurrentAnswerBehindAFaultySource() throws IOException {
    try (FaultyNode shortNode = new FaultyNode(cluster)) {
      shortNode.replacePages(
          parameters ->
              "{\"entries\":[],\"next_index\":%d,\"proof\":null}"
                  .formatted(Long.parseLong(parameters.getOrDefault("from", "0")) + 1));
      checkReads(
          READS,
          "--timeout=90s",
          Stream.concat(listStaleUrls().stream(), Stream.of(shortNode.getUrl()))
              .map(url -> url + "," + cluster.getUrl(1))
              .toList(),
          StaleSourcesTest::assertCurrent);
    }
  }

  @Test
  void aPeriodIsCompleteOnlyUnderAHeadAfterItsEnd() {
    List<Read> reads =
        List.of(
            new Read("report --from=2020-01-01 --to=" + periodEnd, "\"decision_count\":3"),
            new Read(
                "history --type=dispatch_rule --key=price --until=" + periodEnd, "\"value\":\"2\""),
            new Read("list --until=" + periodEnd, "weight_change"),
            new Read(
                "export --format=csv --output=FILE --until=" + periodEnd, "\"entry_count\":4"));
    checkReads(
        reads,
        "--max-age=1h --timeout=4s",
        listStaleUrls(),
        (_, result) -> result.assertExitCode(3));
    checkReads(
        reads,
        "--timeout=90s",
        List.of(cluster.getUrl(1)),
        (read, result) -> {
          assertCurrent(read, result);
          assertTrue(result.getJson().get("period_complete").booleanValue());
        });
    JsonNode report =
        runCommand("report --from=2020-01-01 --to=2100-01-01 --timeout=90s", cluster.getUrl(1))
            .getJson();
    assertFalse(report.get("period_complete").booleanValue());
  }

  @Test
  void mirrorsDoNotRefuseASubmissionThatANodeMayHold() throws IOException {
    try (FaultyNode pausedNode = new FaultyNode(cluster)) {
      pausedNode.setFault(FaultyNode.Fault.STALL);
      URI mirrorUrl = cutOffMirror.getUrl();
      Throwable failure =
          cluster
              .createClient(pausedNode.getUrl(), mirrorUrl, mirrorUrl.resolve("/"))
              .submit(early, Duration.ofSeconds(3))
              .handle((_, cause) -> cause)
              .join();
      assertEquals(
          ErrorCode.UNAVAILABLE, assertInstanceOf(ApiException.class, failure).getError().code());
    }
  }

  @Test
  void aProposalThatHasNotOpenedIsUnknown() {
    CommandResult result =
        runCommand(
            "tally --timeout=90s " + cluster.createProposal("held", "1").id(), cluster.getUrl(1));
    assertTrue(result.assertExitCode(3).get("error").asText().contains("until its deadline"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void shortOrFalsePagesHideNoAwaitingProposal(int limit) throws IOException {
    try (FaultyNode node = new FaultyNode(cluster)) {
      node.replaceBodies(
          "/v1/members/member-2/awaiting",
          parameters -> {
            long number = Long.parseLong(parameters.getOrDefault("from", "0"));
            return Json.toBytes(
                new AwaitingList(
                    List.of(new AwaitingList.Item(early.id(), early, number, 1)),
                    number + 1,
                    null,
                    1_000_000));
          });
      JsonNode list =
          runCommand(
                  "list --open --awaiting=member-2 --timeout=90s --limit=" + limit,
                  cluster.getUrl(1) + "," + node.getUrl())
              .getJson();
      assertEquals(
          limit == 1 ? List.of("price", "open-early") : List.of("open-early", "open-late"),
          list.findValuesAsText("key"));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false"})
  void watchLeavesANodeWhoseEventsNeverArrive(boolean advancesCursor, boolean hasMore)
      throws IOException {
    try (FaultyNode node = new FaultyNode(cluster)) {
      node.replaceBodies(
          "/v1/notifications",
          parameters -> {
            NotificationCursor after =
                NotificationCursor.parse(parameters.getOrDefault("after", ""));
            return Json.toBytes(
                new Notification.Page(
                    List.of(),
                    after.withNextDeadline(after.nextDeadlineMs() + (advancesCursor ? 1 : 0)),
                    hasMore));
          });
      assertWatchIsComplete(node.getUrl());
    }
  }

  @Test
  void aCutOffMirrorSendsNoDeadlineEvent() {
    TestSupport.waitUntil(
        "the mirror is not ready", () -> cutOffMirror.get("/v1/ready").statusCode() == 503);
    String target = "/v1/notifications?events=deadline&after=" + oldCursor;
    assertTrue(cluster.get(1, target).body().contains("open-early"));
    assertEquals(503, cutOffMirror.get(target).statusCode());
  }

  @Test
  void aCutOffMirrorAnswersAReadOfThePresentOnlyWithinTheRequestsMaximumAge() throws Exception {
    TestSupport.waitUntil(
        "the mirror is not ready", () -> cutOffMirror.get("/v1/ready").statusCode() == 503);
    assertTrue(cluster.get(1, "/v1/entries").body().contains("weight_change"));
    String absentReceipt = "/v1/proposals/" + "0".repeat(64) + "/receipt";
    for (String target : List.of("/v1/entries", "/v1/epochs/current", absentReceipt)) {
      assertEquals(503, cutOffMirror.get(target).statusCode(), target);
    }
    assertEquals(200, cutOffMirror.get("/v1/proposals/" + early.id() + "/receipt").statusCode());
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (long maxAgeMs : List.of(1L, 3_600_000L)) {
        HttpRequest request =
            HttpRequest.newBuilder(cutOffMirror.getUrl().resolve("/v1/entries"))
                .header(ApiLimits.MAX_AGE_HEADER, Long.toString(maxAgeMs))
                .build();
        assertEquals(
            maxAgeMs == 1 ? 503 : 200,
            http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode());
      }
    }
  }

  @Test
  void watchLeavesACutOffMirror() {
    assertWatchIsComplete(cutOffMirror.getUrl());
  }

  private static void assertWatchIsComplete(URI firstUrl) {
    JsonNode rows =
        runCommand(
                "watch --open --count=5 --duration=90s --timeout=20s --after=" + oldCursor,
                firstUrl + "," + cluster.getUrl(1))
            .getJson();
    assertEquals(
        List.of("opened", "opened", "opened", "outcome", "outcome"),
        rows.findValuesAsText("event"));
  }

  @Test
  void aNodeThatProvesOneScheduleAtATimeIsLeft() throws IOException {
    try (FaultyNode node = new FaultyNode(cluster)) {
      node.editAnswers(
          "/v1/proofs/schedules",
          answer -> {
            ArrayNode proofs = answer.withArrayProperty("proofs");
            answer.putArray("proofs").add(proofs.get(0));
          });
      List<KeySchedule.Key> keys =
          IntStream.range(0, 3)
              .mapToObj(index -> new KeySchedule.Key(ProposalType.DISPATCH_RULE, "key-" + index))
              .toList();
      CirraneClient reader = cluster.createClient(node.getUrl(), cluster.getUrl(1));
      // The honest node gives the first answer only if it overtakes a slow proxy.
      List<KeySchedule> first = reader.getSchedules(keys, ApiCluster.TIMEOUT).join().schedules();
      assertTrue(first.size() == 1 || first.size() == 3, first.toString());
      assertEquals(Set.of(KeySchedule.EMPTY), Set.copyOf(first));
      assertEquals(3, reader.getSchedules(keys, ApiCluster.TIMEOUT).join().schedules().size());
    }
  }

  @Test
  void aSnapshotThatTheTransitionsDoNotGiveIsRefused() throws IOException {
    try (FaultyNode node = new FaultyNode(cluster)) {
      AtomicInteger requestCount = new AtomicInteger();
      node.editAnswers(
          "/v1/epochs/1",
          answer -> {
            if (requestCount.getAndIncrement() == 0) {
              answer.withObject("/snapshot/nodes/0").put("weight", 31);
            }
          });
      Epoch epoch = cluster.createClient(node.getUrl()).getEpoch(1, ApiCluster.TIMEOUT).join();
      assertEquals(101, epoch.snapshot().totalWeight());
      assertEquals(2, requestCount.get());
    }
  }
}
