package coop.cirrane.ledger.archive;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import java.util.List;
import java.util.NavigableSet;

/** The receipt bundles of one connection. Not thread-safe. */
public interface BundleStream {
  /**
   * Returns the encoded bundle of the first of {@code ledgerIndexes}, which it removes: at least
   * one, and as many as the bundle's limits allow. All results must reach one {@link
   * coop.cirrane.core.receipt.BundleReader}, in order. The stream stays usable after an exception.
   *
   * @param ledgerIndexes those of decisions
   * @param followingDecisions those that later bundles will take, in that order. The stream can
   *     select their records in the same read of the blocks.
   * @param head covers the decisions, and is of no earlier epoch than the previous one
   * @param knownEpoch the highest epoch that the recipient has verified, or 0
   */
  byte[] writeBundle(
      NavigableSet<Long> ledgerIndexes, List<Entry> followingDecisions, Head head, long knownEpoch);

  default byte[] writeBundle(NavigableSet<Long> ledgerIndexes, Head head, long knownEpoch) {
    return writeBundle(ledgerIndexes, List.of(), head, knownEpoch);
  }
}
