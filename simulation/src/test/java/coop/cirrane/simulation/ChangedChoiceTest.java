package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 contradicts its recorded yes in a late record, or in the next epoch. */
class ChangedChoiceTest extends ClusterTest {
  private Adversary adversary;
  private Message scriptedRejoin;
  private boolean dropsEvidence;
  private int droppedMessageCount;
  private int lateRecordCount;

  @BeforeEach
  void startCluster() {
    startCluster(createOptions(1, 7));
  }

  private void startCluster(ClusterOptions options) {
    start(
        options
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
                    ? !dropEvidence(message)
                    : message instanceof Message.Ballots
                        || message instanceof Message.LateVote
                        || message.equals(scriptedRejoin));
  }

  /** Returns whether the network drops {@code message}. */
  private boolean dropEvidence(Message message) {
    boolean isDropped = dropsEvidence && hasEvidence(message);
    droppedMessageCount += isDropped ? 1 : 0;
    return isDropped;
  }

  private static boolean hasEvidence(Message message) {
    return switch (message) {
      case Message.Submission submission -> !submission.items().evidence().isEmpty();
      case Message.Escalation escalation -> !escalation.input().evidence().isEmpty();
      default -> false;
    };
  }

  private long countOffenderItems() {
    return cluster.getInvariants().getBlocks().stream()
        .mapToLong(
            block ->
                block.getBody().lateBallots().size()
                    + block.getBody().rejoins().size()
                    + block.getBody().ballotSets().stream()
                        .filter(set -> set.signerIndex() == 0)
                        .count())
        .sum();
  }

  private void recordMessage(Message message) {
    recordMessage(adversary, message);
  }

  private void recordMessage(Adversary sender, Message message) {
    long previousCount = countOffenderItems();
    // A leader whose time is over hands over without a block.
    for (int attempt = 0; countOffenderItems() == previousCount; attempt++) {
      assertTrue(attempt < 1_000, "no block records the message");
      if (attempt % 200 == 0) {
        sender.sendToLeader(message);
      }
      cluster.advanceTime(Duration.ofMillis(1));
    }
  }

  private Message.Ballots signBallot(SignedProposal proposal, Choice choice) {
    return adversary.signSheet(
        getEpoch().id(),
        new Sheet(getDecision(proposal).openingHash(), ChoiceVector.create(1, _ -> choice)));
  }

  private Message signLateNo(SignedProposal proposal) {
    return signLateRecord(adversary, lateRecordCount++, proposal, Choice.NO);
  }

