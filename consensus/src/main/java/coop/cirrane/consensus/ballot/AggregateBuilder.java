package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.collect.Bisection;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.crypto.BlsSignature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Turns groups of identical leaves into verified aggregates, for one block. */
final class AggregateBuilder {
  /** Enough to find one invalid share among 2,048. */
  private static final int MAX_BISECTION_CHECK_COUNT = 24;

  /** The sets whose shares of one sheet can form a record. */
  record Group(Sheet sheet, List<PooledSet> sets) {}

  private final EpochContext context;
  private final Consumer<PooledSet> onInvalidShare;
  private int bisectionCheckCount;

  AggregateBuilder(EpochContext context, Consumer<PooledSet> onInvalidShare) {
    this.context = context;
    this.onInvalidShare = onInvalidShare;
  }

  /**
   * Returns a valid record for each group that has one. It omits the signers of invalid shares.
   * Each record is checked as a follower checks it: valid shares can have an invalid sum, because
   * the keys of faulty nodes can sum to zero.
   */
  Map<Sheet, BallotRecord> buildRecords(List<Group> groups) {
    Map<Sheet, BallotRecord> records = new HashMap<>();
    List<BatchBallots> sums = new ArrayList<>();
    for (Group group : groups) {
      sumShares(group.sheet(), group.sets())
          .ifPresent(
              record -> {
                records.put(group.sheet(), record);
                sums.add(new BatchBallots(group.sheet().openingHash(), List.of(record)));
              });
    }
    if (sums.size() < groups.size()
        || !BatchBallots.verifyAll(context.replica.scheme(), context.epoch, sums)) {
      records.clear();
      for (Group group : groups) {
        findValidSum(group.sheet(), group.sets())
            .or(
                () ->
                    sumShares(group.sheet(), removeInvalidShares(group))
                        .filter(record -> isValidRemainder(group.sheet(), record)))
            .ifPresent(record -> records.put(group.sheet(), record));
      }
    }
    return records;
  }

  /** The result can hold invalid shares once the block's checks are spent. */
  private List<PooledSet> removeInvalidShares(Group group) {
    List<PooledSet> invalidSets =
        Bisection.findInvalidElements(
            group.sets(),
            sets ->
                bisectionCheckCount++ >= MAX_BISECTION_CHECK_COUNT
                    || findValidSum(group.sheet(), sets).isPresent());
    invalidSets.forEach(onInvalidShare);
    return group.sets().stream().filter(pooled -> !invalidSets.contains(pooled)).toList();
  }

  private boolean isValidRemainder(Sheet sheet, BallotRecord record) {
    return record.verify(context.replica.scheme(), context.epoch, sheet.openingHash());
  }

  private Optional<BallotRecord> findValidSum(Sheet sheet, List<PooledSet> sets) {
    return sumShares(sheet, sets)
        .filter(
            record -> record.verify(context.replica.scheme(), context.epoch, sheet.openingHash()));
  }

  private Optional<BallotRecord> sumShares(Sheet sheet, List<PooledSet> sets) {
    List<BlsSignature> shares = new ArrayList<>(sets.size());
    int[] signerIndexes = new int[sets.size()];
    for (PooledSet pooled : sets) {
      signerIndexes[shares.size()] = pooled.signerIndex;
      shares.add(pooled.shared.shares().get(pooled.getSet().findLeafIndex(sheet.openingHash())));
    }
    NodeSet signers = NodeSet.of(context.getNodeCount(), Arrays.stream(signerIndexes));
    return context
        .replica
        .scheme()
        .aggregate(shares)
        .map(sum -> new BallotRecord(sheet.choices(), new Attestation.Aggregate(signers, sum)));
  }
}
