package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.Notification.Event;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.api.NotificationReader;
import coop.cirrane.node.api.QueryRunner;
import coop.cirrane.node.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Notifications and the lists of awaited proposals, on five nodes. Each test has its own key
 * prefix.
 */
class NotificationsTest {
  private static final long HOUR_MS = 3_600_000;

  @TempDir static Path directory;
  private static ApiCluster cluster;
  private static CirraneClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ApiCluster(directory);
    client = cluster.createClient(cluster.getUrl(0));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static SignedProposal createProposal(String type, String key, long lifetimeMs) {
    return cluster.createProposal(cluster.getMemberKey(0), type, key, "1", lifetimeMs);
  }

  /** The key must start with "open". Returns when node-1, which alone votes on it, has a ballot. */
  private static SignedProposal openProposal(String type, String key, long lifetimeMs) {
    SignedProposal proposal = createProposal(type, key, lifetimeMs);
    client.submit(proposal, ApiCluster.TIMEOUT).join();
    TestSupport.waitUntil(
        "node-1 has voted",
        () ->
            cluster
                .get(0, "/v1/proposals/" + proposal.id() + "/tally")
                .body()
                .contains("\"yes_weight\":25"));
    return proposal;
  }

  private static void withdrawProposal(SignedProposal proposal) {
    client
        .submitWithdrawal(
            Withdrawal.sign(
                cluster.getGenesis().ledgerId(),
                proposal.id(),
                cluster.getMemberKey(0).toPrivateKey()),
            ApiCluster.TIMEOUT)
        .join();
    client.awaitOutcome(proposal.id(), ApiCluster.TIMEOUT).join();
  }

  private static NotificationCursor createCursor() {
    return NotificationReader.createCursor(cluster.getNode(0).getApi().getGateway());
  }

  private static Notification.Page readPage(
      int nodeIndex, Notification.Selection selection, NotificationCursor cursor, long nowMs)
      throws InterruptedException {
    CirraneNode node = cluster.getNode(nodeIndex);
    node.getApi().getGateway().awaitBarrier();
    return new NotificationReader(node.getArchive(), node.getApi().getGateway(), selection, cursor)
        .readPage(QueryRunner.DIRECT, nowMs);
  }

  private static List<String> listEvents(List<Notification> notifications) {
    return Lists.transform(
        notifications, item -> Json.toName(item.event()) + " " + item.proposal().proposal().key());
  }

  private static JsonNode runCommand(int nodeIndex, Object... arguments) {
    return CommandResult.runCommand(
            List.of(arguments),
            "--node",
            cluster.getUrl(nodeIndex),
            "--genesis",
            cluster.getGenesisFile(),
            "--timeout=90s")
        .getJson();
  }

  @Test
  void eachEventComesOnceAndInOrderWhereverAReaderResumes() throws InterruptedException {
    var selection =
        new Notification.Selection(
            EnumSet.allOf(Event.class), Set.of(ProposalType.DISPATCH_RULE), "open/a/", HOUR_MS);
    NotificationCursor start =
        readPage(0, selection, createCursor(), System.currentTimeMillis()).nextCursor();
    List<SignedProposal> proposals = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      proposals.add(
          createProposal(
              ProposalType.DISPATCH_RULE,
              "open/a/" + index,
              index % 2 == 0 ? HOUR_MS / 2 : 5 * HOUR_MS));
    }
    proposals.stream()
        .map(proposal -> client.submit(proposal, ApiCluster.TIMEOUT))
        .toList()
        .forEach(CompletableFuture::join);
    TestSupport.waitUntil(
        "all are open",
        () ->
            cluster
                .get(0, "/v1/members/member-0/awaiting?order=deadline&limit=1&key_prefix=open/a/")
                .body()
                .contains("\"total_count\":600"));
    openProposal(ProposalType.TARIFF_PARAMETER, "open/a/other-type", HOUR_MS / 2);
    openProposal(ProposalType.DISPATCH_RULE, "open/other-key", HOUR_MS / 2);
    withdrawProposal(proposals.get(1));

