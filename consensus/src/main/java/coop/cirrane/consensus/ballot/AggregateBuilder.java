package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.crypto.BlsSignature;
import java.util.ArrayList;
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
    List<BatchBallots> unverified = new ArrayList<>();
    for (Group group : groups) {
      sumShares(group.sheet(), group.sets())
          .ifPresent(
              record -> {
                records.put(group.sheet(), record);
                unverified.add(new BatchBallots(group.sheet().openingHash(), List.of(record)));
              });
    }
    boolean isAllValid =
        BatchBallots.verifyAll(context.replica.scheme(), context.epoch, unverified);
    for (Group group : groups) {
      if (!records.containsKey(group.sheet())
          || (!isAllValid && !isValid(group.sheet(), group.sets()))) {
        records.remove(group.sheet());
        sumShares(group.sheet(), findValidSets(group.sheet(), group.sets()))
            .filter(record -> isValidRemainder(group.sheet(), record))
            .ifPresent(record -> records.put(group.sheet(), record));
      }
    }
    return records;
  }

  /** Requires that the sum of the shares is invalid. Stops when the block's checks are spent. */
  private List<PooledSet> findValidSets(Sheet sheet, List<PooledSet> sets) {
    List<PooledSet> validSets = new ArrayList<>();
    if (sets.size() == 1) {
      onInvalidShare.accept(sets.getFirst());
    } else if (bisectionCheckCount < MAX_BISECTION_CHECK_COUNT) {
      bisectionCheckCount += 2;
      for (List<PooledSet> half : Lists.partition(sets, Math.ceilDiv(sets.size(), 2))) {
        validSets.addAll(isValid(sheet, half) ? half : findValidSets(sheet, half));
      }
    }
    return validSets;
  }

  private boolean isValidRemainder(Sheet sheet, BallotRecord record) {
    return record.verify(context.replica.scheme(), context.epoch, sheet.openingHash());
  }

  private boolean isValid(Sheet sheet, List<PooledSet> sets) {
    return sumShares(sheet, sets)
        .filter(
            record -> record.verify(context.replica.scheme(), context.epoch, sheet.openingHash()))
        .isPresent();
  }

  private Optional<BallotRecord> sumShares(Sheet sheet, List<PooledSet> sets) {
    if (sets.isEmpty()) {
      return Optional.empty();
    }
    NodeSet signers =
        NodeSet.of(context.getNodeCount(), sets.stream().mapToInt(pooled -> pooled.signerIndex));
    List<BlsSignature> shares =
        sets.stream()
            .map(
                pooled ->
                    pooled.shared.shares().get(pooled.getSet().findLeafIndex(sheet.openingHash())))
            .toList();
    return context
        .replica
        .scheme()
        .aggregate(shares)
        .map(sum -> new BallotRecord(sheet.choices(), new Attestation.Aggregate(signers, sum)));
  }
}
