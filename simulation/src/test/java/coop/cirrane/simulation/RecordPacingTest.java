package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 7 has a pause of about 200 ms. With it, nodes 0 to 4 have exactly 67% of the weight. */
class RecordPacingTest extends CastingClusterTest {
  private static final int GROUP_SIZE = 10;

  private SimulatedNode lightNode;

  @BeforeEach
  void startCluster() {
    start(createChoiceOptions(List.of(6_700, 6_700, 6_700, 6_700, 6_699, 8_250, 8_250, 1)));
    setChoice(Choice.BLANK, 4, 5, 6, 7);
    lightNode = cluster.getNode(7);
  }

  /** Returns the number of records that the node signs within 20 ms. */
  private int castChoices(SimulatedNode node, List<SignedProposal> proposals) {
    int initialCount = node.getProcess().getSignedRecordCount();
    node.castChoices(proposals, Choice.YES);
    cluster.advanceTime(Duration.ofMillis(20));
    return node.getProcess().getSignedRecordCount() - initialCount;
  }

  private int castInGroups(SimulatedNode node, List<SignedProposal> proposals) {
    return Lists.partition(proposals, GROUP_SIZE).stream()
        .mapToInt(group -> castChoices(node, group))
        .sum();
  }

  @Test
  void aLightNodeCollectsItsChoicesAndAHeavyNodeDoesNot() {
    List<SignedProposal> proposals = openPages(5, 10 * GROUP_SIZE, LIFETIME);

    int lightCount = castInGroups(lightNode, proposals);
    assertTrue(lightCount >= 4 && lightCount <= 6, "records in 1 s: " + lightCount);
    assertRecorded(Choice.YES, lightNode, proposals);
    assertEquals(50, castInGroups(cluster.getNode(4), proposals));
  }

  @Test
  void aChoiceThatDecidesItsProposalEndsThePause() {
    List<SignedProposal> proposals = openPages(1, 2 * GROUP_SIZE, LIFETIME);
    SignedProposal hinged = proposals.getLast();
    cluster.getNode(4).castChoice(hinged, Choice.YES);
    advanceSeconds(1);

    assertEquals(1, castChoices(lightNode, proposals.subList(0, GROUP_SIZE)));
    assertEquals(0, castChoices(lightNode, proposals.subList(GROUP_SIZE, GROUP_SIZE + 2)));
    assertEquals(1, castChoices(lightNode, List.of(hinged)));
    assertOutcome(Outcome.PASSED, hinged);
  }

  @Test
  void aChoiceNearItsDeadlineEndsThePause() {
    List<SignedProposal> proposals = openPages(1, GROUP_SIZE, LIFETIME);
    List<SignedProposal> expiring = openPages(1, 1, Duration.ofSeconds(4));

    assertEquals(1, castChoices(lightNode, proposals));
    assertEquals(1, castChoices(lightNode, expiring));
  }

  @Test
  void atAHighRateFewLateChoicesWaitToo() {
    List<SignedProposal> proposals = openPages(3, GROUP_SIZE, LIFETIME);
    List<SignedProposal> decided = openPages(1, 2, LIFETIME);
    cluster.getNode(5).castChoices(decided, Choice.YES);
    decided.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    advanceSeconds(1);

    SimulatedNode node = cluster.getNode(4);
    assertEquals(1, castChoices(node, proposals));
    int initialCount = node.getProcess().getSignedRecordCount();
    for (SignedProposal proposal : decided) {
      node.castChoice(proposal, Choice.YES);
      cluster.advanceTime(Duration.ofMillis(10));
    }
    assertEquals(initialCount + 1, node.getProcess().getSignedRecordCount());
    assertRecorded(Choice.YES, node, decided);
  }

  /** As a late record on cold pages, it would exceed the budget of every block. */
  @Test
  void aRecordOnManyHotPagesIsSplitOnceTheyAreCold() {
    List<SignedProposal> proposals = openPages(360, 1, LIFETIME);
    dropRecords(lightNode);
    cluster.getNode(6).castChoices(proposals, Choice.NO);
    assertRecorded(Choice.NO, cluster.getNode(6), proposals);
    advanceSeconds(1);
    assertEquals(1, castChoices(lightNode, proposals));

    cluster.getNode(5).castChoices(proposals, Choice.YES);
    assertOutcome(Outcome.PASSED, proposals.getLast());
    setChoice(Choice.YES, 4, 5, 6);
    openPages(100, 1, LIFETIME);
    assertFalse(getPage(lightNode, proposals.getLast()).isHot());
    cluster.getNetwork().heal();
    assertRecorded(Choice.YES, lightNode, proposals);
  }

  @Test
  void singleChoicesDoNotWait() {
    for (SignedProposal proposal : openPages(1, 3, LIFETIME)) {
      assertEquals(1, castChoices(lightNode, List.of(proposal)));
      assertRecorded(Choice.YES, lightNode, List.of(proposal));
    }
  }

  /** Drops the light node's records on {@code proposals} and on earlier ones. */
  private void starveRecordsUpTo(List<SignedProposal> proposals) {
    dropRecords(lightNode);
    long lastNumber =
        proposals.stream()
            .mapToLong(each -> cluster.getInvariants().getProposalNumber(each.id()))
            .max()
            .orElseThrow();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !carriesRecord(message, lightNode.getIndex())
                    || Messages.listRecords(message).stream()
                        .allMatch(record -> record.choices().lastNumber() > lastNumber));
  }

  @Test
  void aRecordThatHasBecomeLateDelaysNoChoiceOnAnOpenProposal() {
    List<SignedProposal> early = openPages(2, GROUP_SIZE, LIFETIME);
    List<SignedProposal> later = openPages(2, GROUP_SIZE, LIFETIME);
    starveRecordsUpTo(early);
    assertEquals(1, castChoices(lightNode, early));
    cluster.getNode(5).castChoices(early, Choice.YES);
    assertOutcome(Outcome.PASSED, early.getLast());
    advanceSeconds(1);
    assertEquals(Choice.BLANK, getRecordedChoice(lightNode, early.getFirst()));

    lightNode.castChoices(later, Choice.YES);
    advanceSeconds(2);
    later.forEach(proposal -> assertEquals(Choice.YES, getRecordedChoice(lightNode, proposal)));
    cluster.getNetwork().heal();
    assertRecorded(Choice.YES, lightNode, early);
  }

  /** A record holds at most 600 pages, and the next one waits until a block has it. */
  @Test
  void aLateChoiceNearItsDeadlinePrecedesABacklog() {
    List<SignedProposal> proposals = new ArrayList<>();
    setChoice(Choice.YES, 5);
    for (int count = 0; count < 700; count++) {
      proposals.add(client.submit(ProposalType.DISPATCH_RULE, Duration.ofHours(1)));
      cluster.advanceTime(Duration.ofMillis(60));
    }
    SignedProposal expiring = openPages(1, 1, Duration.ofSeconds(30)).getFirst();
    assertOutcome(Outcome.PASSED, expiring);
    proposals.add(expiring);

    lightNode.castChoices(proposals, Choice.YES);
    cluster.runUntil(
        "the first record is final",
        TIMEOUT,
        () -> getRecordedChoice(lightNode, proposals.getFirst()) == Choice.YES);
    assertEquals(Choice.YES, getRecordedChoice(lightNode, expiring));
    assertEquals(Choice.BLANK, getRecordedChoice(lightNode, proposals.get(699)));
    assertRecorded(Choice.YES, lightNode, proposals);
  }
}
