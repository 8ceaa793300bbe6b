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
      InboundScheduler scheduler =
          new InboundScheduler(
              thread,
              (_, _) -> {
                Uninterruptibles.sleepUninterruptibly(deliveryTime);
                deliveredCount.incrementAndGet();
              });
      Peer peer = new Peer("peer", null, new OutboundQueue.Totals());
      IntPredicate submitFrame =
          byteCount ->
              scheduler.submit(
                  peer,
                  new FrameDecoder.Payload(
                      TransportFixture.CHANNEL, new byte[byteCount - FRAME_OVERHEAD_BYTES]));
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

  @Test
  void knownIssueExpensiveFramesTakeMoreThanHalfOfTheThread() {
    Duration frameCost = Duration.ofSeconds(2);
    List<String> events = new CopyOnWriteArrayList<>();
    try (ReplicaThread thread = new ReplicaThread(failure -> events.add(failure.toString()))) {
      InboundScheduler scheduler =
          new InboundScheduler(
              thread,
              (_, _) -> {
                events.add("frame");
                if (events.size() == 1) {
                  Uninterruptibles.sleepUninterruptibly(frameCost);
                  thread.schedule(frameCost.toMillis() - 100, () -> events.add("half"));
                }
              });
      Peer peer = new Peer("n1", null, new OutboundQueue.Totals());
      thread.execute(
          () -> {
            for (int count = 0; count < 2; count++) {
              assertTrue(scheduler.submit(peer, new FrameDecoder.Payload(0, new byte[1])));
            }
          });
      TestSupport.waitUntil("both frames are delivered", () -> events.size() == 3);
    }
    assertEquals(
        List.of("frame", "frame", "half"),
        events,
        "a peer now pays the whole cost of a frame; expect the second frame last");
  }

  /** Exhausts the peer's time credit, then queues MAX_BUFFERED_BYTES + excessByteCount bytes. */
  private void fillBacklog(IntPredicate submitFrame, int excessByteCount) {
    deliveryTime = Duration.ofMillis(30);
    do {
      assertTrue(submitFrame.test(FRAME_BYTES + excessByteCount));
    } while (deliveredCount.getAndSet(0) > 0);
    deliveryTime = Duration.ZERO;
    for (int count = 1; count < FRAME_COUNT; count++) {
      assertTrue(submitFrame.test(FRAME_BYTES));
    }
  }
}
