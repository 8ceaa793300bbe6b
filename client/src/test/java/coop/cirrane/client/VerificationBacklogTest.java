package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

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

/**
 * The only verifier thread is busy while a bundle of the proposal's holder waits. That bundle turns
 * out to be invalid.
 */
class VerificationBacklogTest {
  /** Beyond the longest delay of a first hedge. */
  private static final Duration BACKLOG_DURATION = Duration.ofSeconds(3);

  private final ScriptedNode first = new ScriptedNode();
  private final ScriptedNode second = new ScriptedNode();
  private final CompletableFuture<Boolean> backlogEnd = new CompletableFuture<>();
  private final ClientContext context;
  private final SignedProposal proposal;

  VerificationBacklogTest() throws IOException, InterruptedException {
    Genesis genesis =
        Json.readFile(
            Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json"),
            Genesis.class);
    context = new ClientContext(genesis);
    context.getVerifierThreads().execute(backlogEnd::join);
    proposal = ScriptedNode.createProposal(genesis, 0);
    CirraneClient client = new CirraneClient(context, List.of(first.getUrl(), second.getUrl()));
    CompletableFuture<Boolean> connected = client.connect();
    first.sendFrame(new StreamFrame.Pong(true, 0));
    assertTrue(connected.join());
    var _ = client.propose(proposal, Duration.ofMinutes(5));
    assertEquals(new StreamFrame.Submit(0, List.of(proposal)), first.takeFrame());
    first.sendFrame(new StreamFrame.Receipts(new byte[1]));
    first.sendFrame(new StreamFrame.Accepted(List.of(proposal.id())));
  }

  @AfterEach
  void closeResources() {
    backlogEnd.complete(true);
    context.close();
    first.close();
    second.close();
  }

  private void assertResendFollowsVerification() throws InterruptedException {
    second.sendFrame(new StreamFrame.Pong(true, 0));
    Thread.sleep(BACKLOG_DURATION);
    assertFalse(second.hasSubmission(proposal));
    backlogEnd.complete(true);
    while (!(second.takeFrame() instanceof StreamFrame.Submit)) {}
  }

  @Test
  void sendsNoHedgeWhileABundleThatCameInTimeIsUnverified() throws InterruptedException {
    assertResendFollowsVerification();
  }

  @Test
  void sendsNoCopyWhileABundleOfAClosedStreamIsUnverified() throws InterruptedException {
    first.sendFrame(new StreamFrame.Ping()); // The client closes a stream that sends this frame.
    assertResendFollowsVerification();
  }
}
