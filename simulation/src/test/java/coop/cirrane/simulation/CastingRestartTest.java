package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's ballots across restarts, lost journals and changes of keys. */
class CastingRestartTest extends CastingClusterTest {
  /** Returns proposals on which the node has journaled a no that no block holds. */
  private List<SignedProposal> signUnrecordedNo(SimulatedNode node) {
    setChoice(Choice.NO, node.getIndex());
    dropRecords(node);
    List<SignedProposal> proposals = openPages(3, 5, LIFETIME);
    assertEquals(Choice.BLANK, getRecordedChoice(node, proposals.getLast()));
    return proposals;
  }

  @ParameterizedTest
  @EnumSource(names = {"BLANK", "YES"})
  void theJournalPrecedesThePolicy(Choice laterChoice) {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    List<SignedProposal> proposals = signUnrecordedNo(node);
    node.losePower();
    cluster.getNetwork().heal();
    setChoice(laterChoice, 6);
    node.start();
    assertRecorded(Choice.NO, node, proposals);
  }

  static void restartWithAnotherPolicy() {
    new CastingRestartTest().theJournalPrecedesThePolicy(Choice.YES);
  }

  @Test
  void theJournalPrecedesAChoiceThatArrivesBeforeTheFence() {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    List<SignedProposal> proposals = signUnrecordedNo(node);
    node.crash();
    cluster.getNetwork().heal();
    node.start();
    node.execute(
        replica -> assertTrue(replica.castChoices(RangeChoices.of(Map.of(0L, Choice.YES)))));
    assertRecorded(Choice.NO, node, proposals);
  }

  @Test
  void aRestartedSignerGetsANewFence() {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    List<SignedProposal> proposals = new ArrayList<>(signUnrecordedNo(node));
    node.getProcess().restartBallotSigner();
    proposals.addAll(openPages(1, 1, LIFETIME));
    cluster.getNetwork().heal();
    assertRecorded(Choice.NO, node, proposals);
  }

