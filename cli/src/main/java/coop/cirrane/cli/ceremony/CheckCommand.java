package coop.cirrane.cli.ceremony;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Step 5: verify a genesis file and print its ledger ID.")
final class CheckCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private DominanceOptions dominance;

  @Parameters(index = "0", paramLabel = "GENESIS", description = "The genesis file.")
  private Path genesisFile;

  @Parameters(
      index = "1..*",
      paramLabel = "MEMBER_DESCRIPTOR",
      description = "Descriptors that it must match exactly; give at least your own.")
  private List<Path> descriptorFiles = new ArrayList<>();

  @Option(
      names = "--ledger-id",
      paramLabel = "HEX",
      description = "The ledger ID that it must have.")
  private @Nullable String expectedLedgerId;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = Json.readFile(genesisFile, Genesis.class);
    List<String> errors = new ArrayList<>(dominance.listErrors(genesis.snapshot()));
    try {
      genesis.snapshot().verifyKeys(NativeSignatureScheme.INSTANCE);
    } catch (IllegalArgumentException e) {
      errors.add(String.valueOf(e.getMessage()));
    }
    int rulesVersion = genesis.snapshot().rulesVersion();
    if (rulesVersion > RulesVersion.LATEST) {
      errors.add("rules_version must be at most " + RulesVersion.LATEST + ", got " + rulesVersion);
    }
    Set<String> checkedMemberIds = new HashSet<>();
    for (Path file : descriptorFiles) {
      MemberDescriptor descriptor = MemberDescriptor.read(file);
      descriptor.findMismatch(genesis).ifPresent(errors::add);
      checkedMemberIds.add(descriptor.member().memberId());
    }
    if (expectedLedgerId != null
        && !genesis.ledgerId().toHex().equalsIgnoreCase(expectedLedgerId)) {
      errors.add("ledger ID must be " + expectedLedgerId + ", got " + genesis.ledgerId());
    }
    ObjectNode result =
        summarizeGenesis(genesis)
            .put("checked_member_count", checkedMemberIds.size())
            .put("valid", errors.isEmpty());
    errors.forEach(error -> result.withArrayProperty("errors").add(error));
    output.printResult(result);
    return errors.isEmpty() ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  /** Returns everything that the members agree to by accepting the ledger ID. */
  static ObjectNode summarizeGenesis(Genesis genesis) {
    Epoch epoch = Epoch.createFirst(genesis);
    Snapshot snapshot = genesis.snapshot();
    ObjectNode summary = Output.createObject().put("name", genesis.name());
    ArrayNode members = summary.putArray("members");
    for (MemberInfo member : snapshot.members()) {
      var weights =
          snapshot.nodes().stream()
              .filter(node -> node.memberId().equals(member.memberId()))
              .mapToInt(NodeInfo::weight)
              .summaryStatistics();
      members
          .addObject()
          .put("member_id", member.memberId())
          .put("node_count", weights.getCount())
          .put("weight", weights.getSum());
    }
    ArrayNode types = summary.putArray("types");
    for (ProposalType type : genesis.types()) {
      types
          .addObject()
          .put("name", type.name())
          .put("threshold_percent", type.thresholdPercent())
          .put("required_weight", epoch.getRequiredWeight(type));
    }
    snapshot
        .charter()
        .map(Charter::quotas)
        .ifPresent(
            quotas ->
                summary
                    .put("budget_bytes", quotas.budgetBytes())
                    .put("refill_bytes_per_day", quotas.refillBytesPerDay()));
    return summary
        .put("rules_version", snapshot.rulesVersion())
        .put("node_count", snapshot.nodeCount())
        .put("total_weight", snapshot.totalWeight())
        .put("commit_quorum", epoch.getCommitQuorum())
        .put("ledger_id", genesis.ledgerId().toHex());
  }
}
