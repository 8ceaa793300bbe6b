package coop.cirrane.cli;

/** The exit codes of every command. */
public final class ExitCode {
  public static final int SUCCESS = 0;

  /** The command worked, and its result is negative: not passed, or an invalid proof. */
  public static final int NEGATIVE_RESULT = 1;

  public static final int BAD_INPUT = 2;

  /** Unavailable or timed out. */
  public static final int UNAVAILABLE = 3;

  private ExitCode() {}
}
