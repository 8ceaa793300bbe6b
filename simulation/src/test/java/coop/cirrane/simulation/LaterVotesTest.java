package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaterVotesTest extends ClusterTest {
  @Test
  void theVotesThatAwaitAnEpochAreCheckedInBoundedSteps() {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED));
    var adversary = new Adversary(cluster.getNode(0).getProcess());
    SimulatedNode holder = cluster.getNode(1);
    for (int count = 0; count < 1_200; count++) {
      Message.Vote vote =
          adversary.signVote(new Statement(VoteKind.NOTARIZE, 1, adversary.drawDigest()));
      adversary
          .process()
          .transmit(
              List.of(holder.getId()), new Message.Vote(1, vote.statement(), vote.signature()));
    }
    advanceSeconds(1);
    client.submit(ProposalType.CHARTER_CHANGE, "new_type", "{\"threshold_percent\":70}", LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(2);

    long checkCount = holder.getProcess().getMaxTaskCheckCount();
    assertTrue(checkCount <= 128, "signature checks in one step: " + checkCount);
  }
}
