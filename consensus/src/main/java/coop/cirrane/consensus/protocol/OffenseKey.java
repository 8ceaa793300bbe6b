package coop.cirrane.consensus.protocol;

import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineState;
import java.util.List;

/**
 * Equal for all evidence that yields the same ledger entries.
 *
 * @param isExcusable whether the evidence may yield no offense, so that it must not displace other
 *     evidence
 */
public record OffenseKey(
    long epoch, OffenseKind kind, List<Integer> offenderIndexes, boolean isExcusable) {
  public static OffenseKey fromEvidence(Evidence evidence, LedgerState state) {
    return new OffenseKey(
        evidence.epoch(),
        evidence.kind(),
        evidence.streamOffenders().boxed().toList(),
        state instanceof EngineState engineState
            ? engineState.isBlameless(evidence)
            : evidence instanceof Evidence.OfChoices);
  }
}
