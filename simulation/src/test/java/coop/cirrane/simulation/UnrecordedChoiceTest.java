package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedDisk.History;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 signs two choices of different forms or epochs, and no block records one of them. */
class UnrecordedChoiceTest extends ClusterTest {
  /** No block takes a late record with this sequence number. */
  private static final int SKIPPED_SEQUENCE = 9;

  private Adversary adversary;
  private SignedProposal proposal;
  private Digest openingHash;
  private SignedProposal openProposal;
  private boolean isEvidenceSent;

  enum Form {
    BALLOT,
    LATE_RECORD
  }

  @BeforeEach
  void startCluster() {
    start(
        createOptions(1, 7)
            .setRulesVersion(RulesVersion.THIRD)
            .setBehavior(0, SCRIPTED)
            .setVotePattern(
                (index, signed) ->
                    index == 0 || signed.equals(openProposal) ? Choice.BLANK : Choice.YES));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(SimulatedNode::isHonest);
    // Its replica would find the scripted signatures in the chain, and rejoin.
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              isEvidenceSent |=
                  message instanceof Message.Submission submission
                      && !submission.items().evidence().isEmpty();
              return sender.isHonest()
                  || message instanceof Message.Ballots
                  || message instanceof Message.LateVote;
            });
    proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    openingHash = getDecision(proposal).openingHash();
  }

  @ParameterizedTest(name = "unrecorded={0}, recorded={1}")
  @CsvSource({
    "BALLOT, BALLOT",
    "BALLOT, LATE_RECORD",
    "LATE_RECORD, BALLOT",
    "LATE_RECORD, LATE_RECORD"
  })
  void aChoiceOfTheLastEpochIsComparedOnArrival(Form unrecorded, Form recorded) {
    Message no = signChoice(unrecorded, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    recordYes(recorded);
    send(no);
    assertProved();
  }

  @ParameterizedTest(name = "unrecorded={0}, recorded={1}")
  @CsvSource({
    "BALLOT, BALLOT",
    "BALLOT, LATE_RECORD",
    "LATE_RECORD, BALLOT",
    "LATE_RECORD, LATE_RECORD"
  })
  void aHeldChoiceIsComparedWithLaterBlocks(Form unrecorded, Form recorded) {
    Message no = signChoice(unrecorded, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    send(no);
    advanceSeconds(4);
    recordYes(recorded);
    assertProved();
  }

  @ParameterizedTest(name = "{0}, recorded={1}")
  @CsvSource({"PRUNED, BALLOT", "PRUNED, LATE_RECORD", "BACKFILLING, BALLOT"})
  void otherNodesCompareTheBallotOfAHolderWithoutHistory(History history, Form recorded) {
    Message no = signChoice(Form.BALLOT, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    recordYes(recorded);
    getFollowers().getFirst().getDisk().setHistory(history);
    send(no);
    assertProved();
  }

  @Test
  void aLateRecordIsComparedAfterTheBackfillOfAnIdleNode() {
    SimulatedNode holder = sendLateNoToHolder(History.BACKFILLING);
    assertNoEvidence();
    holder.getDisk().setHistory(History.COMPLETE);
    assertProved();
  }

  /** Once this bug is fixed, use {@link #assertProved} after the first message. */
  @Test
  @Tag("known-issue")
  void knownIssueALateRecordMissesABallotThatItsHolderHasPruned() {
    SimulatedNode holder = sendLateNoToHolder(History.PRUNED);
    assertNoEvidence();

    holder.getDisk().setHistory(History.COMPLETE);
    passProposal(ProposalType.DISPATCH_RULE, "other", "1");
    assertProved();
  }

  private SimulatedNode sendLateNoToHolder(History history) {
    recordYes(Form.BALLOT);
    advanceSeconds(20);
    SimulatedNode holder = getFollowers().getFirst();
    holder.getDisk().setHistory(history);
    send(signChoice(Form.LATE_RECORD, Choice.NO, SKIPPED_SEQUENCE));
    return holder;
  }

  /** Each block makes the searches of all these records due, which exceed one maintenance run. */
  @Test
  void recordsOnUnknownProposalsDelayNoOtherSearch() {
    recordYes(Form.BALLOT);
    Message no = signChoice(Form.LATE_RECORD, Choice.NO, SKIPPED_SEQUENCE);
    List<String> holderIds = List.of(getFollowers().getFirst().getId());
    for (int count = 0; count < 200; count++) {
      proposal = client.createProposal(ProposalType.DISPATCH_RULE, "key" + count, "1", LIFETIME);
      adversary.process().transmit(holderIds, signRecord(SKIPPED_SEQUENCE, List.of(Choice.NO)));
      if (count % 50 == 49) {
        endEpoch();
      }
    }
    for (int count = 0; count < 75; count++) {
      if (count == 25) {
        adversary.process().transmit(holderIds, no);
      }
      SignedProposal other =
          client.createProposal(ProposalType.DISPATCH_RULE, "other" + count, "1", LIFETIME);
      cluster.getNode(1).execute(replica -> replica.submitProposal(other));
      cluster.advanceTime(Duration.ofMillis(200));
    }
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  @Test
  void anUnrecordedLateRecordCanContradictItself() {
    send(signRecord(SKIPPED_SEQUENCE, List.of(Choice.YES, Choice.NO)));
    assertProved();
  }

  @ParameterizedTest(name = "first={0}, second={1}")
  @CsvSource({
    "BALLOT, BALLOT",
    "BALLOT, LATE_RECORD",
    "LATE_RECORD, BALLOT",
    "LATE_RECORD, LATE_RECORD"
  })
  void twoUnrecordedChoicesAtOneNodeAreCompared(Form first, Form second) {
    Message no = signChoice(first, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    Message repeatedNo = signChoice(second, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    Message yes = signChoice(second, Choice.YES, SKIPPED_SEQUENCE);
    endEpoch();
    send(no);
    send(repeatedNo);
    assertNoEvidence();
    send(yes);
    assertProved();
  }

  @Test
  void aLateRecordThatReachesNoBlockIsComparedWithItsEpoch() {
    recordYes(Form.BALLOT);
    send(signChoice(Form.LATE_RECORD, Choice.NO, SKIPPED_SEQUENCE));
    assertProved();
  }

  @ParameterizedTest
  @EnumSource
  void aHeldChoiceOutlastsRestartsAndLogGenerations(Form unrecorded) {
    Message no = signChoice(unrecorded, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    send(no);
    advanceSeconds(1);
    restartHonestNodes();
    for (int count = 0; count < 4; count++) {
      advanceSeconds(35);
      passProposal(ProposalType.DISPATCH_RULE, "other" + count, "1");
    }
    restartHonestNodes();
    recordYes(Form.LATE_RECORD);
    assertProved();
  }

  @ParameterizedTest(name = "unrecorded={0}, recorded={1}, restarts={2}")
  @CsvSource({
    "LATE_RECORD, BALLOT, false",
    "LATE_RECORD, BALLOT, true",
    "BALLOT, LATE_RECORD, false",
    "BALLOT, LATE_RECORD, true"
  })
  void aChoiceAwaitsItsProposalsOutcomeForManyEpochs(
      Form unrecorded, Form recorded, boolean restarts) {
    Duration lifetime = Duration.ofMinutes(5);
    openProposal = client.createProposal(ProposalType.DISPATCH_RULE, "open", "1", lifetime);
    proposal = openProposal;
    cluster.getNode(1).execute(replica -> replica.submitProposal(openProposal));
    advanceSeconds(2);
    openingHash =
        cluster.getInvariants().getBlocks().stream()
            .filter(block -> block.header().batchSize() > 0)
            .toList()
            .getLast()
            .hash();
    Message no = signChoice(unrecorded, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    recordYes(recorded);
    send(no);
    endEpochs(14);
    for (int count = 0; count < 3; count++) {
      advanceSeconds(35);
      passProposal(ProposalType.DISPATCH_RULE, "other" + count, "1");
    }
    if (restarts) {
      restartHonestNodes();
    }
    assertFalse(isEvidenceSent, "evidence with a late record needs the outcome");
    assertEquals(Outcome.EXPIRED, client.waitForOutcome(openProposal, lifetime));
    assertProved();
  }

  @Test
  void aLateRecordMeetsARivalOfManyEpochsLater() {
    send(signChoice(Form.LATE_RECORD, Choice.NO, SKIPPED_SEQUENCE));
    endEpochs(14);
    recordYes(Form.LATE_RECORD);
    assertProved();
  }

  /** Once this bug is fixed, use {@link #assertProved}. */
  @Test
  @Tag("known-issue")
  void knownIssueAnUnrecordedBallotMissesARivalOfManyEpochsLater() {
    Message no = signChoice(Form.BALLOT, Choice.NO, SKIPPED_SEQUENCE);
    endEpoch();
    send(no);
    endEpochs(14);
    advanceSeconds(70);
    recordYes(Form.LATE_RECORD);
    assertNoEvidence();
  }

  @ParameterizedTest
  @EnumSource
  void aRepeatedChoiceAccusesNobody(Form unrecorded) {
    Message yes = signChoice(unrecorded, Choice.YES, SKIPPED_SEQUENCE);
    endEpoch();
    recordYes(Form.BALLOT);
    recordYes(Form.LATE_RECORD);
    send(yes);
    assertNoEvidence();
  }

  @ParameterizedTest(name = "signerIndex={0}")
  @ValueSource(ints = {0, 1})
  void aForgedLateRecordAccusesNobody(int signerIndex) {
    recordYes(Form.BALLOT);
    send(
        new Message.LateVote(
            0,
            new LateBallots(
                signerIndex,
                SKIPPED_SEQUENCE,
                List.of(new LateBallots.Item(proposal.id(), Choice.NO)),
                adversary.process().getKeys().ed25519().sign(new byte[1]))));
    assertNoEvidence();
  }

  /** Once this bug is fixed, use {@link #assertProved}. */
  @Test
  @Tag("known-issue")
  void knownIssueTwoUnrecordedChoicesAtDifferentNodesLeaveNoProof() {
    send(signChoice(Form.LATE_RECORD, Choice.NO, SKIPPED_SEQUENCE));
    adversary
        .process()
        .transmit(
            List.of(getFollowers().getLast().getId()),
            signChoice(Form.LATE_RECORD, Choice.YES, SKIPPED_SEQUENCE));
    assertNoEvidence();
  }

  private SignedProposal passProposal(String type, String key, String value) {
    SignedProposal submitted = client.createProposal(type, key, value, LIFETIME);
    cluster.getNode(1).execute(replica -> replica.submitProposal(submitted));
    assertOutcome(Outcome.PASSED, submitted);
    return submitted;
  }

  private void endEpochs(int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      endEpoch();
    }
  }

  private void endEpoch() {
    long epochNumber = getEpoch().number();
    passProposal(
        ProposalType.CHARTER_CHANGE, "new_type" + epochNumber, "{\"threshold_percent\":70}");
    runUntilEpoch(epochNumber + 1);
    advanceSeconds(1);
  }

  private Message signChoice(Form form, Choice choice, int sequence) {
    if (form == Form.BALLOT) {
      return adversary.signSheet(
          getEpoch().id(), new Sheet(openingHash, ChoiceVector.create(1, _ -> choice)));
    }
    return signRecord(sequence, List.of(choice));
  }

  private Message signRecord(int sequence, List<Choice> choices) {
    List<LateBallots.Item> items =
        choices.stream().map(choice -> new LateBallots.Item(proposal.id(), choice)).toList();
    byte[] message = LateBallots.toSignedBytes(getEpoch().id(), sequence, items);
    return new Message.LateVote(
        getEpoch().number(),
        new LateBallots(0, sequence, items, adversary.process().getKeys().ed25519().sign(message)));
  }

  private void recordYes(Form form) {
    long height = getCommittedHeight();
    adversary.process().transmit(adversary.getPeerIds(), signChoice(form, Choice.YES, 0));
    cluster.runUntil(
        "the choice is recorded",
        TIMEOUT,
        () ->
            cluster.getInvariants().getBlocks().stream()
                .skip(height)
                .map(Block::getBody)
                .anyMatch(
                    body ->
                        !body.lateBallots().isEmpty()
                            || body.ballotSets().stream().anyMatch(set -> set.signerIndex() == 0)));
  }

  private void send(Message message) {
    adversary.process().transmit(List.of(getFollowers().getFirst().getId()), message);
  }

  private void restartHonestNodes() {
    cluster.getHonestNodes().forEach(SimulatedNode::losePower);
    cluster.getHonestNodes().forEach(SimulatedNode::start);
    advanceSeconds(10);
  }

  private void assertProved() {
    advanceSeconds(10);
    assertEquals(
        List.of(cluster.getNode(0).getId()),
        cluster.getInvariants().getOffenses().stream().map(Entry.Offense::nodeId).toList());
  }

  private void assertNoEvidence() {
    advanceSeconds(35);
    assertFalse(isEvidenceSent, "a node has sent evidence");
  }
}
