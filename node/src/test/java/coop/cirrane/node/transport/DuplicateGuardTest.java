package coop.cirrane.node.transport;

import static coop.cirrane.node.TestSupport.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.node.transport.TransportFixture.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DuplicateGuardTest {
  private final List<Endpoint> endpoints = new ArrayList<>();
  private TransportFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new TransportFixture(4);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private void startNodes(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      endpoints.add(fixture.start(index));
    }
    endpoints.forEach(endpoint -> endpoint.waitForPeers(count - 1));
  }

  @Test
  void aSecondProcessExchangesNoFrameAndFails() throws IOException {
    startNodes(4);
    Endpoint original = endpoints.getFirst();
    Endpoint peer = endpoints.get(1);
    Endpoint copy = fixture.startCopy(0);

    waitUntil(
        "the copy fails",
        () -> {
          copy.send("n1", new byte[1]);
          peer.send("n0", new byte[1]);
          return !copy.duplicateFailures.isEmpty();
        });
    waitUntil("the original is told", () -> original.getMetric("duplicate.reports") > 0);

    assertTrue(copy.received.isEmpty() && peer.received.isEmpty());
    assertEquals(List.of(), original.duplicateFailures);
    assertEquals("n0", original.exchange("n1", peer).peerId());
  }

  @Test
  void lessThanAThirdOfTheWeightCannotStopAProcess() throws IOException {
    startNodes(2);
    Endpoint copy = fixture.startCopy(0);
    waitUntil("the only peer refuses repeatedly", () -> copy.getMetric("duplicate.reports") >= 3);
    copy.run(() -> {});
    assertEquals(List.of(), copy.duplicateFailures);
  }

  @Test
  void aProcessThatDoesNotAnswerIsReplacedAndFailsWhenItReturns() throws IOException {
    startNodes(4);
    Endpoint original = endpoints.getFirst();
    CountDownLatch resumeSignal = new CountDownLatch(1);
    original.thread.execute(() -> Uninterruptibles.awaitUninterruptibly(resumeSignal));
    Endpoint copy = fixture.startCopy(0);
    try {
      for (int index = 1; index < 4; index++) {
        assertEquals("n0", copy.exchange("n" + index, endpoints.get(index)).peerId());
      }
    } finally {
      resumeSignal.countDown();
    }

    waitUntil("the original fails", () -> !original.duplicateFailures.isEmpty());
    assertEquals(List.of(), copy.duplicateFailures);
  }

  @Test
  void decodesOnlyCanonicalControlMessages() {
    for (ControlMessage.Kind kind : ControlMessage.Kind.values()) {
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          new ControlMessage(kind, 7), ControlMessage::read, new Random(1), 500);
    }
  }
}
