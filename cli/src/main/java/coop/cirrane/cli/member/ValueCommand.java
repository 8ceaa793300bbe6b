package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.Times;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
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
    try (ClientSession session = new ClientSession(connection)) {
      VerifiedReceipt receipt =
          session.call(
              (client, timeout) ->
                  timeText == null
                      ? client.getValue(keyOptions.type, keyOptions.key, timeout)
                      : client.getValueAt(
                          keyOptions.type,
                          keyOptions.key,
                          Instant.ofEpochMilli(Times.parseStartMs("--at", timeText)),
                          timeout));
      Outcomes.saveReceipt(session, receipt, receiptFile);
      output.printResult(
          EntryFormat.listRows(
                  new ProvenEntry(receipt.entry(), receipt.proposal(), null, null),
                  new EntryQuery(0, 1, false, null, keyOptions.type, keyOptions.key, null))
              .getFirst());
      return ExitCode.SUCCESS;
    }
  }
}
