package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node without its signer follows the chain, and queues a bounded number of requests. */
class SignerOutageTest extends ClusterTest {
  @Test
  void theQueueStaysBoundedAndTheNodeVotesAgain() {
    start(createOptions(1, 4));
    SimulatedNode node = getFollowers().getFirst();
    SimulatedNode other = getFollowers().getLast();
    node.setSignerDelayMs(24_000);
    int maxQueuedCount = 0;
    for (int elapsedMs = 0; elapsedMs < 23_000; elapsedMs += 20) {
      SignedProposal proposal =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
      other.execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofMillis(20));
      maxQueuedCount = Math.max(maxQueuedCount, node.getProcess().countQueuedSigningRequests());
    }
    assertTrue(
        maxQueuedCount > 2_000 && maxQueuedCount < 2_200, "maxQueuedCount=" + maxQueuedCount);

    node.setSignerDelayMs(0);
    cluster.getLeader().crash();
    SignedProposal last = client.createProposal(ProposalType.DISPATCH_RULE, "key", "2", LIFETIME);
    node.execute(replica -> replica.submitProposal(last));
    assertOutcome(Outcome.PASSED, last);
  }
}
