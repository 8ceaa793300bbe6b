package coop.cirrane.node.transport;

import static coop.cirrane.node.TestSupport.waitUntil;
import static coop.cirrane.node.transport.TransportFixture.LEDGER_ID;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.TcpProxy;
import coop.cirrane.node.transport.TransportFixture.Endpoint;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes whose connection fails in a way that the kernel does not report. */
class ReconnectionTest {
  private TransportFixture fixture;
  private final List<Endpoint> endpoints = new ArrayList<>();

  /** The index of the node whose dial wins against a simultaneous one. */
  private int dialerIndex;

  private int acceptorIndex;
  private String closedAddress;

  @BeforeEach
  void startUnconnectedNodes() throws IOException {
    fixture = new TransportFixture(4);
    closedAddress = TestSupport.reserveAddress(fixture.resources);
    List<NodeInfo> nodes = createNodes(closedAddress);
    for (int index = 0; index < 2; index++) {
      endpoints.add(fixture.start(index, fixture.keys.get(index), LEDGER_ID, nodes));
    }
    dialerIndex =
        endpoints.get(0).transport.getIncarnation() < endpoints.get(1).transport.getIncarnation()
            ? 0
            : 1;
    acceptorIndex = 1 - dialerIndex;
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private List<NodeInfo> createNodes(String address) {
    return IntStream.range(0, 4)
        .mapToObj(
            index ->
                TransportFixture.createNode(
                    index, fixture.keys.get(index), index < 2 ? address : closedAddress))
        .toList();
  }

  private void setPeerAddress(int index, String address) {
    Endpoint endpoint = endpoints.get(index);
    endpoint.run(
        () -> endpoint.transport.setSnapshot(fixture.createSnapshot(createNodes(address))));
  }

  private TcpProxy connectThroughProxy() throws IOException {
    TcpProxy proxy =
        fixture.resources.add(
            new TcpProxy(URI.create("tcp://" + fixture.nodes.get(acceptorIndex).address())));
    setPeerAddress(dialerIndex, proxy.getUrl().getAuthority());
    exchangeFrames();
    return proxy;
  }

  private void exchangeFrames() {
    endpoints.get(0).exchange("n1", endpoints.get(1));
    endpoints.get(1).exchange("n0", endpoints.get(0));
  }

  private void runRounds(int index, int roundCount) {
    Endpoint endpoint = endpoints.get(index);
    endpoint.run(
        () ->
            IntStream.range(0, roundCount)
                .forEach(_ -> endpoint.transport.livenessMonitor.runRound()));
  }

  @Test
  void replacesAHalfOpenConnectionThatOutranksTheRedial() throws IOException {
    TcpProxy proxy = connectThroughProxy();
    setPeerAddress(acceptorIndex, fixture.nodes.get(dialerIndex).address());
    proxy.startHalfOpenSilence();
    runRounds(acceptorIndex, LivenessMonitor.CLOSE_ROUND_COUNT);
    waitUntil("the redial arrives", () -> endpoints.get(dialerIndex).getMetric("handshakes") > 1);

    runRounds(dialerIndex, LivenessMonitor.MIN_PONG_ROUND_COUNT);
    exchangeFrames();
  }

  @Test
  void replacesAConnectionThatIsSilentInBothDirections() throws IOException {
    TcpProxy proxy = connectThroughProxy();
    setPeerAddress(dialerIndex, fixture.nodes.get(acceptorIndex).address());
    proxy.startHalfOpenSilence();

    runRounds(dialerIndex, LivenessMonitor.CLOSE_ROUND_COUNT);
    exchangeFrames();
  }

  @Test
  void reportsTheReplacementOfAConnectionThatOnlyThePeerHasClosed() throws IOException {
    List<String> peerIds = new CopyOnWriteArrayList<>();
    endpoints.get(acceptorIndex).transport.setLossListener(peerIds::add);
    TcpProxy proxy = connectThroughProxy();
    assertEquals(List.of(), peerIds);
    setPeerAddress(dialerIndex, fixture.nodes.get(acceptorIndex).address());
    proxy.startHalfOpenSilence();

    runRounds(dialerIndex, LivenessMonitor.CLOSE_ROUND_COUNT);
    exchangeFrames();
    assertEquals(List.of("n" + dialerIndex), peerIds);
  }

  @Test
  void keepsAnIdleConnectionThatAnswersPings() throws IOException {
    connectThroughProxy();
    Endpoint dialer = endpoints.get(dialerIndex);
    for (int repetition = 0; repetition < 3; repetition++) {
      long receivedByteCount = dialer.getMetric("received.bytes");
      dialer.run(() -> runRoundsUntilPing(dialer));
      waitUntil("the pong arrives", () -> dialer.getMetric("received.bytes") > receivedByteCount);
    }
    exchangeFrames();
    assertEquals(1, dialer.getMetric("handshakes"));
  }

  /** The rounds run in one task, so no pong arrives meanwhile. */
  @Test
  void keepsAnIdleConnectionOverARoundTripOfTenSeconds() throws IOException {
    connectThroughProxy();
    Endpoint dialer = endpoints.get(dialerIndex);
    dialer.run(
        () -> {
          runRoundsUntilPing(dialer);
          IntStream.range(0, 10).forEach(_ -> dialer.transport.livenessMonitor.runRound());
          assertTrue(dialer.transport.hasOpenSocket());
        });
  }

  private static void runRoundsUntilPing(Endpoint endpoint) {
    long sentByteCount = endpoint.transport.getSentByteCount();
    while (endpoint.transport.getSentByteCount() == sentByteCount) {
      endpoint.transport.livenessMonitor.runRound();
    }
  }

  @Test
  void socketTimeoutsExceedARoundTripOfTenSeconds() throws IOException {
    List<EpollSocketChannel> channels = new CopyOnWriteArrayList<>();
    fixture.channelFactory =
        () -> {
          EpollSocketChannel channel = new EpollSocketChannel();
          channels.add(channel);
          return channel;
        };
    connectThroughProxy();
    var config =
        channels.stream().filter(EpollSocketChannel::isActive).findFirst().orElseThrow().config();
    assertAll(
        () -> assertTrue(config.getConnectTimeoutMillis() > 10_000),
        () -> assertTrue(config.getTcpUserTimeout() > 10_000));
  }

  @Test
  void dialsAgainAfterASocketCouldNotBeCreated() {
    int peerCount = 3;
    AtomicInteger dialCount = new AtomicInteger();
    fixture.channelFactory =
        () -> {
          if (endpoints.get(dialerIndex).thread.isCurrent()
              && dialCount.incrementAndGet() <= peerCount) {
            throw new ChannelException("socket() failed: Too many open files");
          }
          return new EpollSocketChannel();
        };
    waitUntil("each peer's dial fails", () -> dialCount.get() >= peerCount);

    setPeerAddress(dialerIndex, fixture.nodes.get(acceptorIndex).address());
    exchangeFrames();
  }
}
