package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.HeadFiles;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.receipt.EpochChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the newest head. */
@Command(name = "head", description = "Print the newest head of the ledger, after a read barrier.")
public final class HeadCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private ReadOptions readOptions;

  @Override
  public Integer call() throws IOException {
    try (ClientSession session = readOptions.openSession(connection)) {
      HeadResponse response = session.call(CirraneClient::getHead);
      Head head = response.head();
      Path outputFile = readOptions.findOutputFile().orElse(null);
      if (outputFile != null) {
        if (head == null) {
          throw new CommandException(
              ExitCode.NEGATIVE_RESULT, "the ledger has no block yet, so there is no head to save");
        }
        HeadFiles.write(
            outputFile,
            new EpochChain(
                head,
                session.call(
                    (client, timeout) -> client.getTransitions(response.epoch(), timeout))));
      }
      ObjectNode result =
          Output.createObject()
              .put("ledger_size", response.ledgerSize())
              .put("ledger_root", response.ledgerRoot().toHex())
              .put("epoch", response.epoch())
              .put("height", head == null ? 0 : head.header().height());
      output.printResult(
          head == null ? result.put("proved", false) : readOptions.addProof(result, head));
      return ExitCode.SUCCESS;
    }
  }
}
