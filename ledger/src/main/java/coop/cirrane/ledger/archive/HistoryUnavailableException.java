package coop.cirrane.ledger.archive;

/** Reports ledger data that this node does not hold or cannot read. Another node may serve it. */
public sealed class HistoryUnavailableException extends RuntimeException
    permits DamagedBlockException {
  private static final long serialVersionUID = 1;

  public HistoryUnavailableException(String message) {
    super(message);
  }
}
