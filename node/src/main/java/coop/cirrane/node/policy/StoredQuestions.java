package coop.cirrane.node.policy;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.QuestionFile.Row;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the decided proposals that await the rules or the webhook across a restart. The replica
 * asks again only about the batches in its state. Until the file has a batch's row, the signing
 * journal keeps its sheet, from which the next process derives that row. The policy thread owns
 * this object.
 */
final class StoredQuestions {
  private static final Logger LOG = LoggerFactory.getLogger(StoredQuestions.class);

  /**
   * Half of the time for which a decided batch stays in the state. The write precedes the batch's
   * removal, and a webhook that answers sooner causes none.
   */
  private static final long WRITE_DELAY_MS = 5_000;

  private static final long ROUND_INTERVAL_MS = 5_000;

  private final String nodeId;
  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final DeferredBallots deferred;
  private final DecidedProposals decidedProposals;
  private final QuestionFile file;

  /** The rows of earlier processes that are not in the index yet. */
  private final Set<Row> inheritedRows;

  /** Those of {@link #inheritedRows} that the current round has yet to visit. */
  private final Queue<Row> roundRows = new ArrayDeque<>();

  /** The restored batches share one decoded block. Any thread reads it. */
  private volatile CachedBlock cachedBlock = new CachedBlock(-1, List.of());

  /** The batches that went to the index, until each has a row or needs none. Any thread uses it. */
  private final Set<Digest> unstoredHashes = ConcurrentHashMap.newKeySet();

  private volatile @Nullable OpeningResolver openingResolver;
  private boolean isStoreScheduled;

  private record CachedBlock(long height, List<SignedProposal> proposals) {}

  StoredQuestions(
      String nodeId,
      PolicyThread thread,
      ReplicaAccess replica,
      DeferredBallots deferred,
      DecidedProposals decidedProposals,
      Path dataDirectory) {
    this.nodeId = nodeId;
    this.thread = thread;
    this.replica = replica;
    this.deferred = deferred;
    this.decidedProposals = decidedProposals;
    file = new QuestionFile(dataDirectory);
    inheritedRows = new HashSet<>(file.getRows());
  }

  /** Returns when {@code rows} are durable. Must not run during a round. */
  void addRows(List<Row> rows) {
    Map<Digest, Row> merged = mergeRows(Iterables.concat(inheritedRows, rows));
    inheritedRows.clear();
    inheritedRows.addAll(merged.values());
    file.replaceRows(Set.copyOf(mergeRows(Iterables.concat(file.getRows(), rows)).values()));
  }

  void setOpeningResolver(OpeningResolver resolver) {
    openingResolver = resolver;
  }

  /** Thread-safe. Must precede the task that adds the batch to the index. */
  void markUnstored(Digest openingHash) {
    unstoredHashes.add(openingHash);
  }

  /** Thread-safe. */
  boolean needsSheet(Digest openingHash) {
    OpeningResolver resolver = openingResolver;
    return unstoredHashes.contains(openingHash)
        || (resolver != null && resolver.isUnresolved(openingHash));
  }

  /** Runs {@link #storeQuestions} once, after the queued tasks. */
  void scheduleStore() {
    if (!isStoreScheduled) {
      isStoreScheduled = true;
      thread.execute(this::storeQuestions);
    }
  }

  /**
   * Adds the index's questions to the file. A row stays until the chain holds its answers, since
   * the process can end before the replica has journaled them.
   */
  void storeQuestions() {
    isStoreScheduled = false;
    Set<Digest> answeredHashes = updateFile(Set.of());
    if (!answeredHashes.isEmpty()) {
      replica
          .selectRecordedBatches()
          .accept(answeredHashes, recorded -> thread.execute(() -> updateFile(recorded)));
    }
  }

  /** Returns the opening hashes of the remaining rows that have no open question. */
  private Set<Digest> updateFile(Set<Digest> recordedHashes) {
    Map<Digest, Row> rows = mergeRows(file.getRows());
    rows.keySet().removeAll(recordedHashes);
    Set<Digest> answeredHashes = new HashSet<>(rows.keySet());
    for (Row row : listOpenRows()) {
      rows.merge(row.openingHash(), row, Row::addPositions);
      answeredHashes.remove(row.openingHash());
    }
    file.replaceRows(Set.copyOf(rows.values()));
    for (AwaitingBatch batch : deferred.index.listClosedBatches()) {
      if (unstoredHashes.contains(batch.openingHash)
          && hasAllQuestions(rows.get(batch.openingHash), batch)) {
        unstoredHashes.remove(batch.openingHash);
      }
    }
    return answeredHashes;
  }

  private boolean hasAllQuestions(@Nullable Row row, AwaitingBatch batch) {
    return deferred.findAutomaticPositions(batch).stream()
        .allMatch(position -> row != null && row.positions().get(position));
  }

  private static Map<Digest, Row> mergeRows(Iterable<Row> rows) {
    Map<Digest, Row> rowsByBatch = new HashMap<>();
    rows.forEach(row -> rowsByBatch.merge(row.openingHash(), row, Row::addPositions));
    return rowsByBatch;
  }

  private Set<Row> listOpenRows() {
    Set<Row> rows = new HashSet<>(inheritedRows);
    for (AwaitingBatch batch : deferred.index.listClosedBatches()) {
      BitSet positions = deferred.findAutomaticPositions(batch);
      if (!positions.isEmpty()
          && (thread.getElapsedMs() - batch.closedMs >= WRITE_DELAY_MS
              || batch.wasDecidedWhenAdded
              || replica.isBatchClosed().test(batch.height))) {
        rows.add(
            new Row(
                batch.height,
                batch.openingHash,
                batch.openedMs,
                batch.openingEpoch,
                batch.size(),
                positions));
      }
    }
    return rows;
  }

