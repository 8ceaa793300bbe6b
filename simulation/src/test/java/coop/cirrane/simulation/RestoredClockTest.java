package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns from a snapshot of its machine, with an old disk and a wrong clock. */
class RestoredClockTest extends OffenseTest {
  /** Returns a disk of {@code restored} that lacks its newest votes. Stops {@code lagging}. */
  private SimulatedDisk voteAfterSnapshot(SimulatedNode restored, SimulatedNode lagging) {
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
    return snapshot;
  }

  /** The restored node, a faulty one and one that has missed the last commit form a quorum. */
  @ParameterizedTest(name = "clockOffsetMs={0}")
  @ValueSource(longs = {-86_400_000, -60_000, 0, 86_400_000})
  void aWrongClockDoesNotHideLostVotes(long clockOffsetMs) {
    start(createOptions(1, 4).setBehavior(1, SCRIPTED));
    SimulatedNode restored = cluster.getNode(0);
    SimulatedNode faulty = cluster.getNode(1);
    SimulatedNode witness = cluster.getNode(2);
    SimulatedNode lagging = cluster.getNode(3);
    SimulatedDisk snapshot = voteAfterSnapshot(restored, lagging);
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
    SignedProposal rival = submitProposal(lagging, "rival");
    advanceSeconds(60);

    assertEquals(Optional.empty(), client.findOutcome(rival));
    assertFalse(restored.isVoting());
    assertTrue(restored.getDisk().load().contains(new JournalRecord.Stale()));
  }

  /** All nodes are honest. Only a paused one holds the restored leader's last block and ballot. */
  @ParameterizedTest(name = "clockOffsetMs={0}")
  @ValueSource(longs = {-86_400_000, -60_000, 0, 86_400_000})
  void aWrongClockMakesNoRestoredLeaderAnOffender(long clockOffsetMs) {
    Choice[] choice = {Choice.YES};
    start(createOptions(1, 4).setVotePattern((index, _) -> index == 0 ? choice[0] : Choice.YES));
    SimulatedNode restored = cluster.getNode(0);
    SimulatedNode killed = cluster.getNode(1);
    SimulatedNode holder = cluster.getNode(2);
    SimulatedNode lagging = cluster.getNode(3);
    SimulatedDisk snapshot = voteAfterSnapshot(restored, lagging);
    rotateLeaderUntil(restored::equals);
    choice[0] = Choice.BLANK;
    SignedProposal open = submitProposal(restored, "open");
    advanceSeconds(2);
    killed.crash();
    Set<Class<?>> heldKinds = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(restored) && receiver.equals(holder)) {
                heldKinds.add(message.getClass());
              }
              return true;
            });
    choice[0] = Choice.NO;
    restored.reevaluateBallots();
    cluster.advanceTime(Duration.ofMillis(300));
    assertTrue(heldKinds.contains(Message.BlockProposal.class), heldKinds.toString());

    holder.pause();
    restored.rollBackDisk(snapshot);
    restored.setClockOffsetMs(clockOffsetMs);
    choice[0] = Choice.YES;
    lagging.start();
    restored.start();
    advanceSeconds(10);
    restored.setClockOffsetMs(0);
    killed.start();
    advanceSeconds(30);
    assertFalse(restored.isVoting());
    assertTrue(restored.getDisk().load().contains(new JournalRecord.Stale()));
    holder.start();
    advanceSeconds(20);

    assertProposalPasses();
    assertTrue(restored.isVoting());
    assertTrue(cluster.getInvariants().isBallotRecorded(restored.getId(), open.id()));
    assertEquals(List.of(), listOffenseKinds());
  }

  private SignedProposal submitProposal(SimulatedNode node, String key) {
    SignedProposal proposal = client.createProposal(ProposalType.DISPATCH_RULE, key, "1", LIFETIME);
    node.execute(replica -> replica.submitProposal(proposal));
    return proposal;
  }
}
