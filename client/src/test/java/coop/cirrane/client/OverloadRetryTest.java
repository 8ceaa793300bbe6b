package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client resends proposals while the queues of its nodes are full. */
class OverloadRetryTest {
  private static final long LIFETIME_MS = 24_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The node refuses everything, and far more new proposals arrive than the budget can retry. */
  @Test
  void retriesAnOldProposalBeforeItFailsAlthoughNewerOnesWait()
      throws IOException, InterruptedException {
    Genesis genesis =
        Json.readFile(
            Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json"),
            Genesis.class);
    try (ScriptedNode node = new ScriptedNode();
        ClientContext context = new ClientContext(genesis);
        CirraneClient client = new CirraneClient(context, List.of(node.getUrl()))) {
      CompletableFuture<Boolean> connected = client.connect();
      node.sendFrame(new StreamFrame.Pong(true, 0));
      assertTrue(connected.join());
      SignedProposal oldest = ScriptedNode.createProposal(genesis, 0, LIFETIME_MS);
      long lateTimeMs = System.currentTimeMillis() + LIFETIME_MS / 4;
      CompletableFuture<?> result = client.propose(oldest, TIMEOUT);
      for (long nonce = 1; ; nonce++) {
        assertFalse(result.isDone(), "the oldest proposal failed without a late retry");
        SignedProposal newest = ScriptedNode.createProposal(genesis, nonce, LIFETIME_MS);
        var _ = client.propose(newest, TIMEOUT);
        List<SignedProposal> submitted;
        do {
          submitted = assertInstanceOf(StreamFrame.Submit.class, node.takeFrame()).proposals();
          if (submitted.contains(oldest) && System.currentTimeMillis() > lateTimeMs) {
            return;
          }
          node.sendFrame(
              new StreamFrame.Refused(
                  Lists.transform(submitted, SignedProposal::id),
                  new ApiError(ErrorCode.OVERLOADED, "the queue is full")));
        } while (!submitted.contains(newest));
      }
    }
  }

  /** Expected: an attempt in the second half of the lifetime, in which the queue can drain. */
  @Test
  @Tag("known-issue")
  void knownIssueAQueueThatIsFullForHalfOfALifetimeRefusesTheProposal() throws Exception {
    Genesis genesis =
        Json.readFile(
            Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json"),
            Genesis.class);
    try (ScriptedNode node = new ScriptedNode();
        ClientContext context = new ClientContext(genesis);
        CirraneClient client = new CirraneClient(context, List.of(node.getUrl()))) {
      CompletableFuture<Boolean> connected = client.connect();
      node.sendFrame(new StreamFrame.Pong(true, 0));
      assertTrue(connected.join());
      SignedProposal proposal = ScriptedNode.createProposal(genesis, 0, 2_000);
      CompletableFuture<?> result = client.propose(proposal, TIMEOUT);
      assertInstanceOf(StreamFrame.Submit.class, node.takeFrame());
      Thread.sleep(1_100); // The client reads its own clock, and a longer pause changes nothing.
      node.sendFrame(
          new StreamFrame.Refused(
              List.of(proposal.id()), new ApiError(ErrorCode.OVERLOADED, "the queue is full")));
      Throwable failure = assertThrows(ExecutionException.class, result::get).getCause();
      assertEquals(
          ErrorCode.OVERLOADED, assertInstanceOf(ApiException.class, failure).getError().code());
    }
  }

  private static PendingProposal createPending(
      long lifetimeMs, long creationTimeNs, int retryCount, boolean isUrgent) {
    var pending = new PendingProposal(Digest.ZERO, 0, creationTimeNs);
    pending.lifetimeMs = lifetimeMs;
    pending.retryCount = retryCount;
    pending.isUrgent = isUrgent;
    return pending;
  }

  @Test
  void urgentProposalsOfOneLifetimeGoFirstAndByAgeUnlessTheyAreAlwaysRefused() {
    List<PendingProposal> expected =
        List.of(
            createPending(10_000, 3, 5, true),
            createPending(10_000, 4, 1, false),
            createPending(60_000, 1, 9, true),
            createPending(60_000, 2, 1, true),
            createPending(60_000, 5, 1, false),
            createPending(60_000, 0, 10, true));
    assertEquals(
        expected, expected.reversed().stream().sorted(ReceiptTracker.RETRY_ORDER).toList());
  }

  /** The lifetime is 40 s. A latency of 0 stands for no receipt. */
  @ParameterizedTest
  @CsvSource({"0, 21, false", "2, 29, true", "2, 31, false", "10, 24, true", "10, 26, false"})
  void retriesPastHalfOfTheLifetimeWhileReceiptsShowThatTheRestSuffices(
      long latencySeconds, long waitSeconds, boolean expected) {
    var budget = new ResendBudget(0);
    if (latencySeconds > 0) {
      budget.recordReceipt(Duration.ofSeconds(latencySeconds).toNanos(), false, true);
    }
    assertEquals(
        expected,
        ReceiptTracker.hasTimeForDecision(
            createPending(40_000, 0, 1, true), budget, Duration.ofSeconds(waitSeconds).toNanos()));
  }

  @Test
  void theBackoffOfAShortLifetimeLeavesSixRetriesInItsFirstHalf() {
    long totalDelayNs = 0;
    for (int retryCount = 0; retryCount < 6; retryCount++) {
      totalDelayNs +=
          ReceiptTracker.computeRetryDelayNs(createPending(10_000, 0, retryCount, false));
    }
    assertTrue(totalDelayNs < 5_000_000_000L, totalDelayNs + " ns");
  }
}
