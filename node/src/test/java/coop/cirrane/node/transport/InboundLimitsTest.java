package coop.cirrane.node.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.runtime.ReplicaThread;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboundLimitsTest {
  private static final int FRAME_BYTES = 1 << 20;
  private static final int FRAME_COUNT = (int) (PeerTransport.MAX_BUFFERED_BYTES / FRAME_BYTES);

  /** What InboundScheduler adds to each payload's length. */
  private static final int FRAME_OVERHEAD_BYTES = 48;

  private final AtomicInteger deliveredCount = new AtomicInteger();
  private Duration deliveryTime = Duration.ZERO;

  @Test
  void closesTheOldestConnectionWhenIncompleteFramesExceedTheTotal() throws IOException {
    try (TransportFixture fixture = new TransportFixture(4)) {
      TransportFixture.Endpoint endpoint = fixture.start(0);
      PeerTls tls = new PeerTls(fixture.keys.getFirst(), _ -> false);
      IncompleteFrames frames = new IncompleteFrames();
      List<Connection> connections = new ArrayList<>();
      List<Connection> closedConnections = new ArrayList<>();
      for (int index = 0; index <= FRAME_COUNT; index++) {
        EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        Connection connection =
            new Connection(endpoint.transport, endpoint.thread, channel, tls, null);
        channel.closeFuture().addListener(_ -> closedConnections.add(connection));
        connections.add(connection);
      }
      connections
          .subList(0, FRAME_COUNT)
          .forEach(connection -> frames.updateBufferedBytes(connection, FRAME_BYTES));
      assertEquals(List.of(), closedConnections);

      // Connection 0 completes its frame and starts another, so connection 1 has the oldest.
      frames.updateBufferedBytes(connections.getFirst(), 0);
      frames.updateBufferedBytes(connections.getFirst(), FRAME_BYTES);
      assertEquals(List.of(), closedConnections);

      frames.updateBufferedBytes(connections.getLast(), 1);
      assertEquals(List.of(connections.get(1)), closedConnections);
      frames.updateBufferedBytes(connections.getLast(), FRAME_BYTES);
      assertEquals(List.of(connections.get(1)), closedConnections);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void dropsFramesOnlyWhileBacklogsExceedTheTotal(int excessByteCount) {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      InboundScheduler scheduler = new InboundScheduler(thread, (_, _) -> this::countDelivery);
      Peer peer = new Peer("peer", null, new OutboundQueue.Totals());
      IntPredicate submitFrame =
          byteCount -> scheduler.submit(peer, createPayload(byteCount)).isEmpty();
      // The scheduler cannot serve the backlog during this task.
      boolean isAccepted =
          CompletableFuture.supplyAsync(
                  () -> {
                    fillBacklog(submitFrame, excessByteCount);
                    return submitFrame.test(FRAME_BYTES);
                  },
                  thread)
              .join();
      assertEquals(excessByteCount == 0, isAccepted);

      int expectedCount = isAccepted ? FRAME_COUNT + 1 : FRAME_COUNT;
      TestSupport.waitUntil(
          "the backlog is delivered", () -> deliveredCount.get() == expectedCount);
      CompletableFuture.runAsync(() -> fillBacklog(submitFrame, 0), thread).join();
    }
    assertEquals(List.of(), failures);
  }

  @ParameterizedTest
  @ValueSource(ints = {FRAME_BYTES / 4, FRAME_BYTES})
  void aFullTotalDropsTheLargestBacklogAndNotAnotherPeersFrames(int floodFrameBytes) {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      InboundScheduler scheduler = new InboundScheduler(thread, (_, _) -> this::countDelivery);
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
  void knownIssueNoLimitCoversTheSumOfThePeersTimeBudgets() {
    int peerCount = 300;
    deliveryTime = Duration.ofMillis(4);
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      InboundScheduler scheduler = new InboundScheduler(thread, (_, _) -> this::countDelivery);
      int undelayedCount =
          CompletableFuture.supplyAsync(
                  () -> {
                    for (int index = 0; index < peerCount; index++) {
                      Peer peer = new Peer("n" + index, null, new OutboundQueue.Totals());
                      assertEquals(Optional.empty(), scheduler.submit(peer, createPayload(100)));
                    }
                    return deliveredCount.get();
                  },
                  thread)
              .join();
      assertEquals(
          peerCount,
          undelayedCount,
          "light peers now share a time budget; expect most frames to wait");
    }
    assertEquals(List.of(), failures);
  }

  private void countDelivery() {
    Uninterruptibles.sleepUninterruptibly(deliveryTime);
    deliveredCount.incrementAndGet();
  }

  private static FrameDecoder.Payload createPayload(int byteCount) {
    return new FrameDecoder.Payload(
        TransportFixture.CHANNEL, new byte[byteCount - FRAME_OVERHEAD_BYTES]);
  }

  /** Queues MAX_BUFFERED_BYTES + excessByteCount bytes. */
  private void fillBacklog(IntPredicate submitFrame, int excessByteCount) {
    assertTrue(submitFrame.test(FRAME_BYTES + excessByteCount));
    for (int count = 1; count < FRAME_COUNT; count++) {
      assertTrue(submitFrame.test(FRAME_BYTES));
    }
  }
}
