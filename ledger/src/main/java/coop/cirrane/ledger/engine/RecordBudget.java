package coop.cirrane.ledger.engine;

import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;

/**
 * What one class of a block's records may still use. Late records have their own budget, so they
 * delay no decision. The limits decide which blocks are valid.
 */
public final class RecordBudget {
  /**
   * A record whose pages have at most this {@link PageLayout#getLoad load} fits any empty block.
   */
  public static final int MAX_SAFE_LOAD = 5 << 19;

  /** Any greater load up to this one fits while the cold pages among them have the safe load. */
  public static final int MAX_HOT_LOAD = 8 << 20;

  /** The limits of the records that add a ballot on an open proposal, or an offense. */
  static final Use OPEN_LIMITS = new Use(5 << 18, 3_072, 24 << 20, 8 << 20);

  static final Use LATE_LIMITS = new Use(1 << 19, 1_024, MAX_HOT_LOAD, MAX_SAFE_LOAD);

  static final long MAX_COST = OPEN_LIMITS.cost + LATE_LIMITS.cost;

  private static final int PAIRING_COST = 32;
  private static final int KEYS_PER_COST = 20;

  /**
   * An amount of each resource.
   *
   * @param cost the time to verify and count, in Ed25519 verifications
   * @param load that of the pages
   * @param coldLoad that of the pages among them which are not hot
   */
  record Use(long byteCount, long cost, long load, long coldLoad) {
    static final Use NONE = new Use(0, 0, 0, 0);

    Use add(Use other) {
      return new Use(
          byteCount + other.byteCount,
          cost + other.cost,
          load + other.load,
          coldLoad + other.coldLoad);
    }

    boolean isWithin(Use limits) {
      return byteCount <= limits.byteCount
          && cost <= limits.cost
          && load <= limits.load
          && coldLoad <= limits.coldLoad;
    }
  }

  private final Use limits;
  private Use spent = Use.NONE;

  RecordBudget(Use limits) {
    this.limits = limits;
  }

  /** Returns the time to verify the record's signature, in Ed25519 verifications. */
  public static int getSignatureCost(RangeRecord record) {
    return record.attestation() instanceof VoterAttestation.Aggregate aggregate
        ? PAIRING_COST + aggregate.signers().size() / KEYS_PER_COST
        : 1;
  }

  boolean fitsEmptyBlock(Use use) {
    return use.isWithin(limits);
  }

  boolean hasCapacity(Use use) {
    return spent.add(use).isWithin(limits);
  }

  void charge(Use use) {
    spent = spent.add(use);
  }

  long getLoad() {
    return spent.load;
  }
}
