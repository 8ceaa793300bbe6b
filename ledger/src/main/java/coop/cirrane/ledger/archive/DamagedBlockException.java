package coop.cirrane.ledger.archive;

/** Reports a block that this node holds, but cannot read until a peer has repaired it. */
public final class DamagedBlockException extends HistoryUnavailableException {
  private static final long serialVersionUID = 1;

  public DamagedBlockException(long height) {
    super("block " + height + " is damaged");
  }
}
