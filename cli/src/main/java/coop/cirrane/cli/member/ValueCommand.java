package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.Times;
import coop.cirrane.cli.proof.ValueFormat;
import coop.cirrane.client.ProvedRead;
import coop.cirrane.core.reads.ValueResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the value of a key that is in force now or at a time. */
@Command(
    name = "value",
    description = "Print the value of a key that is in force, and the decision that set it.")
public final class ValueCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private ReadOptions readOptions;
  @Mixin private KeyOptions keyOptions;

  @Option(
      names = "--receipt",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Save the receipt of that decision.")
  private @Nullable Path receiptFile;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "An ISO 8601 time, or the start of a date in UTC (default: now).")
  private @Nullable String timeText;

  @Override
  public Integer call() throws IOException {
    OptionalLong atMs =
        timeText == null
            ? OptionalLong.empty()
            : OptionalLong.of(Times.parseStartMs("--at", timeText));
    try (ClientSession session = readOptions.openSession(connection)) {
      ProvedRead<ValueResult> read =
          readOptions.read(
              session,
              (reads, timeout) -> reads.readValue(keyOptions.type, keyOptions.key, atMs, timeout));
      readOptions.saveProof(read);
      ValueResult result = read.answer();
      Optional<String> absence = result.explainAbsence();
      if (absence.isPresent()) {
        ObjectNode report = addProof(ValueFormat.describeAbsence(result), read);
        output.printProgress("cirrane: " + absence.get());
        output.printResult(
            output.isJson()
                ? report.put("error", absence.get()).put("exit_code", ExitCode.NEGATIVE_RESULT)
                : report);
        return ExitCode.NEGATIVE_RESULT;
      }
      if (receiptFile != null) {
        Outcomes.saveReceipt(
            session,
            session.call((client, timeout) -> client.getValueReceipt(result, timeout)),
            receiptFile);
      }
      output.printResult(addProof(ValueFormat.describeValue(result), read));
      return ExitCode.SUCCESS;
    }
  }

  private ObjectNode addProof(ObjectNode report, ProvedRead<ValueResult> read) {
    return ValueFormat.addCondition(
        readOptions.addProof(report, read.head()), read.answer().timeMs(), read.head());
  }
}
