package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Both nodes answer every ping, so neither counts as silent or behind. */
class StandbyMonitorTest {
  private final ScriptedNode first = new ScriptedNode();
  private final ScriptedNode second = new ScriptedNode();
  private final Genesis genesis;
  private final ClientContext context;
  private final List<URI> urls = List.of(first.getUrl(), second.getUrl());
  private long nextNonce;

  StandbyMonitorTest() throws IOException {
    genesis =
        Json.readFile(
            Path.of(System.getProperty("cirrane.root"), "test-vectors", "genesis.json"),
            Genesis.class);
    context = new ClientContext(genesis);
  }

  private void openStreams() {
    second.sendFrame(new StreamFrame.Pong(true, 0));
    first.sendFrame(new StreamFrame.Pong(true, 0));
  }

  @AfterEach
  void closeResources() {
    context.close();
    first.close();
    second.close();
  }

  private SignedProposal createProposal() {
    return ScriptedNode.createProposal(genesis, nextNonce++);
  }

  private static StreamFrame createSubmission(SignedProposal proposal) {
    return new StreamFrame.Submit(0, List.of(proposal));
  }

  @Test
  void aLateAcceptanceMovesTheProposalAndTheNextOneToTheStandby() throws InterruptedException {
    try (CirraneClient client = new CirraneClient(context, urls)) {
      CompletableFuture<Boolean> connected = client.connect();
      openStreams();
      assertTrue(connected.join());
      SignedProposal stalled = createProposal();
      var _ = client.propose(stalled, Duration.ofMinutes(5));
      assertEquals(createSubmission(stalled), first.takeFrame());
      assertEquals(createSubmission(stalled), second.takeFrame());

      SignedProposal next = createProposal();
      var _ = client.propose(next, Duration.ofMinutes(5));
      assertEquals(createSubmission(next), second.takeFrame());
    }
  }

  /** The third node is next in order, and has no ballots of the proposal at hand. */
  @Test
  void aHedgeGoesToTheStandby() throws InterruptedException {
    try (ScriptedNode third = new ScriptedNode();
        CirraneClient client =
            new CirraneClient(context, List.of(first.getUrl(), second.getUrl(), third.getUrl()))) {
      CompletableFuture<Boolean> connected = client.connect();
      openStreams();
      assertTrue(connected.join());
      SignedProposal stalled = createProposal();
      var _ = client.propose(stalled, Duration.ofMinutes(5));
      assertEquals(createSubmission(stalled), second.takeFrame());
      third.sendFrame(new StreamFrame.Pong(true, 0)); // The first hedge connects to it.

      SignedProposal next = createProposal();
      var _ = client.propose(next, Duration.ofMinutes(5));
      assertEquals(createSubmission(next), second.takeFrame());
      second.sendFrame(new StreamFrame.Accepted(List.of(next.id())));
      waitForSubmission(first, next);
      assertFalse(third.hasSubmission(next));
    }
  }

  private static void waitForSubmission(ScriptedNode node, SignedProposal proposal)
      throws InterruptedException {
    while (!(node.takeFrame() instanceof StreamFrame.Submit submit
        && submit.proposals().contains(proposal))) {}
  }

  @Test
  void twoHoldersWorkOnceOneHasDeliveredALaterReceipt() throws InterruptedException {
    OpenCounter openCounter = new OpenCounter();
    StreamPool pool = new StreamPool(context, context.selectEventLoop(), urls, openCounter);
    var _ = pool.connect();
    openStreams();
    openCounter.openPermits.acquire(2);
    long nowNs = System.nanoTime();
    var pending = new PendingProposal(createProposal().id(), 0, nowNs);
    pending.holders.addAll(pool.getConnections());
    assertFalse(pending.isHeldByWorkingPair());
    pending.holders.getFirst().recordReceipt(nowNs + 1);
    assertTrue(pending.isHeldByWorkingPair());
    pending.holders.removeLast();
    assertFalse(pending.isHeldByWorkingPair());
  }

  /** Without a tracker, no other timer can send the proposal. */
  @Test
  void aStandbyIsAskedOnItsReportButPreferredOnlyForItsReceipt() throws InterruptedException {
    EventLoop eventLoop = context.selectEventLoop();
    OpenCounter openCounter = new OpenCounter();
    StreamPool pool = new StreamPool(context, eventLoop, urls, openCounter);
    var monitor = new StandbyMonitor(pool, eventLoop, new ResendBudget(System.nanoTime()));
    var _ = pool.connect();
    openStreams();
    openCounter.openPermits.acquire(2);
    StreamConnection holder = pool.getConnections().getFirst();
    StreamConnection standby = pool.getConnections().getLast();
    var pending = new PendingProposal(createProposal().id(), 0, System.nanoTime());
    pending.holders.add(holder);
    List<Digest> ids = List.of(pending.id);

    eventLoop.execute(() -> monitor.onAccepted(holder, pending, System.nanoTime()));
    eventLoop.execute(pool::flushAll);
    assertEquals(new StreamFrame.Watch(ids), second.takeFrame());

    eventLoop.execute(() -> monitor.onDecided(standby, pending));
    assertEquals(new StreamFrame.Subscribe(0, ids), second.takeFrame());

    eventLoop.execute(() -> monitor.onRemoved(pending));
    eventLoop.execute(pool::flushAll);
    assertEquals(new StreamFrame.Unsubscribe(ids), second.takeFrame());

    // The monitor has no timer left, so this thread may use it.
    long nowNs = System.nanoTime();
    assertEquals(0, monitor.getPreferredIndex(nowNs));
    monitor.onReceipt(standby, pending, nowNs);
    assertEquals(1, monitor.getPreferredIndex(nowNs));
    assertEquals(0, monitor.getPreferredIndex(nowNs + 10_000_000_000L));

    var dropped = new PendingProposal(createProposal().id(), 1, nowNs);
    dropped.holders.addAll(List.of(standby, holder));
    dropped.hedgeCount = 1;
    monitor.onReceipt(holder, dropped, nowNs);
    long laterNs = nowNs + 5_000_000_000L;
    monitor.onReceipt(standby, pending, laterNs);
    assertEquals(0, monitor.getPreferredIndex(laterNs));
  }

