package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.VerificationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fetches the proof that links an old head or receipt to a later head. */
@Command(
    name = "consistency",
    description = "Fetch the proof that a later head extends an old head or receipt.")
public final class ConsistencyCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "FILE", description = "The old head or receipt.")
  private Path oldFile;

  @Option(
      names = "--head",
      paramLabel = "FILE",
      description = "The later head (default: the newest).")
  private @Nullable Path headFile;

  @Option(
      names = "--output",
      required = true,
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Save the proof.")
  private Path outputFile;

  @Override
  public Integer call() throws IOException {
    Head oldHead = HeadFiles.read(oldFile).head();
    try (ClientSession session = new ClientSession(connection)) {
      Head newHead =
          headFile == null
              ? session.call(CirraneClient::getHead).head()
              : HeadFiles.read(headFile).head();
      checkArgument(
          newHead != null && newHead.header().height() >= oldHead.header().height(),
          "the head of %s is newer than the later head",
          oldFile);
      ConsistencyProof proof = fetchProof(session, oldHead, requireNonNull(newHead));
      Json.writeFile(outputFile, proof);
      output.printResult(VerifyCommand.describeConsistency(proof));
      return ExitCode.SUCCESS;
    } catch (VerificationException e) {
      throw new CommandException(
          ExitCode.NEGATIVE_RESULT, "a head is not of this ledger: " + e.getMessage(), e);
    }
  }

  private static ConsistencyProof fetchProof(ClientSession session, Head oldHead, Head newHead) {
    List<EpochTransition> transitions =
        session.call((client, timeout) -> client.getTransitions(newHead.header().epoch(), timeout));
    session
        .getVerifier()
        .verifyHead(oldHead, transitions.stream().limit(oldHead.header().epoch()).toList());
    session.getVerifier().verifyHead(newHead, transitions);
    List<Digest> path =
        oldHead.header().ledgerSize() == 0
            ? List.of()
            : session.call(
                (client, timeout) -> client.getConsistencyProof(oldHead, newHead, timeout));
    return new ConsistencyProof(oldHead, newHead, path, transitions);
  }
}
