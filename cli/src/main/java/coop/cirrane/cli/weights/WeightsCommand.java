package coop.cirrane.cli.weights;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.Provenances;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "weights", description = "Shows the current weights, or examines a weight table.")
final class WeightsCommand {
  private static final int MAX_PRINTED_ID_COUNT = 3;

  @Command(
      name = "current",
      description = "Shows the verified weights, thresholds and quotas in force.")
  void printCurrentWeights(
      @Mixin Output output,
      @Mixin ConnectionOptions connection,
      @Option(
              names = "--output",
              converter = OutputFileConverter.class,
              paramLabel = "CSV",
              description =
                  "Save the table, for `weights analyze` or, once edited, `propose --file`.")
          @Nullable Path outputFile)
      throws IOException {
    try (ClientSession session = new ClientSession(connection)) {
      HeadResponse head = session.call(CirraneClient::getHead);
      Epoch epoch = session.call((client, timeout) -> client.getEpochAfter(head, timeout));
      Snapshot snapshot = epoch.snapshot();
      WeightTable table = WeightTable.fromSnapshot(snapshot);
      if (outputFile != null) {
        table.write(outputFile);
      }
      ObjectNode result =
          Output.createObject()
              .put("epoch", epoch.number())
              .put("total_weight", snapshot.totalWeight());
      ArrayNode nodes = result.putArray("nodes");
      table
          .rows()
          .forEach(
              row ->
                  nodes.add(
                      Json.MAPPER
                          .<ObjectNode>valueToTree(row)
                          .put("percent", Concentration.computePercent(row.weight(), snapshot))));
      ArrayNode members = result.putArray("members");
      for (WeightAnalysis.Holder member :
          new WeightAnalysis(table).getHolders(WeightAnalysis.Unit.MEMBER)) {
        members
            .addObject()
            .put("member_id", member.id())
            .put("weight", member.weight())
            .put("percent", Concentration.computePercent(member.weight(), snapshot));
      }
      ArrayNode types = result.putArray("types");
      epoch
          .types()
          .forEach(
              type ->
                  types.add(
                      Json.MAPPER
                          .<ObjectNode>valueToTree(type)
                          .put("required_weight", epoch.getRequiredWeight(type))));
      snapshot
          .charter()
          .ifPresent(charter -> result.set("quotas", Json.MAPPER.valueToTree(charter.quotas())));
      output.printResult(
          Provenances.addHeadTime(result, requireNonNull(head.head()).header().timestampMs()));
    }
  }

  @Command(
      name = "analyze",
      description =
          "Shows the smallest sets of nodes, members and regions that can block or pass each type.")
  void analyzeWeights(
      @Mixin Output output,
      @Parameters(
              arity = "0..1",
              paramLabel = "CSV",
              description = "A table: node_id, member_id, weight, optionally region.")
          @Nullable Path weightsFile,
      @Option(
              names = "--genesis",
              paramLabel = "FILE",
              description =
                  "Gives the types, and the weights if there is no CSV (default: the standard types).")
          @Nullable Path genesisFile)
      throws IOException {
    checkArgument(
        weightsFile != null || genesisFile != null, "pass a weights CSV, --genesis FILE, or both");
    Genesis genesis = genesisFile == null ? null : Json.readFile(genesisFile, Genesis.class);
    WeightTable weights =
        weightsFile != null
            ? WeightTable.read(weightsFile)
            : WeightTable.fromSnapshot(requireNonNull(genesis).snapshot());
    WeightAnalysis analysis = new WeightAnalysis(weights);

    ObjectNode result = Output.createObject().put("total_weight", weights.computeTotalWeight());
    for (WeightAnalysis.Unit unit : WeightAnalysis.Unit.values()) {
      result.put(Json.toName(unit) + "_count", analysis.getHolders(unit).size());
    }
    ArrayNode rows = result.putArray("thresholds");
    for (WeightAnalysis.Threshold threshold :
        genesis == null
            ? analysis.computeThresholds(ProposalType.DEFAULTS, 0)
            : analysis.computeThresholds(genesis.types(), genesis.commitQuorumPercent())) {
      List<String> blockingIds = threshold.blockingIds();
      ObjectNode row =
          rows.addObject()
              .put("type", threshold.type())
              .put("required_weight", threshold.requiredWeight())
              .put("unit", Json.toName(threshold.unit()))
              .put("passing_count", threshold.passingIds().size())
              .put("blocking_count", blockingIds.size());
      if (output.isJson()) {
        row.set("passing_ids", Json.MAPPER.valueToTree(threshold.passingIds()));
        row.set("blocking_ids", Json.MAPPER.valueToTree(blockingIds));
      } else {
        row.put(
            "blocking_ids",
            String.join(" ", Iterables.limit(blockingIds, MAX_PRINTED_ID_COUNT))
                + (blockingIds.size() > MAX_PRINTED_ID_COUNT ? " ..." : ""));
      }
    }
    if (output.isJson()) {
      result.set("warnings", Json.MAPPER.valueToTree(analysis.listWarnings()));
    }
    output.printResult(result);
    analysis.listWarnings().forEach(warning -> output.printProgress("warning: " + warning));
  }
}
