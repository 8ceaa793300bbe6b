package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ledger that is late must not get more work for it. */
class StallCostTest extends ClusterTest {
  private static final int HEAVY_NODE_COUNT = 4;
  private static final int PAGE_COUNT = 80;

  private final List<SignedProposal> proposals = new ArrayList<>();

  /** Each light node has under 1/512 of the weight, as in a large cluster. */
  private static ClusterOptions createSkewedOptions(int nodeCount) {
    return new ClusterOptions(
            1,
            IntStream.range(0, nodeCount)
                .mapToObj(index -> index < HEAVY_NODE_COUNT ? 1_000 : 1)
                .toList())
        .setVotePattern((_, _) -> Choice.BLANK);
  }

  private void openPages() {
    for (int count = 0; count < PAGE_COUNT; count++) {
      proposals.add(client.submit(ProposalType.DISPATCH_RULE, LIFETIME));
      cluster.advanceTime(Duration.ofMillis(50));
    }
    advanceSeconds(1);
  }

  private List<SimulatedNode> listLightNodes() {
    return cluster.getNodes().subList(HEAVY_NODE_COUNT, cluster.getNodes().size());
  }

  /** Each light node votes on eight further pages every 400 ms. */
  private void castLightBallots() {
    for (int index = 0; index < PAGE_COUNT; index++) {
      for (SimulatedNode node : listLightNodes()) {
        node.castChoice(proposals.get(index), Choice.YES);
      }
      cluster.advanceTime(Duration.ofMillis(index % 8 == 7 ? 400 : 0));
    }
  }

  private void assertAllBallotsAreRecorded() {
    cluster.runUntil(
        "the chain has every ballot",
        TIMEOUT,
        () ->
            listLightNodes().stream()
                .allMatch(
                    node ->
                        proposals.stream()
                            .allMatch(
                                each ->
                                    cluster
                                        .getInvariants()
                                        .isBallotRecorded(node.getId(), each.id()))));
  }

  @Test
  void choicesWaitAtTheirNodesWhileNoBlockRecordsThem() {
    start(createSkewedOptions(12));
    openPages();
    Set<RangeRecord> sentRecords = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Records sent) {
                sent.records().stream().map(SubmittedRecord::record).forEach(sentRecords::add);
              }
              return !(message instanceof Message.BlockProposal || message instanceof Message.Vote);
            });

    castLightBallots();
    assertTrue(sentRecords.size() <= 2 * listLightNodes().size(), sentRecords.size() + " records");

    cluster.getNetwork().heal();
    assertAllBallotsAreRecorded();
  }

  @Test
  void unanimousRecordsMergeWhileBlocksOpenPagesAndRecordNoBallot() {
    start(createSkewedOptions(20).setVotePattern((_, _) -> Choice.YES));
    int voterNumber = listLightNodes().getFirst().getIndex();
    Set<RangeRecord> sentRecords = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Records sent) {
                sent.records().stream()
                    .filter(each -> each.getVoterNumber() == voterNumber)
                    .forEach(each -> sentRecords.add(each.record()));
              }
              return !(message instanceof Message.Records
                  || message instanceof Message.InputEscalation);
            });

    openPages();
    // Prompt and late records each have 7 of one page, and a merged one.
    assertTrue(sentRecords.size() <= 2 * (7 + 1), sentRecords.size() + " records");

    cluster.getNetwork().heal();
    assertAllBallotsAreRecorded();
  }

  @Test
  void aStalledNodeResendsItsVotesToAPartOfALargeClusterAtATime() {
    start(createOptions(1, 200));
    SimulatedNode observed = getFollowers().getFirst();
    Multiset<SimulatedNode> receivers = HashMultiset.create();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(observed)
                  && message instanceof Message.Vote vote
                  && vote.statement().kind() == VoteKind.NULLIFY) {
                receivers.add(receiver);
              }
              return !(message instanceof Message.Vote);
            });
    submitProposal();
    advanceSeconds(10);
    receivers.clear();

    advanceSeconds(10);
    assertEquals(199, receivers.elementSet().size());
    assertTrue(receivers.size() < 5 * 100, receivers.size() + " votes");

    cluster.getNetwork().heal();
    assertProposalPasses();
  }
}
