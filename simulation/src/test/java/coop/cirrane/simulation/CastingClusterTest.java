package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The base of the scenarios for a node's own ballots . */
abstract class CastingClusterTest extends ClusterTest {
  /** The answers of the policies, by node index. The default is yes, as on all governance. */
  final Map<Integer, Choice> choicesByNode = new HashMap<>();

  void startCluster(int nodeCount) {

    start(createChoiceOptions(nodeCount));
  }

  ClusterOptions createChoiceOptions(int nodeCount) {
    return createChoiceOptions(Collections.nCopies(nodeCount, 10));
  }

  ClusterOptions createChoiceOptions(List<Integer> weights) {
    return new ClusterOptions(1, weights)
        .setVotePattern(
            (index, signed) ->
                signed.proposal().changes().getFirst().type().equals(ProposalType.DISPATCH_RULE)
                    ? choicesByNode.getOrDefault(index, Choice.YES)
                    : Choice.YES);
  }

  void setChoice(Choice choice, int... nodeIndexes) {
    Arrays.stream(nodeIndexes).forEach(index -> choicesByNode.put(index, choice));
  }

  /** Makes the node's policy deliver {@code choice} on all that it has deferred. */
  void castDeferred(SimulatedNode node, Choice choice) {
    setChoice(choice, node.getIndex());
    node.reevaluateBallots();
  }

  Choice getRecordedChoice(SimulatedNode node, SignedProposal proposal) {
    return cluster.getInvariants().getRecordedChoice(node.getId(), proposal.id());
  }

  void assertRecorded(Choice expected, SimulatedNode node, List<SignedProposal> proposals) {
    cluster.runUntil(
        "the ballots of " + node + " are recorded",
        TIMEOUT,
        () -> proposals.stream().allMatch(each -> getRecordedChoice(node, each) != Choice.BLANK));
    proposals.forEach(each -> assertEquals(expected, getRecordedChoice(node, each)));
  }

  /** Opens {@code pageCount} pages of about {@code pageSize} proposals. */
  List<SignedProposal> openPages(int pageCount, int pageSize, Duration lifetime) {
    List<SignedProposal> proposals = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
      for (int position = 0; position < pageSize; position++) {
        proposals.add(client.submit(ProposalType.DISPATCH_RULE, lifetime));
      }
      cluster.advanceTime(Duration.ofMillis(200));
    }
    advanceSeconds(2);
    return proposals;
  }

  void endEpoch() {
    long nextEpochNumber = getEpoch().number() + 1;
    client.submitWeightChange(cluster.getNode(1), 10 + (int) nextEpochNumber % 2, LIFETIME);
    runUntilEpoch(nextEpochNumber);
  }

  /** Drops every message that carries a record of the node, and lets all others pass. */
  void dropRecords(SimulatedNode node) {
    int voterNumber =
        getEpoch().snapshot().getVoterNumber(getEpoch().snapshot().indexOf(node.getId()));
    rotateLeaderUntil(leader -> !leader.equals(node) && !isNextLeader(node));
    cluster.getNetwork().setFilter((_, _, message) -> !carriesRecord(message, voterNumber));
  }

  static boolean carriesRecord(Message message, int voterNumber) {
    return Messages.listRecords(message).stream()
        .anyMatch(
            record ->
                record.attestation() instanceof VoterAttestation.Single single
                    && single.voterNumber() == voterNumber);
  }

  Stream<RangeRecord> streamRecords() {
    return listInputs(RangeRecord.class, 0).stream();
  }
}
