package coop.cirrane.cli.proof;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.receipt.VerifiedReceipt;

/** States what a verified receipt proves. verifier-js prints the same fields. */
final class ReceiptFormat {
  private ReceiptFormat() {}

  /** With several changes, {@code type}, {@code key} and {@code value} are null. */
  static ObjectNode describeDecision(Genesis genesis, VerifiedReceipt receipt) {
    Proposal proposal = receipt.proposal().proposal();
    boolean isSingle = proposal.changeCount() == 1;
    ObjectNode result =
        Json.MAPPER
            .<ObjectNode>valueToTree(receipt.toSummary())
            .put(
                "threshold_percent",
                new Epoch(genesis, receipt.snapshot())
                    .getStrictestType(proposal)
                    .thresholdPercent())
            .put("time", Times.formatTime(receipt.entry().timestampMs()))
            .put("deadline", Times.formatTime(proposal.deadlineMs()))
            .put("effective", Times.formatTime(proposal.effectiveMs()))
            .put("member_id", proposal.memberId())
            .put("rationale", Strings.emptyToNull(proposal.rationale()))
            .put("type", isSingle ? proposal.type() : null)
            .put("key", isSingle ? proposal.key() : null)
            .put("value", isSingle ? proposal.value() : null);
    receipt
        .decision()
        .count()
        .ifPresent(
            count ->
                result
                    .put("proposal_number", count.proposalNumber())
                    .put("weight_epoch", count.weightEpoch()));
    if (!isSingle) {
      ArrayNode rows = result.putArray("changes");
      for (KeyChange change : proposal.changes()) {
        long version = receipt.decision().getKeyVersion(rows.size());
        rows.addObject()
            .put("type", change.type())
            .put("key", change.key())
            .put("version", version == 0 ? null : version)
            .put("value", change.value());
      }
    }
    return result;
  }

  /** Returns the ballot of each node. {@code allChoices} holds the late ones too. */
  static ArrayNode listVotes(VerifiedReceipt receipt, ChoiceVector allChoices) {
    ArrayNode rows = Output.createArray();
    for (NodeInfo node : receipt.snapshot().nodes()) {
      Choice choice = receipt.choicesByNode().get(rows.size());
      Choice lateChoice = choice == Choice.BLANK ? allChoices.get(rows.size()) : Choice.BLANK;
      rows.addObject()
          .put("node_id", node.nodeId())
          .put("member_id", node.memberId())
          .put("weight", node.weight())
          .put("choice", Json.toName(choice))
          .put("late_choice", lateChoice == Choice.BLANK ? null : Json.toName(lateChoice));
    }
    return rows;
  }
}
