package coop.cirrane.node.transport;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Measures the CPU time, kernel included, of one node's replica thread with 599 peers on loopback.
 * The peers share four other threads.
 */
class TransportBenchmark {
  private static final int PEER_COUNT = 599;
  private static final int RELAY_PEER_COUNT = 24;
  private static final int ROUND_COUNT = 100;
  private static final int CHANNEL = TransportFixture.CHANNEL;
  private static final byte[] VOTE = new byte[200];
  private static final byte[] BLOCK = new byte[200_000];

  private final Semaphore arrivals = new Semaphore(0);
  private final List<PeerTransport> peers = new ArrayList<>();
  private final List<String> peerIds =
      IntStream.rangeClosed(1, PEER_COUNT).mapToObj(index -> "n" + index).toList();

  private static long getCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getCpuTimeNs(ReplicaThread thread) {
    return CompletableFuture.supplyAsync(TransportBenchmark::getCpuTimeNs, thread).join();
  }

  private static void printCost(String name, LongSupplier getCpuTimeNs, Runnable round) {
    double[] costsMs = new double[5];
    for (int repeat = -3; repeat < costsMs.length; repeat++) {
      long startNs = getCpuTimeNs.getAsLong();
      IntStream.range(0, ROUND_COUNT).forEach(_ -> round.run());
      costsMs[Math.max(0, repeat)] = (getCpuTimeNs.getAsLong() - startNs) / 1e6 / ROUND_COUNT;
    }
    Arrays.sort(costsMs);
    System.out.printf(
        "%-45s median %6.2f ms, range %.2f to %.2f%n", name, costsMs[2], costsMs[0], costsMs[4]);
  }

  private void waitForArrivals(int count) {
    assertTrue(
        com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly(
            arrivals, count, Duration.ofSeconds(30)));
  }

  private void startPeers(TransportFixture fixture) throws IOException {
    List<ReplicaThread> threads =
        Stream.generate(() -> fixture.resources.add(new ReplicaThread(Throwable::printStackTrace)))
            .limit(4)
            .toList();
    for (int index = 1; index <= PEER_COUNT; index++) {
      ReplicaThread thread = threads.get(index % threads.size());
      PeerTransport peer =
          new PeerTransport(
              thread,
              TransportFixture.LEDGER_ID,
              "n" + index,
              fixture.keys.get(index),
              Throwable::printStackTrace);
      peer.registerChannel(CHANNEL, (_, _) -> arrivals.release());
      // Its snapshot holds the measured node, itself, and two nodes that never start.
      Snapshot snapshot =
          fixture.createSnapshot(
              IntStream.of(0, index, PEER_COUNT + 1, PEER_COUNT + 2)
                  .mapToObj(fixture.nodes::get)
                  .toList());
      CompletableFuture.runAsync(() -> peer.setSnapshot(snapshot), thread).join();
      peers.add(peer);
    }
  }

  @Test
  void measureTransport() throws IOException {
    try (TransportFixture fixture = new TransportFixture(PEER_COUNT + 3)) {
      TransportFixture.Endpoint node = fixture.start(0);
      node.handler = (_, _) -> arrivals.release();
      LongSupplier getCpuTimeNs = () -> getCpuTimeNs(node.thread);
      long startNs = getCpuTimeNs.getAsLong();
      startPeers(fixture);
      node.waitForPeers(PEER_COUNT);
      System.out.printf(
          "accept 599 cold connections: %.0f ms%n", (getCpuTimeNs.getAsLong() - startNs) / 1e6);
      Consumer<List<String>> sendVote =
          ids -> node.transport.send(ids, CHANNEL, writer -> writer.writeFixed(VOTE));
      printCost(
          "send 200 B to 599 peers",
          getCpuTimeNs,
          () -> {
            sendVote.accept(peerIds);
            waitForArrivals(PEER_COUNT);
          });
      printCost(
          "receive 200 B from 599 peers",
          getCpuTimeNs,
          () -> {
            peers.forEach(
                peer -> peer.send(List.of("n0"), CHANNEL, writer -> writer.writeFixed(VOTE)));
            waitForArrivals(PEER_COUNT);
          });
      printCost(
          "send 200 KB to 24 peers",
          getCpuTimeNs,
          () -> {
            node.transport.send(
                peerIds.subList(0, RELAY_PEER_COUNT), CHANNEL, writer -> writer.writeFixed(BLOCK));
            waitForArrivals(RELAY_PEER_COUNT);
          });
      printCost(
          "receive 200 KB",
          getCpuTimeNs,
          () -> {
            peers.getFirst().send(List.of("n0"), CHANNEL, writer -> writer.writeFixed(BLOCK));
            waitForArrivals(1);
          });
    }
  }

  /** The lower bound: one system call per message, without TLS, polling or a wake-up. */
  @Test
  void measurePlainSockets() throws IOException {
    try (Resources resources = new Resources()) {
      ServerSocketChannel listener =
          resources.add(ServerSocketChannel.open()).bind(new InetSocketAddress("127.0.0.1", 0));
      List<SocketChannel> senders = new ArrayList<>();
      List<SocketChannel> receivers = new ArrayList<>();
      for (int index = 0; index < PEER_COUNT; index++) {
        senders.add(
            resources
                .add(SocketChannel.open(listener.getLocalAddress()))
                .setOption(java.net.StandardSocketOptions.TCP_NODELAY, true));
        receivers.add(resources.add(listener.accept()));
      }
      for (int[] shape :
          new int[][] {{VOTE.length, PEER_COUNT}, {BLOCK.length, RELAY_PEER_COUNT}}) {
        ByteBuffer buffer = ByteBuffer.allocateDirect(shape[0]);
        long[] costsNs = new long[2];
        Runnable round =
            () -> {
              long startNs = getCpuTimeNs();
              senders.subList(0, shape[1]).forEach(socket -> transferFully(buffer, socket::write));
              long middleNs = getCpuTimeNs();
              receivers.subList(0, shape[1]).forEach(socket -> transferFully(buffer, socket::read));
              costsNs[0] += middleNs - startNs;
              costsNs[1] += getCpuTimeNs() - middleNs;
            };
        printCost("plain TCP: write " + shape[0] + " B to " + shape[1], () -> costsNs[0], round);
        printCost("plain TCP: read " + shape[0] + " B from " + shape[1], () -> costsNs[1], round);
      }
    }
  }

  private interface Transfer {
    int transfer(ByteBuffer buffer) throws IOException;
  }

  private static void transferFully(ByteBuffer buffer, Transfer transfer) {
    try {
      for (buffer.clear(); buffer.hasRemaining(); ) {
        assertTrue(transfer.transfer(buffer) > 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
