package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.runtime.ForkReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Names the signers of two conflicting finalizations. */
@Command(
    name = "blame",
    description =
        "Name the nodes that signed two conflicting finalizations, offline. Exits with 1 if the signatures prove nothing.")
public final class BlameCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Parameters(
      arity = "1..2",
      paramLabel = "FILE",
      description = "Two receipts or heads, or the fork.json of a halted node.")
  private List<Path> files;

  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--transitions",
      paramLabel = "FILE",
      description =
          "A receipt or an answer of /v1/epochs/N, for heads and fork.json after epoch 0.")
  private @Nullable Path transitionsFile;

  @Option(
      names = "--nullification",
      paramLabel = "FILE",
      description =
          "For finalizations of different views: an answer of /v1/epochs/N/nullifications/VIEW from the branch that skipped one.")
  private @Nullable Path nullificationFile;

  @Option(
      names = "--output",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Save the evidence.")
  private @Nullable Path outputFile;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = genesisOption.readGenesis();
    List<EpochTransition> transitions =
        transitionsFile == null ? List.of() : readTransitions(ProofFiles.readTree(transitionsFile));
    ForkAnalysis analysis =
        new ForkAnalysis(
            genesis,
            nullificationFile == null
                ? null
                : ProofFiles.read(nullificationFile, ForkReport.Nullification.class));
    ForkAnalysis.Finding finding;
    try {
      finding =
          files.size() == 1
              ? analysis.analyzeReport(
                  ProofFiles.read(files.getFirst(), ForkReport.class), transitions)
              : analysis.analyzeChains(
                  readChain(files.getFirst(), transitions),
                  readChain(files.getLast(), transitions));
    } catch (VerificationException e) {
      throw new CommandException(
          ExitCode.NEGATIVE_RESULT, "a certificate is not authentic: " + e.getMessage(), e);
    }
    ObjectNode report =
        Output.createObject()
            .put("explanation", finding.explanation())
            .put("offender_weight", finding.offenders().stream().mapToLong(NodeInfo::weight).sum());
    ArrayNode offenders = report.putArray("offenders");
    finding
        .offenders()
        .forEach(
            node ->
                offenders
                    .addObject()
                    .put("node_id", node.nodeId())
                    .put("member_id", node.memberId())
                    .put("weight", node.weight()));
    if (outputFile != null && finding.proof().isPresent()) {
      Json.writeFile(outputFile, finding.proof().get());
    }
    output.printResult(report);
    return finding.proof().isPresent() ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  private static EpochChain readChain(Path file, List<EpochTransition> givenTransitions)
      throws IOException {
    EpochChain chain = HeadFiles.read(file);
    return chain.transitions().isEmpty()
        ? new EpochChain(
            chain.head(),
            ForkAnalysis.selectTransitions(givenTransitions, chain.head().header().epoch()))
        : chain;
  }

  private static List<EpochTransition> readTransitions(JsonNode document) {
    checkArgument(
        document.path("transitions").isArray(),
        "expected a JSON object with the array `transitions`");
    return document
        .get("transitions")
        .valueStream()
        .map(item -> Json.parse(Json.toBytes(item), EpochTransition.class))
        .toList();
  }
}
