package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.LedgerArchive;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReceiptSenderTest {
  private static final long OLD_WAIT_NS = 30_000_000_000L;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final FairLimiter<InetAddress> limiter = new FairLimiter<>(100);
  private final List<Object> bundles = new ArrayList<>();
  private final ReceiptSender sender;

  ReceiptSenderTest() throws IOException {
    Path file =
        Path.of(System.getProperty("cirrane.root"), "test-vectors/valid/receipt-at-threshold.json");
    var head = Optional.of(Json.readFile(file, Receipt.class).head());
    BundleStream stream =
        (indexes, _, _, _) -> {
          bundles.add(List.copyOf(indexes));
          indexes.clear();
          return new byte[0];
        };
    LedgerArchive archive =
        Reflection.newProxy(
            LedgerArchive.class,
            (_, method, _) -> method.getName().equals("openBundleStream") ? stream : head);
    var services =
        new StreamSession.Services(
            archive,
            null,
            null,
            null,
            limiter,
            Runnable::run,
            new ApiMetrics(new SimpleMeterRegistry()));
    sender =
        new ReceiptSender(services, InetAddress.getLoopbackAddress(), channel, (_, _) -> {}, false);
    channel.freezeTime();
  }

  private void addDecision(long index, long waitNs) {
    var _ = limiter.tryAcquire(InetAddress.getLoopbackAddress(), 1);
    Digest batch = new Digest(index, 0, 0, 0);
    var decision = new Entry.Decision(batch, Outcome.PASSED, "", batch, 0, Digest.ZERO, 0, 0, 0, 1);
    sender.addDecision(new Entry(index, Digest.ZERO, 0, 0, decision), 0, waitNs);
    sender.sendNextBundle();
  }

  private void assertSent(Long... indexes) {
    channel.runPendingTasks();
    assertEquals(List.of(indexes).stream().map(List::of).toList(), bundles);
    bundles.clear();
  }

  @Test
  void anOldReceiptWaitsForAPongOrItsTimeoutAndANewOneDoesNot() {
    for (long index = 0; index < 4; index++) {
      addDecision(index, OLD_WAIT_NS);
    }
    assertSent(0L);
    addDecision(9, 0);
    assertSent(9L);
    sender.onPong();
    assertSent(1L);
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    assertSent(2L);
    assertEquals(
        3,
        channel.outboundMessages().stream().filter(PingWebSocketFrame.class::isInstance).count());
    channel.finishAndReleaseAll();
  }
}
