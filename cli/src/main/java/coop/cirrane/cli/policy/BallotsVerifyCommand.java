package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.ProofFiles;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.policy.rules.Board;
import coop.cirrane.node.policy.rules.PolicyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description =
        "Check a file of `ballots export` offline, and print who signed what and why, beside the nodes' ballots.",
    footer = "%nExits with 1 if it is not valid.")
final class BallotsVerifyCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private GenesisOption genesisOption;

  @Parameters(paramLabel = "FILE")
  private Path file;

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description =
          "Also check that enough officers of this policy signed each ballot's choice. Without it, only a key identifies an officer.")
  private @Nullable Path policyFile;

  @Override
  public Integer call() throws IOException {
    var verifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesisOption.readGenesis());
    Optional<Board> board =
        policyFile == null ? Optional.empty() : PolicyFile.load(policyFile).findBoard();
    checkArgument(policyFile == null || board.isPresent(), "%s has no board section", policyFile);
    BoardVote proof = ProofFiles.read(file, BoardVote.class);
    try {
      output.printResult(proof.verify(verifier, board));
      return ExitCode.SUCCESS;
    } catch (VerificationException e) {
      output.printResult(Output.createObject().put("valid", false).put("error", e.getMessage()));
      return ExitCode.NEGATIVE_RESULT;
    }
  }
}