  private Message signLateRecord(
      Adversary signer, int sequence, SignedProposal proposal, Choice choice) {
    List<LateBallots.Item> items = List.of(new LateBallots.Item(proposal.id(), choice));
    byte[] message = LateBallots.toSignedBytes(getEpoch().id(), sequence, items);
    return new Message.LateVote(
        getEpoch().number(),
        new LateBallots(
            signer.getIndex(),
            sequence,
            items,
            signer.process().getKeys().ed25519().sign(message)));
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
    SignedProposal proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    recordMessage(signBallot(proposal, Choice.YES));
    if (!isLateRecord) {
      endEpoch();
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

  @ParameterizedTest(name = "isRepaired={0}")
  @ValueSource(booleans = {true, false})
  void aDamagedBlockIsSearchedAfterItsRepairAndDelaysNoOther(boolean isRepaired) {
    SignedProposal proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    recordMessage(signBallot(proposal, Choice.YES));
    setLastDamagedHeight(Long.MAX_VALUE);
    recordMessage(signLateNo(proposal));
    advanceSeconds(3);
    assertEquals(List.of(), cluster.getInvariants().getOffenses());

    setLastDamagedHeight(isRepaired ? 0 : getCommittedHeight());
    if (!isRepaired) {
      recordMessage(signLateNo(proposal));
    }

    advanceSeconds(10);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  private void setLastDamagedHeight(long height) {
    cluster.getNodes().forEach(node -> node.getDisk().setLastDamagedHeight(height));
  }

  @Test
  @Tag("known-issue")
  void knownIssueAnOffenseEntryWaitsForTheSearchesOfEarlierRecords() {
    SignedProposal proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    recordMessage(signBallot(proposal, Choice.YES));
    List<SignedProposal> others =
        IntStream.range(0, 8)
            .mapToObj(index -> passProposal(ProposalType.DISPATCH_RULE, "other" + index, "1"))
            .toList();
    cluster.getHonestNodes().forEach(node -> node.getProcess().setSearchDelayMs(2_000));
    others.forEach(other -> recordMessage(signLateNo(other)));
    recordMessage(signLateNo(proposal));

    advanceSeconds(10);
    assertEquals(
        List.of(),
        cluster.getInvariants().getOffenses(),
        "once this bug is fixed, expect the offense");
    advanceSeconds(20);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  @Test
  void anOffenseEntryWaitsForOneRecordOfAnotherSigner() {
    startCluster(createOptions(1, 10).setBehavior(9, SCRIPTED));
    SignedProposal proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    recordMessage(signBallot(proposal, Choice.YES));
    cluster.getNodes().forEach(node -> node.getProcess().setSearchDelayMs(2_000));
    Adversary other = new Adversary(cluster.getNode(9).getProcess());
    for (int sequence = 0; sequence < 12; sequence++) {
      recordMessage(other, signLateRecord(other, sequence, proposal, Choice.YES));
      rotateLeaderUntil(SimulatedNode::isHonest);
    }
    recordMessage(signLateNo(proposal));

    advanceSeconds(10);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  @ParameterizedTest(name = "isEscalated={0}")
  @ValueSource(booleans = {false, true})
  void aLateRecordOnAnUnknownProposalMakesNoIdleClusterWrite(boolean isEscalated) {
    cluster.getNetwork().heal();
    long writeCount = cluster.countDiskWrites();
    var vote =
        (Message.LateVote)
            signLateNo(client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME));
    Message message =
        isEscalated
            ? new Message.Escalation(0, BlockBody.ofBallotSets(List.of(), List.of(vote.record())))
            : vote;

    for (int second = 0; second < 20; second++) {
      adversary.process().transmit(adversary.getPeerIds(), message);
      advanceSeconds(1);
    }

    assertEquals(writeCount, cluster.countDiskWrites());
  }

  @Test
  @Tag("known-issue")
  void knownIssueRepeatedLateRecordsMakeAnIdleClusterWrite() {
    SignedProposal proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    for (int index = 0; index < 16; index++) {
      advanceSeconds(1);
      rotateLeaderUntil(SimulatedNode::isHonest);
      recordMessage(signLateNo(proposal));
    }

    assertEquals(16, countOffenderItems(), "once this bug is fixed, expect one record");
  }

  private SignedClaim.OfLeaf signClaim(SignedProposal proposal, Choice choice) {
    return SignedClaim.OfLeaf.fromSet(signBallot(proposal, choice).sets().getFirst().set(), 0);
  }

  private void endEpoch() {
    passProposal(ProposalType.CHARTER_CHANGE, "new_type", "{\"threshold_percent\":70}");
    cluster.runUntil("the epoch ends", TIMEOUT, () -> getEpoch().number() == 1);
    advanceSeconds(1);
  }

  /** Returns evidence of a yes in the current epoch, and a no in the epoch before it. */
  private Evidence signChangedChoice(SignedProposal proposal, SignedClaim.OfLeaf previousNo) {
    long epoch = getEpoch().number();
    BlockHeader opening =
        cluster.getInvariants().getBlocks().stream()
            .filter(block -> block.hash().equals(previousNo.openingHash()))
            .map(Block::header)
            .findFirst()
            .orElseThrow();
    return new ChoiceConflict(
            opening,
            0,
            new LateBallot(opening.epoch(), previousNo.proof(), null),
            new LateBallot(epoch, signClaim(proposal, Choice.YES).proof(), null),
            null)
        .toEvidence(0);
  }

  private void submitEvidence(SimulatedNode node, Evidence evidence) {
    node.execute(replica -> assertEquals(Optional.empty(), replica.submitEvidence(evidence)));
    advanceSeconds(1);
  }

  private void recordRejoin() {
    Digest nonce = adversary.drawDigest();
    byte[] message = Rejoin.toSignedBytes(getEpoch().id(), nonce);
    Rejoin rejoin = new Rejoin(0, nonce, adversary.process().getKeys().ed25519().sign(message));
    scriptedRejoin =
        new Message.Submission(
            getEpoch().number(), BlockBody.ofOtherInputs(List.of(), List.of(), List.of(rejoin)));
    recordMessage(scriptedRejoin);
  }

  /** Returns a node that holds evidence of a changed choice, which no leader gets. */
  private SimulatedNode holdChangedChoice(SignedProposal proposal) {
    SignedClaim.OfLeaf previousNo = signClaim(proposal, Choice.NO);
    endEpoch();
    rotateLeaderUntil(SimulatedNode::isHonest);
    SimulatedNode holder =
        cluster.getNode(
            adversary.getStatus().leaderId().equals(cluster.getNode(1).getId()) ? 2 : 1);
    dropsEvidence = true;
    submitEvidence(holder, signChangedChoice(proposal, previousNo));
    return holder;
  }

  @Test
  void evidenceThatARejoinExcusesDoesNotDisplaceADoubleBallot() {
    SignedProposal proposal = passProposal(ProposalType.DISPATCH_RULE, "key", "1");
    SimulatedNode holder = holdChangedChoice(proposal);
    submitEvidence(
        holder,
        Evidence.create(1, signClaim(proposal, Choice.YES), signClaim(proposal, Choice.NO)));
    recordRejoin();
    assertEquals(List.of(), cluster.getInvariants().getOffenses());

    dropsEvidence = false;
    advanceSeconds(10);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  @Test
  void evidenceThatARejoinHasExcusedLeavesTheOutbox() {
    holdChangedChoice(passProposal(ProposalType.DISPATCH_RULE, "key", "1"));
    recordRejoin();
    advanceSeconds(1);
    int previousCount = droppedMessageCount;

    advanceSeconds(10);
    assertEquals(previousCount, droppedMessageCount);
  }
}
