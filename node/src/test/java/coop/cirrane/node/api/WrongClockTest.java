package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node with a wrong clock answers about the present. */
class WrongClockTest {
  private static final int WRONG_INDEX = 4;

  private ApiCluster cluster;

  private void commitValue(String key, String value, Instant effectiveTime) {
    MemberSigner signer =
        new MemberSigner(cluster.getGenesis(), "member-0", cluster.getMemberKey(0).toPrivateKey());
    KeyChange change = new KeyChange(ProposalType.DISPATCH_RULE, key, value);
    HttpResponse<String> response =
        cluster.post(
            0,
            "/v1/proposals",
            signer.signProposal(List.of(change), "", effectiveTime, Duration.ofMinutes(10)));
    assertTrue(response.statusCode() < 300, response.body());
    TestSupport.waitUntil(
        key + " has a version " + value,
        () -> query(0, "history", key).body().contains("\"value\":\"" + value + "\""));
  }

  /** Repeats the request while its read barrier fails. */
  private HttpResponse<String> query(int index, String route, String key) {
    String target = "/v1/%s?type=dispatch_rule&%s=%s";
    return repeatUntilCurrent(
        () ->
            cluster.get(
                index, target.formatted(route, route.equals("keys") ? "prefix" : "key", key)));
  }

  private static HttpResponse<String> repeatUntilCurrent(Supplier<HttpResponse<String>> send) {
    var response = new AtomicReference<HttpResponse<String>>();
    TestSupport.waitUntil(
        "a read barrier completes",
        () -> !response.updateAndGet(_ -> send.get()).body().contains("cannot confirm"));
    return response.get();
  }

  private void setWrongClock(Duration offset, String direction) {
    cluster.setClockOffset(WRONG_INDEX, offset);
    TestSupport.waitUntil(
        "the node reports its clock",
        () -> cluster.get(WRONG_INDEX, "/v1/ready").body().contains(direction));
  }

  @Test
  void answersByTheLedgersTimeOrRefuses(@TempDir Path directory) throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      commitValue("past", "1", Instant.now().minus(Duration.ofDays(1)));
      commitValue("past", "2", Instant.now().minusSeconds(60));
      commitValue("future", "3", Instant.now().plus(Duration.ofHours(1)));

      setWrongClock(Duration.ofHours(-2), "ms behind");
      assertTrue(query(WRONG_INDEX, "values", "past").body().startsWith("{\"value\":\"2\""));
      for (String route : List.of("history", "keys")) {
        assertEquals(query(0, route, "past").body(), query(WRONG_INDEX, route, "past").body());
      }

      setWrongClock(Duration.ofHours(2), "ms ahead");
      for (String route : List.of("values", "history", "keys")) {
        assertEquals(503, query(WRONG_INDEX, route, "future").statusCode(), route);
      }
      Object keys = List.of(Map.of("type", ProposalType.DISPATCH_RULE, "key", "future"));
      assertEquals(
          503,
          repeatUntilCurrent(() -> cluster.post(WRONG_INDEX, "/v1/schedules", keys)).statusCode());
    }
  }

  @Test
  void aVersionThatCommitsDuringAReadIsNotJudgedByAWrongClock() {
    long peerTimeMs = 1_800_000_000_000L;
    var present = new PresentTime(peerTimeMs + 7_200_000, peerTimeMs - 1_000, 7_200_000);
    assertEquals(peerTimeMs, present.getTimeMs(null, "type", "key", new KeyValue("1", 1, 0)));
  }

  @Test
  void deadlineEventsFollowTheClocksOfThePeers(@TempDir Path directory) throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      String target = "/v1/notifications?events=deadline&deadline_warning_ms=3600000";
      String cursor =
          Json.parse(cluster.get(0, target).body(), JsonNode.class).get("next_cursor").asText();
      cluster.post(0, "/v1/proposals", cluster.createProposal("open-soon", "1"));
      TestSupport.waitUntil(
          "the event is due",
          () -> cluster.get(0, target + "&after=" + cursor).body().contains("open-soon"));

      setWrongClock(Duration.ofHours(2), "ms ahead");
      String shortTarget =
          "/v1/notifications?events=deadline&deadline_warning_ms=1000&after=" + cursor;
      HttpResponse<String> page = repeatUntilCurrent(() -> cluster.get(WRONG_INDEX, shortTarget));
      assertEquals(200, page.statusCode());
      assertFalse(page.body().contains("open-soon"), page.body());
    }
  }

  @Test
  void theFirstReadAfterAClockStepIsRefused(@TempDir Path directory) throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      commitValue("future", "3", Instant.now().plus(Duration.ofHours(1)));
      cluster.setClockOffset(WRONG_INDEX, Duration.ofHours(2));

      assertEquals(503, query(WRONG_INDEX, "values", "future").statusCode());
      Object proposal = cluster.createProposal("key", "1").proposal();
      assertEquals(
          503,
          repeatUntilCurrent(() -> cluster.post(WRONG_INDEX, "/v1/proposals/dry-run", proposal))
              .statusCode());
    }
  }

  @Test
  void aLedgerTimeThatIsAheadIsReportedAndSelectsNoVersion(@TempDir Path directory)
      throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      commitValue("old", "1", Instant.now().minus(Duration.ofDays(50)));
      commitValue("old", "2", Instant.now().plus(Duration.ofDays(1)));
      commitValue("key", "1", Instant.now().minusSeconds(60));
      assertFalse(cluster.get(0, "/v1/status").body().contains("ledger_lead_ms"));
      IntStream.range(0, 5).forEach(index -> cluster.setClockOffset(index, Duration.ofDays(-40)));
      TestSupport.waitUntil(
          "status names the remedy",
          () -> cluster.get(0, "/v1/status").body().contains("--deadline-from"));
      assertTrue(cluster.get(0, "/v1/status").body().contains("\"ledger_lead_ms\":"));
      for (String route : List.of("values", "history", "keys")) {
        HttpResponse<String> response = query(0, route, "key");
        assertEquals(503, response.statusCode(), route);
        assertTrue(response.body().contains("ahead of the clocks"), response.body());
        assertEquals(200, query(0, route, "old").statusCode(), route);
      }

      setWrongClock(Duration.ofDays(-20), "ms ahead");
      for (String route : List.of("values", "history", "keys")) {
        assertEquals(503, query(WRONG_INDEX, route, "key").statusCode(), route);
      }
    }
  }
}
