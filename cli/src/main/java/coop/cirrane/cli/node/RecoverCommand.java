package coop.cirrane.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.policy.OperatorOptions;
import coop.cirrane.node.api.RecoveryRoutes;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The operator's side of a first start and of a forced recovery. docs/operators/recovery.md is the
 * runbook.
 */
@Command(
    name = "recover",
    description = "Show what a recovering node waits for, or let it vote without a journal.",
    footer =
        "%nForce a node only if a third of the weight has lost its journals. See docs/operators/recovery.md.")
public final class RecoverCommand implements Callable<Integer> {
  private static final String WARNING =
      "A forced recovery can fork the ledger if more than the tolerated share of the weight lies"
          + " or was rolled back. A forced node may contradict a lost vote, and be accused of it.";

  @Mixin private Output output;
  @Mixin private OperatorOptions operator;

  @ArgGroup(exclusive = false)
  private @Nullable Consent consent;

  @Option(
      names = "--new-ledger",
      description =
          "Start a new ledger on empty volumes. Run it once, by hand: on a ledger that has"
              + " started, it can make the node sign a second chain.")
  private boolean isNewLedger;

  private static final class Consent {
    @Option(names = "--force", required = true, description = "Vote without a journal.")
    private boolean isForced;

    @Option(
        names = "--tolerate",
        required = true,
        paramLabel = "PERCENT",
        description = "The share of the total weight that may lie: 0 to max_tolerated_percent.")
    private int toleratedPercent;
  }

  @Override
  public Integer call() throws IOException {
    checkArgument(consent == null || !isNewLedger, "--new-ledger and --force exclude each other");
    OperatorOptions.Responses<JsonNode> responses =
        operator.callAllNodes(RecoveryRoutes.PATH, createBody());
    ObjectNode result = responses.createResult("each node's ID and state");
    ObjectNode nodes = result.putObject("nodes");
    responses
        .answersByNode()
        .forEach(
            (url, answer) -> {
              String nodeId = answer.path("node_id").asText();
              nodes.set(nodes.has(nodeId) ? nodeId + " at " + url : nodeId, answer);
              if (answer.has("max_tolerated_percent")) {
                result.put("warning", WARNING);
              }
            });
    output.printResult(result);
    return responses.getExitCode(ExitCode.SUCCESS);
  }

  private @Nullable ObjectNode createBody() {
    if (isNewLedger) {
      return Output.createObject().put("new_ledger", true);
    }
    return consent != null && consent.isForced
        ? Output.createObject().put("tolerated_percent", consent.toleratedPercent)
        : null;
  }
}