    Random random = new Random(1);
    List<Notification> received = new ArrayList<>();
    NotificationCursor cursor = start;
    for (long offsetMs : List.of(0L, 3 * HOUR_MS, 9 * HOUR_MS / 2)) {
      for (boolean hasMore = true; hasMore; ) {
        Notification.Page page =
            readPage(random.nextInt(5), selection, cursor, System.currentTimeMillis() + offsetMs);
        List<Notification> taken =
            page.notifications().stream().limit(1 + random.nextInt(300)).toList();
        received.addAll(taken);
        assertTrue(received.size() <= 1_200, "an event was repeated");
        cursor = taken.isEmpty() ? page.nextCursor() : taken.getLast().cursor();
        hasMore = page.hasMore() || !taken.isEmpty();
      }
      assertEquals(offsetMs <= 3 * HOUR_MS ? 901 : 1_200, received.size());
    }
    for (SignedProposal proposal : proposals) {
      assertEquals(
          List.of(Event.OPENED, proposal.equals(proposals.get(1)) ? Event.OUTCOME : Event.DEADLINE),
          received.stream()
              .filter(item -> item.proposalId().equals(proposal.id()))
              .map(Notification::event)
              .toList());
    }
  }

  @Test
  void theEventStreamAndWatchResumeAfterACursorAtAnotherNode() {
    NotificationCursor start = createCursor();
    withdrawProposal(openProposal(ProposalType.DISPATCH_RULE, "open/b/1", 48 * HOUR_MS));
    openProposal(ProposalType.DISPATCH_RULE, "open/b/2", HOUR_MS);

    JsonNode rows =
        runCommand(
            1,
            "watch",
            "--open",
            "--deadline-warning=1d",
            "--key-prefix=open/b/",
            "--after=" + start,
            "--count=4");
    assertEquals(
        List.of("opened", "opened", "deadline", "outcome"), rows.findValuesAsText("event"));
    JsonNode rest =
        runCommand(
            2,
            "watch",
            "--open",
            "--deadline-warning=1d",
            "--key-prefix=open/b/",
            "--after=" + rows.get(1).get("cursor").asText(),
            "--count=2");
    assertEquals(List.of("open/b/2", "open/b/1"), rest.findValuesAsText("key"));

    HttpRequest.Builder request =
        cluster
            .startRequest(3, "/v1/events?events=opened,outcome&key_prefix=open/b/")
            .header("Last-Event-ID", rows.get(0).get("cursor").asText());
    try (Stream<String> lines = cluster.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      List<Notification> events =
          lines
              .filter(line -> line.startsWith("data: "))
              .limit(2)
              .map(line -> Json.parse(line.substring(6), Notification.class))
              .toList();
      assertEquals(Set.of("opened open/b/2", "outcome open/b/1"), Set.copyOf(listEvents(events)));
    }
    assertEquals(400, cluster.get(3, "/v1/events?events=opened&member_id=member-0").statusCode());
    assertEquals(400, cluster.get(3, "/v1/events?after=" + start).statusCode());
  }

  @Test
  void listsOnlyWhatAwaitsTheMember() throws IOException {
    openProposal(ProposalType.DISPATCH_RULE, "open/c/1", HOUR_MS);
    SignedProposal voted = openProposal(ProposalType.DISPATCH_RULE, "open/c/2", HOUR_MS);
    openProposal(ProposalType.DISPATCH_RULE, "open/c/3", HOUR_MS);
    SignedProposal charter =
        cluster.createProposal(
            cluster.getMemberKey(0),
            ProposalType.CHARTER_CHANGE,
            "open_bylaw",
            "{\"threshold_percent\":80}",
            HOUR_MS);
    client.submit(charter, ApiCluster.TIMEOUT).join();
    String tokenOption = "--token-file=" + cluster.getNode(2).getConfig().api().operatorTokenFile();
    runCommand(2, "ballots", "vote", tokenOption, "no", voted.id());

    assertEquals(
        List.of(),
        runCommand(0, "list", "--open", "--awaiting=member-1", "--key-prefix=open/c/")
            .findValuesAsText("key"));
    JsonNode first =
        runCommand(0, "list", "--open", "--awaiting=member-2", "--key-prefix=open/c/", "--limit=1");
    JsonNode second =
        runCommand(
            0,
            "list",
            "--open",
            "--awaiting=member-2",
            "--key-prefix=open/c/",
            "--from",
            first.get("next_from"));
    assertEquals(List.of("open/c/1"), first.findValuesAsText("key"));
    assertEquals(List.of("open/c/3"), second.findValuesAsText("key"));
    TestSupport.waitUntil(
        "the charter change is open",
        () -> cluster.get(0, "/v1/proposals/" + charter.id() + "/tally").statusCode() == 200);
    assertEquals(
        List.of("open_bylaw"),
        runCommand(0, "list", "--open", "--awaiting=member-2", "--type=charter_change")
            .findValuesAsText("key"));
    assertEquals(
        List.of("open_bylaw"),
        runCommand(2, "ballots", "list", tokenOption, "--type=charter_change")
            .findValuesAsText("key"));
    assertEquals(400, cluster.get(0, "/v1/members/nobody/awaiting").statusCode());
  }

  private static HttpServer startReceiver(
      List<Notification> received, AtomicInteger status, AtomicInteger requestCount)
      throws IOException {
    return startReceiver(received, _ -> status.get(), requestCount);
  }

  /** {@code selectStatus} gets the size of the request's body. */
  private static HttpServer startReceiver(
      List<Notification> received, IntUnaryOperator selectStatus, AtomicInteger requestCount)
      throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                byte[] bytes = exchange.getRequestBody().readAllBytes();
                int code = selectStatus.applyAsInt(bytes.length);
                JsonNode body = Json.MAPPER.readTree(bytes);
                if (code == 204) {
                  received.addAll(
                      List.of(
                          Json.MAPPER.treeToValue(
                              body.get("notifications"), Notification[].class)));
                }
                exchange.sendResponseHeaders(code, -1);
                requestCount.incrementAndGet();
              }
            });
    server.start();
    return server;
  }

  private static boolean isPosterFailing(int nodeIndex) {
    return cluster
        .get(nodeIndex, "/metrics")
        .body()
        .contains("cirrane_policy_notifications_failing 1");
  }

  @Test
  void aNodeThatStartsWithoutAQuorumPostsAllLaterEventsAndNoStaleDeadline() throws IOException {
    List<Notification> received = new CopyOnWriteArrayList<>();
    HttpServer server = startReceiver(received, new AtomicInteger(204), new AtomicInteger());
    Path policyFile = cluster.getNode(3).getConfig().policy().file();
    String policy = Files.readString(policyFile);
    try {
      IntStream.of(0, 1, 3).forEach(cluster::stopNode);
      Files.writeString(
          policyFile,
          policy
              + "notifications: {url: 'http://localhost:%d/', key_prefix: open/e/, deadline_warning_ms: %d}\n"
                  .formatted(server.getAddress().getPort(), HOUR_MS));
      cluster.launchNodes(3);
      TestSupport.waitUntil("the poster has failed its barrier", () -> isPosterFailing(3));
      cluster.stopNode(3);
      cluster.startNodes(0, 1);
      SignedProposal proposal = openProposal(ProposalType.DISPATCH_RULE, "open/e/1", 2 * HOUR_MS);
      cluster.startNodes(3);
      openProposal(ProposalType.DISPATCH_RULE, "open/e/2", 9 * HOUR_MS);
      TestSupport.waitUntil(
          "the second opening has arrived", () -> listEvents(received).contains("opened open/e/2"));
      assertEquals(List.of("opened open/e/1", "opened open/e/2"), listEvents(received));

      cluster.stopNode(3);
      withdrawProposal(proposal);
      IntStream.of(0, 1, 2, 4).forEach(cluster::stopNode);
      Files.writeString(
          policyFile,
          Files.readString(policyFile).replace(": " + HOUR_MS + "}", ": " + 3 * HOUR_MS + "}"));
      cluster.launchNodes(3);
      TestSupport.waitUntil(
          "the poster has posted the deadline, or has failed its barrier",
          () -> listEvents(received).contains("deadline open/e/1") || isPosterFailing(3));
      cluster.startNodes(0, 1, 2, 4);
      TestSupport.waitUntil(
          "the outcome has arrived", () -> listEvents(received).contains("outcome open/e/1"));
      assertFalse(listEvents(received).contains("deadline open/e/1"));
    } finally {
      Files.writeString(policyFile, policy);
      server.stop(0);
    }
  }

  @Test
  void aRequestHasAtMostOneMebibyteAndIsHalvedAfterARefusal() throws IOException {
    NotificationCursor start = createCursor();
    List<SignedProposal> proposals =
        IntStream.range(0, 70)
            .mapToObj(
                index -> cluster.createProposal("large/" + index, "\"" + "x".repeat(16_000) + "\""))
            .toList();
    proposals.stream()
        .map(proposal -> client.propose(proposal, ApiCluster.TIMEOUT))
        .toList()
        .forEach(CompletableFuture::join);
    List<Notification> received = new CopyOnWriteArrayList<>();
    List<Integer> byteCounts = new CopyOnWriteArrayList<>();
    HttpServer server =
        startReceiver(
            received,
            byteCount -> {
              byteCounts.add(byteCount);
              return byteCount > 700_000 ? 413 : 204;
            },
            new AtomicInteger());
    var config = cluster.getNode(2).getConfig();
    String policy = Files.readString(config.policy().file());
    try {
      cluster.stopNode(2);
      Files.writeString(config.dataDirectory().resolve("notification-cursor"), start.toString());
      Files.writeString(
          config.policy().file(),
          policy
              + "notifications: {url: 'http://localhost:%d/', key_prefix: large/}\n"
                  .formatted(server.getAddress().getPort()));
      cluster.startNodes(2);
      TestSupport.waitUntil("the first request has arrived", () -> !byteCounts.isEmpty());
      assertTrue(byteCounts.getFirst() <= 1 << 20, "byteCounts=" + byteCounts);
      TestSupport.waitUntil(
          "all outcomes have arrived",
          () -> received.stream().filter(item -> item.event() == Event.OUTCOME).count() == 70);
      assertEquals(70, received.stream().filter(item -> item.event() == Event.OPENED).count());
    } finally {
      Files.writeString(config.policy().file(), policy);
      server.stop(0);
    }
  }

  @Test
  void aShorterWarningTimeMovesTheDeadlineEvent() throws InterruptedException {
    LongFunction<Notification.Selection> selectEvents =
        warningMs ->
            new Notification.Selection(Set.of(Event.DEADLINE), Set.of(), "open/f/", warningMs);
    long nowMs = System.currentTimeMillis();
    NotificationCursor cursor =
        readPage(0, selectEvents.apply(7 * 24 * HOUR_MS), createCursor(), nowMs).nextCursor();
    openProposal(ProposalType.DISPATCH_RULE, "open/f/1", 72 * HOUR_MS);

    Notification.Page early = readPage(0, selectEvents.apply(HOUR_MS), cursor, nowMs);
    assertEquals(List.of(), listEvents(early.notifications()));
    Notification.Page due =
        readPage(0, selectEvents.apply(HOUR_MS), early.nextCursor(), nowMs + 72 * HOUR_MS);
    assertEquals(List.of("deadline open/f/1"), listEvents(due.notifications()));
  }

  @Test
  void aMissingOutcomeIndexCausesNoDeadlineEvent() throws InterruptedException {
    var selection =
        new Notification.Selection(Set.of(Event.DEADLINE), Set.of(), "open/g/", HOUR_MS);
    NotificationCursor cursor =
        readPage(0, selection, createCursor(), System.currentTimeMillis()).nextCursor();
    withdrawProposal(openProposal(ProposalType.DISPATCH_RULE, "open/g/1", HOUR_MS / 2));
    openProposal(ProposalType.DISPATCH_RULE, "open/g/2", HOUR_MS / 2);
    CirraneNode node = cluster.getNode(0);
    LedgerArchive backfillingArchive =
        Reflection.newProxy(
            LedgerArchive.class,
            (_, method, arguments) ->
                method.getName().equals("findDecisionIndex")
                    ? OptionalLong.empty()
                    : method.invoke(node.getArchive(), arguments));

    Notification.Page page =
        new NotificationReader(backfillingArchive, node.getApi().getGateway(), selection, cursor)
            .readPage(QueryRunner.DIRECT, System.currentTimeMillis());
    assertEquals(List.of("deadline open/g/2"), listEvents(page.notifications()));
  }

  @Test
  void aWebhookGetsEveryEventDespiteItsFailuresAndARestartOfTheNode() throws IOException {
    List<Notification> received = new CopyOnWriteArrayList<>();
    AtomicInteger status = new AtomicInteger(500);
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server = startReceiver(received, status, requestCount);
    try {
      NodeConfig config = cluster.getNode(4).getConfig();
      Files.writeString(
          config.policy().file(),
          "notifications: {url: 'http://localhost:%d/', events: [opened, outcome], types: [dispatch_rule], key_prefix: open/d/}\n"
              .formatted(server.getAddress().getPort()),
          StandardOpenOption.APPEND);
      TestSupport.waitUntil(
          "the node has a cursor",
          () -> Files.exists(config.dataDirectory().resolve("notification-cursor")));
      SignedProposal first = openProposal(ProposalType.DISPATCH_RULE, "open/d/1", HOUR_MS);
      TestSupport.waitUntil("the failure is reported", () -> isPosterFailing(4));
      TestSupport.waitUntil("a request has failed", () -> requestCount.get() > 0);
      cluster.stopNode(4);
      openProposal(ProposalType.DISPATCH_RULE, "open/d/2", HOUR_MS);
      withdrawProposal(first);
      status.set(204);
      cluster.startNodes(4);
      TestSupport.waitUntil("three events have arrived", () -> received.size() >= 3);
      assertEquals(
          List.of("opened open/d/1", "opened open/d/2", "outcome open/d/1"), listEvents(received));
      assertEquals(Outcome.WITHDRAWN, received.getLast().outcome());
    } finally {
      server.stop(0);
    }
  }
}
