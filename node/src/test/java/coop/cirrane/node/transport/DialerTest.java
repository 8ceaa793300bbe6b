package coop.cirrane.node.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.runtime.ReplicaThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialerTest {
  /** Of 200 peers, the weights 73 to 200 are the 128 heaviest. */
  @ParameterizedTest
  @CsvSource({"0, 0", "40, 40", "150, 72"})
  void defersOnlyTheLighterPeersBeyondTheHeaviest(int localWeight, int expectedDeferredCount) {
    List<Peer> peers =
        IntStream.rangeClosed(1, 200).mapToObj(weight -> createPeer(weight, localWeight)).toList();
    var deferredWeights = new CompletableFuture<List<Integer>>();
    long startNs = System.nanoTime();

    try (var thread = new ReplicaThread(deferredWeights::completeExceptionally)) {
      thread.execute(
          () -> {
            new Dialer(thread, _ -> {}).setPeers(peers);
            deferredWeights.complete(
                peers.stream()
                    .filter(peer -> peer.nextDialTimeNs - startNs > 0)
                    .map(peer -> peer.weight)
                    .toList());
          });
      assertEquals(
          IntStream.rangeClosed(1, expectedDeferredCount).boxed().toList(), deferredWeights.join());
    }
    // A peer that cannot reach this node is still dialed.
    long limitNs = System.nanoTime() + Duration.ofSeconds(10).toNanos();
    assertTrue(peers.stream().allMatch(peer -> limitNs - peer.nextDialTimeNs >= 0));
  }

  private static Peer createPeer(int weight, int localWeight) {
    var peer = new Peer("n" + weight, null, new OutboundQueue.Totals());
    peer.address = "unused";
    peer.weight = weight;
    peer.isLighter = weight <= localWeight;
    return peer;
  }
}
