package coop.cirrane.ledger.archive;

/**
 * Reports a block that this node holds, but cannot read until a peer has repaired it, or its
 * archive answers.
 */
public final class DamagedBlockException extends HistoryUnavailableException {
  private static final long serialVersionUID = 1;

  public DamagedBlockException(long height) {
    this(height, "is damaged");
  }

  public DamagedBlockException(long height, String predicate) {
    super("block " + height + " " + predicate);
  }
}
