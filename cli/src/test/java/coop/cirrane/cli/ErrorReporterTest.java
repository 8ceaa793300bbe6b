package coop.cirrane.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class ErrorReporterTest {
  private static String reportException(Exception exception) {
    StringWriter output = new StringWriter();
    CommandLine command = new CommandLine(CommandSpec.create()).setErr(new PrintWriter(output));
    assertEquals(
        3,
        new ErrorReporter(false).handleExecutionException(exception, command, command.parseArgs()));
    return output.toString().strip();
  }

  @Test
  void anIoErrorKeepsTheMessageThatNamesItsFile() {
    IOException cause = new IOException("Input/output error");
    assertEquals(
        "cirrane: cannot read data/signing.journal: Input/output error",
        reportException(new UncheckedIOException("cannot read data/signing.journal", cause)));
    assertEquals("cirrane: Input/output error", reportException(new UncheckedIOException(cause)));
  }
}
