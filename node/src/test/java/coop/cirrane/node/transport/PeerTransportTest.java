package coop.cirrane.node.transport;

import static coop.cirrane.node.TestSupport.waitUntil;
import static coop.cirrane.node.transport.TransportFixture.CHANNEL;
import static coop.cirrane.node.transport.TransportFixture.LEDGER_ID;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.transport.TransportFixture.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerTransportTest {
  private TransportFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new TransportFixture(5);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** Returns a receiver and a sender that have exactly one connection, which the sender dialed. */
  private List<Endpoint> startPair() throws IOException {
    Endpoint receiver = startWithoutDialing(0);
    Endpoint sender = fixture.start(1);
    sender.waitForPeers(1);
    return List.of(receiver, sender);
  }

  /** Starts a node whose snapshot gives every peer an address that refuses connections. */
  private Endpoint startWithoutDialing(int index) throws IOException {
    String closedAddress = TestSupport.reserveAddress(fixture.resources);
    List<NodeInfo> nodes =
        IntStream.range(0, fixture.nodes.size())
            .mapToObj(
                other -> TransportFixture.createNode(other, fixture.keys.get(other), closedAddress))
            .toList();
    return fixture.start(index, fixture.keys.get(index), LEDGER_ID, nodes);
  }

  @Test
  void deliversFramesOfEverySizeInOrder() throws IOException {
    List<Endpoint> pair = startPair();
    Random random = new Random(1);
    for (int size :
        new int[] {0, 1, 200, 16_378, 16_379, 65_530, 65_537, 200_000, Frame.MAX_PAYLOAD_BYTES}) {
      byte[] payload = new byte[size];
      random.nextBytes(payload);
      pair.get(1).send("n0", payload);
      waitUntil("the frame arrives", () -> !pair.get(0).received.isEmpty());
      TransportFixture.Received frame = pair.get(0).received.remove();
      assertEquals("n1", frame.peerId());
      assertArrayEquals(payload, frame.payload());
    }
    IntStream.range(0, 200).forEach(number -> pair.get(1).send("n0", new byte[] {(byte) number}));
    waitUntil("all frames arrive", () -> pair.get(0).received.size() == 200);
    IntStream.range(0, 200)
        .forEach(number -> assertEquals((byte) number, pair.get(0).received.remove().payload()[0]));
  }

  @Test
  void connectsEveryPairAndReconnectsAfterRestart() throws IOException {
    List<Endpoint> endpoints = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      endpoints.add(fixture.start(index));
    }
    endpoints.forEach(endpoint -> endpoint.waitForPeers(4));
    endpoints.get(2).close();
    endpoints.get(0).waitForPeers(3);
    endpoints.set(2, fixture.start(2));
    for (int sender = 0; sender < 5; sender++) {
      for (int receiver = 0; receiver < 5; receiver++) {
        if (sender != receiver) {
          assertEquals(
              "n" + sender,
              endpoints.get(sender).exchange("n" + receiver, endpoints.get(receiver)).peerId());
        }
      }
    }
  }

  @Test
  void refusesWrongKeyInBothDirections() throws IOException {
    Endpoint node = fixture.start(0);
    Endpoint impostor = fixture.start(1, TlsKey.generate(), LEDGER_ID, fixture.nodes);
    waitUntil(
        "several dials have failed",
        () -> {
          impostor.send("n0", new byte[1]);
          node.send("n1", new byte[1]);
          return node.getMetric("invalid.inputs") >= 5;
        });
    assertEquals(
        0, node.transport.getConnectedPeerCount() + impostor.transport.getConnectedPeerCount());
    assertTrue(node.received.isEmpty() && impostor.received.isEmpty());
  }

  @Test
  void completesNoHandshakeWithADialerThatHasAWrongKey() throws IOException {
    Endpoint node = startWithoutDialing(0);
    Endpoint impostor = fixture.start(1, TlsKey.generate(), LEDGER_ID, fixture.nodes);
    waitUntil(
        "several dials have failed",
        () -> {
          impostor.send("n0", new byte[1]);
          return node.getMetric("invalid.inputs") >= 3;
        });
    assertEquals(0, node.getMetric("handshakes") + impostor.getMetric("handshakes"));
    assertTrue(node.received.isEmpty());
  }

  @Test
  void exchangesOnlyRequestsAndResponsesWithAnUnknownKey() throws IOException {
    Endpoint node = fixture.start(0);
    Endpoint rotated = fixture.start(1, TlsKey.generate(), LEDGER_ID, fixture.nodes);
    Set<String> responderIds = ConcurrentHashMap.newKeySet();
    Set<Byte> requestBytes = ConcurrentHashMap.newKeySet();
    node.transport.registerResponseChannel(
        TransportFixture.CHANNEL, (peerId, _) -> responderIds.add(peerId));
    rotated.handler =
        (peerId, payload) -> {
          requestBytes.add(payload[0]);
          rotated.send(peerId, payload);
        };
    waitUntil(
        "a response arrives",
        () -> {
          node.send("n1", new byte[] {1});
          node.transport.sendRequest("n1", TransportFixture.CHANNEL, writer -> writer.writeByte(2));
          return !responderIds.isEmpty();
        });
    assertEquals(Set.of("n1"), responderIds);
    assertEquals(Set.of((byte) 2), requestBytes);
    assertTrue(node.received.isEmpty());
  }

  @Test
  void opensNoSecondConnectionToARotatedBootstrapPeer() throws IOException {
    Endpoint node = startWithoutDialing(0);
    fixture.start(1, TlsKey.generate(), LEDGER_ID, fixture.nodes);
    String address = fixture.nodes.get(1).address();
    String bootstrapPeerId = Addresses.toBootstrapPeerId(address);
    CompletableFuture<String> sourceId = new CompletableFuture<>();
    node.transport.setKeyChangeListener(sourceId::complete);
    node.run(() -> node.transport.addBootstrapPeer(address));
    waitUntil("the bootstrap peer is connected", () -> node.getMetric("handshakes") == 1);

    node.run(() -> node.transport.setSnapshot(fixture.createSnapshot(fixture.nodes)));
    waitUntil("the other key is noticed", sourceId::isDone);
    assertEquals(bootstrapPeerId, sourceId.join());
    assertEquals(1, node.getMetric("handshakes"));
  }

  @Test
  void refusesAnotherLedger() throws IOException {
    Endpoint node = fixture.start(0);
    fixture.start(1, fixture.keys.get(1), Digest.ZERO, fixture.nodes);
    waitUntil("a hello is refused", () -> node.getMetric("invalid.inputs") > 0);
    assertEquals(0, node.getMetric("handshakes"));
  }

  @Test
  void malformedPayloadAndUnknownChannelKeepTheConnection() throws IOException {
    List<Endpoint> pair = startPair();
    Endpoint receiver = pair.get(0);
    List<Message> messages = new CopyOnWriteArrayList<>();
    receiver.handler = (_, payload) -> messages.add(ByteReader.decode(payload, Message::read));
    receiver.transport.finishRegistration();
    Message valid = new Message.RelayAck(1, 2);
    pair.get(1).send("n0", new byte[] {99});
    pair.get(1).transport.send(List.of("n0"), CHANNEL + 1, valid);
    pair.get(1).send("n0", valid.encode());
    waitUntil("the valid frame arrives", () -> !messages.isEmpty());
    assertEquals(List.of(valid), messages);
    assertEquals(2, receiver.getMetric("invalid.inputs"));
    assertEquals(1, receiver.getMetric("handshakes"));
  }

  @Test
  void aFrameForAServiceThatHasNotStartedIsNoInvalidInput() throws IOException {
    List<Endpoint> pair = startPair();
    pair.get(1).transport.send(List.of("n0"), CHANNEL + 1, new Message.RelayAck(1, 2));
    assertEquals("n1", pair.get(1).exchange("n0", pair.get(0)).peerId());
    assertEquals(0, pair.get(0).getMetric("invalid.inputs"));
  }

  @Test
  void removedNodeBecomesGuestAndReturnsUnderItsId() throws IOException {
    Endpoint node = fixture.start(0);
    Endpoint removed = fixture.start(4);
    node.waitForPeers(1);
    node.run(() -> node.transport.setSnapshot(fixture.createSnapshot(fixture.nodes.subList(0, 4))));
    String guestId = removed.exchange("n0", node).peerId();
    assertTrue(guestId.startsWith("guest:"), guestId);
    assertEquals("n0", node.exchange(guestId, removed).peerId());
    assertEquals(0, node.transport.getConnectedPeerCount());

    node.run(() -> node.transport.setSnapshot(fixture.createSnapshot(fixture.nodes)));
    assertEquals("n4", removed.exchange("n0", node).peerId());
  }

  @Test
  void countsTheKeysOfAddedNodesFormerNodesAndGuests() throws IOException {
    Endpoint node = fixture.start(0, fixture.keys.get(0), LEDGER_ID, fixture.nodes.subList(0, 4));
    assertEquals(3, node.transport.getKnownKeyCount());
    node.run(() -> node.transport.allowGuest(Digest.ZERO));
    assertEquals(4, node.transport.getKnownKeyCount());
    node.run(() -> node.transport.setSnapshot(fixture.createSnapshot(fixture.nodes)));
    assertEquals(5, node.transport.getKnownKeyCount());
    node.run(() -> node.transport.setSnapshot(fixture.createSnapshot(fixture.nodes.subList(0, 4))));
    assertEquals(5, node.transport.getKnownKeyCount());
  }

  @Test
  void dialsChangedAddressByHostName() throws IOException {
    Endpoint node = startWithoutDialing(0);
    Endpoint moved = startWithoutDialing(1);
    List<NodeInfo> nodes = new ArrayList<>(fixture.nodes);
    nodes.set(
        1,
        TransportFixture.createNode(
            1, fixture.keys.get(1), nodes.get(1).address().replace("127.0.0.1", "localhost")));
    node.run(() -> node.transport.setSnapshot(fixture.createSnapshot(nodes)));
    assertEquals("n0", node.exchange("n1", moved).peerId());
  }

  @Test
  void allowedGuestReachesBootstrapAddress() throws IOException {
    Endpoint node = fixture.start(0, fixture.keys.get(0), LEDGER_ID, fixture.nodes.subList(0, 4));
    node.run(() -> node.transport.allowGuest(fixture.keys.get(4).computeKeyHash()));
    Endpoint newcomer = startWithoutDialing(4);
    String address = fixture.nodes.get(0).address();
    newcomer.run(() -> newcomer.transport.addBootstrapPeer(address));
    String bootstrapId = Addresses.toBootstrapPeerId(address);
    String guestId = newcomer.exchange(bootstrapId, node).peerId();
    assertEquals(bootstrapId, node.exchange(guestId, newcomer).peerId());
  }

  @Test
  void pausedPeerHoldsBoundedMemoryAndGetsNoLargeBacklog() throws IOException {
    List<Endpoint> pair = startPair();
    Endpoint paused = pair.get(0);
    Endpoint sender = pair.get(1);
    Endpoint healthy = fixture.start(2);
    CountDownLatch resume = new CountDownLatch(1);
    paused.thread.execute(() -> Uninterruptibles.awaitUninterruptibly(resume));
    try {
      byte[] block = new byte[200_000];
      sender.run(() -> IntStream.range(0, 1_000).forEach(_ -> sender.send("n0", block)));
      assertTrue(
          sender.getMetric("queued.bytes")
              <= OutboundQueue.MAX_BYTE_COUNT + block.length + Frame.HEADER_BYTES);
      assertTrue(sender.getMetric("dropped.frames") > 800);
      assertEquals("n1", sender.exchange("n2", healthy).peerId());
    } finally {
      resume.countDown();
    }
    sender.exchange("n0", paused);
    assertTrue(paused.received.stream().filter(frame -> frame.payload().length > 8).count() < 200);
  }

  @Test
  void reportsDroppedFramesOnceTheirQueueHasDrained() throws IOException {
    List<Endpoint> pair = startPair();
    Endpoint paused = pair.get(0);
    Endpoint sender = pair.get(1);
    Endpoint healthy = fixture.start(2);
    AtomicInteger reportCount = new AtomicInteger();
    CountDownLatch resume = new CountDownLatch(1);
    paused.thread.execute(() -> Uninterruptibles.awaitUninterruptibly(resume));
    try {
      byte[] block = new byte[200_000];
      sender.run(
          () -> {
            sender.transport.setLossListener(
                peerId -> reportCount.addAndGet(peerId.equals("n0") ? 1 : 0));
            IntStream.range(0, 1_000).forEach(_ -> sender.send("n0", block));
          });
      sender.exchange("n2", healthy);
      assertEquals(0, reportCount.get());
    } finally {
      resume.countDown();
    }
    TestSupport.waitUntil("the report", () -> reportCount.get() > 0);
    sender.exchange("n0", paused);
    sender.run(() -> {});
    assertEquals(1, reportCount.get());
  }

  @Test
  void totalOutboundMemoryIsBounded() throws IOException {
    Endpoint sender = fixture.start(0);
    byte[] block = new byte[1 << 20];
    sender.run(
        () -> IntStream.range(0, 80).forEach(number -> sender.send("n" + (1 + number % 4), block)));
    assertTrue(sender.getMetric("queued.bytes") <= PeerTransport.MAX_BUFFERED_BYTES);
    assertTrue(sender.getMetric("dropped.frames") >= 32);
  }

  @Test
  void floodingPeerDoesNotDelayAnotherPeer() throws IOException {
    List<Endpoint> pair = startPair();
    Endpoint receiver = pair.get(0);
    Endpoint honest = fixture.start(2);
    receiver.waitForPeers(2);
    honest.waitForPeers(2);
    AtomicInteger floodCount = new AtomicInteger();
    CompletableFuture<Integer> floodCountAtDelivery = new CompletableFuture<>();
    receiver.handler =
        (peerId, _) -> {
          if (peerId.equals("n2")) {
            floodCountAtDelivery.complete(floodCount.get());
          } else if (floodCount.incrementAndGet() == 1) {
            honest.run(() -> honest.send("n0", new byte[1]));
            honest.run(() -> {});
          } else {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
          }
        };
    // All 1,000 frames arrive in one read, ahead of the honest frame.
    pair.get(1)
        .run(() -> IntStream.range(0, 1_000).forEach(_ -> pair.get(1).send("n0", new byte[1])));
    waitUntil("the whole flood is delivered", () -> floodCount.get() == 1_000);
    assertTrue(floodCountAtDelivery.getNow(1_000) < 100, floodCountAtDelivery.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decodingALargeFrameDelaysOnlyItsOwnSender(boolean isMalformed) throws IOException {
    List<Endpoint> pair = startPair();
    Endpoint receiver = pair.get(0);
    Endpoint flooder = pair.get(1);
    Endpoint honest = fixture.start(2);
    receiver.waitForPeers(2);
    honest.waitForPeers(2);
    byte[] largeFrame = new byte[InboundScheduler.MAX_INLINE_FRAME_BYTES + 1];
    largeFrame[0] = 1;
    List<String> events = new CopyOnWriteArrayList<>();
    CompletableFuture<Integer> remainingByteCount = new CompletableFuture<>();
    receiver.handler =
        new PeerTransport.DecodingHandler<>(
            reader -> {
              if (reader.readByte() == 0) {
                return "small";
              }
              events.add("decoding");
              var _ = reader.readFixed(remainingByteCount.join());
              return "large";
            },
            (peerId, size) -> events.add(peerId + " " + size));
    try {
      flooder.run(
          () -> {
            flooder.send("n0", largeFrame);
            flooder.send("n0", new byte[1]);
          });
      waitUntil("the decoding starts", () -> events.contains("decoding"));
      honest.run(() -> honest.send("n0", new byte[1]));
      waitUntil("the other peer's frame is delivered", () -> events.contains("n2 small"));
    } finally {
      remainingByteCount.complete(largeFrame.length - (isMalformed ? 0 : 1));
    }
    waitUntil("the sender's next frame is delivered", () -> events.contains("n1 small"));
    assertEquals(
        isMalformed
            ? List.of("decoding", "n2 small", "n1 small")
            : List.of("decoding", "n2 small", "n1 large", "n1 small"),
        events);
  }

  @Test
  void exceptionInHandlerStopsTheThread() {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    AtomicBoolean hasRunLaterTask = new AtomicBoolean();
    RuntimeException failure = new IllegalStateException("planted");
    try (ReplicaThread thread = new ReplicaThread(failures::add)) {
      thread.execute(
          () -> {
            throw failure;
          });
      thread.execute(() -> hasRunLaterTask.set(true));
      thread.getEventLoop().submit(() -> {}).syncUninterruptibly();
    }
    assertEquals(List.of(failure), failures);
    assertFalse(hasRunLaterTask.get());
  }

  @Test
  void closesTheConnectionOfAGuestPastItsPayloadLimit() throws IOException {
    Endpoint node = fixture.start(0, fixture.keys.get(0), LEDGER_ID, fixture.nodes.subList(0, 4));
    node.run(() -> node.transport.allowGuest(fixture.keys.get(4).computeKeyHash()));
    Endpoint guest = fixture.start(4);
    guest.waitForPeers(1);

    guest.send("n0", new byte[PeerTransport.MAX_GUEST_PAYLOAD_BYTES]);
    waitUntil("the frame arrives", () -> node.received.size() == 1);
    guest.send("n0", new byte[PeerTransport.MAX_GUEST_PAYLOAD_BYTES + 1]);
    waitUntil("the guest has connected again", () -> node.getMetric("handshakes") > 1);
    assertEquals(1, node.received.size());
  }
}
