package coop.cirrane.ledger;

/** Reports a block that breaks a ledger rule. */
public final class InvalidBlockException extends Exception {
  private static final long serialVersionUID = 1;

  public InvalidBlockException(String message) {
    super(message);
  }
}
