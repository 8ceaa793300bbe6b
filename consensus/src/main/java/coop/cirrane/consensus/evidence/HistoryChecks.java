package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.ledger.archive.DamagedBlockException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Works off the ledger's queue of blocks whose choices can contradict a late record or a ballot of
 * another epoch. A block leaves the queue only when its search ends without new evidence, so no
 * crash, damaged block or refused submission loses an offense. A block that stays delays no other.
 */
public final class HistoryChecks {
  private final ReplicaContext replica;
  private final Consumer<Evidence> onEvidence;

  /** The last block that has had its first search. */
  private long startedHeight;

  /** The last block that has had a repeated search. It cycles through those that stay queued. */
  private long retriedHeight;

  private boolean isChecking;
  private boolean isRetrying;

  public HistoryChecks(ReplicaContext replica, Consumer<Evidence> onEvidence) {
    this.replica = replica;
    this.onEvidence = onEvidence;
  }

  public void runMaintenance() {
    if (!isRetrying) {
      retryNextBlock();
    }
    if (!isChecking) {
      checkNextBlock();
    }
  }

  private void checkNextBlock() {
    long height = findUncheckedHeight(startedHeight);
    isChecking =
        height <= replica.ledger().findLatestHead().map(head -> head.header().height()).orElse(0L);
    if (isChecking) {
      searchBlock(
          height,
          _ -> {
            startedHeight = height;
            checkNextBlock();
          });
    }
  }

  /** Goes on until a block stays in the queue again. */
  private void retryNextBlock() {
    long height = findUncheckedHeight(retriedHeight);
    isRetrying = height <= startedHeight;
    retriedHeight = isRetrying ? height : 0;
    if (isRetrying) {
      searchBlock(
          height,
          isChecked -> {
            isRetrying = false;
            if (isChecked) {
              retryNextBlock();
            }
          });
    }
  }

  private long findUncheckedHeight(long afterHeight) {
    return replica.ledger().findUncheckedHeight(afterHeight).orElse(Long.MAX_VALUE);
  }

  /** {@code onDone} receives whether the block has left the queue. */
  private void searchBlock(long height, Consumer<Boolean> onDone) {
    replica
        .host()
        .offloadSearch(
            () -> readIfIntact(() -> replica.ledger().findChoiceConflicts(height)),
            found -> {
              List<Evidence> evidence =
                  found.orElse(List.of()).stream()
                      .filter(replica.getFinalizedState()::isNewEvidence)
                      .toList();
              evidence.forEach(onEvidence);
              boolean isChecked = found.isPresent() && evidence.isEmpty();
              if (isChecked) {
                replica.ledger().markChecked(height);
              }
              onDone.accept(isChecked);
            });
  }

  private static <T> Optional<T> readIfIntact(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (DamagedBlockException e) {
      return Optional.empty();
    }
  }
}
