package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.entry.Outcome;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lists the values that a key has had. */
@Command(name = "history", description = "List the decisions that set a key, oldest first.")
public final class HistoryCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private KeyOptions keyOptions;
  @Mixin private PageOptions pageOptions;

  @Override
  public Integer call() throws IOException {
    try (ClientSession session = new ClientSession(connection)) {
      session.checkType(keyOptions.type);
      return pageOptions.printEntries(
          session,
          new EntryQuery(0, 1, false, null, keyOptions.type, keyOptions.key, Outcome.PASSED),
          output);
    }
  }
}
