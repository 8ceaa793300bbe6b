package coop.cirrane.consensus.protocol;

import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import java.util.List;

/**
 * Equal for all evidence that yields the same ledger entries.
 *
 * @param isExcusable whether a rejoin can void the evidence, so that it must not displace other
 *     evidence
 */
public record OffenseKey(
    long epoch, OffenseKind kind, List<Integer> offenderIndexes, boolean isExcusable) {
  public static OffenseKey fromEvidence(Evidence evidence) {
    return new OffenseKey(
        evidence.epoch(),
        evidence.kind(),
        evidence.streamOffenders().boxed().toList(),
        evidence instanceof Evidence.OfChoices);
  }
}
