package coop.cirrane.ledger.archive;

/** The ballots of several receipts exceed one bundle. The caller must ask for fewer at a time. */
public final class BundleTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BundleTooLargeException(String message) {
    super(message);
  }
}
