package coop.cirrane.faults.byzantine;

import coop.cirrane.testbed.devnet.Devnet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code faults byzantine}. */
@Command(
    name = "byzantine",
    description = "Runs one node of a devnet or layout as a Byzantine process, until it is killed.")
public final class ByzantineCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A devnet or layout, with the configuration and keys of the faulty nodes.")
  private Path directory;

  @Option(names = "--attack", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
  private Attack attack;

  @Parameters(
      paramLabel = "NODE_ID",
      arity = "1..*",
      description = "The node to run, and then the other faulty nodes.")
  private List<String> nodeIds;

  /** Runs the command alone, for a scenario that starts it as a child process. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ByzantineCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    throw new IOException(
        "the Byzantine node failed",
        new ByzantineNode(Devnet.open(directory), nodeIds.getFirst(), nodeIds, attack)
            .awaitFailure());
  }
}
