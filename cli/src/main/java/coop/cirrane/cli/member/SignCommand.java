package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ArrayNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Signs proposals without a network. */
@Command(name = "sign", description = "Sign a proposal or a file of them offline, for `submit`.")
public final class SignCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ProposalOptions proposalOptions;

  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A new file for the signed proposals, one per line.")
  private Path outputFile;

  @Option(
      names = "--added-type",
      paramLabel = "TYPE",
      description = "A type that a charter_change has added since the genesis; repeatable.")
  private List<String> addedTypes = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ProposalFactory factory =
        new ProposalFactory(
            proposalOptions.readMemberKey(), genesisOption.readGenesis(), addedTypes, null);
    List<Row<SignedProposal>> rows =
        factory.signAll(proposalOptions.createProposals(factory, output));
    ArrayNode summaries = Output.createArray();
    try (Writer writer = Files.newBufferedWriter(outputFile, StandardOpenOption.CREATE_NEW)) {
      for (Row<SignedProposal> row : rows) {
        writer.append(Json.MAPPER.writeValueAsString(row.value())).append('\n');
        summaries.addAll(EntryFormat.listOpenRows(row.value(), _ -> true));
      }
    }
    DurableFiles.sync(outputFile);
    DurableFiles.syncParent(outputFile);
    output.printResult(proposalOptions.hasFile() ? summaries : summaries.get(0));
    return ExitCode.SUCCESS;
  }
}
