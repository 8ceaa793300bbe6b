package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.byzantine.AdaptiveLeader;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proposal passes only until its deadline, and neither expires much earlier nor much later. */
class DeadlineTest extends ClusterTest {
  private Choice choice = Choice.BLANK;

  @ParameterizedTest(name = "outageSeconds={0}")
  @ValueSource(ints = {10, 40, 172_800})
  void nodesThatReturnAfterTheDeadlineCastNoBallot(int outageSeconds) {
    start(createOptions(1, 4).setVotePattern((_, _) -> choice));
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(10));
    advanceSeconds(1);
    cluster.getNodes().forEach(SimulatedNode::crash);
    advanceSeconds(outageSeconds);
    choice = Choice.YES;
    cluster.getNodes().forEach(SimulatedNode::start);

    assertOutcome(Outcome.EXPIRED, proposal);
    advanceSeconds(5);
    assertEquals(List.of(), listInputs(RangeRecord.class, 0));
  }

  @ParameterizedTest(name = "changeOffsetMs={0}")
  @ValueSource(ints = {-1_000, -500, -400, -300, -200, -100, 0, 100, 1_000, 4_500})
  void aBallotWithTheMarginDecidesWheneverTheEpochEnds(int changeOffsetMs) {
    start(
        createOptions(1, 4)
            .setVotePattern(
                (index, signed) ->
                    index < 2 || signed.proposal().type().equals(ProposalType.WEIGHT_CHANGE)
                        ? Choice.YES
                        : index == 2 ? choice : Choice.BLANK));
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(10));
    for (int offsetMs = -5_000; offsetMs < 5_000; offsetMs += 100) {
      if (offsetMs == changeOffsetMs) {
        client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
      }
      if (offsetMs == 0) {
        choice = Choice.YES;
        cluster.getNode(2).reevaluateBallots();
      }
      cluster.advanceTime(Duration.ofMillis(100));
    }
    assertEquals(1, getEpoch().number());
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void idleClusterExpiresAProposalWithinHalfASecond() {
    start(createOptions(1, 7).setVotePattern((_, _) -> choice));
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(20));
    assertOutcome(Outcome.EXPIRED, proposal);
    long delayMs = cluster.getWallTimeMs() - proposal.proposal().deadlineMs();
    assertTrue(delayMs <= 500, "delayMs " + delayMs);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void twoFaultyLeadersWithEarlyClocksCannotExpireAUnanimousProposal(long seed) {
    AdaptiveLeader.Strategy censoring =
        new AdaptiveLeader.Strategy(
            AdaptiveLeader.Pace.STEADY,
            AdaptiveLeader.Content.PROPOSALS,
            Views.WINDOW_LENGTH,
            AdaptiveLeader.LastBlock.ALL_NODES,
            Tuning.MAX_CLOCK_SKEW_MS - 100);
    ClusterOptions options = createOptions(seed, 12);
    options.setBehavior(0, new AdaptiveLeader(_ -> censoring));
    options.setBehavior(1, new AdaptiveLeader(_ -> censoring));
    start(options);
    Schedule schedule = cluster.getSchedule();
    rotateLeaderUntil(
        _ -> {
          long window = Views.getWindow(cluster.getNewestStatus().view());
          return schedule.getLeader(window) < 2
              && schedule.getLeader(window + 1) < 2
              && schedule.getLeader(window + 2) >= 2;
        });
    assertOutcome(Outcome.PASSED, client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(8)));
    assertEquals(0, cluster.getInvariants().countOpenProposals());
  }

  @ParameterizedTest(name = "isDeferred={0}")
  @ValueSource(booleans = {false, true})
  void aNodeCastsItsChoiceOnceItsFastClockIsCorrected(boolean isDeferred) {
    Choice[] choices = {Choice.BLANK, Choice.YES, Choice.YES, Choice.BLANK};
    start(createOptions(1, 4).setVotePattern((index, _) -> choices[index]));
    rotateLeaderUntil(leader -> leader.getIndex() != 0);
    SimulatedNode node = cluster.getNode(0);
    choices[0] = isDeferred ? Choice.BLANK : Choice.YES;
    node.setClockOffsetMs(Duration.ofHours(2).toMillis());
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    choices[0] = Choice.YES;
    node.reevaluateBallots();
    advanceSeconds(2);
    node.setClockOffsetMs(0);

    assertOutcome(Outcome.PASSED, proposal);
  }
}
