package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.DamagedBlockException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Works off the ledger's queue of blocks whose choices can contradict a late record or a ballot of
 * another epoch. A block leaves the queue only when its search ends without new evidence, so no
 * crash, damaged block or refused submission loses an offense. A block that stays delays no other.
 *
 * <p>The ballots of each block come first. Late records cost far more, so their signers take turns.
 */
public final class HistoryChecks {
  private static final int MAX_STARTED_BLOCK_COUNT = 65_536;

  private final ReplicaContext replica;
  private final Consumer<Evidence> onEvidence;

  /** By signer, in the order of their turns, the blocks whose late records await a search. */
  private final SequencedMap<Integer, Queue<StartedBlock>> blocksBySigner = new LinkedHashMap<>();

  private final NavigableSet<Long> startedHeights = new TreeSet<>();

  /** The highest block that has been started. */
  private long lastStartedHeight;

  /** The last block that has been started again. It cycles through those that stay queued. */
  private long retriedHeight;

  private boolean isSearching;
  private boolean isRetryDue;

  private static final class StartedBlock {
    final long height;
    int remainingSearchCount = 1;
    boolean staysQueued;

    StartedBlock(long height) {
      this.height = height;
    }
  }

  /** {@code nextSigners} have late records in the block that this search has left out. */
  private record SearchResult(List<Evidence> evidence, List<Integer> nextSigners) {}

  public HistoryChecks(ReplicaContext replica, Consumer<Evidence> onEvidence) {
    this.replica = replica;
    this.onEvidence = onEvidence;
  }

  public void runMaintenance() {
    isRetryDue = true;
    if (!isSearching) {
      startNextSearch();
    }
  }

  private void startNextSearch() {
    isSearching = tryRestartBlock() || tryStartBlock() || trySearchRecords();
  }

  private boolean tryRestartBlock() {
    if (!isRetryDue) {
      return false;
    }
    isRetryDue = false;
    long height = findUncheckedHeight(retriedHeight);
    if (height > (startedHeights.isEmpty() ? lastStartedHeight : startedHeights.first() - 1)) {
      retriedHeight = 0;
      return false;
    }
    retriedHeight = height;
    searchBallots(height);
    return true;
  }

  private boolean tryStartBlock() {
    long height = findUncheckedHeight(lastStartedHeight);
    if (height > replica.ledger().findLatestHead().map(head -> head.header().height()).orElse(0L)
        || startedHeights.size() >= MAX_STARTED_BLOCK_COUNT) {
      return false;
    }
    lastStartedHeight = height;
    searchBallots(height);
    return true;
  }

  private long findUncheckedHeight(long afterHeight) {
    return replica.ledger().findUncheckedHeight(afterHeight).orElse(Long.MAX_VALUE);
  }

  private void searchBallots(long height) {
    Ledger ledger = replica.ledger();
    startedHeights.add(height);
    runSearch(
        new StartedBlock(height),
        () -> {
          List<Integer> signers =
              ledger.findBlock(height).stream()
                  .flatMap(block -> block.getBody().lateBallots().stream())
                  .map(LateBallots::signerIndex)
                  .distinct()
                  .toList();
          return new SearchResult(ledger.findChoiceConflicts(height), signers);
        });
  }

  private boolean trySearchRecords() {
    Map.Entry<Integer, Queue<StartedBlock>> turn = blocksBySigner.pollFirstEntry();
    if (turn == null) {
      return false;
    }
    int signerIndex = turn.getKey();
    StartedBlock block = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      blocksBySigner.put(signerIndex, turn.getValue());
    }
    Ledger ledger = replica.ledger();
    runSearch(
        block,
        () -> new SearchResult(ledger.findRecordConflicts(block.height, signerIndex), List.of()));
    return true;
  }

  private void runSearch(StartedBlock block, Supplier<SearchResult> search) {
    replica
        .host()
        .offloadSearch(
            () -> readIfIntact(search),
            result -> {
              result.ifPresentOrElse(
                  found -> applyResult(block, found), () -> block.staysQueued = true);
              if (--block.remainingSearchCount == 0) {
                finishBlock(block);
              }
              startNextSearch();
            });
  }

  private void applyResult(StartedBlock block, SearchResult result) {
    for (int signerIndex : result.nextSigners()) {
      blocksBySigner.computeIfAbsent(signerIndex, _ -> new ArrayDeque<>()).add(block);
      block.remainingSearchCount++;
    }
    for (Evidence evidence : result.evidence()) {
      if (replica.getFinalizedState().isNewEvidence(evidence)) {
        block.staysQueued = true;
        onEvidence.accept(evidence);
      }
    }
  }

  private void finishBlock(StartedBlock block) {
    startedHeights.remove(block.height);
    if (!block.staysQueued) {
      replica.ledger().markChecked(block.height);
      isRetryDue |= block.height == retriedHeight;
    }
  }

  static <T> Optional<T> readIfIntact(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (DamagedBlockException e) {
      return Optional.empty();
    }
  }
}
