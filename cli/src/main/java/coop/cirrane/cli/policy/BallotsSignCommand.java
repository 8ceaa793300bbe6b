package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.OfficerKey;
import coop.cirrane.node.policy.rules.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sign",
    description =
        "Sign an officer's instruction to the member's nodes, offline. Once it is submitted, it cannot be changed.")
final class BallotsSignCommand implements Callable<Integer> {
  /** With the longest reasons, this many still fit in one request. */
  static final int MAX_INSTRUCTION_COUNT = 128;

  @Mixin private Output output;
  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--member",
      required = true,
      paramLabel = "ID",
      description = "The member whose nodes vote.")
  private String memberId;

  @Option(
      names = "--officer-key",
      required = true,
      paramLabel = "FILE",
      description = "The file of `ceremony officer`.")
  private Path keyFile;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why; up to 1 KiB.")
  private String reason;

  @Option(
      names = "--output",
      required = true,
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "The instruction file to write.")
  private Path outputFile;

  @Parameters(index = "0", paramLabel = "CHOICE", description = "yes, no or abstain.")
  private String choiceText;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PROPOSAL_ID",
      description = "The proposals.")
  private List<String> proposalIds;

  @Override
  public Integer call() throws IOException {
    Choice choice = Action.parse("CHOICE", choiceText, Action.ABSTAIN).toChoice();
    checkArgument(
        proposalIds.size() <= MAX_INSTRUCTION_COUNT,
        "expected at most %s proposal IDs, got %s",
        MAX_INSTRUCTION_COUNT,
        proposalIds.size());
    Genesis genesis = genesisOption.readGenesis();
    OfficerKey key = OfficerKey.read(keyFile);
    List<VoteInstruction> instructions =
        proposalIds.stream()
            .map(id -> Digest.parseHex("PROPOSAL_ID", id))
            .distinct()
            .map(id -> key.signInstruction(genesis.ledgerId(), memberId, id, choice, reason))
            .toList();
    if (genesis.snapshot().findMember(memberId).isEmpty()) {
      output.printProgress(
          "cirrane: warning: the genesis has no member "
              + memberId
              + "; check the ID unless it joined later");
    }
    Json.writeFile(outputFile, new VoteInstruction.Document(Json.FORMAT_VERSION, instructions));
    output.printResult(
        Output.createObject()
            .put("officer_id", key.officerId())
            .put("member_id", memberId)
            .put("choice", Json.toName(choice))
            .put("proposal_count", instructions.size())
            .put("file", outputFile.toString()));
    return ExitCode.SUCCESS;
  }
}
