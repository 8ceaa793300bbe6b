package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns from a snapshot of its machine, with an old disk and a wrong clock. */
class RestoredClockTest extends ClusterTest {
  /** The restored node, a faulty one and one that has missed the last commit form a quorum. */
  @ParameterizedTest(name = "clockOffsetMs={0}")
  @ValueSource(longs = {-86_400_000, -60_000, 0, 86_400_000})
  void aWrongClockDoesNotHideLostVotes(long clockOffsetMs) {
    start(createOptions(1, 4).setBehavior(1, SCRIPTED));
    SimulatedNode restored = cluster.getNode(0);
    SimulatedNode faulty = cluster.getNode(1);
    SimulatedNode witness = cluster.getNode(2);
    SimulatedNode lagging = cluster.getNode(3);
    assertProposalPasses();
    advanceSeconds(2);
    restored.crash();
    SimulatedDisk snapshot = restored.getDisk().copy();
    for (int windowCount = 0; windowCount < 4; windowCount++) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(5);
      assertProposalPasses();
    }
    advanceSeconds(2);
    lagging.crash();
    restored.start();
    assertProposalPasses();
    advanceSeconds(2);
    SimulatedDisk faultyImage = faulty.getDisk().copy();
    assertProposalPasses();
    advanceSeconds(2);

    witness.pause();
    faulty.rollBackDisk(faultyImage);
    restored.rollBackDisk(snapshot);
    restored.setClockOffsetMs(clockOffsetMs);
    lagging.start();
    restored.start();
    advanceSeconds(10);
    restored.setClockOffsetMs(0);
    faulty.start();
    SignedProposal rival =
        client.createProposal(ProposalType.DISPATCH_RULE, "rival", "1", LIFETIME);
    lagging.execute(replica -> replica.submitProposal(rival));
    advanceSeconds(60);

    assertEquals(Optional.empty(), client.findOutcome(rival));
    assertFalse(restored.isVoting());
    assertTrue(restored.getDisk().load().contains(new JournalRecord.Stale()));
  }
}
