package coop.cirrane.ledger.offense;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The choices that the sheets and leaves of final blocks hold for one batch, by node and epoch. */
final class BatchChoices {
  private static final int BYTES_PER_VECTOR = 192;

  /** Receives a node's choices in two epochs that differ at {@code position}. */
  interface ConflictListener {
    void onConflict(String nodeId, long firstEpoch, long secondEpoch, int position);
  }

  final BlockHeader opening;
  final Digest openingHash;

  /** The height up to which the index has been searched for blocks. */
  long scannedHeight;

  private final Map<String, NavigableMap<Long, ChoiceVector>> choicesByNodeId = new HashMap<>();

  BatchChoices(BlockHeader opening) {
    this.opening = opening;
    openingHash = opening.computeHash();
    scannedHeight = opening.height();
  }

  /** Adding a block again changes nothing. */
  void addBlock(BlockBallots block, Epoch epoch, ConflictListener listener) {
    block.visitBallots(
        openingHash,
        opening.batchSize(),
        (choices, signerIndex) -> addChoices(epoch, signerIndex, choices, listener));
  }

  private void addChoices(
      Epoch epoch, int nodeIndex, ChoiceVector choices, ConflictListener listener) {
    String nodeId = epoch.snapshot().getNode(nodeIndex).nodeId();
    NavigableMap<Long, ChoiceVector> choicesByEpoch =
        choicesByNodeId.computeIfAbsent(nodeId, _ -> new TreeMap<>());
    choicesByEpoch.forEach(
        (otherEpoch, otherChoices) -> {
          int position = otherEpoch == epoch.number() ? -1 : otherChoices.findConflict(choices);
          if (position >= 0) {
            listener.onConflict(
                nodeId,
                Math.min(otherEpoch, epoch.number()),
                Math.max(otherEpoch, epoch.number()),
                position);
          }
        });
    ChoiceVector merged = choicesByEpoch.merge(epoch.number(), choices, ChoiceVector::fillBlanks);
    // Nodes sign their choices again in each epoch, so this keeps about one vector per node.
    choicesByEpoch
        .headMap(epoch.number())
        .values()
        .removeIf(earlier -> !earlier.fillsBlankOf(merged) && !earlier.conflictsWith(merged));
  }

  NavigableMap<Long, ChoiceVector> getChoicesByEpoch(String nodeId) {
    return choicesByNodeId.getOrDefault(nodeId, Collections.emptyNavigableMap());
  }

  int getByteCount() {
    return (1 + choicesByNodeId.values().stream().mapToInt(Map::size).sum())
        * (BYTES_PER_VECTOR + opening.batchSize() / 4);
  }
}
