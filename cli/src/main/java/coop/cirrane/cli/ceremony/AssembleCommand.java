package coop.cirrane.cli.ceremony;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "assemble",
    description = "Step 4: build the genesis file from all member descriptors.")
final class AssembleCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private DominanceOptions dominance;

  @Option(
      names = "--output",
      converter = OutputFileConverter.class,
      required = true,
      paramLabel = "FILE",
      description = "The genesis file to create.")
  private Path genesisFile;

  @Option(
      names = "--type",
      paramLabel = "NAME=PERCENT",
      description = "Adds a proposal type, or changes a default type's threshold; repeatable.")
  private Map<String, Integer> thresholdPercents = new LinkedHashMap<>();

  @Option(
      names = "--commit-quorum-percent",
      paramLabel = "PERCENT",
      description = "The share of weight that commits a block (default: just above two-thirds).")
  private int commitQuorumPercent;

  @Parameters(
      arity = "1..*",
      paramLabel = "MEMBER_DESCRIPTOR",
      description = "Every member's descriptor, in any order.")
  private List<Path> descriptorFiles;

  @Override
  public Integer call() throws IOException {
    List<MemberDescriptor> descriptors = new ArrayList<>();
    for (Path file : descriptorFiles) {
      descriptors.add(MemberDescriptor.read(file));
      checkArgument(
          descriptors.getLast().name().equals(descriptors.getFirst().name()),
          "%s is for ledger name %s, but %s is for %s",
          file,
          descriptors.getLast().name(),
          descriptorFiles.getFirst(),
          descriptors.getFirst().name());
    }
    Map<String, ProposalType> types = new HashMap<>();
    ProposalType.DEFAULTS.forEach(type -> types.put(type.name(), type));
    thresholdPercents.forEach((name, percent) -> types.put(name, new ProposalType(name, percent)));
    Snapshot snapshot =
        new Snapshot(
            0,
            Lists.transform(descriptors, MemberDescriptor::member),
            descriptors.stream().flatMap(descriptor -> descriptor.toNodeInfos().stream()).toList());
    List<String> errors = dominance.listErrors(snapshot);
    checkArgument(errors.isEmpty(), "%s", String.join("; ", errors));
    Genesis genesis =
        new Genesis(descriptors.getFirst().name(), commitQuorumPercent, types.values(), snapshot);
    for (ProposalType type : genesis.types()) {
      int percent = thresholdPercents.getOrDefault(type.name(), type.thresholdPercent());
      checkArgument(
          percent == type.thresholdPercent(),
          "--type %s must be at least %s, the highest threshold of the other types, got %s",
          type.name(),
          type.thresholdPercent(),
          percent);
    }
    Json.writeFile(Files.createFile(genesisFile), genesis);
    output.printResult(CheckCommand.summarizeGenesis(genesis));
    return ExitCode.SUCCESS;
  }
}
