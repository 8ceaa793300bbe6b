package coop.cirrane.simulation.invariant;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.Block;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** No node makes the chain grow by more than a fixed number of ballot sets per second. */
final class BallotRateInvariant {
  private static final double MAX_BURST_COUNT = 202;
  private static final double SETS_PER_MS = 0.1;

  /** By signer of the current epoch, its sets that the time since then has not made up for. */
  private final Map<Integer, Double> excessCounts = new HashMap<>();

  private long timestampMs;

  void addBlock(Block block) {
    long elapsedMs = block.header().timestampMs() - timestampMs;
    timestampMs = block.header().timestampMs();
    excessCounts.replaceAll((_, count) -> Math.max(0, count - elapsedMs * SETS_PER_MS));
    for (BallotSet set : block.hasParts() ? List.<BallotSet>of() : block.getBody().ballotSets()) {
      double count = excessCounts.merge(set.signerIndex(), 1.0, Double::sum);
      Violation.check(
          count <= MAX_BURST_COUNT,
          Kind.BALLOT_RATE,
          "node %d is %.0f sets ahead of its rate at %s",
          set.signerIndex(),
          count,
          block);
    }
    if (block.header().closesEpoch()) {
      excessCounts.clear();
    }
  }
}
