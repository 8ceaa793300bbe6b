package coop.cirrane.simulation.invariant;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The certificates that can exist: those for which the honest signatures so far, together with all
 * faulty nodes, exceed two-thirds of the weight.
 */
final class PossibleCertificates {
  private record VoteKey(long epoch, Statement statement) {}

  private final Predicate<String> isFaulty;
  private final Map<VoteKey, BitSet> signers = new HashMap<>();
  private final Set<VoteKey> possibleKeys = new HashSet<>();

  PossibleCertificates(Predicate<String> isFaulty) {
    this.isFaulty = isFaulty;
  }

  static boolean exceedsTwoThirds(Snapshot snapshot, IntStream nodeIndexes) {
    return 3 * nodeIndexes.mapToLong(snapshot::getWeight).sum() > 2 * snapshot.totalWeight();
  }

  void addVote(Snapshot snapshot, String nodeId, Statement statement) {
    signers
        .computeIfAbsent(new VoteKey(snapshot.epoch(), statement), _ -> new BitSet())
        .set(snapshot.indexOf(nodeId));
  }

  boolean contains(Snapshot snapshot, Statement statement) {
    VoteKey key = new VoteKey(snapshot.epoch(), statement);
    BitSet honestSigners = signers.get(key);
    if (honestSigners != null
        && !possibleKeys.contains(key)
        && exceedsTwoThirds(
            snapshot,
            IntStream.range(0, snapshot.nodeCount())
                .filter(
                    index ->
                        honestSigners.get(index)
                            || isFaulty.test(snapshot.getNode(index).nodeId())))) {
      possibleKeys.add(key);
    }
    return possibleKeys.contains(key);
  }

  /**
   * Returns whether a notarize vote of {@code nodeId} for the block has the certificates that it
   * needs.
   */
  boolean justifiesNotarizing(Snapshot snapshot, String nodeId, BlockHeader header) {
    if (header.parentView() != Views.BASE_VIEW) {
      Statement parent = new Statement(VoteKind.NOTARIZE, header.parentView(), header.parentHash());
      boolean hasOwnVote =
          !Views.isWindowStart(header.view())
              && signers
                  .getOrDefault(new VoteKey(snapshot.epoch(), parent), new BitSet())
                  .get(snapshot.indexOf(nodeId));
      if (!hasOwnVote && !contains(snapshot, parent)) {
        return false;
      }
    }
    for (long view = header.parentView() + 1;
        view < header.view();
        view = Views.getFirstView(Views.getWindow(view) + 1)) {
      if (LongStream.rangeClosed(Views.getFirstView(Views.getWindow(view)), view)
          .noneMatch(first -> contains(snapshot, Statement.createNullify(first)))) {
        return false;
      }
    }
    return true;
  }
}
