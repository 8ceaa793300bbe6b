package coop.cirrane.node.api;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.archive.TallyArchive;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Derives the open batches of a recent height from those of the present state, by undoing the
 * decisions since. So no commit pays for keeping earlier states.
 */
final class PastBatches {
  /** Bounds the work of one request. It is about 20 s of the peak. */
  static final int MAX_UNDONE_ENTRY_COUNT = 65_536;

  /** A batch with the positions that were decided after the height of the read. */
  private record ReopenedBatch(
      BlockHeader openingHeader, BitSet decided, Optional<OpenBatch> present, TallyArchive tallies)
      implements OpenBatch {
    @Override
    public BitSet selectPositions(Filter filter) {
      BitSet positions = (BitSet) decided.clone();
      present.ifPresent(batch -> positions.or(batch.selectPositions(filter)));
      return positions;
    }

    @Override
    public List<SignedProposal> readProposals() {
      return present
          .map(OpenBatch::readProposals)
          .orElseGet(() -> tallies.readProposals(openingHeader.height()));
    }
  }

  private PastBatches() {}

  /**
   * Returns by opening height those of {@code present} that {@code point} holds, and each batch
   * with a decision between {@code point} and {@code presentLedgerSize}.
   */
  static NavigableMap<Long, OpenBatch> restoreBatches(
      LedgerArchive archive, ReadPoint point, List<OpenBatch> present, long presentLedgerSize) {
    NavigableMap<Long, OpenBatch> batches = new TreeMap<>();
    present.forEach(batch -> batches.put(batch.openingHeader().height(), batch));
    TallyArchive tallies = archive.getTallies();
    listDecidedPositions(archive, point, presentLedgerSize)
        .forEach(
            (firstNumber, positions) -> {
              BlockHeader opening = tallies.getOpeningHeader(firstNumber);
              batches.put(
                  opening.height(),
                  new ReopenedBatch(
                      opening,
                      positions,
                      Optional.ofNullable(batches.get(opening.height())),
                      tallies));
            });
    return batches.headMap(point.height(), true);
  }

  /** Returns the positions by the first number of their page. */
  private static Map<Long, BitSet> listDecidedPositions(
      LedgerArchive archive, ReadPoint point, long endIndex) {
    ReadPoints.checkServed(archive, endIndex);
    if (endIndex - point.ledgerSize() > MAX_UNDONE_ENTRY_COUNT) {
      throw new HistoryUnavailableException(
          "at_height %d is more than %d entries old; ask at a later height"
              .formatted(point.height(), MAX_UNDONE_ENTRY_COUNT));
    }
    Map<Long, BitSet> positionsByPage = new TreeMap<>();
    for (long index = point.ledgerSize(); index < endIndex; index += LedgerArchive.MAX_PAGE_SIZE) {
      for (Entry entry :
          archive.readEntries(
              index, (int) Math.min(endIndex - index, LedgerArchive.MAX_PAGE_SIZE))) {
        if (entry.content() instanceof Entry.Decision decision) {
          positionsByPage
              .computeIfAbsent(getProposalNumber(decision) - decision.position(), _ -> new BitSet())
              .set(decision.position());
        }
      }
    }
    return positionsByPage;
  }

  /** Requires a decision after the height of a read. */
  static long getProposalNumber(Entry.Decision decision) {
    return decision
        .count()
        .orElseThrow(
            () ->
                new HistoryUnavailableException(
                    "at_height precedes a decision of rules versions 1 to 3"))
        .proposalNumber();
  }
}
