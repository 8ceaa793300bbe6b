package coop.cirrane.node.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.runtime.Resources;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Real transports on loopback, for a snapshot of nodes named n0, n1 and so on. */
final class TransportFixture implements AutoCloseable {
  static final Digest LEDGER_ID = new Digest(1, 2, 3, 4);
  static final int CHANNEL = 7;

  record Received(String peerId, byte[] payload) {}

  /** One started transport. */
  final class Endpoint implements AutoCloseable {
    final ReplicaThread thread = new ReplicaThread(failures::add);
    final PeerTransport transport;
    final List<Throwable> duplicateFailures = new CopyOnWriteArrayList<>();
    final Queue<Received> received = new ConcurrentLinkedDeque<>();
    private final MeterRegistry registry =
        new io.micrometer.core.instrument.simple.SimpleMeterRegistry();
    volatile PeerTransport.Handler handler =
        (peerId, payload) -> received.add(new Received(peerId, payload));

    Endpoint(int index, TlsKey key, Digest ledgerId, Snapshot snapshot, String address)
        throws IOException {
      resources.add(this);
      transport =
          new PeerTransport(
              thread,
              ledgerId,
              nodes.get(index).nodeId(),
              key,
              duplicateFailures::add,
              () -> channelFactory.newChannel());
      transport.registerMetrics(registry);
      transport.registerChannel(
          CHANNEL,
          new PeerTransport.Handler() {
            @Override
            public void onFrame(String peerId, byte[] payload) {
              handler.onFrame(peerId, payload);
            }

            @Override
            public Runnable decodeFrame(String peerId, byte[] payload) {
              return handler.decodeFrame(peerId, payload);
            }
          });
      run(() -> transport.setSnapshot(snapshot));
      transport.listen(Addresses.resolve(address));
    }

    void run(Runnable task) {
      CompletableFuture.runAsync(task, thread).orTimeout(60, TimeUnit.SECONDS).join();
    }

    void send(String peerId, byte[] payload) {
      transport.send(List.of(peerId), CHANNEL, writer -> writer.writeFixed(payload));
    }

    long getMetric(String name) {
      return (long)
          registry.get("cirrane.peer." + name).meter().measure().iterator().next().getValue();
    }

    void waitForPeers(int count) {
      TestSupport.waitUntil(
          count + " peers are connected", () -> transport.getConnectedPeerCount() == count);
    }

    /**
     * Sends until {@code receiver} gets a frame, since one can be lost while connections change.
     */
    Received exchange(String peerId, Endpoint receiver) {
      byte[] marker = com.google.common.primitives.Longs.toByteArray(markerCount.incrementAndGet());
      Supplier<Optional<Received>> findMarker =
          () ->
              receiver.received.stream()
                  .filter(frame -> Arrays.equals(frame.payload(), marker))
                  .findFirst();
      TestSupport.waitUntil(
          peerId + " receives a frame",
          () -> {
            send(peerId, marker);
            return findMarker.get().isPresent();
          });
      return findMarker.get().orElseThrow();
    }

    @Override
    public void close() {
      thread.close();
      transport.close();
    }
  }

  final Resources resources = new Resources();
  final List<TlsKey> keys = new ArrayList<>();
  final List<NodeInfo> nodes = new ArrayList<>();
  volatile ChannelFactory<Channel> channelFactory = EpollSocketChannel::new;
  private final MemberInfo member = MemberKey.generate("member").toMemberInfo();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final AtomicLong markerCount = new AtomicLong();

  TransportFixture(int nodeCount) throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      keys.add(TlsKey.generate());
      nodes.add(createNode(index, keys.get(index), TestSupport.reserveAddress(resources)));
    }
  }

  static NodeInfo createNode(int index, TlsKey key, String address) {
    return new NodeInitializer.Request("n" + index, "member", 1, "region", address)
        .toNodeInfo(SigningKeys.generate(), key);
  }

  Snapshot createSnapshot(List<NodeInfo> snapshotNodes) {
    return new Snapshot(0, List.of(member), snapshotNodes);
  }

  Endpoint start(int index) throws IOException {
    return start(index, keys.get(index), LEDGER_ID, nodes);
  }

  Endpoint start(int index, TlsKey key, Digest ledgerId, List<NodeInfo> snapshotNodes)
      throws IOException {
    return new Endpoint(
        index, key, ledgerId, createSnapshot(snapshotNodes), nodes.get(index).address());
  }

  /** Starts another process with the key of node {@code index}, at another address. */
  Endpoint startCopy(int index) throws IOException {
    return new Endpoint(
        index,
        keys.get(index),
        LEDGER_ID,
        createSnapshot(nodes),
        TestSupport.reserveAddress(resources));
  }

  @Override
  public void close() {
    resources.close();
    assertEquals(List.of(), failures);
  }
}
