package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.ValueFormat;
import coop.cirrane.client.ProvedRead;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.KeyTable;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists keys with their values. */
@Command(
    name = "keys",
    description =
        "List the keys that start with a prefix, with the values in force and the scheduled ones.")
public final class KeysCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private ReadOptions readOptions;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only keys of this type.")
  private @Nullable String type;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only keys that start with this text.")
  private String prefix = "";

  @Option(
      names = "--from",
      paramLabel = "CURSOR",
      description = "The next_from of the previous run.")
  private String firstCursor = KeyList.CURSOR_SEPARATOR;

  @Option(
      names = "--limit",
      defaultValue = "100",
      paramLabel = "N",
      description = "Print at most N keys (default: ${DEFAULT-VALUE}).")
  private int limit;

  @Override
  public Integer call() throws IOException {
    PageOptions.checkLimit(limit);
    KeySelection selection = KeySelection.parse(type, prefix, firstCursor);
    boolean savesProof = readOptions.findOutputFile().isPresent();
    checkArgument(
        !savesProof || selection.from().isEmpty(),
        "--output saves a complete list, so it excludes --from");
    try (ClientSession session = readOptions.openSession(connection)) {
      ProvedRead<KeyTable> read =
          readOptions.read(session, (reads, timeout) -> reads.readKeys(selection, limit, timeout));
      String nextCursor = read.answer().list().nextCursor();
      checkArgument(
          !savesProof || nextCursor == null,
          "--output saves a complete list, and this one has more than %s keys; raise --limit or extend --prefix",
          limit);
      readOptions.saveProof(read);
      ObjectNode result =
          Output.createObject().set("keys", ValueFormat.listKeys(read.answer(), output));
      output.printResult(readOptions.addProof(result.put("next_from", nextCursor), read.head()));
      return ExitCode.SUCCESS;
    }
  }
}
