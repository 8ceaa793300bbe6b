package coop.cirrane.node.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookTest {
  @TempDir Path directory;
  private final List<List<String>> requestedIds = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private PolicyFixture fixture;
  private volatile int status = 200;
  private volatile String vote = "yes";
  private volatile CountDownLatch bodyGate = new CountDownLatch(0);

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::answerRequest);
    server.start();
    Files.writeString(directory.resolve("token"), "secret\n");
    fixture = new PolicyFixture(directory, createPolicy(60_000));
  }

  @AfterEach
  void stopServer() {
    bodyGate.countDown();
    fixture.close();
    server.stop(0);
  }

  private String createPolicy(int timeoutMs) {
    return "version: 1\ndefault: webhook\nwebhook: {url: 'http://localhost:%d/', token_file: token, timeout_ms: %d}"
        .formatted(server.getAddress().getPort(), timeoutMs);
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    JsonNode request = Json.MAPPER.readTree(exchange.getRequestBody());
    List<String> ids = request.findValuesAsText("proposal_id");
    String answer = vote;
    requestedIds.add(ids);
    String body =
        ids.stream()
            .filter(_ -> !answer.isEmpty())
            .map(id -> "\"" + id + "\": \"" + answer + "\"")
            .collect(Collectors.joining(",", "{\"votes\": {", "}}"));
    boolean isAuthorized =
        "Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization"));
    exchange.sendResponseHeaders(isAuthorized ? status : 401, 0);
    exchange.getResponseBody().flush();
    Uninterruptibles.awaitUninterruptibly(bodyGate);
    try (exchange) {
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @Test
  void sendsFinalProposalsInBatches() {
    SignedProposal notFinal = fixture.receiveProposal();
    List<SignedProposal> proposals = Stream.generate(fixture::commitProposal).limit(1_500).toList();
    fixture.poll();
    fixture.runUntil(
        () -> proposals.stream().allMatch(proposal -> fixture.ballots.get(proposal) == Choice.YES));
    assertEquals(List.of(1_000, 500), requestedIds.stream().map(List::size).toList());
    assertEquals(Choice.BLANK, fixture.ballots.get(notFinal));
  }

  @ParameterizedTest
  @CsvSource({"500,yes", "302,yes", "200,maybe", "200,webhook", "200,\""})
  void castsNothingOnABadResponseAndRetries(int badStatus, String badVote) {
    status = badStatus;
    vote = badVote;
    SignedProposal proposal = fixture.commitProposal();
    fixture.engine.start();
    fixture.runUntil(() -> fixture.engine.findWebhookError().isPresent());
    assertEquals(Choice.BLANK, fixture.ballots.get(proposal));
    status = 200;
    vote = "no";
    fixture.runUntil(() -> fixture.ballots.get(proposal) != Choice.BLANK);
    assertEquals(Choice.NO, fixture.ballots.get(proposal));
    assertTrue(fixture.engine.findWebhookError().isEmpty());
  }

  @Test
  void timeoutCoversTheResponseBody() throws IOException {
    fixture.reload(createPolicy(200));
    bodyGate = new CountDownLatch(1);
    fixture.commitProposal();
    fixture.poll();
    fixture.runUntil(() -> fixture.engine.findWebhookError().isPresent());
    assertTrue(fixture.engine.findWebhookError().orElseThrow().contains("within 200 ms"));
  }

  @Test
  void asksAgainAboutAnOmittedProposal() {
    vote = "";
    SignedProposal proposal = fixture.commitProposal();
    fixture.engine.start();
    fixture.runUntil(() -> !requestedIds.isEmpty());
    vote = "abstain";
    fixture.runUntil(
        () -> {
          fixture.engine.sweep();
          return fixture.ballots.get(proposal) != Choice.BLANK;
        });
    assertEquals(Choice.ABSTAIN, fixture.ballots.get(proposal));
  }

  @Test
  void ignoresTheAnswerToAReplacedPolicy() throws IOException {
    bodyGate = new CountDownLatch(1);
    SignedProposal proposal = fixture.commitProposal();
    fixture.engine.start();
    fixture.runUntil(() -> !requestedIds.isEmpty());
    vote = "no";
    Files.writeString(fixture.policyFile, "broken");
    fixture.runUntil(() -> fixture.engine.findPolicyError().isPresent());
    bodyGate.countDown();
    Files.writeString(fixture.policyFile, createPolicy(60_000));
    fixture.runUntil(() -> fixture.ballots.get(proposal) != Choice.BLANK);
    assertEquals(Choice.NO, fixture.ballots.get(proposal));
  }
}