  private StreamPool openPool(EventLoop eventLoop) throws InterruptedException {
    OpenCounter openCounter = new OpenCounter();
    StreamPool pool = new StreamPool(context, eventLoop, urls, openCounter);
    var _ = pool.connect();
    openStreams();
    openCounter.openPermits.acquire(2);
    return pool;
  }

  private PendingProposal createPending(StreamPool pool, Duration age, Duration lifetime) {
    var pending = new PendingProposal(createProposal().id(), 0, System.nanoTime() - age.toNanos());
    pending.lifetimeMs = lifetime.toMillis();
    pending.holders.add(pool.getConnections().getFirst());
    pending.standby = pool.getConnections().getLast();
    return pending;
  }

  @Test
  void aStandbyIsAskedLaterForABackloggedReceiptThanForAnExpiry() throws InterruptedException {
    EventLoop eventLoop = context.selectEventLoop();
    StreamPool pool = openPool(eventLoop);
    var monitor = new StandbyMonitor(pool, eventLoop, new ResendBudget(System.nanoTime()));
    var backlogged = createPending(pool, Duration.ofSeconds(30), Duration.ofHours(1));
    var expired = createPending(pool, Duration.ofSeconds(10), Duration.ofSeconds(10));
    eventLoop.execute(
        () -> {
          monitor.onDecided(pool.getConnections().getLast(), backlogged);
          monitor.onDecided(pool.getConnections().getLast(), expired);
        });

    assertEquals(new StreamFrame.Subscribe(0, List.of(expired.id)), second.takeFrame());
    assertEquals(new StreamFrame.Subscribe(0, List.of(backlogged.id)), second.takeFrame());
  }

  @Test
  void aBacklogStaysWithALaggingNodeUntilItIsDown() throws InterruptedException {
    StreamPool pool = openPool(context.selectEventLoop());
    var recent = createPending(pool, Duration.ZERO, Duration.ofHours(1));
    var backlogged = createPending(pool, Duration.ofSeconds(30), Duration.ofHours(1));
    long nowNs = System.nanoTime();
    var budget = new ResendBudget(nowNs);
    pool.getConnections().getFirst().applyPong(new StreamFrame.Pong(true, 1), 100);

    assertEquals(
        ResendBudget.Cause.FAILOVER, ReceiptTracker.findResendCause(recent, budget, nowNs));
    assertEquals(
        ResendBudget.Cause.HEDGE, ReceiptTracker.findResendCause(backlogged, budget, nowNs));
    assertNull(ReceiptTracker.findResendCause(backlogged, budget, nowNs + 600_000_000_000L));
  }

  @Test
  void aBacklogWhoseNodesLagIsHedgedOnlyAfterHalfOfItsLifetime() throws InterruptedException {
    StreamPool pool = openPool(context.selectEventLoop());
    var backlogged = createPending(pool, Duration.ofSeconds(10), Duration.ofSeconds(60));
    long nowNs = System.nanoTime();
    var budget = new ResendBudget(nowNs);
    pool.getConnections().getFirst().recordReceipt(nowNs);
    assertEquals(0, ReceiptTracker.computeHedgeDelayNs(backlogged, budget, nowNs));

    pool.getConnections().forEach(node -> node.applyPong(new StreamFrame.Pong(true, 1), 100));
    assertEquals(30_000_000_000L, ReceiptTracker.computeHedgeDelayNs(backlogged, budget, nowNs));
  }

  private static final class OpenCounter implements StreamPool.Listener {
    final Semaphore openPermits = new Semaphore(0);

    @Override
    public void onOpened() {
      openPermits.release();
    }

    @Override
    public void onReceipt(StreamConnection connection, VerifiedReceipt receipt) {}

    @Override
    public void onRefusal(StreamConnection connection, Digest id, ApiError error) {}

    @Override
    public void onAccepted(StreamConnection connection, Digest id) {}

    @Override
    public void onDecided(StreamConnection connection, Digest id) {}

    @Override
    public void onClosed(StreamConnection connection) {}
  }
}
