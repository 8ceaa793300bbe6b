package coop.cirrane.simulation;

import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.byzantine.BallotFragmenter;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.invariant.ReceiptInvariant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReceiptCostTest extends ClusterTest {
  /** Each outcome needs the faulty node, whose ballots spread over dozens of blocks. */
  @Test
  void fragmentedBallotsMakeNoReceiptCostly() {
    start(
        new ClusterOptions(1, List.of(30, 14, 14, 14, 14, 14))
            .setBehavior(0, new BallotFragmenter()));
    List<SignedProposal> proposals =
        Stream.generate(() -> client.submit(ProposalType.TARIFF_PARAMETER, LIFETIME))
            .limit(200)
            .toList();
    proposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    advanceSeconds(1);
    ReceiptInvariant.checkReceipts(cluster, cluster.getHonestNodes().getFirst());
  }
}
