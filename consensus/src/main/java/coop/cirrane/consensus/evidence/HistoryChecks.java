package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.ledger.Ledger;
import java.util.List;
import java.util.function.Consumer;

/**
 * Works off the ledger's queue of blocks whose choices can contradict a late record or a ballot of
 * another epoch. A block leaves the queue only when it yields no new evidence, so neither a crash
 * nor a refused submission loses an offense.
 */
public final class HistoryChecks {
  private final ReplicaContext replica;
  private final Consumer<Evidence> onEvidence;
  private long checkedHeight;
  private boolean isChecking;

  /** The evidence of the first block in the queue. The queue waits for its entries. */
  private List<Evidence> pendingEvidence = List.of();

  public HistoryChecks(ReplicaContext replica, Consumer<Evidence> onEvidence) {
    this.replica = replica;
    this.onEvidence = onEvidence;
  }

  public void runMaintenance() {
    if (isChecking) {
      return;
    }
    pendingEvidence =
        pendingEvidence.stream().filter(replica.getFinalizedState()::isNewEvidence).toList();
    if (pendingEvidence.isEmpty()) {
      checkNextBlock();
    } else {
      pendingEvidence.forEach(onEvidence);
    }
  }

  private void checkNextBlock() {
    Ledger ledger = replica.ledger();
    long height = ledger.findUncheckedHeight(checkedHeight).orElse(Long.MAX_VALUE);
    isChecking = height <= ledger.findLatestHead().map(head -> head.header().height()).orElse(0L);
    if (isChecking) {
      replica
          .host()
          .offloadSearch(
              () -> ledger.findChoiceConflicts(height), found -> onChecked(height, found));
    }
  }

  private void onChecked(long height, List<Evidence> found) {
    pendingEvidence = found.stream().filter(replica.getFinalizedState()::isNewEvidence).toList();
    isChecking = false;
    if (pendingEvidence.isEmpty()) {
      replica.ledger().markChecked(height);
      checkedHeight = height;
      checkNextBlock();
    } else {
      pendingEvidence.forEach(onEvidence);
    }
  }
}
