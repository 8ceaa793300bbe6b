package coop.cirrane.core.epoch;

/** The versions of the rules that select an epoch's signed formats and its valid blocks. */
public final class RulesVersion {
  /** Its history is verified and audited, and its last epoch is closed unaided. */
  public static final int FIRST = 1;

  /** The first version whose snapshots hold a {@link Charter}. */
  public static final int SECOND = 2;

  /**
   * Bounds the work of a block's decisions, and ties an open proposal to the holders of its IDs.
   */
  public static final int THIRD = 3;

  /**
   * Gives proposals and voters permanent numbers, so that a ballot is signed once, and extends the
   * header with the header log and the value map.
   */
  public static final int FOURTH = 4;

  /**
   * Has the formats of version 4. Shares a block's decisions among the members, and settles the
   * quotas at a boundary.
   */
  public static final int FIFTH = 5;

  /** The highest version that this software implements. New ledgers start with it. */
  public static final int LATEST = FIFTH;

  /** The highest version that a snapshot can name. */
  public static final int MAX = 127;

  private RulesVersion() {}
}
