package coop.cirrane.consensus.records;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.collect.Bisection;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Sums the BLS signatures of equal records, for one block. */
final class Aggregator {
  /** Enough to find one invalid signature among 2,048. */
  private static final int MAX_BISECTION_CHECK_COUNT = 24;

  /** A valid record with the signatures of {@code members}. */
  record Aggregate(RangeRecord record, List<PooledRecord> members) {}

  private final EpochContext context;
  private final Consumer<PooledRecord> onInvalidSignature;
  private int bisectionCheckCount;

  Aggregator(EpochContext context, Consumer<PooledRecord> onInvalidSignature) {
    this.context = context;
    this.onInvalidSignature = onInvalidSignature;
  }

  /**
   * Returns an aggregate for each group that has one, without the invalid signatures. Each is
   * checked as a follower checks it: valid signatures can have an invalid sum, because the keys of
   * faulty nodes can sum to zero.
   */
  List<Aggregate> createAggregates(List<List<PooledRecord>> groups) {
    List<Aggregate> sums = groups.stream().flatMap(group -> sumSignatures(group).stream()).toList();
    if (sums.size() == groups.size()
        && RangeRecord.verifyAll(
            context.replica.scheme(), context.epoch, Lists.transform(sums, Aggregate::record))) {
      return sums;
    }
    return groups.stream()
        .map(group -> findValidSum(group).or(() -> findValidSum(removeInvalidSignatures(group))))
        .flatMap(Optional::stream)
        .toList();
  }

  /** The result can hold invalid signatures once the block's checks are spent. */
  private List<PooledRecord> removeInvalidSignatures(List<PooledRecord> group) {
    List<PooledRecord> invalidRecords =
        Bisection.findInvalidElements(
            group,
            records ->
                bisectionCheckCount++ >= MAX_BISECTION_CHECK_COUNT
                    || findValidSum(records).isPresent());
    invalidRecords.forEach(onInvalidSignature);
    return group.stream().filter(pooled -> !invalidRecords.contains(pooled)).toList();
  }

  private Optional<Aggregate> findValidSum(List<PooledRecord> records) {
    return sumSignatures(records)
        .filter(sum -> sum.record().verify(context.replica.scheme(), context.epoch));
  }

  private Optional<Aggregate> sumSignatures(List<PooledRecord> records) {
    if (records.isEmpty()) {
      return Optional.empty();
    }
    RangeRecord first = records.getFirst().getRecord();
    NodeSet signers =
        NodeSet.of(context.getNodeCount(), records.stream().mapToInt(each -> each.signerIndex));
    return context
        .replica
        .scheme()
        .aggregate(Lists.transform(records, each -> each.submitted.blsSignature().orElseThrow()))
        .map(sum -> new VoterAttestation.Aggregate(signers, sum))
        .map(sum -> new Aggregate(new RangeRecord(first.anchor(), first.choices(), sum), records));
  }
}
