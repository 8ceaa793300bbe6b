package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedRangeReceipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.policy.rules.Board;
import java.util.List;
import java.util.Optional;

/** The proof of a board's vote: its instructions, and a receipt with the late ballots. */
record BoardVote(int version, List<VoteInstruction> instructions, Receipt receipt) {
  BoardVote {
    var _ = new VoteInstruction.Document(version, instructions);
    checkArgument(receipt != null, "receipt is missing");
  }

  /**
   * Returns what it proves, or throws {@link VerificationException}. With a {@code board}, every
   * ballot of the member needs enough of its officers' signatures, and there must be one.
   */
  ObjectNode verify(ReceiptVerifier verifier, Optional<Board> board) {
    VerifiedReceipt verified = verifier.verify(receipt);
    String memberId = instructions.getFirst().memberId();
    ObjectNode report =
        Output.createObject()
            .put("valid", true)
            .put("proposal_id", verified.proposalId().toHex())
            .put("outcome", Json.toName(verified.outcome()))
            .put("member_id", memberId)
            .put("officers_checked", board.isPresent());
    for (KeyChange change : verified.proposal().proposal().changes()) {
      report
          .withArrayProperty("changes")
          .addObject()
          .put("type", change.type())
          .put("key", change.key())
          .put("value", change.value());
    }
    for (VoteInstruction instruction : instructions) {
      verifyInstruction(
          instruction, verifier.genesis().ledgerId(), memberId, verified.proposalId());
      ObjectNode row =
          report
              .withArrayProperty("instructions")
              .addObject()
              .put("officer_id", instruction.officerId());
      board.ifPresent(officers -> row.put("on_board", officers.hasSignerOf(instruction)));
      row.put("choice", Json.toName(instruction.choice()))
          .put("officer_key", instruction.officerKey().toHex())
          .put("reason", instruction.reason());
    }
    ChoiceVector choices =
        verified instanceof VerifiedRangeReceipt range
            ? range.allChoicesByNode()
            : verified.choicesByNode();
    ArrayNode ballots = report.putArray("ballots");
    for (int index = 0; index < verified.snapshot().nodeCount(); index++) {
      NodeInfo node = verified.snapshot().getNode(index);
      if (node.memberId().equals(memberId)) {
        Choice choice = choices.get(index);
        VerificationException.check(
            choice == Choice.BLANK
                || board
                    .map(officers -> officers.listQuorumChoices(instructions).contains(choice))
                    .orElse(true),
            "node %s voted %s, which too few officers of the given policy have signed",
            node.nodeId(),
            Json.toName(choice));
        ballots
            .addObject()
            .put("node_id", node.nodeId())
            .put("weight", node.weight())
            .put("choice", choice == Choice.BLANK ? null : Json.toName(choice))
            .put("counted", verified.choicesByNode().get(index) != Choice.BLANK);
      }
    }
    VerificationException.check(
        board.isEmpty() || ballots.valueStream().anyMatch(ballot -> ballot.hasNonNull("choice")),
        "the receipt holds no ballot of a node of member %s, so it proves no vote of its board",
        memberId);
    return report;
  }

  @SuppressWarnings("UnusedException") // It has only a message.
  static void verifyInstruction(
      VoteInstruction instruction, Digest ledgerId, String memberId, Digest proposalId) {
    VerificationException.check(
        instruction.proposalId().equals(proposalId),
        "the instruction of officer %s is on another proposal than the receipt",
        instruction.officerId());
    try {
      instruction.verify(NativeSignatureScheme.INSTANCE, ledgerId, memberId);
    } catch (ApiException e) {
      throw new VerificationException(e.getError().message());
    }
  }
}
