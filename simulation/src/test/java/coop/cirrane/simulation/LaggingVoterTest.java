package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 6 replays final blocks without ever catching up, and each proposal needs its ballot. */
class LaggingVoterTest extends CastingClusterTest {
  private static final int LAG_MS = 4_000;
  private static final int STEP_MS = 50;
  private static final Duration SHORT_LIFETIME = Duration.ofSeconds(10);

  private SimulatedNode node;
  private Predicate<Message.Records> allowsRecords = _ -> true;

  private void startLagging() {
    start(createChoiceOptions(List.of(30, 29, 7, 11, 11, 11, 1)));
    setChoice(Choice.BLANK, 3, 4, 5);
    node = cluster.getNode(6);
    cluster.getNetwork().setFilter(this::allowsMessage);
    submitProposals(2 * LAG_MS, LIFETIME);
  }

  private boolean allowsMessage(SimulatedNode sender, SimulatedNode receiver, Message message) {
    if (sender.equals(node) && message instanceof Message.ChainRequest request) {
      cluster.getEvents().schedule(2 * STEP_MS, () -> serveOldBlocks(receiver, request));
      return false;
    }
    if (sender.equals(node) && message instanceof Message.Records records) {
      return allowsRecords.test(records);
    }
    return !receiver.equals(node)
        || !(message instanceof Message.BlockProposal || message instanceof Message.Part);
  }

  private void serveOldBlocks(SimulatedNode peer, Message.ChainRequest request) {
    long oldHeight =
        cluster.getInvariants().getBlocks().stream()
            .filter(block -> block.header().timestampMs() < cluster.getWallTimeMs() - LAG_MS)
            .count();
    int blockCount = (int) (oldHeight - request.fromHeight() + 1);
    var response =
        new Message.ChainResponse(
            0,
            blockCount > 0
                ? peer.getProcess().getLedger().readChain(request.fromHeight(), 1 << 20, blockCount)
                : Optional.empty());
    node.execute(replica -> replica.onMessage(peer.getId(), response));
  }

  private List<SignedProposal> submitProposals(int durationMs, Duration lifetime) {
    List<SignedProposal> proposals = new ArrayList<>();
    for (int timeMs = 0; timeMs < durationMs; timeMs += STEP_MS) {
      SignedProposal proposal =
          client.createProposal(
              ProposalType.DISPATCH_RULE, "key-" + cluster.getWallTimeMs(), "1", lifetime);
      cluster.getNode(0).execute(replica -> replica.submitProposal(proposal));
      proposals.add(proposal);
      cluster.advanceTime(Duration.ofMillis(STEP_MS));
    }
    return proposals;
  }

  private void assertPassedDuringTheReplay(List<SignedProposal> proposals) {
    submitProposals((int) SHORT_LIFETIME.toMillis() + 1_000, LIFETIME);
    assertTrue(node.getHeadHeight() < getCommittedHeight() - 64, "the node has caught up");
    proposals.forEach(each -> assertEquals(Optional.of(Outcome.PASSED), client.findOutcome(each)));
  }

  @ParameterizedTest(name = "isDeferred={0}")
  @ValueSource(booleans = {false, true})
  void votesBeforeTheDeadline(boolean isDeferred) {
    startLagging();
    setChoice(isDeferred ? Choice.BLANK : Choice.YES, node.getIndex());
    List<SignedProposal> proposals = submitProposals(3_000, SHORT_LIFETIME);
    submitProposals(LAG_MS, LIFETIME);
    castDeferred(node, Choice.YES);
    assertPassedDuringTheReplay(proposals);
  }

  @Test
  void resendsALostRecordOnceItsChainShowsTheLoss() {
    startLagging();
    List<SignedProposal> proposals = submitProposals(LAG_MS, Duration.ofSeconds(14));
    allowsRecords = _ -> false;
    submitProposals(2_000, LIFETIME);
    allowsRecords = _ -> true;
    assertPassedDuringTheReplay(proposals);
  }

  @Test
  void signsNothingOnPagesWhoseDeadlinesHavePassed() {
    startLagging();
    submitProposals(2 * LAG_MS, Duration.ofMillis(LAG_MS / 2));
    int signedCount = node.getProcess().getSignedRecordCount();
    submitProposals(LAG_MS, Duration.ofMillis(LAG_MS / 2));
    assertEquals(signedCount, node.getProcess().getSignedRecordCount());
  }

  @Test
  void votesOnDecidedProposalsOnlyOnceItHasCaughtUp() {
    startLagging();
    setChoice(Choice.YES, 3);
    submitProposals(2 * LAG_MS, LIFETIME);
    List<SignedProposal> proposals = submitProposals(1_000, LIFETIME);
    submitProposals(2 * LAG_MS, LIFETIME);
    proposals.forEach(proposal -> assertEquals(Choice.BLANK, getRecordedChoice(node, proposal)));
    cluster.getNetwork().heal();
    assertRecorded(Choice.YES, node, proposals);
  }

  @Test
  void aClockThatIsAheadOnlyDelaysTheBallotsOfAReplay() {
    startLagging();
    node.setClockOffsetMs(2 * LIFETIME.toMillis());
    List<SignedProposal> proposals = submitProposals(2 * LAG_MS, LIFETIME);
    cluster.getNetwork().heal();
    proposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
  }

  @Test
  void doesNotResendWhatItsChainCannotShowYet() {
    startLagging();
    Multiset<RangeRecord> sentRecords = HashMultiset.create();
    allowsRecords =
        message -> {
          message.records().forEach(each -> sentRecords.add(each.record()));
          return true;
        };
    submitProposals(2 * LAG_MS, LIFETIME);

    int maxCount =
        Collections.max(sentRecords.entrySet().stream().map(Multiset.Entry::getCount).toList());
    assertTrue(maxCount <= 2, "a record was sent " + maxCount + " times, expected two leaders");
  }
}
