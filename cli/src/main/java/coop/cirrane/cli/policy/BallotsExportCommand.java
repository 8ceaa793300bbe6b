package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.board.BoardRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description =
        "Save the instructions that the given nodes hold on a decided proposal, with its receipt, as proof of who voted and why.")
final class BallotsExportCommand implements Callable<Integer> {
  private record Listing(List<VoteInstruction> instructions) {}

  @Mixin private Output output;
  @Mixin private OperatorOptions operator;

  @Option(
      names = "--output",
      required = true,
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "The proof to write.")
  private Path outputFile;

  @Parameters(paramLabel = "PROPOSAL_ID")
  private String proposalIdText;

  @Override
  public Integer call() throws IOException {
    Digest proposalId = Digest.parseHex("PROPOSAL_ID", proposalIdText);
    try (ClientSession session = operator.openSession()) {
      VerifiedReceipt receipt = fetchReceipt(session, proposalId);
      Receipt selfContained = session.makeSelfContained(receipt, session.getRemainingTime());
      Set<VoteInstruction> instructions = new LinkedHashSet<>();
      Digest ledgerId = session.getGenesis().ledgerId();
      OperatorOptions.Responses<List<VoteInstruction>> responses =
          operator.readAllNodes(
              session,
              BoardRoutes.LIST_PATH + proposalId,
              answer -> parseInstructions(answer, ledgerId, proposalId));
      responses.listAnswers().forEach(instructions::addAll);
      ObjectNode result =
          responses.createResult(
              "that no instruction or late ballot is omitted, and that the signers are officers");
      if (instructions.isEmpty()) {
        output.printResult(
            result.put(
                "error", "no node that answered holds an instruction on proposal " + proposalId));
        return responses.getExitCode(ExitCode.NEGATIVE_RESULT);
      }
      var proof = new BoardVote(Json.FORMAT_VERSION, List.copyOf(instructions), selfContained);
      result.setAll(proof.verify(session.getVerifier(), Optional.empty()));
      Json.writeFile(outputFile, proof);
      output.printResult(result);
      return responses.getExitCode(ExitCode.SUCCESS);
    }
  }

  private static List<VoteInstruction> parseInstructions(
      JsonNode answer, Digest ledgerId, Digest proposalId) {
    List<VoteInstruction> instructions =
        Json.parse(Json.toBytes(answer), Listing.class).instructions();
    checkArgument(
        instructions != null && instructions.stream().allMatch(Objects::nonNull),
        "instructions must be an array of objects");
    instructions.forEach(
        each ->
            BoardVote.verifyInstruction(
                each, ledgerId, instructions.getFirst().memberId(), proposalId));
    return instructions;
  }

  private static VerifiedReceipt fetchReceipt(ClientSession session, Digest proposalId) {
    if (session.call((client, timeout) -> client.getTally(proposalId, timeout)).outcome() == null) {
      throw new CommandException(
          ExitCode.NEGATIVE_RESULT,
          "proposal "
              + proposalId
              + " has no outcome, and so no receipt yet; `tally` shows its ballots");
    }
    return session.call((client, timeout) -> client.getReceiptWithLateBallots(proposalId, timeout));
  }
}
