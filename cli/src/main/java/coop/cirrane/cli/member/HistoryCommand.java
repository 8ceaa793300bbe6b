package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.cli.proof.ValueFormat;
import coop.cirrane.client.HistoryRange;
import coop.cirrane.client.ProvedRead;
import coop.cirrane.core.reads.HistoryItem;
import coop.cirrane.core.values.ValueKey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lists the values that a key has had. */
@Command(
    name = "history",
    description = "List the decisions that set a key, oldest first, and when each is in force.")
public final class HistoryCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private ReadOptions readOptions;
  @Mixin private KeyOptions keyOptions;
  @Mixin private PageOptions pageOptions;

  @Override
  public Integer call() throws IOException {
    HistoryRange range = pageOptions.toHistoryRange();
    try (ClientSession session = readOptions.openSession(connection)) {
      ProvedRead<List<HistoryItem>> read =
          readOptions.read(
              session,
              (reads, timeout) ->
                  reads.readHistory(keyOptions.type, keyOptions.key, range, timeout));
      readOptions.saveProof(read);
      List<HistoryItem> items = range.takesNewest() ? read.answer() : read.answer().reversed();
      Long nextIndex = null;
      // The range has one more version than the limit, which shows whether the list continues.
      if (items.size() == range.limit()) {
        nextIndex = items.getLast().entry().index() + (range.takesNewest() ? 1 : 0);
        items = items.subList(0, items.size() - 1);
      }
      ObjectNode result =
          Output.createObject()
              .set(
                  "entries",
                  ValueFormat.listVersions(new ValueKey(keyOptions.type, keyOptions.key), items));
      output.printResult(
          readOptions.addProof(
              Provenances.addPeriod(
                  result.put("next_from", nextIndex),
                  range.period(),
                  read.head().header().timestampMs()),
              read.head()));
      return ExitCode.SUCCESS;
    }
  }
}
