package coop.cirrane.node.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The test answers each request itself, so that the order of all events is fixed. */
class WebhookTest {
  @TempDir Path directory;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private HttpServer server;
  private PolicyFixture fixture;

  private record Request(JsonNode body, HttpExchange exchange) {
    int getByteCount() {
      return Integer.parseInt(exchange.getRequestHeaders().getFirst("Content-Length"));
    }

    List<String> listIds() {
      return body.findValuesAsText("proposal_id");
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange ->
                requests.add(
                    new Request(Json.MAPPER.readTree(exchange.getRequestBody()), exchange)));
    server.start();
    Files.writeString(directory.resolve("token"), "secret\n");
    fixture = new PolicyFixture(directory, createPolicy("timeout_ms: 60000"));
    fixture.defaultExpectedVersion = 0;
  }

  @AfterEach
  void stopServer() throws IOException {
    fixture.close();
    server.stop(0);
  }

  private String createPolicy(String fields) {
    return "version: 1\ndefault: webhook\nwebhook: {url: 'http://localhost:%d/', token_file: token, %s}"
        .formatted(server.getAddress().getPort(), fields);
  }

  private Request takeRequest() throws InterruptedException {
    Request request = requests.poll(60, TimeUnit.SECONDS);
    assertNotNull(request, "no request arrived");
    assertEquals("Bearer secret", request.exchange().getRequestHeaders().getFirst("Authorization"));
    return request;
  }

  /** Requires that a poll is the only request in flight. */
  private Request takePoll() throws InterruptedException {
    assertEquals(1, fixture.engine.countWebhookRequests());
    Request poll = takeRequest();
    assertTrue(poll.body().has("wait_ms"));
    return poll;
  }

  /** Returns when the engine has handled the response. */
  private void respond(Request request, int status, Map<String, String> votes) throws IOException {
    respond(request, status, Json.toBytes(Map.of("votes", votes)));
  }

