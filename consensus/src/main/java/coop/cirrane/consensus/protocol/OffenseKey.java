package coop.cirrane.consensus.protocol;

import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import java.util.List;

/** Equal for all evidence that yields the same ledger entries. */
public record OffenseKey(long epoch, OffenseKind kind, List<Integer> offenderIndexes) {
  public static OffenseKey fromEvidence(Evidence evidence) {
    return new OffenseKey(
        evidence.epoch(), evidence.kind(), evidence.streamOffenders().boxed().toList());
  }
}
