package coop.cirrane.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Throwables;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.json.InvisibleCharacters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Maps a command's exception to an exit code and a message. Only a bug prints a stack trace. */
record ErrorReporter(boolean isJson)
    implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    reportError(command, ExitCode.BAD_INPUT, getMessage(exception));
    if (!UnmatchedArgumentException.printSuggestions(exception, command.getErr())) {
      command.usage(command.getErr());
    }
    return ExitCode.BAD_INPUT;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) {
    if (TemporaryDirectory.hasAbortedCommand()) {
      return ExitCode.UNAVAILABLE;
    }
    Throwable cause = exception;
    String context = "";
    while ((cause instanceof ExecutionException
            || cause instanceof CompletionException
            || cause instanceof UncheckedIOException)
        && cause.getCause() != null) {
      // An explicit message names the file. The default one only repeats the cause.
      if (cause instanceof UncheckedIOException
          && !cause.getCause().toString().equals(cause.getMessage())) {
        context = cause.getMessage() + ": ";
      }
      cause = cause.getCause();
    }
    int exitCode =
        switch (cause) {
          case CommandException e -> e.getExitCode();
          case ApiException e ->
              switch (e.getError().code()) {
                case NOT_FOUND, NOT_OPEN, DUPLICATE -> ExitCode.NEGATIVE_RESULT;
                case OVERLOADED, UNAVAILABLE, INTERNAL -> ExitCode.UNAVAILABLE;
                default -> ExitCode.BAD_INPUT;
              };
          case FileSystemException e when isDiskFailure(e) -> ExitCode.UNAVAILABLE;
          case IllegalArgumentException _, FileSystemException _, JsonProcessingException _ ->
              ExitCode.BAD_INPUT;
          case IOException _, TimeoutException _, InterruptedException _ -> ExitCode.UNAVAILABLE;
          default -> {
            cause.printStackTrace(command.getErr());
            yield ExitCode.UNAVAILABLE;
          }
        };
    reportError(command, exitCode, context + getMessage(cause));
    return exitCode;
  }

  int reportBadInput(CommandLine command, String message) {
    reportError(command, ExitCode.BAD_INPUT, message);
    return ExitCode.BAD_INPUT;
  }

  /** A library that cannot load says nothing about the command's input. */
  int handleError(Error error, CommandLine command) {
    if (!(error instanceof LinkageError)) {
      error.printStackTrace(command.getErr());
    }
    reportError(
        command,
        ExitCode.UNAVAILABLE,
        "the command could not run: " + getMessage(Throwables.getRootCause(error)));
    return ExitCode.UNAVAILABLE;
  }

  /** Other failures of the file system mean a wrong path or wrong permissions. */
  private static boolean isDiskFailure(FileSystemException failure) {
    return failure.getClass() == FileSystemException.class
        && !Set.of("Not a directory", "Is a directory", "File name too long")
            .contains(String.valueOf(failure.getReason()));
  }

  private static String getMessage(Throwable cause) {
    return switch (cause) {
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": file exists";
      case JsonProcessingException e -> "invalid JSON: " + e.getOriginalMessage();
      default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    };
  }

  private void reportError(CommandLine command, int exitCode, String message) {
    command.getErr().println("cirrane: " + Output.escapeControlCharacters(message));
    if (isJson) {
      command
          .getOut()
          .println(
              InvisibleCharacters.escapeText(
                  Output.createObject()
                      .put("error", message)
                      .put("exit_code", exitCode)
                      .toString()));
    }
  }
}