  private void respond(Request request, int status, byte[] body) throws IOException {
    try (HttpExchange exchange = request.exchange()) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body);
    }
    fixture.runNextTask();
  }

  private void answerAll(Request request, String vote) throws IOException {
    respond(request, 200, Maps.toMap(request.listIds(), _ -> vote));
  }

  private static KeyChange change(String key, long expectedVersion) {
    return new KeyChange(PolicyFixture.TYPE, key, "1", expectedVersion);
  }

  @Test
  void sendsFinalProposalsInSeveralRequestsAtOnce() throws Exception {
    List<SignedProposal> notFinal = fixture.createProposals(1);
    fixture.receiveBlock(notFinal);
    List<SignedProposal> proposals = fixture.createProposals(4_500);
    Lists.partition(proposals, 1_500).forEach(fixture::commitPage);
    List<Request> running = List.of(takeRequest(), takeRequest(), takeRequest(), takeRequest());
    assertEquals(
        List.of(500, 500, 1_000, 1_000),
        running.stream().map(request -> request.listIds().size()).sorted().toList());
    assertEquals(0, requests.size());
    for (Request request : running) {
      answerAll(request, "yes");
    }
    answerAll(takeRequest(), "yes");
    answerAll(takeRequest(), "yes");
    assertTrue(proposals.stream().allMatch(proposal -> fixture.getBallot(proposal) == Choice.YES));
    assertEquals(Choice.BLANK, fixture.getBallot(notFinal.getFirst()));
  }

  @ParameterizedTest
  @CsvSource({"500,yes", "302,yes", "200,maybe", "200,webhook", "200,\""})
  void castsNothingOnABadResponseAndRetries(int status, String vote) throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    String body = "{\"votes\": {\"%s\": \"%s\"}}".formatted(proposal.id().toHex(), vote);
    respond(takeRequest(), status, body.getBytes(UTF_8));
    fixture.advanceTime(10_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertTrue(fixture.engine.getStatus().toHealth().webhookDown());
    answerAll(takeRequest(), "no");
    assertEquals(Choice.NO, fixture.getBallot(proposal));
    fixture.advanceTime(500);
    assertEquals(null, fixture.engine.getStatus().webhookError());
    assertFalse(fixture.engine.getStatus().toHealth().webhookDown());
  }

  @Test
  void failureIsForgottenWhenNothingIsLeftToAsk() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    respond(takeRequest(), 500, Map.of());
    fixture.castVote(proposal, Choice.NO);
    fixture.advanceTime(60_000);
    assertTrue(fixture.engine.getStatus().toHealth().webhookDown());
    fixture.advanceTime(31_000);
    assertFalse(fixture.engine.getStatus().toHealth().webhookDown());
  }

  @Test
  void timeoutCoversTheResponseBody() throws Exception {
    fixture.reload(createPolicy("timeout_ms: 1000"));
    fixture.commitProposal();
    HttpExchange exchange = takeRequest().exchange();
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().flush();
    fixture.runNextTask();
    fixture.advanceTime(500);
    assertTrue(
        String.valueOf(fixture.engine.getStatus().webhookError()).contains("within 1000 ms"));
  }

  @Test
  void oneFailureAmongSuccessesDelaysNoOtherProposal() throws Exception {
    fixture.commitProposal();
    Request failing = takeRequest();
    fixture.advanceTime(100);
    fixture.commitProposal();
    answerAll(takeRequest(), "yes");
    respond(failing, 500, Map.of());
    SignedProposal next = fixture.commitProposal();
    assertEquals(List.of(next.id().toHex()), takeRequest().listIds());
  }

  @Test
  void newProposalOvertakesTheBacklogOfAnOutage() throws Exception {
    fixture.commitProposal();
    respond(takeRequest(), 500, Map.of());
    Lists.partition(fixture.createProposals(5_000), 500).forEach(fixture::commitPage);
    fixture.advanceTime(500);
    answerAll(takeRequest(), "yes");
    SignedProposal next = fixture.commitProposal();
    assertEquals(List.of(next.id().toHex()), takeRequest().listIds());
    while (fixture.ballots.size() < 5_001) {
      fixture.advanceTime(100);
      answerAll(takeRequest(), "yes");
    }
  }

  @Test
  void asksAgainAboutAnOmittedProposalWithinFiveSeconds() throws Exception {
    fixture.advanceTime(31_000);
    SignedProposal proposal = fixture.commitProposal();
    respond(takeRequest(), 200, Map.of());
    fixture.advanceTime(5_000);
    answerAll(takeRequest(), "abstain");
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
  }

  @Test
  void answerAfterTheOutcomeIsCast() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    Request request = takeRequest();
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(20_000);
    answerAll(request, "no");
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void decidedProposalIsRepeatedOnlyOnce() throws Exception {
    fixture.advanceTime(4_000);
    fixture.passWithoutThisNode(fixture.commitProposal());
    respond(takeRequest(), 200, Map.of());
    fixture.advanceTime(5_000);
    respond(takeRequest(), 200, Map.of());
    fixture.advanceTime(20_000);
    SignedProposal next = fixture.commitProposal();
    assertEquals(List.of(next.id().toHex()), takeRequest().listIds());
  }

  @Test
  void aPromisedProposalIsRepeatedOnceAMinuteUntilItsDeadline() throws Exception {
    fixture.advanceTime(31_000);
    fixture.passWithoutThisNode(fixture.commitProposal());
    answerAll(takeRequest(), "later");
    Request poll = takePoll();
    fixture.advanceTime(61_000);
    respond(takeRequest(), 200, Map.of());
    fixture.advanceTime(59_000);
    assertEquals(1, fixture.engine.countWebhookRequests());
    fixture.advanceTime(2_000);
    respond(takeRequest(), 200, Map.of());

    fixture.chain.advanceTime(3_600_000);
    fixture.commitEmptyBlock();
    fixture.advanceTime(61_000);
    respond(poll, 200, Map.of());
    assertEquals(0, serveRequests(61_000));
    SignedProposal next = fixture.commitProposal();
    assertEquals(List.of(next.id().toHex()), takeRequest().listIds());
  }

  @Test
  void promisedAnswerArrivesInAPollEvenLongAfterTheOutcome() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    Request poll = takeRequest();
    assertEquals(List.of(), poll.listIds());
    assertEquals(30_000, poll.body().path("wait_ms").asInt());
    respond(poll, 200, Map.of());
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(600_000);
    respond(takeRequest(), 200, Map.of(proposal.id().toHex(), "no", Digest.ZERO.toHex(), "yes"));
    assertEquals(Map.of(proposal.id(), Choice.NO), fixture.ballots);
  }

  /** An aborted poll can take the answer, without any failure of the current one. */
  @Test
  void decidedProposalIsRepeatedWhenItsPromiseLapses() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    assertEquals(List.of(), takeRequest().listIds());
    fixture.passWithoutThisNode(proposal);
    for (String answer : List.of("later", "no")) {
      fixture.advanceTime(61_000);
      assertEquals(2, fixture.engine.countWebhookRequests());
      answerAll(takeRequest(), answer);
    }
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void aPromiseLapsesWhenThePollOfAnEarlierProcessHasEnded() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    assertEquals(List.of(), takeRequest().listIds());
    fixture.advanceTime(45_000);
    assertEquals(2, fixture.engine.countWebhookRequests());
    answerAll(takeRequest(), "no");
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void aPromiseStandsIfTheWebhookOmitsTheRepeatedProposal() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    Request poll = takeRequest();
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(61_000);
    respond(takeRequest(), 200, Map.of());
    respond(poll, 200, Map.of(proposal.id().toHex(), "no"));
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void aDecidedProposalIsRepeatedWhenItsPromiseIsEvicted() throws Exception {
    fixture.advanceTime(31_000);
    List<SignedProposal> proposals = fixture.createProposals(66_000);
    for (List<SignedProposal> batch : Lists.partition(proposals, 1_000)) {
      fixture.commitPage(batch);
      answerAll(takeRequest(), "later");
      if (batch.getFirst().equals(proposals.getFirst())) {
        assertEquals(List.of(), takeRequest().listIds());
      }
      fixture.passWithoutThisNode(batch.getFirst());
    }
    fixture.advanceTime(7_000);

    assertEquals(2, fixture.engine.countWebhookRequests());
    answerAll(takeRequest(), "no");
    assertEquals(Choice.NO, fixture.getBallot(proposals.getFirst()));
  }

  @Test
  void aPromiseOnAnOpenProposalStandsIfTheWebhookOmitsTheRepeatedProposal() throws Exception {
    fixture.advanceTime(31_000);
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    Request poll = takeRequest();
    fixture.advanceTime(61_000);
    respond(takeRequest(), 200, Map.of());
    respond(poll, 200, Map.of(proposal.id().toHex(), "no"));
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void aRetryThatNeedsAnEarlierValueIsSentAfterTheBackfill() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    Request first = takeRequest();
    fixture.hasHistoryGap = true;
    fixture.passWithoutThisNode(proposal);
    respond(first, 500, Map.of());
    serveRequests(12_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    fixture.hasHistoryGap = false;
    serveRequests(12_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void aPromiseStandsIfTheWebhookOmitsTheProposalAfterARestart() throws Exception {
    fixture.reload(createPolicy("timeout_ms: 60000, reads_current_value: false"));
    fixture.defaultExpectedVersion = Proposal.ANY_VERSION;
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    takePoll();
    fixture.passWithoutThisNode(proposal);
    fixture.restart();
    fixture.advanceTime(1_000);
    respond(takeRequest(), 200, Map.of());
    respond(takePoll(), 200, Map.of(proposal.id().toHex(), "no"));
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @CsvSource({"yes, YES", "no, NO"})
  void anAnswerToOneOfSeveralChangesSurvivesARepeat(String firstVote, Choice expected)
      throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("fast", 0), change("slow", 0));
    Request request = takeRequest();
    answerAll(request, "later");
    respond(takePoll(), 200, Map.of(request.listIds().getFirst(), firstVote));
    fixture.advanceTime(100);
    Request poll = takePoll();
    fixture.advanceTime(5_000);
    respond(takeRequest(), 200, Map.of());
    respond(poll, 200, Map.of(request.listIds().getLast(), "yes"));
    assertEquals(expected, fixture.getBallot(proposal));
  }

  /** With {@code later}, the no follows in a poll, together with the other change's yes. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aNoToARepeatOverridesAKeptYes(int changeIndex, boolean answersLater) throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("a", 0), change("b", 0));
    Request request = takeRequest();
    String id = request.listIds().get(changeIndex);
    String otherId = request.listIds().get(1 - changeIndex);
    respond(request, 200, Map.of(id, "yes", otherId, "later"));
    Request poll = takePoll();
    fixture.advanceTime(5_000);
    Request repeated = takeRequest();
    if (answersLater) {
      answerAll(repeated, "later");
    }
    respond(answersLater ? poll : repeated, 200, Map.of(id, "no", otherId, "yes"));
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @CsvSource({"yes, YES", "no, NO"})
  void laterToARepeatRevokesAKeptYes(String lastVote, Choice expected) throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("a", 0), change("b", 0));
    Request request = takeRequest();
    List<String> ids = request.listIds();
    respond(request, 200, Map.of(ids.get(0), "yes", ids.get(1), "later"));
    Request poll = takePoll();
    fixture.advanceTime(5_000);
    respond(takeRequest(), 200, Map.of(ids.get(0), "later"));
    fixture.advanceTime(5_000);
    respond(takeRequest(), 200, Map.of(ids.get(1), "yes"));
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    respond(poll, 200, Map.of(ids.get(0), lastVote));
    assertEquals(expected, fixture.getBallot(proposal));
  }

  /** The lost response can have held {@code later} for the first change. */
  @ParameterizedTest
  @CsvSource({"yes, no, NO", "yes, yes, YES", "no, yes, NO"})
  void aFailedRepeatRevokesOnlyAKeptYes(String firstVote, String lastVote, Choice expected)
      throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("a", 0), change("b", 0));
    Request request = takeRequest();
    List<String> ids = request.listIds();
    respond(request, 200, Map.of(ids.get(0), firstVote, ids.get(1), "later"));
    Request poll = takePoll();
    fixture.advanceTime(5_000);
    respond(takeRequest(), 504, Map.of());
    fixture.advanceTime(1_000);
    respond(takeRequest(), 200, Map.of(ids.get(1), "yes"));
    respond(poll, 200, Map.of(ids.get(0), lastVote));
    assertEquals(expected, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @CsvSource({"yes, YES", "no, NO"})
  void aReloadedPolicyAsksAgainAboutAnAnsweredChange(String vote, Choice expected)
      throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("a", 0), change("b", 0));
    Request request = takeRequest();
    List<String> ids = request.listIds();
    respond(request, 200, Map.of(ids.get(0), vote, ids.get(1), "later"));
    takePoll();
    fixture.reload(createPolicy("timeout_ms: 59000"));
    Request repeated = takeRequest();
    assertEquals(ids, repeated.listIds());
    respond(repeated, 200, Map.of(ids.get(0), vote, ids.get(1), "yes"));
    fixture.runUntil(() -> fixture.getBallot(proposal) != Choice.BLANK);
    assertEquals(expected, fixture.getBallot(proposal));
  }

  /** The lost response can have held {@code later} for the first change. */
  @Test
  void theCloseOfAReusedConnectionDiscardsAKeptYes() throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("a", 0), change("b", 0));
    Request request = takeRequest();
    List<String> ids = request.listIds();
    respond(request, 200, Map.of(ids.get(0), "yes", ids.get(1), "later"));
    takePoll();
    fixture.commitProposal(change("c", 0));
    answerAll(takeRequest(), "yes"); // Leaves an idle connection for the repeat.
    fixture.advanceTime(5_000);
    takeRequest().exchange().close();
    respond(takeRequest(), 200, Map.of(ids.get(1), "yes"));
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
  }

  /** A webhook without a cache would answer {@code later} again, and revoke its other yes. */
  @Test
  void aRevokedYesIsAwaitedWithoutAnEarlyRepeat() throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("a", 0), change("b", 0));
    Request request = takeRequest();
    List<String> ids = request.listIds();
    respond(request, 200, Map.of(ids.get(0), "yes", ids.get(1), "later"));
    Request poll = takePoll();
    fixture.advanceTime(5_000);
    respond(takeRequest(), 200, Map.of(ids.get(0), "later", ids.get(1), "yes"));
    fixture.advanceTime(10_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    SignedProposal next = fixture.commitProposal();
    assertEquals(List.of(next.id().toHex()), takeRequest().listIds());
    respond(poll, 200, Map.of(ids.get(0), "yes"));
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void aKeptYesOnAScheduledValueStaysManual() throws Exception {
    long timeMs = fixture.chain.getTimeMs();
    fixture.approveProposals(
        fixture.network.createProposal(
            List.of(change("a", 0)), "", OptionalLong.of(timeMs + 2_000), timeMs + 60_000));
    fixture.advanceTime(500);
    SignedProposal proposal = fixture.commitProposal(change("a", 1), change("b", 0));
    Request request = takeRequest();
    List<String> ids = request.listIds();
    respond(request, 200, Map.of(ids.get(0), "yes", ids.get(1), "later"));
    takePoll();
    fixture.advanceTime(3_000);
    fixture.commitEmptyBlock();
    fixture.advanceTime(2_000);
    respond(takeRequest(), 200, Map.of(ids.get(1), "yes"));
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertTrue(fixture.listAwaiting().getFirst().path("reason").asText().contains("not in force"));
  }

  @Test
  void aPromisedAnswerIsKeptUntilAReloadedPolicyRepeatsItsProposal() throws Exception {
    List<SignedProposal> proposals = fixture.createProposals(1_001);
    fixture.commitPage(proposals);
    for (Request request : List.of(takeRequest(), takeRequest())) {
      answerAll(request, "later");
    }
    takePoll();
    fixture.reload(createPolicy("timeout_ms: 59000, max_requests_in_flight: 1"));
    Request firstRepeat = takeRequest();
    SignedProposal last = proposals.getLast();
    assertFalse(firstRepeat.listIds().contains(last.id().toHex()));
    respond(firstRepeat, 200, Map.of());
    respond(takePoll(), 200, Map.of(last.id().toHex(), "no"));
    fixture.advanceTime(10);
    for (int count = 0; count < 3 && fixture.getBallot(last) == Choice.BLANK; count++) {
      fixture.advanceTime(500);
      respond(takeRequest(), 200, Map.of());
    }
    assertEquals(Choice.NO, fixture.getBallot(last));
  }

  @Test
  void aPromiseStandsIfItsResponseWasLost() throws Exception {
    fixture.advanceTime(31_000);
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    respond(takeRequest(), 504, Map.of());
    fixture.advanceTime(1_000);
    respond(takeRequest(), 200, Map.of());
    respond(takePoll(), 200, Map.of(proposal.id().toHex(), "no"));
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 500})
  void anAnswerIsCastWhileItsProposalAwaitsAnotherRequest(int status) throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    Request poll = takePoll();
    fixture.advanceTime(61_000);
    Request repeated = takeRequest();
    repeated.exchange().getResponseHeaders().set("Retry-After", "5");
    respond(repeated, status, Map.of());
    respond(poll, 200, Map.of(proposal.id().toHex(), "no"));
    assertEquals(Choice.NO, fixture.getBallot(proposal));
    assertEquals(0, serveRequests(70_000));
  }

  /** The webhook holds the aborted poll for 30 s, and writes the answer to it after 20 s. */
  @Test
  void aProposalIsRepeatedWhileAPollWithALongerTimeoutCanTakeItsAnswer() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    assertEquals(30_000, takePoll().body().path("wait_ms").asInt());
    Files.writeString(fixture.policyFile, createPolicy("timeout_ms: 20000"));
    fixture.restart();
    fixture.runTasks();
    fixture.advanceTime(15_000);
    answerAll(takeRequest(), "later");
    takePoll();
    fixture.advanceTime(20_000);
    assertEquals(2, fixture.engine.countWebhookRequests());
    answerAll(takeRequest(), "no");
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void failedPollRepeatsThePromisedProposals() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    respond(takeRequest(), 500, Map.of());
    fixture.advanceTime(1_000);
    answerAll(takeRequest(), "yes");
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void operatorsVoteStandsAgainstALaterAnswer() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    Request request = takeRequest();
    assertEquals(ManualVoting.Result.ACCEPTED, fixture.castVote(proposal, Choice.NO));
    fixture.ballots.clear();
    answerAll(request, "yes");
    assertEquals(Map.of(), fixture.ballots);
  }

  @Test
  void ignoresTheAnswerToAReplacedPolicy() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    takeRequest();
    fixture.reload(createPolicy("timeout_ms: 59000"));
    answerAll(takeRequest(), "no");
    fixture.runUntil(() -> fixture.getBallot(proposal) != Choice.BLANK);
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @CsvSource({
    "1, '', set, -1, BLANK",
    "1, '', set, 1, YES",
    "1, '', unset, -1, BLANK",
    "1, '', unset, 0, YES",
    "1, false, unset, -1, YES",
    "1, true, set, -1, BLANK",
    "2, '', set, 1, YES",
    "2, '', set, -1, BLANK",
    "2, '', set, 0, BLANK",
    "2, '', unset, -1, BLANK",
    "2, true, unset, 0, YES",
    "2, false, set, -1, YES"
  })
  void yesThatSawTheCurrentValueNeedsItsVersion(
      int version, String readsCurrent, String key, long expectedVersion, Choice expected)
      throws Exception {
    fixture.approveProposals(fixture.createProposal(change("set", -1)));
    fixture.reload(
        createPolicy(
                "timeout_ms: 59000"
                    + (readsCurrent.isEmpty() ? "" : ", reads_current_value: " + readsCurrent))
            .replace("version: 1", "version: " + version));
    SignedProposal proposal = fixture.commitProposal(change(key, expectedVersion));
    Request request = takeRequest();
    JsonNode item = request.body().at("/proposals/0");
    assertEquals(!readsCurrent.equals("false"), item.has("current_value"));
    assertEquals(item.has("current_value") && key.equals("set"), item.has("current_changed_ms"));
    assertEquals(expectedVersion, item.path("expected_version").asLong(-1));
    answerAll(request, "yes");
    assertEquals(expected, fixture.getBallot(proposal));
    if (expected == Choice.BLANK) {
      assertTrue(
          fixture.listAwaiting().getFirst().path("reason").asText().contains("expected_version"));
    }
  }

  @Test
  void aVersion1WebhookDoesNotJudgeALaterVersionOfAnUnsetKey() {
    fixture.commitProposal(change("unset", 1));
    assertEquals(0, fixture.engine.countWebhookRequests());
    assertTrue(
        fixture.listAwaiting().getFirst().path("reason").asText().contains("expected_version"));
  }

  @Test
  void aVersion1WebhookDoesNotApproveUnversionedFirstValues() throws Exception {
    fixture.defaultExpectedVersion = Proposal.ANY_VERSION;
    List<SignedProposal> proposals =
        List.of(fixture.createProposal(0, "100"), fixture.createProposal(0, "1000"));
    fixture.commitPage(proposals);
    Request request = takeRequest();
    assertEquals(List.of("null", "null"), request.body().findValuesAsText("current_value"));
    answerAll(request, "yes");
    assertEquals(
        List.of(Choice.BLANK, Choice.BLANK), Lists.transform(proposals, fixture::getBallot));
    assertEquals(2, fixture.listAwaiting().size());
  }

  @ParameterizedTest
  @CsvSource({"yes, YES", "abstain, ABSTAIN", "no, NO", "manual, BLANK", "later, BLANK"})
  void webhookJudgesEachOfSeveralChanges(String secondVote, Choice expected) throws Exception {
    SignedProposal proposal = fixture.commitProposal(change("a", 0), change("b", 0));
    Request request = takeRequest();
    assertEquals(List.of("a", "b"), request.body().findValuesAsText("key"));
    List<String> ids = request.listIds();
    respond(
        request,
        200,
        Map.of(proposal.id().toHex(), "yes", ids.get(0), "yes", ids.get(1), secondVote));
    assertEquals(expected, fixture.getBallot(proposal));
  }

  @Test
  void yesOnAnUnimplementedRulesVersionIsLeftToTheOperator() throws Exception {
    fixture.reload(createPolicy("reads_current_value: false").replace("version: 1", "version: 2"));
    fixture.commitProposal(PolicyEngineTest.createRulesVersionChange(RulesVersion.LATEST + 1));
    answerAll(takeRequest(), "yes");
    assertEquals(Map.of(), fixture.ballots);
    assertEquals("manual", fixture.listAwaiting().getFirst().path("awaiting").asText());
  }

  @Test
  void requestHoldsTheWeightThatAChangeReplaces() throws Exception {
    fixture.commitProposal(
        new KeyChange(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(1), "45"));
    assertEquals("30", takeRequest().body().at("/proposals/0/current_value").textValue());
  }

  /** Answers yes, or 500 if a value is null, and returns the number of requests. */
  private int serveRequests(long durationMs) throws Exception {
    int requestCount = 0;
    for (long timeMs = 0; timeMs < durationMs; timeMs += 50) {
      fixture.advanceTime(50);
      while (fixture.engine.countWebhookRequests() > 0) {
        Request request = takeRequest();
        requestCount++;
        if (request.body().findValuesAsText("value").contains("null")) {
          respond(request, 500, Map.of());
        } else {
          answerAll(request, "yes");
        }
      }
    }
    return requestCount;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void splitsAFailedRequestUntilTheBadProposalsStandAlone(long seed) throws Exception {
    Random random = new Random(seed);
    List<SignedProposal> proposals = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      proposals.add(fixture.createProposal(random.nextInt(4), index < seed ? "null" : "1"));
    }
    Collections.shuffle(proposals, random);
    fixture.commitPage(proposals);
    assertTrue(serveRequests(5_000) <= 100, "the retry budget is 20 requests a second");
    assertEquals(200 - seed, fixture.ballots.size());

    // The bad proposals are now retried rarely, and neither delay others nor make the node unready.
    serveRequests(30_000);
    assertTrue(serveRequests(32_000) <= 2 * seed);
    assertFalse(fixture.engine.getStatus().toHealth().webhookDown());
    SignedProposal next = fixture.commitProposal();
    serveRequests(50);
    assertEquals(Choice.YES, fixture.getBallot(next));
  }

  @Test
  void badProposalOnAnIdleNodeDelaysNoLaterOne() throws Exception {
    fixture.commitPage(List.of(fixture.createProposal(0, "null")));
    serveRequests(120_000);
    assertFalse(fixture.engine.getStatus().toHealth().webhookDown());
    SignedProposal next = fixture.commitProposal();
    serveRequests(50);
    assertEquals(Choice.YES, fixture.getBallot(next));
  }

  @Test
  void memberWithABadProposalInEveryBlockDelaysNoOtherMember() throws Exception {
    for (int blockCount = 0; blockCount < 100; blockCount++) {
      List<SignedProposal> proposals =
          Stream.of(0, 1, 2, 3)
              .map(member -> fixture.createProposal(member, member == 2 ? "null" : "1"))
              .toList();
      fixture.commitPage(proposals);
      serveRequests(50);
      if (blockCount >= 20) {
        assertEquals(Choice.YES, fixture.getBallot(proposals.getLast()));
      }
    }
    assertEquals(300, fixture.ballots.size());
  }

  @Test
  void proposalsOfAnOutageReturnInFullRequests() throws Exception {
    for (int count = 0; count < 40; count++) {
      fixture.commitProposal();
      fixture.advanceTime(4_000);
      while (fixture.engine.countWebhookRequests() > 0) {
        respond(takeRequest(), 502, Map.of());
      }
    }
    assertTrue(serveRequests(20_000) <= 3);
    assertEquals(40, fixture.ballots.size());
  }

  @Test
  void requestsAreBoundedInBytesAlsoIfValuesNeedEscapes() throws Exception {
    String value = '"' + "\\\\".repeat(8_000) + '"';
    fixture.commitPage(Stream.generate(() -> fixture.createProposal(0, value)).limit(50).toList());
    for (Request request : List.of(takeRequest(), takeRequest())) {
      assertTrue(request.getByteCount() <= 1 << 20, "got " + request.getByteCount());
      answerAll(request, "yes");
    }
    assertEquals(50, fixture.ballots.size());
  }

  @ParameterizedTest
  @CsvSource({"200, 200", "2048, 1"})
  void rationaleIsRepeatedOnlyWhileTheRequestFits(int changeCount, int expectedRationaleCount)
      throws Exception {
    SignedProposal proposal =
        fixture.network.createProposal(
            IntStream.range(0, changeCount).mapToObj(index -> change("k" + index, 0)).toList(),
            "x".repeat(4_096),
            OptionalLong.empty(),
            fixture.chain.getTimeMs() + 60_000);
    fixture.commitPage(List.of(proposal));
    Request request = takeRequest();
    assertEquals(expectedRationaleCount, request.body().findValues("rationale").size());
    assertEquals(changeCount, request.listIds().size());
    answerAll(request, "yes");
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void proposalThatFitsNoRequestIsLeftToTheOperator() {
    String value = '"' + "x".repeat(16_000) + '"';
    KeyChange[] changes = new KeyChange[300];
    for (int index = 0; index < changes.length; index++) {
      changes[index] = change("k" + index, 0);
      fixture.approveProposals(
          fixture.createProposal(new KeyChange(PolicyFixture.TYPE, "k" + index, value)));
    }
    fixture.commitProposal(changes);
    assertEquals(0, fixture.engine.countWebhookRequests());
    assertTrue(fixture.listAwaiting().getFirst().path("reason").asText().contains("would exceed"));
  }

  @Test
  void retryAfterPausesAllRequestsAndSplitsNone() throws Exception {
    fixture.commitPage(fixture.createProposals(2));
    Request request = takeRequest();
    request.exchange().getResponseHeaders().set("Retry-After", "5");
    respond(request, 429, Map.of());
    fixture.commitProposal();
    assertEquals(0, serveRequests(4_900));
    assertEquals(1, serveRequests(200));
    assertEquals(3, fixture.ballots.size());
  }

  @Test
  void pollCountsAsARequestInFlight() throws Exception {
    fixture.reload(createPolicy("timeout_ms: 60000, max_requests_in_flight: 1"));
    fixture.commitProposal();
    answerAll(takeRequest(), "later");
    Request poll = takeRequest();
    SignedProposal next = fixture.commitProposal();
    assertEquals(1, fixture.engine.countWebhookRequests());
    assertEquals(100, poll.body().path("wait_ms").asInt());
    respond(poll, 200, Map.of());
    assertEquals(List.of(next.id().toHex()), takeRequest().listIds());
  }

  @Test
  void afterACatchUpOpenProposalsAreSentBeforeDecidedOnes() throws Exception {
    fixture.clockOffsetMs = 30_000;
    SignedProposal decided = fixture.commitProposal();
    SignedProposal open = fixture.commitProposal();
    fixture.passWithoutThisNode(decided);
    assertEquals(0, fixture.engine.countWebhookRequests());
    fixture.advanceTime(300);
    assertEquals(List.of(open.id().toHex(), decided.id().toHex()), takeRequest().listIds());
  }

  @Test
  void duringACatchUpDecidedProposalsJoinOneRequestPerInterval() throws Exception {
    fixture.clockOffsetMs = 30_000;
    fixture.passWithoutThisNode(fixture.commitProposal());
    fixture.advanceTime(100);
    SignedProposal decided = fixture.commitProposal();
    SignedProposal open = fixture.commitProposal();
    fixture.passWithoutThisNode(decided);
    fixture.advanceTime(200);
    answerAll(takeRequest(), "yes");
    fixture.advanceTime(100);
    assertEquals(List.of(open.id().toHex()), takeRequest().listIds());
    fixture.advanceTime(300);
    assertEquals(List.of(decided.id().toHex()), takeRequest().listIds());
  }

  @Test
  void aNewPageThatWasFinalBeforeTheReplicaAskedIsSentAtOnce() throws Exception {
    for (int count = 1; count <= 2; count++) {
      fixture.chain.openProposals(fixture.createProposals(1).getFirst());
      fixture.askAgain();
      fixture.runTasks();
      assertEquals(count, fixture.engine.countWebhookRequests());
    }
  }

  @Test
  void answerOnItsWayAtAnEpochChangeIsNotRequestedAgain() throws Exception {
    fixture.commitProposal();
    fixture.acceptedPageLimit = 0; // As between two epochs.
    answerAll(takeRequest(), "yes");
    fixture.askAgain();
    assertEquals(0, serveRequests(5_000));
    fixture.acceptedPageLimit = 1;
    assertEquals(0, serveRequests(100));
    assertEquals(List.of(Choice.YES), List.copyOf(fixture.ballots.values()));
  }

  @Test
  void requestHoldsEveryKeyAndValueAsItWasSigned() throws Exception {
    Random random = new Random(1);
    int[] codePoints = "a\"\\/\n\t\0\u007f\u00e9\u2028\u0627\ud83d\ude00".codePoints().toArray();
    List<KeyChange> changes = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(2_000), 0, codePoints.length)
          .forEach(draw -> text.appendCodePoint(codePoints[draw]));
      String value = "[\n\t" + Json.MAPPER.writeValueAsString(text.toString()) + "]";
      changes.add(new KeyChange(PolicyFixture.TYPE, "\u00e9\"\\" + index, value));
    }
    List<SignedProposal> proposals = new ArrayList<>();
    changes.subList(0, 35).forEach(change -> proposals.add(fixture.createProposal(change)));
    proposals.add(fixture.createProposal(changes.subList(35, 40).toArray(KeyChange[]::new)));
    fixture.commitPage(proposals);
    JsonNode body = takeRequest().body();
    assertEquals(Lists.transform(changes, KeyChange::key), body.findValuesAsText("key"));
    assertEquals(Lists.transform(changes, KeyChange::value), body.findValuesAsText("value"));
  }

  @Test
  void badProposalBetweenTwoPollsStopsNoPromisedAnswer() throws Exception {
    SignedProposal promised = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    respond(takeRequest(), 200, Map.of());
    fixture.commitProposal();
    respond(takeRequest(), 500, Map.of());
    fixture.advanceTime(250);
    assertEquals(1, fixture.engine.countWebhookRequests());
    respond(takeRequest(), 200, Map.of(promised.id().toHex(), "no"));
    assertEquals(Choice.NO, fixture.getBallot(promised));
  }

  @Test
  void webhookThatRefusesConnectionsStaysDown() {
    server.stop(0);
    fixture.commitProposal();
    for (int count = 0; count < 30; count++) {
      fixture.runUntil(() -> fixture.engine.countWebhookRequests() == 0);
      fixture.advanceTime(5_000);
    }
    assertTrue(fixture.engine.getStatus().toHealth().webhookDown());
  }

  @Test
  void operatorsLateVoteStandsAgainstAPromisedAnswer() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    Request poll = takeRequest();
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(2 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(ManualVoting.Result.LATE, fixture.castVote(proposal, Choice.NO));
    fixture.ballots.clear();
    respond(poll, 200, Map.of(proposal.id().toHex(), "yes"));
    assertEquals(Map.of(), fixture.ballots);
  }

  @Test
  void wallClockPastTheDeadlineDropsNoProposal() throws Exception {
    fixture.clockOffsetMs = 7_200_000;
    SignedProposal proposal = fixture.commitProposal();
    serveRequests(1_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void refusedConnectionsAreAnOutageWhileTheProposerIsQuarantined() throws Exception {
    fixture.commitPage(List.of(fixture.createProposal(0, "null"), fixture.createProposal(1, "1")));
    serveRequests(5_000);
    server.stop(0);
    for (int count = 0; count < 20; count++) {
      fixture.commitPage(List.of(fixture.createProposal(0, "1")));
      fixture.advanceTime(1_000);
      fixture.runUntil(() -> fixture.engine.countWebhookRequests() == 0);
    }
    assertTrue(fixture.engine.getStatus().toHealth().webhookDown());
  }

  @Test
  void webhookThatFailsEveryRequestStaysDown() throws Exception {
    fixture.commitProposal();
    for (int count = 0; count < 120; count++) {
      while (fixture.engine.countWebhookRequests() > 0) {
        respond(takeRequest(), 502, Map.of());
      }
      fixture.advanceTime(1_000);
    }
    assertTrue(fixture.engine.getStatus().toHealth().webhookDown());
  }

  @ParameterizedTest
  @CsvSource({"true, 12", "false, 120"})
  void errorStatusIsAnOutageWhileTheProposerIsQuarantined(boolean hasNewProposal, int durationS)
      throws Exception {
    fixture.commitPage(List.of(fixture.createProposal(0, "null"), fixture.createProposal(1, "1")));
    serveRequests(20_000);
    assertFalse(fixture.engine.getStatus().toHealth().webhookDown());
    if (hasNewProposal) {
      fixture.commitPage(List.of(fixture.createProposal(0, "1")));
    }
    for (int count = 0; count < 2 * durationS; count++) {
      while (fixture.engine.countWebhookRequests() > 0) {
        respond(takeRequest(), 502, Map.of());
      }
      fixture.advanceTime(500);
    }
    assertTrue(fixture.engine.getStatus().toHealth().webhookDown());
  }

  @Test
  void answeredProbeDoesNotHideThatEveryProposalFails() throws Exception {
    fixture.commitPage(List.of(fixture.createProposal(0, "null")));
    serveRequests(30_000);
    assertTrue(fixture.engine.getStatus().toHealth().webhookDown());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollOnAReusedConnectionThatClosesRepeatsThePromisedProposals(boolean sendsHeaders)
      throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    answerAll(takeRequest(), "later");
    HttpExchange poll = takeRequest().exchange();
    fixture.passWithoutThisNode(proposal);
    if (sendsHeaders) {
      poll.sendResponseHeaders(200, 100);
      poll.getResponseBody().flush();
    }
    poll.close();
    TestSupport.waitUntil(
        "the poll has failed or is repeated", () -> fixture.hasTask() || !requests.isEmpty());
    assertEquals(0, requests.size(), "the poll was repeated, which hides its lost answers");
    fixture.runNextTask();
    fixture.advanceTime(1_000);
    answerAll(takeRequest(), "no");
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  /** Passes {@code count} proposals while the webhook fails, and lets it fail for another 11 s. */
  private List<SignedProposal> passUnansweredProposals(int count) throws Exception {
    fixture.reload(createPolicy("timeout_ms: 60000, reads_current_value: false"));
    fixture.defaultExpectedVersion = Proposal.ANY_VERSION;
    List<SignedProposal> proposals = fixture.createProposals(count);
    fixture.commitPage(proposals);
    fixture.passWithoutThisNode(proposals.getFirst());
    failRequests(11_000);
    return proposals;
  }

  private void failRequests(long durationMs) throws Exception {
    for (long timeMs = 0; timeMs < durationMs; timeMs += 500) {
      fixture.advanceTime(500);
      while (fixture.engine.countWebhookRequests() > 0) {
        respond(takeRequest(), 502, Map.of());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1000, false", "70000, false", "10000, true"})
  void aDecidedProposalIsSentAgainAfterRestarts(long uptimeMs, boolean isHistoryMissing)
      throws Exception {
    long height = fixture.chain.getState().height() + 1;
    SignedProposal proposal = passUnansweredProposals(1).getFirst();
    fixture.commitUntilPagesAreCold();
    if (isHistoryMissing) {
      fixture.missingHeights.add(height);
    }
    fixture.restart();
    failRequests(uptimeMs);
    fixture.restart();
    failRequests(1_000);
    fixture.missingHeights.clear();
    serveRequests(40_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
    assertEquals(0, fixture.engine.countPages());
  }

  @Test
  void aProposalIsNotSentAgainIfTheJournalOrTheChainHoldsAChoice() throws Exception {
    List<SignedProposal> proposals = passUnansweredProposals(3);
    fixture.journaledChoices.put(proposals.get(0).id(), Choice.NO);
    fixture.chain.vote(0, "-n", 0);
    fixture.restart();
    fixture.advanceTime(1_000);
    assertEquals(List.of(proposals.get(2).id().toHex()), takeRequest().listIds());
  }

  @Test
  void aDecidedProposalAwaitsAValidPolicyAcrossARestart() throws Exception {
    fixture.reload("version: 0");
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(11_000);
    fixture.commitEmptyBlock();
    Files.writeString(fixture.policyFile, "version: 2\ndefault: no");
    fixture.restart();
    fixture.advanceTime(1_000);
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void aProposalIsSentAgainIfItsAnswerReachedNoJournal() throws Exception {
    SignedProposal proposal = passUnansweredProposals(1).getFirst();
    fixture.commitEmptyBlock();
    serveRequests(35_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
    fixture.restart();
    serveRequests(5_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksAboutADecidedProposalAfterALongOutage(boolean isPolicyInvalid) throws Exception {
    String policy = createPolicy("timeout_ms: 60000, reads_current_value: false");
    fixture.reload(isPolicyInvalid ? "version: 0" : policy);
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    for (long timeMs = 0; timeMs < 3 * AwaitingIndex.LATE_RETENTION_MS; timeMs += 1_000) {
      while (fixture.engine.countWebhookRequests() > 0) {
        respond(takeRequest(), 502, Map.of());
      }
      fixture.advanceTime(1_000);
    }
    if (isPolicyInvalid) {
      fixture.reload(policy);
    }
    serveRequests(40_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void doesNotShowTheWebhookAProposalsOwnEffect() throws Exception {
    SignedProposal proposal = fixture.commitProposal();
    respond(takeRequest(), 200, Map.of());
    takePoll();
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(5_000);
    Request repeated = takeRequest();
    assertEquals(0, repeated.body().findValue("current_version").asInt());
    answerAll(repeated, "yes");
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @CsvSource({"yes, YES, 2100", "no, NO, 66000"})
  void everyLateAnswerIsCastAlthoughTheReplicaRefusesThemAtFirst(
      String vote, Choice expected, int proposalCount) throws Exception {
    fixture.reload(createPolicy("timeout_ms: 60000, reads_current_value: false"));
    fixture.acceptedPageLimit = 0;
    List<SignedProposal> proposals = fixture.createProposals(proposalCount);
    for (List<SignedProposal> page : Lists.partition(proposals, 1_000)) {
      fixture.commitPage(page);
      Request request = takeRequest();
      fixture.passWithoutThisNode(page.getFirst());
      answerAll(request, vote);
    }
    fixture.advanceTime(3 * AwaitingIndex.LATE_RETENTION_MS);
    fixture.acceptedPageLimit = 1;
    fixture.advanceTime(1_000);
    fixture.acceptedPageLimit = Integer.MAX_VALUE;
    assertEquals(0, serveRequests(1_000));
    assertEquals(proposalCount, Collections.frequency(fixture.ballots.values(), expected));
    assertEquals(0, fixture.engine.countPages());
  }

  @Test
  void anOutageBeyondTheMemoryLimitLosesNoLateBallot() throws Exception {
    fixture.reload(createPolicy("timeout_ms: 60000, reads_current_value: false"));
    fixture.commitProposal();
    Request refused = takeRequest();
    int pageSize = 4_000;
    int retainedPageCount = AwaitingIndex.MAX_RETAINED_LOAD / pageSize;
    refused.exchange().getResponseHeaders().set("Retry-After", "60");
    respond(refused, 503, Map.of());
    for (int count = 0; count < retainedPageCount + 3; count++) {
      List<SignedProposal> page = fixture.createProposals(pageSize);
      fixture.commitPage(page);
      fixture.passWithoutThisNode(page.getFirst());
    }
    failRequests(AwaitingIndex.LATE_RETENTION_MS + 1_000);
    assertEquals(1 + retainedPageCount, fixture.engine.countPages());
    failRequests(AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(0, fixture.journalReadCount);

    serveRequests(90_000);
    assertEquals(1 + (retainedPageCount + 3) * pageSize, fixture.ballots.size());
    assertEquals(0, fixture.engine.countPages());
  }
}
