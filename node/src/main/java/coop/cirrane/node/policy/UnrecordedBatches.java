package coop.cirrane.node.policy;

import com.google.common.collect.Streams;
import coop.cirrane.consensus.ballot.JournalCoverage;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.node.policy.QuestionFile.Row;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds, at a start, the positions of the journal's batches that may need a late ballot which the
 * replica would not cast by itself.
 */
final class UnrecordedBatches {
  private final SigningHistory history;
  private final String nodeId;
  private final JournalCoverage coverage;
  private final long storedHeight;
  private final boolean importsCheckpoint;

  UnrecordedBatches(
      String nodeId, ReplicaAccess replica, SigningHistory history, boolean importsCheckpoint) {
    this.history = history;
    this.nodeId = nodeId;
    coverage = new JournalCoverage(nodeId, replica.findEpoch());
    this.importsCheckpoint = importsCheckpoint;
    storedHeight = replica.finalizedState().get().height();
  }

  List<Row> listRows(LedgerState state, List<BlockHeader> unfinalizedHeaders) {
    int nodeIndex = state.epoch().snapshot().indexOf(nodeId);
    if (nodeIndex < 0 || state.needsUpgrade()) {
      return List.of();
    }
    return Stream.concat(
            Streams.stream(state.iterateBatchesNewestFirst())
                .filter(batch -> isJournaled(batch.openingHeader()))
                .filter(
                    batch ->
                        importsCheckpoint || batch.openingHeader().epoch() < state.epoch().number())
                .map(batch -> createRow(batch, batch.getRecordedChoices(nodeIndex))),
            unfinalizedHeaders.stream()
                .filter(header -> header.height() > storedHeight)
                .flatMap(header -> findRow(header).stream()))
        .filter(row -> !row.positions().isEmpty())
        .toList();
  }

  /** Requires a batch that the stored state lacked, so any position can be unrecorded. */
  Optional<Row> findRow(BlockHeader header) {
    boolean isLater = header.height() > storedHeight;
    if (!isJournaled(header) || (isLater && !importsCheckpoint)) {
      return Optional.empty();
    }
    return Optional.of(createRow(header, _ -> true)).filter(row -> !row.positions().isEmpty());
  }

  /** Excludes a batch on which a lost journal may have held other choices. */
  private boolean isJournaled(BlockHeader header) {
    Digest openingHash = header.computeHash();
    return history.findAllChoices(openingHash).isPresent()
        && coverage.coversBatch(history, header, openingHash);
  }

  /**
   * The replica cannot tell whether a yes of an earlier epoch is recorded. After a checkpoint it
   * also misses the other positions, and recorded dissent that a boundary voids.
   */
  private Row createRow(Batch batch, ChoiceVector recorded) {
    ChoiceVector signed = history.getBindingChoices(batch.openingHash(), batch.size());
    return createRow(
        batch.openingHeader(),
        position ->
            recorded.get(position) == Choice.BLANK
                ? importsCheckpoint || signed.get(position) == Choice.YES
                : importsCheckpoint
                    && recorded.get(position) != Choice.YES
                    && !batch.isDecided(position));
  }

  private static Row createRow(BlockHeader header, IntPredicate isIncluded) {
    BitSet positions = new BitSet();
    IntStream.range(0, header.batchSize()).filter(isIncluded).forEach(positions::set);
    return new Row(
        header.height(),
        header.computeHash(),
        header.timestampMs(),
        header.epoch(),
        header.batchSize(),
        positions);
  }
}