  /**
   * Returns the inherited positions to the index, in rounds. A row waits for a later round while
   * its batch is in the state, or while this node lacks its history.
   */
  void restoreQuestions() {
    OpeningResolver resolver = openingResolver;
    if (resolver != null) {
      resolver.resolveBatches(this::addRows);
      if (resolver.isComplete()) {
        openingResolver = null;
      }
    }
    inheritedRows.stream().sorted(Comparator.comparingLong(Row::height)).forEach(roundRows::add);
    restoreNextRow();
  }

  private void restoreNextRow() {
    long startMs = thread.getElapsedMs();
    long blockTimeMs = replica.finalizedState().get().timestampMs();
    while (!roundRows.isEmpty()) {
      Row row = roundRows.remove();
      if (row.openedMs() + Limits.MAX_DEADLINE_INTERVAL_MS < blockTimeMs) {
        inheritedRows.remove(row);
      } else if (replica.isBatchClosed().test(row.height())) {
        var batch =
            new AwaitingBatch(
                createProposalView(row),
                row.openingHash(),
                row.height(),
                row.openedMs(),
                row.openingEpoch());
        BitSet positions = findUnrecordedPositions(row);
        thread.scheduleNextStep(
            () -> restorePositions(row, batch, positions, new BitSet()), startMs);
        return;
      }
    }
    if (!inheritedRows.isEmpty() || openingResolver != null) {
      thread.schedule(this::restoreQuestions, ROUND_INTERVAL_MS);
    }
  }

  /**
   * Omits the positions on which a block of the current epoch holds this node's ballot. One read
   * covers the batch, so a usual start checks no single position.
   */
  private BitSet findUnrecordedPositions(Row row) {
    BitSet positions = (BitSet) row.positions().clone();
    Epoch epoch = replica.finalizedState().get().epoch();
    int nodeIndex = epoch.snapshot().indexOf(nodeId);
    if (nodeIndex >= 0) {
      var selection = new SignerBallots(row.openingHash(), nodeIndex, row.positions());
      for (var claim : replica.readBallots().apply(epoch.number(), selection).claims()) {
        positions.andNot(SparseChoices.of(claim.sheet().choices()).listPositions());
      }
    }
    return positions;
  }

  /** Checks one position per task, because each check reads the ballots of the batch. */
  private void restorePositions(
      Row row, AwaitingBatch batch, BitSet remainingPositions, BitSet blankPositions) {
    int position = remainingPositions.nextSetBit(0);
    if (position < 0) {
      deferred.addDecidedBatch(batch, blankPositions);
      inheritedRows.remove(row);
      thread.execute(this::restoreNextRow);
      return;
    }
    remainingPositions.clear(position);
    long startMs = thread.getElapsedMs();
    try {
      // A row of the block log can name a block that never became final.
      if (readProposals(row.height()).size() == row.batchSize()) {
        blankPositions.set(position, restoreChoice(batch, position));
      }
      thread.scheduleNextStep(
          () -> restorePositions(row, batch, remainingPositions, blankPositions), startMs);
    } catch (HistoryUnavailableException | CompletionException e) {
      LOG.debug("Cannot check the ballots on block {} yet: {}", row.height(), e.getMessage());
      thread.scheduleNextStep(this::restoreNextRow, startMs);
    }
  }

  /**
   * Casts the replica's choice again if the chain lacks it, and returns whether the position needs
   * a new one. The replica forgets a choice once the chain holds it, so the chain is read
   * afterwards.
   */
  private boolean restoreChoice(AwaitingBatch batch, int position) {
    SignedProposal proposal = batch.proposals.get(position);
    if (proposal.proposal().deadlineMs() < replica.finalizedState().get().timestampMs()) {
      return false;
    }
    DeferredChoice query = batch.createChoice(position, proposal, Choice.ABSTAIN);
    boolean hasChoice = replica.hasChoice().test(query);
    Choice known = hasChoice ? replica.getKnownChoice().apply(query) : Choice.BLANK;
    // The archive ends at the latest head, and the state that closed the batch can be ahead of it.
    DecidedProposals.Decision decision =
        decidedProposals
            .find(proposal.id())
            .orElseThrow(
                () ->
                    new HistoryUnavailableException(
                        "no head covers the outcome of proposal " + proposal.id()));
    if (!decision.openingHash().equals(batch.openingHash)) {
      return false;
    }
    if (known != Choice.BLANK && decision.canRecordChoice(known)) {
      replica.castBallots().accept(List.of(batch.createChoice(position, proposal, known)));
    }
    return !hasChoice && decision.canRecordBallot() && decision.earlierChoice() == Choice.BLANK;
  }

  private List<SignedProposal> readProposals(long height) {
    CachedBlock block = cachedBlock;
    if (block.height() != height) {
      block = new CachedBlock(height, replica.readProposals().apply(height));
      cachedBlock = block;
    }
    return block.proposals();
  }

  private List<SignedProposal> createProposalView(Row row) {
    return new AbstractList<>() {
      @Override
      public SignedProposal get(int position) {
        return readProposals(row.height()).get(position);
      }

      @Override
      public int size() {
        return row.batchSize();
      }
    };
  }
}
