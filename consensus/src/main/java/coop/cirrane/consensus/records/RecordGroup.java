package coop.cirrane.consensus.records;

import com.google.common.collect.Collections2;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.TokenBucket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Pooled records with equal anchors and choices, one per signer. */
final class RecordGroup {
  /** More pooled ballots than this are worth a block, whatever they decide. */
  private static final int MAX_FORECAST_BALLOT_COUNT = 2_048;

  private final Map<Integer, PooledRecord> recordsBySigner = new LinkedHashMap<>();
  private final PooledRecord first;

  /** Whether the pooled ballots decide a proposal on which this group has a ballot. */
  boolean isDeciding;

  private RecordGroup(PooledRecord first) {
    this.first = first;
  }

  /** Groups assessed records, and finds the groups that decide a proposal in a child of a state. */
  static Collection<RecordGroup> createGroups(List<PooledRecord> records, EngineState parent) {
    Map<Digest, RecordGroup> groups = new LinkedHashMap<>();
    for (PooledRecord pooled : records) {
      // A relay may have altered the BLS signature, so the signer's own copy is preferred.
      groups
          .computeIfAbsent(pooled.key.messageHash(), _ -> new RecordGroup(pooled))
          .recordsBySigner
          .merge(pooled.signerIndex, pooled, (held, added) -> added.isRelayed() ? held : added);
    }
    markDeciding(
        groups.values().stream().filter(group -> group.getBucket() != TokenBucket.LATE).toList(),
        parent);
    return groups.values();
  }

  private static void markDeciding(List<RecordGroup> groups, EngineState parent) {
    if (groups.stream().mapToLong(group -> group.first.ballotCount).sum()
        > MAX_FORECAST_BALLOT_COUNT) {
      groups.forEach(group -> group.isDeciding = true);
      return;
    }
    Snapshot snapshot = parent.epoch().snapshot();
    Map<Long, Forecast> forecastsByNumber = new TreeMap<>();
    for (RecordGroup group : groups) {
      long weight = group.recordsBySigner.keySet().stream().mapToLong(snapshot::getWeight).sum();
      group
          .first
          .getRecord()
          .choices()
          .toMap()
          .forEach(
              (number, choice) ->
                  forecastsByNumber
                      .computeIfAbsent(number, _ -> new Forecast())
                      .addGroup(group, choice, weight));
    }
    forecastsByNumber.forEach(
        (number, forecast) -> {
          if (forecast.groups.stream().anyMatch(group -> !group.isDeciding)
              && parent.isDecidable(number, forecast.yesWeight, forecast.otherWeight)) {
            forecast.groups.forEach(group -> group.isDeciding = true);
          }
        });
  }

  /** The pooled ballots on one proposal. */
  private static final class Forecast {
    final List<RecordGroup> groups = new ArrayList<>(2);
    long yesWeight;
    long otherWeight;

    void addGroup(RecordGroup group, Choice choice, long weight) {
      groups.add(group);
      if (choice == Choice.YES) {
        yesWeight += weight;
      } else {
        otherWeight += weight;
      }
    }
  }

  Collection<PooledRecord> getRecords() {
    return recordsBySigner.values();
  }

  /** Returns the most urgent bucket of its records. */
  TokenBucket getBucket() {
    return Collections.min(Collections2.transform(getRecords(), pooled -> pooled.bucket));
  }

  boolean isSmall() {
    return first.isSmall();
  }

  boolean isHeld(long nowMs) {
    return !isDeciding && getRecords().stream().allMatch(pooled -> nowMs < pooled.holdEndMs);
  }
}
