package coop.cirrane.ledger.state;

import com.google.common.primitives.Longs;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;

/**
 * From rules version 3 on, the height of each node's last rejoin in each epoch. A started process
 * cannot know that its journal holds every earlier choice, so each rejoin excuses a changed choice
 * on the proposals that were opened before it.
 */
public final class RejoinHeights {
  private RejoinHeights() {}

  public static void recordRejoin(Overlay overlay, Epoch epoch, int nodeIndex, long height) {
    if (epoch.rulesVersion() >= RulesVersion.THIRD) {
      overlay.insertRow(
          StateKeys.forRejoinHeight(epoch.snapshot().getNode(nodeIndex).nodeId(), epoch.number()),
          Longs.toByteArray(height));
    }
  }

  /**
   * Returns whether different choices of a node in two epochs, on a proposal of the batch of {@code
   * opening}, get a new offense entry. {@code nodeIndex} is in the snapshot of {@code second}.
   */
  public static boolean isNewOffense(
      StateReader state, BlockHeader opening, Epoch first, Epoch second, int nodeIndex) {
    if (ChoiceConflict.findEarlierIndex(first, second, nodeIndex) < 0) {
      return false;
    }
    String nodeId = second.snapshot().getNode(nodeIndex).nodeId();
    boolean[] hasRejoined = {false};
    state.scanState(
        StateKeys.forRejoinHeight(nodeId, first.number()),
        StateKeys.forRejoinHeight(nodeId, second.number() + 1),
        (_, row) -> {
          hasRejoined[0] = Longs.fromByteArray(row) > opening.height();
          return !hasRejoined[0];
        });
    return !hasRejoined[0]
        && state.getState(
                StateKeys.forOffense(nodeId, second.number(), OffenseKind.CONFLICTING_BALLOTS))
            == null;
  }
}
