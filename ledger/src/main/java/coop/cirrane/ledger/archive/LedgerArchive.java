package coop.cirrane.ledger.archive;

import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.values.ValueView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Reads of the finalized ledger. Implementations are thread-safe. Entries are visible up to the
 * latest head. No method runs a read barrier, so the caller needs one before it reports the head, a
 * current value, the end of a list or an absence.
 *
 * <p>A method throws {@link HistoryUnavailableException} for data that is pruned, not yet
 * backfilled or corrupt, and {@link IllegalArgumentException} for an index or head outside the
 * ledger.
 */
public interface LedgerArchive {
  /** The most entries that one call returns. */
  int MAX_PAGE_SIZE = 10_000;

  Optional<Head> findLatestHead();

  /** Returns the proofs of rules version 4. */
  ProofArchive getProofs();

  TallyArchive getTallies();

  /** Returns the ledger size of the latest head. */
  default long getLedgerSize() {
    return findLatestHead().map(head -> head.header().ledgerSize()).orElse(0L);
  }

  /**
   * Returns the index from which this node holds every entry. If it is not 0, an empty result of
   * {@link #findDecisionIndex} says nothing about earlier entries.
   */
  long getFirstHeldIndex();

  /** Returns empty without an archive tier. It does not wait for that. */
  default Optional<ArchiveStatus> findTierStatus() {
    return Optional.empty();
  }

  Optional<Epoch> findEpoch(long epochNumber);

  /** Returns the transitions that lead from {@code fromEpoch} to {@code toEpoch}. */
  List<EpochTransition> readTransitions(long fromEpoch, long toEpoch);

  /** Returns the ledger index of the proposal's outcome, if it is among the held entries. */
  OptionalLong findDecisionIndex(Digest proposalId);

  /**
   * Like {@link #findDecisionIndex}, but empty means that the ledger has no outcome.
   *
   * @throws HistoryUnavailableException if the outcome can be among the entries that are not held
   */
  default OptionalLong findDecisionIndexInWholeLedger(Digest proposalId) {
    // A backfill lowers the first held index during the lookup, and pruning raises it.
    long firstHeldIndex = getFirstHeldIndex();
    OptionalLong ledgerIndex = findDecisionIndex(proposalId);
    firstHeldIndex = Math.max(firstHeldIndex, getFirstHeldIndex());
    if (ledgerIndex.isEmpty() && firstHeldIndex > 0) {
      throw new HistoryUnavailableException(
          "proposal "
              + proposalId
              + " has no outcome from ledger index "
              + firstHeldIndex
              + " on, and this node lacks the earlier entries");
    }
    return ledgerIndex;
  }

  /**
   * Returns up to {@code maxCount} decisions whose proposal ID starts with lowercase hex digits.
   */
  List<EntryDetails> findDecisions(String idPrefix, int maxCount);

  /** Returns up to {@code maxCount} entries; fewer at the end of the ledger. */
  List<Entry> readEntries(long fromIndex, int maxCount);

  /** Returns what {@link #readEntries} returns, with the proposals and evidence that they name. */
  List<EntryDetails> readEntryDetails(long fromIndex, int maxCount);

  /** Returns the matching entries from {@code fromIndex} on, in ledger order. */
  default EntryPage listEntries(EntryFilter filter, long fromIndex, int maxCount) {
    return listEntries(filter, fromIndex, Long.MAX_VALUE, maxCount);
  }

  /** Returns the first matching entries in [{@code fromIndex}, {@code endIndex}). */
  EntryPage listEntries(EntryFilter filter, long fromIndex, long endIndex, int maxCount);

  /**
   * Returns the last matching entries in [{@code fromIndex}, {@code endIndex}), in ledger order.
   * The page's next index is the {@code endIndex} of the page before it.
   */
  EntryPage listLastEntries(EntryFilter filter, long fromIndex, long endIndex, int maxCount);

  /** Returns the index of the first entry at or after {@code timeMs}, or the ledger size. */
  long findFirstIndexAt(long timeMs);

  /** Returns the highest version of a key. Its entry can be newer than the latest head. */
  Optional<KeyValue> findLatestValue(String type, String key);

  /** Returns the map of values under the latest head. The caller must close it. */
  ValueView openValues();

  /** Returns the highest version that the first {@code ledgerSize} entries give a key. */
  Optional<KeyValue> findValueAtSize(String type, String key, KeyValue latest, long ledgerSize);

