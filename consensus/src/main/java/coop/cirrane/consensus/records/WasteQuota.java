package coop.cirrane.consensus.records;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.engine.RecordAssessment;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Limits the time that records cost this node although no block takes them. Each sender has a
 * quota, and all senders together have a tenth of the thread. The ledger's tokens limit the other
 * records. Times are estimates, so that they do not depend on the machine.
 */
final class WasteQuota {
  private static final double REFILL_US_PER_MS = 100;
  private static final double MAX_TOTAL_DEBT_US = 100_000;

  /** Above the duplicates that a relay sends in the handoffs of a few windows. */
  private static final double MAX_SENDER_DEBT_US = 20_000;

  /** A sender below this has its hot records examined, whatever the others have wasted. */
  private static final double RESERVED_SENDER_DEBT_US = 4_000;

  static final long SIGNATURE_COST_US = 30;
  private static final int WORDS_PER_US = 4;
  private static final int COLD_LOAD_PER_US = 256;

  private final EpochContext context;

  /** The times at which the debts are paid off. */
  private final double[] senderPaidMs;

  private double totalPaidMs = (double) ReplicaContext.NEVER_MS;

  WasteQuota(EpochContext context) {
    this.context = context;
    senderPaidMs = new double[context.getNodeCount()];
    Arrays.fill(senderPaidMs, (double) ReplicaContext.NEVER_MS);
  }

  static long estimateCostUs(RangeRecord record, RecordAssessment assessment) {
    return 2
        + record.choices().wordCount() / WORDS_PER_US
        + assessment.coldLoad() / COLD_LOAD_PER_US;
  }

  /** {@code isHot} tells whether the record needs no page from the store. */
  boolean allowsRecord(int senderIndex, BooleanSupplier isHot) {
    double nowMs = (double) context.getNowMs();
    double debtUs = (senderPaidMs[senderIndex] - nowMs) * getRefillUsPerMs(senderIndex);
    return (totalPaidMs - nowMs) * REFILL_US_PER_MS < MAX_TOTAL_DEBT_US
        ? debtUs < MAX_SENDER_DEBT_US
        : debtUs < RESERVED_SENDER_DEBT_US && isHot.getAsBoolean();
  }

  void chargeSender(int senderIndex, long costUs) {
    double nowMs = (double) context.getNowMs();
    senderPaidMs[senderIndex] =
        Math.max(senderPaidMs[senderIndex], nowMs) + costUs / getRefillUsPerMs(senderIndex);
    // The reserves can exceed the total, and must not shut out cold records for long.
    totalPaidMs =
        Math.min(
            Math.max(totalPaidMs, nowMs) + costUs / REFILL_US_PER_MS,
            nowMs + 1.5 * MAX_TOTAL_DEBT_US / REFILL_US_PER_MS);
  }

  /** Half of the refill is shared equally, and half by weight. */
  private double getRefillUsPerMs(int senderIndex) {
    double weightFraction =
        (double) context.getWeight(senderIndex) / context.epoch.snapshot().totalWeight();
    return REFILL_US_PER_MS * (1.0 / context.getNodeCount() + weightFraction) / 2;
  }
}
