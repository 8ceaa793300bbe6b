package coop.cirrane.consensus.records;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordAssessment;
import coop.cirrane.ledger.page.PageView;
import java.util.Arrays;

/**
 * Limits the time in which this node reads cold pages for records that no block takes. Each sender
 * has a quota, and all senders together have a tenth of the thread. A record on hot pages needs
 * none, since it costs little more than its arrival did. Times are estimates from what the store
 * has delivered, since the records of nodes that return together share their pages.
 */
final class ColdReadQuota {
  private static final double REFILL_US_PER_MS = 100;
  private static final double MAX_TOTAL_DEBT_US = 100_000;
  private static final double MAX_SENDER_DEBT_US = 20_000;

  /** The lookup of an anchor's page, which a refused record may not get beyond. */
  private static final int LOOKUP_US = 100;

  private static final int COLD_LOAD_PER_US = 256;

  /** About 1 us for a small page that is in memory. */
  private static final int CACHED_LOAD_PER_US = 8 << 10;

  private final EpochContext context;

  /** The times at which the debts are paid off. */
  private final double[] senderPaidMs;

  private double totalPaidMs = (double) ReplicaContext.NEVER_MS;
  private Digest floorBlockHash = Digest.ZERO;

  /** The lowest number from which on all pages of that block's state are hot. */
  private long floorNumber;

  ColdReadQuota(EpochContext context) {
    this.context = context;
    senderPaidMs = new double[context.getNodeCount()];
    Arrays.fill(senderPaidMs, (double) ReplicaContext.NEVER_MS);
  }

  /** Returns true only if the record needs no page from the store. */
  boolean isHot(RangeRecord record, EngineState state) {
    if (!floorBlockHash.equals(state.blockHash())) {
      floorBlockHash = state.blockHash();
      floorNumber = state.nextNumber();
      while (floorNumber > 0) {
        PageView page = state.findPage(floorNumber - 1).orElse(null);
        if (page == null || !page.isHot() || page.layout().firstNumber() >= floorNumber) {
          break;
        }
        floorNumber = page.layout().firstNumber();
      }
    }
    return record.choices().firstNumber() >= floorNumber;
  }

  /** {@code readLoad} is the part of the assessment's cold load that was not in memory. */
  long estimateReadUs(
      RangeRecord record, EngineState state, RecordAssessment assessment, long readLoad) {
    return isHot(record, state)
        ? 0
        : LOOKUP_US + readLoad / COLD_LOAD_PER_US + assessment.coldLoad() / CACHED_LOAD_PER_US;
  }

  boolean allowsRecord(int senderIndex, RangeRecord record, EngineState state) {
    double nowMs = (double) context.getNowMs();
    return isHot(record, state)
        || ((totalPaidMs - nowMs) * REFILL_US_PER_MS < MAX_TOTAL_DEBT_US
            && (senderPaidMs[senderIndex] - nowMs) * getRefillUsPerMs(senderIndex)
                < MAX_SENDER_DEBT_US);
  }

  void chargeSender(int senderIndex, long readUs) {
    double nowMs = (double) context.getNowMs();
    senderPaidMs[senderIndex] =
        Math.max(senderPaidMs[senderIndex], nowMs) + readUs / getRefillUsPerMs(senderIndex);
    totalPaidMs = Math.max(totalPaidMs, nowMs) + readUs / REFILL_US_PER_MS;
  }

  /** Half of the refill is shared equally, and half by weight. */
  private double getRefillUsPerMs(int senderIndex) {
    double weightFraction =
        (double) context.getWeight(senderIndex) / context.epoch.snapshot().totalWeight();
    return REFILL_US_PER_MS * (1.0 / context.getNodeCount() + weightFraction) / 2;
  }
}
