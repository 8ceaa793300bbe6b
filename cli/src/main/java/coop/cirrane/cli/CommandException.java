package coop.cirrane.cli;

import org.jspecify.annotations.Nullable;

/** Ends a command with a one-line error message and an {@link ExitCode}. */
public final class CommandException extends RuntimeException {
  private final int exitCode;

  public CommandException(int exitCode, String message) {
    this(exitCode, message, null);
  }

  public CommandException(int exitCode, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.exitCode = exitCode;
  }

  public int getExitCode() {
    return exitCode;
  }
}
