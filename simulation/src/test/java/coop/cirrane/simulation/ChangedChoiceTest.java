package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 contradicts its recorded yes in a late record, or in the next epoch. */
class ChangedChoiceTest extends ClusterTest {
  private Adversary adversary;

  private long countOffenderItems() {
    return cluster.getInvariants().getBlocks().stream()
        .mapToLong(
            block ->
                block.getBody().lateBallots().size()
                    + block.getBody().ballotSets().stream()
                        .filter(set -> set.signerIndex() == 0)
                        .count())
        .sum();
  }

  private void recordMessage(Message message) {
    long previousCount = countOffenderItems();
    adversary.sendToLeader(message);
    cluster.runUntil("the choice is recorded", TIMEOUT, () -> countOffenderItems() > previousCount);
  }

  private Message signBallot(SignedProposal proposal, Choice choice) {
    return adversary.signSheet(
        getEpoch().id(),
        new Sheet(getDecision(proposal).openingHash(), ChoiceVector.create(1, _ -> choice)));
  }

  private Message signLateNo(SignedProposal proposal) {
    List<LateBallots.Item> items = List.of(new LateBallots.Item(proposal.id(), Choice.NO));
    byte[] message = LateBallots.toSignedBytes(getEpoch().id(), 0, items);
    return new Message.LateVote(
        getEpoch().number(),
        new LateBallots(0, 0, items, adversary.process().getKeys().ed25519().sign(message)));
  }

  private SignedProposal passProposal(String type, String key, String value) {
    SignedProposal proposal = client.createProposal(type, key, value, LIFETIME);
    cluster.getNode(1).execute(replica -> replica.submitProposal(proposal));
    assertOutcome(Outcome.PASSED, proposal);
    return proposal;
  }

  @ParameterizedTest(name = "isLateRecord={0}, crashesAll={1}")
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void theChainGetsAnOffenseEntry(boolean isLateRecord, boolean crashesAll) {
    start(
        createOptions(1, 7)
            .setRulesVersion(RulesVersion.THIRD)
            .setBehavior(0, SCRIPTED)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(SimulatedNode::isHonest);
    // Its replica would find the scripted signatures in the chain, and rejoin.
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender.isHonest()
                    || message instanceof Message.Ballots
                    || message instanceof Message.LateVote);
    SignedProposal proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    recordMessage(signBallot(proposal, Choice.YES));
    if (!isLateRecord) {
      passProposal(ProposalType.CHARTER_CHANGE, "new_type", "{\"threshold_percent\":70}");
      cluster.runUntil("the epoch ends", TIMEOUT, () -> getEpoch().number() == 1);
      advanceSeconds(1);
    }

    recordMessage(isLateRecord ? signLateNo(proposal) : signBallot(proposal, Choice.NO));
    if (crashesAll) {
      assertEquals(List.of(), cluster.getInvariants().getOffenses());
      List<SimulatedNode> honest =
          cluster.getNodes().stream().filter(SimulatedNode::isHonest).toList();
      honest.forEach(SimulatedNode::crash);
      honest.forEach(SimulatedNode::start);
    }

    advanceSeconds(crashesAll ? 20 : 10);
    assertEquals(
        List.of(cluster.getNode(0).getId()),
        cluster.getInvariants().getOffenses().stream().map(Entry.Offense::nodeId).toList());
  }
}
