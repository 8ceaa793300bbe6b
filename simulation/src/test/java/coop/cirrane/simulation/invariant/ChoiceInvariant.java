package coop.cirrane.simulation.invariant;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An honest node signs one choice per proposal of a final batch, in sheets and late records of all
 * epochs. After it has lost its journal, it may choose again on a proposal that is still open.
 */
final class ChoiceInvariant {
  private record SignedSheet(String nodeId, ChoiceVector choices) {}

  /** What one node has signed, by proposal ID. */
  private static final class NodeChoices {
    final Map<Digest, Choice> choices = new HashMap<>();
    final Set<Digest> forgottenIds = new HashSet<>();
  }

  private final Map<String, NodeChoices> choicesByNode = new HashMap<>();
  private final Map<Digest, List<SignedProposal>> finalBatches = new HashMap<>();

  /** The sheets whose opening block is not final, and may never be. */
  private final Map<Digest, List<SignedSheet>> speculativeSheets = new HashMap<>();

  void addBlock(Block block) {
    if (!block.hasParts() && block.getBody().carryOverCount() == 0) {
      finalBatches.put(block.hash(), block.getBody().proposals());
      List<SignedSheet> sheets = speculativeSheets.remove(block.hash());
      if (sheets != null) {
        sheets.forEach(sheet -> addSheet(sheet.nodeId, block.hash(), sheet.choices));
      }
    }
  }

  void addSheet(String nodeId, Digest openingHash, ChoiceVector choices) {
    List<SignedProposal> proposals = finalBatches.get(openingHash);
    if (proposals == null) {
      speculativeSheets
          .computeIfAbsent(openingHash, _ -> new ArrayList<>())
          .add(new SignedSheet(nodeId, choices));
      return;
    }
    for (int position = choices.findNextBallot(0);
        position >= 0;
        position = choices.findNextBallot(position + 1)) {
      addChoice(nodeId, proposals.get(position).id(), choices.get(position));
    }
  }

  void addChoice(String nodeId, Digest proposalId, Choice choice) {
    Choice earlier = getNode(nodeId).choices.put(proposalId, choice);
    Violation.check(
        earlier == null || earlier == choice,
        Violation.Kind.CHANGED_CHOICE,
        "%s signed %s and then %s on proposal %s",
        nodeId,
        earlier,
        choice,
        proposalId);
  }

  void onJournalLost(String nodeId) {
    NodeChoices node = getNode(nodeId);
    node.forgottenIds.addAll(node.choices.keySet());
    speculativeSheets
        .values()
        .forEach(sheets -> sheets.removeIf(sheet -> sheet.nodeId.equals(nodeId)));
  }

  /** A node cannot know which choices an old journal lacks, unless someone exposes them. */
  void onRollback(String nodeId) {
    onJournalLost(nodeId);
    choicesByNode.remove(nodeId);
  }

  /** Follows a question to the node's policy about a proposal that the node sees as open. */
  void onAskedWhileOpen(String nodeId, Digest proposalId) {
    NodeChoices node = getNode(nodeId);
    if (node.forgottenIds.remove(proposalId)) {
      node.choices.remove(proposalId);
    }
  }

  private NodeChoices getNode(String nodeId) {
    return choicesByNode.computeIfAbsent(nodeId, _ -> new NodeChoices());
  }
}
