package coop.cirrane.ledger.checkpoint;

/** Reports that the source of a checkpoint served false data, or stopped serving it. */
public final class CheckpointException extends Exception {
  private static final long serialVersionUID = 1;

  public CheckpointException(String message) {
    super(message);
  }
}