  /**
   * Returns the highest version up to {@code latest} and the latest head whose time has come: one
   * with an effective time of at most {@code maxEffectiveMs}, or without one and with an entry time
   * of at most {@code maxEntryTimeMs}.
   *
   * @param latest the result of {@link #findLatestValue}
   */
  Optional<KeyValue> findValueInForce(
      String type, String key, KeyValue latest, long maxEntryTimeMs, long maxEffectiveMs);

  /** Returns up to {@code maxCount} versions with a ledger index below {@code endIndex}. */
  KeyHistory readHistory(String type, String key, long endIndex, int maxCount, long nowMs);

  /** Returns all ballots that the chain holds for a decision, late ones included, by node index. */
  ChoiceVector readRecordedChoices(long ledgerIndex);

  /** Returns the counted and the late ballots of each decision among {@code entries}, by index. */
  default Map<Long, EntryBallots> readBallots(List<Entry> entries) {
    return readBallots(entries, findLatestHead().map(head -> head.header().height()).orElse(0L));
  }

  /** Like {@link #readBallots(List)}, without the late records above {@code lastHeight}. */
  Map<Long, EntryBallots> readBallots(List<Entry> entries, long lastHeight);

  /**
   * Returns the ballots that were recorded after a decision, in chain order. A late record counts
   * only if its block is not after the proposal's deadline.
   */
  List<LateBallot> readLateBallots(long ledgerIndex);

  /**
   * Returns each node's first signed ballot at a position of a batch in one epoch, in chain order,
   * up to {@code lastHeight}. That is of no later epoch, or {@link Long#MAX_VALUE}.
   */
  List<BallotProof> readBallots(
      BlockHeader opening, long epochNumber, int position, long lastHeight);

  List<Digest> proveInclusion(long ledgerIndex, long ledgerSize);

  /** Returns the result of {@link #proveInclusion} for each of {@code ledgerIndexes}, in order. */
  List<List<Digest>> proveInclusions(List<Long> ledgerIndexes, long ledgerSize);

  List<Digest> proveConsistency(long oldSize, long newSize);

  /**
   * Returns a stream for decisions of any rules version. {@code editTransitions} can omit the
   * transitions that the recipient gets in another way.
   */
  BundleStream openBundleStream(UnaryOperator<List<EpochTransition>> editTransitions);

  /**
   * Returns the receipts of distinct decisions of rules versions 1 to 3.
   *
   * @param head the latest head, or any other head of this ledger that covers the decisions
   * @param knownEpoch the highest epoch that the recipient has verified, or 0; the transitions
   *     start there, or at 0 if a decision is older
   * @throws BundleTooLargeException if there are several decisions, and their ballots exceed 4 MiB
   */
  ReceiptBundle createBundle(List<Long> ledgerIndexes, Head head, long knownEpoch);

  /**
   * Returns a task that keeps in memory what the receipts of subscribed proposals need of a block
   * that has just been stored. The tasks must run in chain order. One takes about a millisecond,
   * and a receipt reads the blocks without one from the disk.
   *
   * @param isSubscribed is asked about each of the block's proposals, before the call returns
   * @param needsReceipt is asked likewise about each of its decisions. If it is false, the proposal
   *     stays only briefly, for a subscriber that has so far only watched it.
   */
  Runnable prepareReceipts(
      ExecutedBlock block, Predicate<Digest> isSubscribed, Predicate<Digest> needsReceipt);

  /**
   * Returns the receipt of a decision of any rules version, without late ballots. The parameters
   * are like those of {@link #createBundle}.
   */
  Receipt createReceipt(long ledgerIndex, Head head, long knownEpoch);

  /** Returns the receipt against the head that {@link #selectHead} returns. */
  default Receipt createReceipt(long ledgerIndex, long knownEpoch) {
    return createReceipt(ledgerIndex, selectHead(ledgerIndex, knownEpoch), knownEpoch);
  }

  /**
   * Returns the last head of the entry's epoch, or of {@code knownEpoch} if that is later. A proof
   * against it does not grow with the epochs that follow.
   */
  Head selectHead(long ledgerIndex, long knownEpoch);

  default LegacyReceipt createLegacyReceipt(long ledgerIndex, Head head, long knownEpoch) {
    ReceiptBundle bundle = createBundle(List.of(ledgerIndex), head, knownEpoch);
    ReceiptBundle.Group group = bundle.groups().getFirst();
    ReceiptBundle.Item item = group.items().getFirst();
    return new LegacyReceipt(
        item.proposal(),
        group.openingHeader(),
        item.batchPath(),
        group.ballots(),
        item.entry(),
        item.inclusionPath(),
        head,
        bundle.transitions());
  }
}
