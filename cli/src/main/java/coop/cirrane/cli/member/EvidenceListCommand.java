package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.client.EntryQuery;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists the recorded offenses. */
@Command(name = "list", description = "List the offenses that the ledger records.")
final class EvidenceListCommand implements Callable<Integer> {

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private PageOptions pageOptions;

  @Option(
      names = "--conflicts",
      description = "List the conflicts, which assign no blame, in place of the offenses.")
  private boolean listsConflicts;

  @Override
  public Integer call() throws IOException {
    try (ClientSession session = new ClientSession(connection)) {
      return pageOptions.printEntries(
          session,
          EntryQuery.forKind(listsConflicts ? EntryQuery.Kind.CONFLICT : EntryQuery.Kind.OFFENSE),
          output);
    }
  }
}
