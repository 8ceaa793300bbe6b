package coop.cirrane.testbed.bench;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.testbed.votes.VotePattern;
import java.util.Set;
import java.util.SplittableRandom;

/** Draws the proposals of the load generator, for benchmarks in other packages. */
public final class ReferenceProposals {
  private final Genesis genesis;
  private final Epoch epoch;
  private final BallotModel model;
  private final Workload workload;
  private final WeightedSampler memberSampler;
  private final SplittableRandom random;

  public ReferenceProposals(Genesis genesis, VotePattern votes, long seed) {
    this.genesis = genesis;
    random = new SplittableRandom(seed);
    epoch = Epoch.createFirst(genesis);
    WeightTable weights = WeightTable.fromSnapshot(genesis.snapshot());
    model = new BallotModel(votes, weights, weights);
    workload =
        new Workload(
            new BenchSettings(genesis.ledgerId(), 1, votes, seed, 1, 1, 0, 0, 0, 0, 0), weights);
    memberSampler =
        WeightedSampler.fromShares(Zipf.computeProbabilities(genesis.snapshot().members().size()));
  }

  /** Returns whether the nodes other than {@code nodeIds} can decide {@code signed}. */
  public boolean isDecidableWithout(SignedProposal signed, Set<String> nodeIds) {
    return model
        .createTally(
            signed.id().word0(), epoch.getType(signed.proposal().type()).thresholdPercent())
        .isDecidableWithout(nodeIds);
  }

  /** Returns a proposal that a member submits now. */
  public Proposal drawProposal() {
    return workload.drawProposal(
        genesis.snapshot().members().get(memberSampler.sample(random.nextLong())),
        Workload.drawType(random),
        1_000 * System.currentTimeMillis(),
        random);
  }
}
