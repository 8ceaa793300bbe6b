package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first node refuses a valid proposal on its stream. */
class UnconfirmedRefusalTest {
  private final ScriptedNode first = new ScriptedNode();
  private final ScriptedNode second = new ScriptedNode();
  private final ClientContext context;
  private final SignedProposal proposal;
  private final CompletableFuture<?> result;

  UnconfirmedRefusalTest() throws IOException, InterruptedException {
    Genesis genesis =
        Json.readFile(
            Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json"),
            Genesis.class);
    context = new ClientContext(genesis);
    proposal = ScriptedNode.createProposal(genesis, 0);
    CirraneClient client = new CirraneClient(context, List.of(first.getUrl(), second.getUrl()));
    CompletableFuture<Boolean> connected = client.connect();
    first.sendFrame(new StreamFrame.Pong(true, 0));
    connected.join();
    result = client.propose(proposal, Duration.ofSeconds(5));
    refuseProposal(first, ErrorCode.INVALID_VALUE);
  }

  private void refuseProposal(ScriptedNode node, ErrorCode code) throws InterruptedException {
    assertInstanceOf(StreamFrame.Submit.class, node.takeFrame());
    node.sendFrame(new StreamFrame.Refused(List.of(proposal.id()), new ApiError(code, "refused")));
  }

  private void assertUnknownResult() {
    Throwable failure = result.handle((_, cause) -> cause).join();
    assertEquals(
        ErrorCode.UNAVAILABLE, assertInstanceOf(ApiException.class, failure).getError().code());
  }

  @AfterEach
  void closeResources() {
    context.close();
    first.close();
    second.close();
  }

  @Test
  void waitsForTheHandshakeOfTheSecondNode() {
    assertUnknownResult();
  }

  @Test
  void reportsNoRefusalAfterTheSecondNodeClosesWithACopy() throws InterruptedException {
    second.sendFrame(new StreamFrame.Pong(true, 0));
    assertInstanceOf(StreamFrame.Submit.class, second.takeFrame());
    second.close();
    assertUnknownResult();
  }

  @ParameterizedTest
  @CsvSource({
    "false, INVALID_VALUE, INVALID_VALUE",
    "true, INVALID_VALUE, INVALID_VALUE",
    "true, DEADLINE_PASSED, UNAVAILABLE"
  })
  void asksAThirdNodeAfterTwoEqualRefusalsUnlessItIsDown(
      boolean isThirdNodeUp, ErrorCode thirdCode, ErrorCode expectedCode)
      throws InterruptedException {
    try (ScriptedNode faulty = new ScriptedNode();
        ScriptedNode accomplice = new ScriptedNode();
        ScriptedNode honest = new ScriptedNode()) {
      CirraneClient client =
          new CirraneClient(
              context, List.of(faulty.getUrl(), accomplice.getUrl(), honest.getUrl()));
      CompletableFuture<Boolean> connected = client.connect();
      faulty.sendFrame(new StreamFrame.Pong(true, 0));
      connected.join();
      CompletableFuture<?> outcome = client.propose(proposal, Duration.ofMinutes(1));
      refuseProposal(faulty, ErrorCode.INVALID_VALUE);
      accomplice.sendFrame(new StreamFrame.Pong(true, 0));
      refuseProposal(accomplice, ErrorCode.INVALID_VALUE);
      if (isThirdNodeUp) {
        honest.sendFrame(new StreamFrame.Pong(true, 0));
        assertInstanceOf(StreamFrame.Submit.class, honest.takeFrame());
        assertFalse(outcome.isDone());
        honest.sendFrame(
            new StreamFrame.Refused(List.of(proposal.id()), new ApiError(thirdCode, "refused")));
      }
      assertEquals(
          expectedCode,
          assertInstanceOf(ApiException.class, outcome.handle((_, cause) -> cause).join())
              .getError()
              .code());
    }
  }

  @Test
  void asksASecondNodeWhoseStreamClosedWhileTheClientWasIdle() throws InterruptedException {
    try (ScriptedNode faulty = new ScriptedNode();
        ScriptedNode honest = new ScriptedNode()) {
      CirraneClient client = new CirraneClient(context, List.of(faulty.getUrl(), honest.getUrl()));
      CompletableFuture<Boolean> connected = client.connect();
      honest.sendFrame(new StreamFrame.Pong(true, 0));
      honest.closeStream();
      faulty.sendFrame(new StreamFrame.Pong(true, 0));
      connected.join();
      CompletableFuture<?> outcome = client.propose(proposal, Duration.ofMinutes(1));
      refuseProposal(faulty, ErrorCode.DEADLINE_PASSED);

      CompletableFuture.anyOf(
              outcome,
              CompletableFuture.runAsync(
                  () -> honest.sendFrame(new StreamFrame.Pong(true, 0)),
                  task -> Thread.ofVirtual().start(task)))
          .join();
      assertFalse(outcome.isDone());
      assertInstanceOf(StreamFrame.Submit.class, honest.takeFrame());
    }
  }

  @Test
  void reportsNoRefusalIfTheCodesDiffer() throws InterruptedException {
    second.sendFrame(new StreamFrame.Pong(true, 0));
    refuseProposal(second, ErrorCode.DEADLINE_PASSED);
    assertUnknownResult();
  }
}
