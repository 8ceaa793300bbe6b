package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of 200 light nodes sends the two signatures of an offense at the same time. */
class ManyOffendersTest extends OffenseTest {
  private static final int OFFENDER_COUNT = 200;
  private static final int HONEST_NODE_COUNT = 40;

  @ParameterizedTest(name = "{0}, holderCount={1}")
  @CsvSource({"CONFLICTING_BALLOTS, 1", "DOUBLE_NOTARIZE, 2", "DOUBLE_NOTARIZE, 38"})
  void everyOffenseIsRecordedWithinTenSeconds(OffenseKind kind, int holderCount) {
    ClusterOptions options =
        new ClusterOptions(
            1,
            IntStream.range(0, OFFENDER_COUNT + HONEST_NODE_COUNT)
                .mapToObj(index -> index < OFFENDER_COUNT ? 1 : 100)
                .toList());
    IntStream.range(0, OFFENDER_COUNT).forEach(index -> options.setBehavior(index, SCRIPTED));
    start(options);
    rotateLeaderUntil(SimulatedNode::isHonest);
    long window = Views.getWindow(cluster.getLeader().getStatus().view());
    List<SimulatedNode> holders = getFollowers().subList(0, holderCount);
    // The first leader gets none of the evidence.
    cluster
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof Message.InputSubmission));
    for (int index = 0; index < OFFENDER_COUNT; index++) {
      Adversary adversary = new Adversary(cluster.getNode(index).getProcess());
      Digest openingHash = adversary.drawDigest();
      for (int signatureIndex = 0; signatureIndex < 2; signatureIndex++) {

        adversary
            .process()
            .transmit(
                List.of(holders.get((2 * index + signatureIndex) % holderCount).getId()),
                kind == OffenseKind.CONFLICTING_BALLOTS
                    ? createMessage(signRecord(index, openingHash, signatureIndex == 0 ? "y" : "n"))
                    : adversary.signVote(
                        new Statement(
                            VoteKind.NOTARIZE, Views.getLastView(window), adversary.drawDigest())));
      }
    }
    rotateLeaderUntil(leader -> Views.getWindow(leader.getStatus().view()) > window);
    cluster.getNetwork().heal();
    advanceSeconds(9);
    assertEquals(OFFENDER_COUNT, cluster.getInvariants().getOffenses().size());
  }
}