  /** A late manual vote and a postponed page both need this lookup before they have a choice. */
  @Test
  void aLookupOfBlankPositionsGetsANewFenceOnAnIdleLedger() {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    setChoice(Choice.BLANK, 6);
    openPages(1, 1, LIFETIME);
    advanceSeconds(5);
    node.getProcess().restartBallotSigner();
    List<Optional<BitSet>> results = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      node.execute(replica -> replica.findBlankPositions(0, results::add));
      advanceSeconds(5);
    }
    assertEquals(List.of(Optional.empty(), Optional.of(BitSet.valueOf(new long[] {1}))), results);
  }

  @Test
  void aNodeThatIsWipedAgainAndAgainVotesAtOnceInTheSameEpoch() {
    startCluster(4);
    SimulatedNode node = cluster.getNode(2);
    for (int count = 0; count < 5; count++) {
      setChoice(Choice.BLANK, 2, 3);
      SignedProposal proposal = openPages(1, 1, LIFETIME).getFirst();
      node.wipeDisk();
      setChoice(Choice.YES, 2);
      node.start();
      assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofSeconds(5)));
      cluster.runUntilReady(TIMEOUT);
    }
    assertEquals(0, getEpoch().number());
  }

  @Test
  void aWipedNodeSignsNothingWhereItsBallotIsRecorded() {
    startCluster(4);
    SimulatedNode node = cluster.getNode(2);
    setChoice(Choice.BLANK, 3);
    setChoice(Choice.NO, 2);
    openPages(5, 3, LIFETIME);
    node.wipeDisk();
    setChoice(Choice.YES, 2);
    node.start();

    cluster.runUntilReady(TIMEOUT);
    node.execute(
        replica -> assertTrue(replica.castChoices(RangeChoices.of(Map.of(0L, Choice.YES)))));
    advanceSeconds(5);
    assertEquals(0, node.getProcess().getSignedRecordCount());
  }

  @Test
  void aRestoredNodeIsNotAccusedIfOnlyASilentPeerHoldsItsBallot() {
    startCluster(5);
    setChoice(Choice.BLANK, 0, 1, 2, 3, 4);
    List<SignedProposal> proposals = openPages(1, 1, LIFETIME);
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode voter = getFollowers().getFirst();
    SimulatedDisk image = voter.getDisk().copy();
    leader.pause();
    castDeferred(voter, Choice.YES);
    cluster.advanceTime(Duration.ofMillis(30));
    assertEquals(1, voter.getProcess().getSignedRecordCount());
    voter.rollBackDisk(image);
    setChoice(Choice.NO, voter.getIndex());
    voter.start();
    advanceSeconds(12);
    leader.start();
    advanceSeconds(20);
    assertRecorded(Choice.NO, voter, proposals);
    assertEquals(List.of(), cluster.getInvariants().getOffenses());
  }

  @Test
  void aReturningNodeVotesOnOpenProposalsBeforeDecidedOnes() {
    startCluster(4);
    SimulatedNode node = cluster.getNode(3);
    node.crash();
    setChoice(Choice.BLANK, 2);
    List<SignedProposal> open = openPages(100, 1, LIFETIME);
    setChoice(Choice.YES, 2);
    List<SignedProposal> decided = openPages(600, 1, LIFETIME);
    node.start();
    assertOutcome(Outcome.PASSED, open.getFirst());
    open.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    long lateCount =
        decided.stream().filter(each -> getRecordedChoice(node, each) != Choice.BLANK).count();
    assertTrue(lateCount < 100, lateCount + " late ballots preceded the last outcome");
    assertRecorded(Choice.YES, node, decided);
    int signedCount = node.getProcess().getSignedRecordCount();
    assertTrue(signedCount < 70, signedCount + " records for 700 pages");
  }

  /** The checkpoint has open and decided pages, both cold and hot, and lacks their blocks. */
  @ParameterizedTest(name = "keepsJournal={0}")
  @ValueSource(booleans = {false, true})
  void aNodeVotesOnEveryLiveProposalAfterACheckpoint(boolean keepsJournal) {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    List<SignedProposal> journaled = signUnrecordedNo(node);
    node.crash();
    cluster.getNetwork().heal();
    List<SignedProposal> open = new ArrayList<>();
    List<SignedProposal> decided = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      setChoice(Choice.BLANK, 4, 5);
      open.addAll(openPages(40, 2, LIFETIME));
      setChoice(Choice.YES, 4, 5);
      decided.addAll(openPages(40, 2, LIFETIME));
      endEpoch();
    }
    decided.addAll(openPages(2, 2, LIFETIME));
    if (!keepsJournal) {
      node.wipeDisk();
    }
    node.importCheckpoint(cluster.getNode(0));
    assertEquals(Optional.empty(), node.getDisk().getStore().findBlock(getCommittedHeight() / 2));
    setChoice(Choice.YES, 6);
    node.start();

    open.forEach(
        proposal ->
            assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofSeconds(5))));
    advanceSeconds(10);
    node.reevaluateBallots(); // As after the backfill.
    assertRecorded(Choice.YES, node, decided);
    assertRecorded(keepsJournal ? Choice.NO : Choice.YES, node, journaled);
  }

  private SimulatedNode addNodeWithNewKeys(SimulatedNode old) {
    return cluster.addNode(
        old.getId(), SimulatedKeys.derive(cluster.getScheme(), "new"), Behavior.HONEST);
  }

  @Test
  void aKeyChangeMakesTheNodeSignItsJournaledChoicesAgain() {
    startCluster(7);
    SimulatedNode old = cluster.getNode(6);
    setChoice(Choice.NO, 6);
    List<SignedProposal> proposals = openPages(3, 5, LIFETIME);
    setChoice(Choice.BLANK, 4, 5);
    proposals.addAll(openPages(3, 5, LIFETIME));
    assertRecorded(Choice.NO, old, proposals);
    SimulatedNode rotated = addNodeWithNewKeys(old);
    client.submitNode(rotated, 10, LIFETIME);
    runUntilEpoch(1);
    assertEquals(Choice.BLANK, getRecordedChoice(old, proposals.getFirst()));
    rotated.takeOverDisk(old);
    rotated.start();
    assertRecorded(Choice.NO, rotated, proposals);
  }

  /** The later policy stands for an operator who has to vote again. */
  @ParameterizedTest(name = "trustsOldKeys={0}")
  @CsvSource({"true, NO", "false, ABSTAIN"})
  void aLostDiskAndAKeyChangeLoseNoBallotUnderTrustedKeys(boolean trustsOldKeys, Choice expected) {
    startCluster(7);
    SimulatedNode old = cluster.getNode(6);
    setChoice(Choice.NO, 6);
    List<SignedProposal> proposals = openPages(3, 5, LIFETIME);
    setChoice(Choice.BLANK, 4, 5);
    proposals.addAll(openPages(3, 5, LIFETIME));
    assertRecorded(Choice.NO, old, proposals);
    old.crash();
    SimulatedNode rotated = addNodeWithNewKeys(old);
    client.submitNode(rotated, 10, LIFETIME);
    runUntilEpoch(1);
    rotated.setTrustsOldKeys(trustsOldKeys);
    rotated.wipeDisk();
    setChoice(Choice.ABSTAIN, rotated.getIndex());
    rotated.start();
    assertRecorded(expected, rotated, proposals);
  }

  /** Expected: no ballot. The no stands for a thief's, which the first rotation has voided. */
  @Test
  @Tag("known-issue")
  void knownIssueATrustedRotationRestoresTheBallotsOfAnEarlierStolenKey() {
    startCluster(7);
    SimulatedNode old = cluster.getNode(6);
    setChoice(Choice.NO, 6);
    List<SignedProposal> proposals = openPages(3, 5, LIFETIME);
    assertRecorded(Choice.NO, old, proposals);
    old.crash();
    SimulatedNode second = addNodeWithNewKeys(old);
    client.submitNode(second, 10, LIFETIME);
    runUntilEpoch(1);
    assertEquals(Choice.BLANK, getRecordedChoice(old, proposals.getFirst()));
    SimulatedNode third =
        cluster.addNode(
            old.getId(), SimulatedKeys.derive(cluster.getScheme(), "third"), Behavior.HONEST);
    client.submitNode(third, 10, LIFETIME);
    runUntilEpoch(2);
    third.setTrustsOldKeys(true);
    third.wipeDisk();
    setChoice(Choice.BLANK, third.getIndex());
    third.start();
    assertRecorded(Choice.NO, third, proposals);
  }

  @Test
  void aSuccessorWithinOneBoundaryInheritsNoChoice() {
    startCluster(7);
    SimulatedNode old = cluster.getNode(6);
    List<SignedProposal> proposals = signUnrecordedNo(old);
    SimulatedNode successor = addNodeWithNewKeys(old);
    ObjectNode fields = Json.MAPPER.valueToTree(cluster.describeNode(successor, 10));
    client.submit(
        client.createProposal(
            0,
            List.of(
                new KeyChange(ProposalType.NODE_BAN, old.getId(), "\"transfer\""),
                new KeyChange(
                    ProposalType.MEMBERSHIP_CHANGE,
                    old.getId(),
                    "{\"action\": \"add_node\", \"node\": " + fields + "}")),
            "",
            LIFETIME));
    runUntilEpoch(1);
    assertEquals(7, getEpoch().snapshot().getVoterNumber(6));
    successor.takeOverDisk(old);
    cluster.getNetwork().heal();
    successor.start();
    assertRecorded(Choice.YES, successor, proposals);
  }

  /** The process, its keys and its journal stay. */
  @Test
  void aReadmittedNodeChoosesAgain() {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    List<SignedProposal> proposals = signUnrecordedNo(node);
    client.submit(
        ProposalType.MEMBERSHIP_CHANGE, node.getId(), "{\"action\":\"remove_node\"}", LIFETIME);
    runUntilEpoch(1);
    cluster.getNetwork().heal();
    setChoice(Choice.YES, 6);
    client.submitNode(node, 10, LIFETIME);
    runUntilEpoch(2);
    assertRecorded(Choice.YES, node, proposals);
  }
}
