package coop.cirrane.testbed.bench;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.testbed.votes.VotePattern;
import java.util.SplittableRandom;

/** Draws the proposals of the load generator, for benchmarks in other packages. */
public final class ReferenceProposals {
  private final Genesis genesis;
  private final Workload workload;
  private final WeightedSampler memberSampler;
  private final SplittableRandom random;

  public ReferenceProposals(Genesis genesis, VotePattern votes, long seed) {
    this.genesis = genesis;
    random = new SplittableRandom(seed);
    workload =
        new Workload(
            new BenchSettings(genesis.ledgerId(), 1, votes, seed, 1, 1, 0, 0, 0, 0, 0),
            WeightTable.fromSnapshot(genesis.snapshot()));
    memberSampler =
        WeightedSampler.fromShares(Zipf.computeProbabilities(genesis.snapshot().members().size()));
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
