package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.BlockBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns the sheets that one block takes into ballot records. */
final class RecordBuilder {
  /** Identical sheets, with their unverified aggregate if there are enough of them. */
  private record Group(
      Digest openingHash, List<PooledSheet> sheets, Optional<BallotRecord> aggregate) {}

  private final EpochContext context;
  private final Map<Sheet, List<PooledSheet>> identicalSheets = new LinkedHashMap<>();

  RecordBuilder(EpochContext context) {
    this.context = context;
  }

  void addSheet(PooledSheet pooled) {
    if (!context.isIgnored(pooled.signerIndex)) {
      identicalSheets.computeIfAbsent(pooled.sheet, _ -> new ArrayList<>()).add(pooled);
    }
  }

  /**
   * Returns whether the block took a record. If an aggregate is invalid, the Ed25519 signatures
   * cost less to check than a bisection.
   */
  boolean addRecordsTo(BlockBuilder builder) {
    SignatureScheme scheme = context.replica.scheme();
    List<Group> groups = identicalSheets.values().stream().map(this::createGroup).toList();
    List<BatchBallots> aggregates = new ArrayList<>();
    groups.forEach(
        group ->
            group
                .aggregate()
                .ifPresent(
                    record ->
                        aggregates.add(new BatchBallots(group.openingHash(), List.of(record)))));

    boolean takesAllAggregates = BatchBallots.verifyAll(scheme, context.epoch, aggregates);
    boolean hasAdded = false;
    for (Group group : groups) {
      Optional<BallotRecord> aggregate =
          group
              .aggregate()
              .filter(
                  record ->
                      takesAllAggregates
                          || record.verify(scheme, context.epoch, group.openingHash()));
      if (aggregate.isPresent()) {
        hasAdded |= builder.addBallots(group.openingHash(), aggregate.get());
        continue;
      }
      for (PooledSheet pooled : group.sheets()) {
        if (pooled.verifySingle(context)) {
          hasAdded |=
              builder.addBallots(
                  group.openingHash(), new BallotRecord(pooled.sheet.choices(), pooled.single));
        }
      }
    }
    return hasAdded;
  }

  private Group createGroup(List<PooledSheet> sheets) {
    Sheet sheet = sheets.getFirst().sheet;
    if (sheets.size() < context.replica.config().minBallotGroupSize()) {
      return new Group(sheet.openingHash(), sheets, Optional.empty());
    }
    NodeSet signers =
        NodeSet.of(context.getNodeCount(), sheets.stream().mapToInt(pooled -> pooled.signerIndex));
    return new Group(
        sheet.openingHash(),
        sheets,
        context
            .replica
            .scheme()
            .aggregate(Lists.transform(sheets, pooled -> pooled.blsSignature))
            .map(
                sum -> new BallotRecord(sheet.choices(), new Attestation.Aggregate(signers, sum))));
  }
}
