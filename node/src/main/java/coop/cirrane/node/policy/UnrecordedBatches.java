package coop.cirrane.node.policy;

import com.google.common.collect.Streams;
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

/** Finds the positions of the journal's batches that may need a late ballot once they close. */
final class UnrecordedBatches {
  private UnrecordedBatches() {}

  static List<Row> listRows(
      LedgerState state,
      List<BlockHeader> unfinalizedHeaders,
      SigningHistory history,
      String nodeId) {
    int nodeIndex = state.epoch().snapshot().indexOf(nodeId);
    if (nodeIndex < 0 || state.needsUpgrade()) {
      return List.of();
    }
    return Stream.concat(
            Streams.stream(state.iterateBatchesNewestFirst())
                .filter(batch -> isJournaled(batch.openingHeader(), history))
                .map(batch -> createRow(batch, batch.getRecordedChoices(nodeIndex))),
            unfinalizedHeaders.stream()
                .flatMap(header -> findLaterRow(header, state.height(), history).stream()))
        .filter(row -> !row.positions().isEmpty())
        .toList();
  }

  /** Returns all positions of a journaled batch that was opened above {@code storedHeight}. */
  static Optional<Row> findLaterRow(BlockHeader header, long storedHeight, SigningHistory history) {
    return header.height() > storedHeight && isJournaled(header, history)
        ? Optional.of(createRow(header, _ -> true))
        : Optional.empty();
  }

  /** Excludes a batch on which a lost journal may have held other choices. */
  private static boolean isJournaled(BlockHeader header, SigningHistory history) {
    Digest openingHash = header.computeHash();
    return history.findAllChoices(openingHash).isPresent()
        && history.coversAllEpochs(header.epochView(), openingHash);
  }

  /** Recorded dissent on an open proposal is due again if a boundary voids it. */
  private static Row createRow(Batch batch, ChoiceVector recorded) {
    return createRow(
        batch.openingHeader(),
        position ->
            recorded.get(position) == Choice.BLANK
                || (recorded.get(position) != Choice.YES && !batch.isDecided(position)));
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
