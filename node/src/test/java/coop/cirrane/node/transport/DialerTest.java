package coop.cirrane.node.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.runtime.ReplicaThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DialerTest {
  @Test
  void aStartingNodeDialsItsLighterPeersOnlyAfterTheyHadTimeToDial() {
    List<Peer> peers = new ArrayList<>();
    for (int weight = 1; weight <= 80; weight++) {
      Peer peer = new Peer("n" + weight, null, new OutboundQueue.Totals());
      peer.weight = weight;
      peer.address = "unused";
      peers.add(peer);
    }
    List<Long> lighterDialTimesNs = new ArrayList<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    long startNs = System.nanoTime();
    try (ReplicaThread thread = new ReplicaThread(done::completeExceptionally)) {
      Dialer dialer =
          new Dialer(
              thread,
              peer -> {
                if (peer.weight <= 70) {
                  lighterDialTimesNs.add(System.nanoTime());
                }
                if (peers.stream().allMatch(each -> each.isDialing)) {
                  done.complete(null);
                }
              });
      thread.execute(
          () -> {
            dialer.setLocalNode("n71", 71);
            dialer.setPeers(peers);
          });
      done.join();
    }
    assertEquals(70, lighterDialTimesNs.size());
    assertTrue(lighterDialTimesNs.getFirst() - startNs >= TimeUnit.SECONDS.toNanos(3));
  }
}
