package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A banned node can still connect, as a guest that fetches the chain. */
class BannedPeerTest extends ClusterTest {
  @Test
  void aGuestThatClaimsALaterEpochGetsNoRequest() {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED));
    SimulatedNode banned = cluster.getNode(0);
    client.submit(ProposalType.NODE_BAN, banned.getId(), "\"reason\"", LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(2);
    SimulatedNode node = cluster.getNode(1);
    Set<SimulatedNode> sources = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(node) && message instanceof Message.ChainRequest) {
                sources.add(receiver);
              }
              return !receiver.equals(banned);
            });
    for (int count = 0; count < 100; count++) {
      node.execute(replica -> replica.onMessage(banned.getId(), new Message.Decline(9, 0)));
      cluster.advanceTime(Duration.ofMillis(100));
    }

    assertFalse(sources.isEmpty());
    assertFalse(sources.contains(banned));
  }
}
