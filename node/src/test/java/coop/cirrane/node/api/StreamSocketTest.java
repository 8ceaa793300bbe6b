package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.ledger.archive.LedgerArchive;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.net.InetAddress;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamSocketTest {
  private static final String FIRST_FRAGMENT_HEX = "020100";
  private static final String PING_HEX = "8900";

  @ParameterizedTest(name = "sendsFragment={0}")
  @ValueSource(booleans = {false, true})
  @SuppressWarnings("NullAway") // A ping uses none of the services that are null.
  void aPingReleasesBufferedBytesOnlyOutsideAMessage(boolean sendsFragment) {
    InetAddress address = InetAddress.getLoopbackAddress();
    ConnectionGuard.Totals totals = new ConnectionGuard.Totals(() -> Integer.MAX_VALUE);
    ConnectionGuard guard = new ConnectionGuard(totals, address);
    EmbeddedChannel channel =
        new EmbeddedChannel(
            guard,
            new WebSocket13FrameEncoder(false),
            new WebSocket13FrameDecoder(false, false, 100));
    var services =
        new StreamSession.Services(
            Reflection.newProxy(LedgerArchive.class, (_, _, _) -> null),
            null,
            null,
            null,
            new FairLimiter<>(1),
            Runnable::run,
            new ApiMetrics(new SimpleMeterRegistry()));
    StreamSocket socket = new StreamSocket(services, guard, channel, false);
    channel.pipeline().addLast(socket.new MessageAggregator(), socket);

    String framesHex = (sendsFragment ? FIRST_FRAGMENT_HEX : "") + PING_HEX;
    channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(framesHex)));

    assertTrue(channel.isOpen());
    boolean hasWholeShare =
        new EmbeddedChannel(new ConnectionGuard(totals, address))
            .writeInbound(Unpooled.wrappedBuffer(new byte[ConnectionGuard.MAX_BUFFERED_BYTES / 2]));
    assertEquals(!sendsFragment, hasWholeShare);
  }
}
