package coop.cirrane.node.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.runtime.ReplicaThread;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InboundLimitsTest {
  private static final int FRAME_BYTES = 1 << 20;
  private static final int FRAME_COUNT = (int) (PeerTransport.MAX_BUFFERED_BYTES / FRAME_BYTES);

  private static final int RESERVED_BYTES = PeerTransport.RESERVED_BYTES_PER_PEER;

  /** A burst of 64 KiB, and one of the largest proposals. */
  private static final int LARGE_SUBMISSION_BYTES = 193 << 10;

  /** What InboundScheduler adds to each payload's length. */
  private static final int FRAME_OVERHEAD_BYTES = 48;

  private final AtomicInteger deliveredCount = new AtomicInteger();
  private final AtomicLong timeNs = new AtomicLong();
  private Duration deliveryTime = Duration.ZERO;

  private static List<Connection> openConnections(
      TransportFixture fixture, int count, List<Connection> closedConnections) throws IOException {
    TransportFixture.Endpoint endpoint = fixture.start(0);
    PeerTls tls = new PeerTls(fixture.keys.getFirst(), _ -> false);
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
      Connection connection =
          new Connection(endpoint.transport, endpoint.thread, channel, tls, null);
      channel.closeFuture().addListener(_ -> closedConnections.add(connection));
      connections.add(connection);
    }
    return connections;
  }

  /** An honest node sends a new leader at least one proposal, which can have 128 KiB. */
  @Test
  void oneLargeProposalPerPeerClosesNoConnection() throws IOException {
    try (TransportFixture fixture = new TransportFixture(4)) {
      IncompleteFrames frames = new IncompleteFrames();
      List<Connection> closedConnections = new ArrayList<>();
      openConnections(fixture, 1_000, closedConnections)
          .forEach(connection -> frames.updateBufferedBytes(connection, LARGE_SUBMISSION_BYTES));
      assertEquals(List.of(), closedConnections);
    }
  }

  @Test
  void oneLargeProposalPerPeerDropsNoFrame() {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      InboundScheduler scheduler = createScheduler(thread);
      FrameDecoder.Payload payload = createPayload(LARGE_SUBMISSION_BYTES);
      deliveryTime = Duration.ofMillis(30);
      CompletableFuture.runAsync(
              () -> {
                for (int index = 0; index < 1_000; index++) {
                  Peer peer = new Peer("peer-" + index, null, new OutboundQueue.Totals());
                  assertTrue(scheduler.submit(peer, payload).isEmpty());
                }
                assertTrue(deliveredCount.get() < 100);
                deliveryTime = Duration.ZERO;
              },
              thread)
          .join();
      TestSupport.waitUntil("the frames are delivered", () -> deliveredCount.get() == 1_000);
    }
    assertEquals(List.of(), failures);
  }

  @Test
  void closesTheOldestConnectionWhenIncompleteFramesExceedTheTotal() throws IOException {
    try (TransportFixture fixture = new TransportFixture(4)) {
      IncompleteFrames frames = new IncompleteFrames();
      List<Connection> closedConnections = new ArrayList<>();
      List<Connection> connections = openConnections(fixture, FRAME_COUNT + 1, closedConnections);
      connections
          .subList(0, FRAME_COUNT)
          .forEach(
              connection -> frames.updateBufferedBytes(connection, RESERVED_BYTES + FRAME_BYTES));
      assertEquals(List.of(), closedConnections);

      // Connection 0 completes its frame and starts another, so connection 1 has the oldest.
      frames.updateBufferedBytes(connections.getFirst(), 0);
      frames.updateBufferedBytes(connections.getFirst(), RESERVED_BYTES + FRAME_BYTES);
      assertEquals(List.of(), closedConnections);

      frames.updateBufferedBytes(connections.getLast(), RESERVED_BYTES + 1);
      assertEquals(List.of(connections.get(1)), closedConnections);
      frames.updateBufferedBytes(connections.getLast(), RESERVED_BYTES + FRAME_BYTES);
      assertEquals(List.of(connections.get(1)), closedConnections);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "0, 4", "1, 4"})
  void dropsFramesOnlyWhileBacklogsExceedTheTotal(int excessByteCount, int sizeDivisor) {
    int frameCount = FRAME_COUNT * sizeDivisor;
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      InboundScheduler scheduler = createScheduler(thread);
      Peer peer = new Peer("peer", null, new OutboundQueue.Totals());
      IntPredicate submitFrame =
          byteCount -> scheduler.submit(peer, createPayload(byteCount)).isEmpty();
      // The scheduler cannot serve the backlog during this task.
      boolean isAccepted =
          CompletableFuture.supplyAsync(
                  () -> {
                    fillBacklog(submitFrame, frameCount, excessByteCount);
                    return submitFrame.test(FRAME_BYTES / sizeDivisor);
                  },
                  thread)
              .join();
      assertEquals(excessByteCount == 0, isAccepted);

      int expectedCount = isAccepted ? frameCount + 1 : frameCount;
      TestSupport.waitUntil(
          "the backlog is delivered", () -> deliveredCount.get() == expectedCount);
      CompletableFuture.runAsync(() -> fillBacklog(submitFrame, frameCount, 0), thread).join();
    }
    assertEquals(List.of(), failures);
  }

  @ParameterizedTest
  @ValueSource(ints = {FRAME_BYTES / 4, FRAME_BYTES})
  void aFullTotalDropsTheLargestBacklogAndNotAnotherPeersFrames(int floodFrameBytes) {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      InboundScheduler scheduler = createScheduler(thread);
      Peer flooder = new Peer("flooder", null, new OutboundQueue.Totals());
      Peer leader = new Peer("leader", null, new OutboundQueue.Totals());
      List<Peer> droppedPeers = new ArrayList<>();
      deliveryTime = Duration.ofMillis(30);
      CompletableFuture.runAsync(
              () -> {
                while (scheduler.submit(flooder, createPayload(floodFrameBytes)).isEmpty()) {
                  deliveredCount.set(0);
                }
                for (int count = 0; count < 5; count++) {
                  scheduler.submit(leader, createPayload(FRAME_BYTES)).ifPresent(droppedPeers::add);
                }
              },
              thread)
          .join();
      assertEquals(List.of("flooder"), droppedPeers.stream().map(peer -> peer.id).toList());
      TestSupport.waitUntil("the leader's frames are delivered", () -> deliveredCount.get() == 5);
    }
    assertEquals(List.of(), failures);
  }

  @Test
  void oneTimeBudgetCoversAllPeersTogether() {
    int peerCount = 300;
    deliveryTime = Duration.ofMillis(4);
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      InboundScheduler scheduler = createScheduler(thread);
      List<Peer> peers = createPeers(peerCount, 1);
      int undelayedCount =
          CompletableFuture.supplyAsync(
                  () -> {
                    for (Peer peer : peers) {
                      assertEquals(Optional.empty(), scheduler.submit(peer, createPayload(100)));
                    }
                    return deliveredCount.get();
                  },
                  thread)
              .join();
      assertTrue(undelayedCount < peerCount / 2, "undelayed frames: " + undelayedCount);
      TestSupport.waitUntil("all frames are delivered", () -> deliveredCount.get() == peerCount);
    }
    assertEquals(List.of(), failures);
  }

  /** An honest peer sends 5 frames when 36 of a flood's 70 are delivered. */
  @ParameterizedTest(name = "{0} flooders of weight {1}, honest weight {2}, {3} bytes")
  @CsvSource({"35, 1, 35, 100", "1, 1000, 1, 100", "35, 1, 35, 600000", "1, 1000, 1, 600000"})
  void neitherManyNorHeavyFloodersStarveAnHonestPeer(
      int flooderCount, int flooderWeight, int honestWeight, int frameBytes) {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    Peer honest = createPeers(1, honestWeight).getFirst();
    List<Peer> senders = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      CompletableFuture<InboundScheduler> scheduler = new CompletableFuture<>();
      Consumer<Peer> submitFrame =
          peer -> assertTrue(scheduler.join().submit(peer, createPayload(frameBytes)).isEmpty());
      scheduler.complete(
          new InboundScheduler(
              thread,
              timeNs::get,
              (peer, _) ->
                  () -> {
                    timeNs.addAndGet(Duration.ofMillis(10).toNanos());
                    senders.add(peer);
                    if (senders.size() == 36) {
                      Collections.nCopies(5, honest).forEach(submitFrame);
                    }
                  }));
      List<Peer> flooders = createPeers(flooderCount, flooderWeight);
      thread.execute(() -> Iterables.limit(Iterables.cycle(flooders), 70).forEach(submitFrame));
      TestSupport.waitUntil("all frames are delivered", () -> senders.size() == 75);
    }
    assertEquals(List.of(), failures);
    int turnCount = senders.lastIndexOf(honest) - 35;
    assertTrue(turnCount <= 20, "5 honest frames took " + turnCount + " turns");
  }

  /** Expected: a leader's frames precede those of peers that have no role and only flood. */
  @Test
  void knownIssueEachFrameOfALightLeaderWaitsForAFrameOfEveryFlooder() {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    List<Peer> flooders = createPeers(121, 1);
    Peer leader = flooders.removeLast();
    List<Peer> senders = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      CompletableFuture<InboundScheduler> scheduler = new CompletableFuture<>();
      Consumer<Peer> submitFrame =
          peer -> assertTrue(scheduler.join().submit(peer, createPayload(100)).isEmpty());
      scheduler.complete(
          new InboundScheduler(
              thread,
              timeNs::get,
              (peer, _) ->
                  () -> {
                    timeNs.addAndGet(Duration.ofMillis(10).toNanos());
                    senders.add(peer);
                    if (senders.size() == 240) {
                      Collections.nCopies(5, leader).forEach(submitFrame);
                    }
                  }));
      thread.execute(() -> Iterables.limit(Iterables.cycle(flooders), 1_200).forEach(submitFrame));
      TestSupport.waitUntil("all frames are delivered", () -> senders.size() == 1_205);
    }
    assertEquals(List.of(), failures);
    int turnCount = senders.lastIndexOf(leader) - 239;
    assertTrue(turnCount > 2 * 120, "5 frames took " + turnCount + " turns");
  }

  private static List<Peer> createPeers(int count, int weight) {
    List<Peer> peers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      peers.add(new Peer("n" + index, null, new OutboundQueue.Totals()));
      peers.getLast().weight = weight;
    }
    return peers;
  }

  private InboundScheduler createScheduler(ReplicaThread thread) {
    return new InboundScheduler(thread, timeNs::get, (_, _) -> this::countDelivery);
  }

  private void countDelivery() {
    timeNs.addAndGet(deliveryTime.toNanos());
    deliveredCount.incrementAndGet();
  }

  private static FrameDecoder.Payload createPayload(int byteCount) {
    return new FrameDecoder.Payload(
        TransportFixture.CHANNEL, new byte[byteCount - FRAME_OVERHEAD_BYTES]);
  }

  /** Exhausts the peer's time credit, then queues its reserve, the total and excessByteCount. */
  private void fillBacklog(IntPredicate submitFrame, int frameCount, int excessByteCount) {
    int frameBytes = (int) (PeerTransport.MAX_BUFFERED_BYTES / frameCount);
    deliveryTime = Duration.ofMillis(30);
    deliveredCount.set(0);
    do {
      assertTrue(submitFrame.test(frameBytes + excessByteCount));
    } while (deliveredCount.getAndSet(0) > 0);
    deliveryTime = Duration.ZERO;
    for (int count = 1; count < frameCount; count++) {
      assertTrue(submitFrame.test(frameBytes + (count == 1 ? RESERVED_BYTES : 0)));
    }
  }
}
