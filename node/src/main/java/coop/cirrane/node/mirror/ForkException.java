package coop.cirrane.node.mirror;

/** Two finalizations are not on one chain. */
public final class ForkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ForkException(String message) {
    super(message);
  }
}
