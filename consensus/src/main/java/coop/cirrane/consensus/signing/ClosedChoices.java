package coop.cirrane.consensus.signing;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import coop.cirrane.consensus.signing.JournalRecord.ClosedChoice;
import coop.cirrane.consensus.signing.JournalRecord.LateChoice;
import coop.cirrane.consensus.signing.JournalRecord.RetainedSheet;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** A node's choices on closed batches, until the chain holds them or their deadlines pass. */
final class ClosedChoices {
  /** At most 12 MiB of journal. The oldest sheet is evicted first. */
  static final int MAX_RETAINED_SHEET_COUNT = 16_384;

  /** By opening hash and position. */
  private final Table<Digest, Integer, LateChoice> lateChoices = HashBasedTable.create();

  private final SequencedMap<Digest, RetainedSheet> retainedSheets = new LinkedHashMap<>();

  /** The latest expiry of an evicted sheet. No record holds it. */
  private long evictedExpiryMs = Long.MIN_VALUE;

  /** Returns whether an evicted sheet can have held a choice with this deadline. */
  boolean mayHaveEvicted(long deadlineMs) {
    return deadlineMs <= evictedExpiryMs;
  }

  /** The first choice on a position stands. */
  void add(ClosedChoice record) {
    switch (record) {
      case LateChoice late -> {
        DeferredChoice choice = late.choice();
        LateChoice earlier = lateChoices.get(choice.openingHash(), choice.position());
        if (earlier == null || (late.isRecorded() && earlier.choice().equals(choice))) {
          lateChoices.put(choice.openingHash(), choice.position(), late);
        }
      }
      case RetainedSheet retained -> {
        retainedSheets.merge(retained.sheet().openingHash(), retained, ClosedChoices::mergeSheets);
        if (retainedSheets.size() > MAX_RETAINED_SHEET_COUNT) {
          evictedExpiryMs =
              Math.max(evictedExpiryMs, retainedSheets.pollFirstEntry().getValue().expiryMs());
        }
      }
    }
  }

  private static RetainedSheet mergeSheets(RetainedSheet earlier, RetainedSheet later) {
    ChoiceVector choices = earlier.sheet().choices();
    return new RetainedSheet(
        new Sheet(
            earlier.sheet().openingHash(),
            choices.fillBlanks(later.sheet().choices().resize(choices.size()))),
        Math.max(earlier.expiryMs(), later.expiryMs()));
  }

  boolean containsLateChoice(DeferredChoice choice) {
    return lateChoices.contains(choice.openingHash(), choice.position());
  }

  Choice getChoice(Digest openingHash, int position) {
    LateChoice late = lateChoices.get(openingHash, position);
    if (late != null) {
      return late.choice().choice();
    }
    RetainedSheet retained = retainedSheets.get(openingHash);
    return retained != null && position < retained.sheet().choices().size()
        ? retained.sheet().choices().get(position)
        : Choice.BLANK;
  }

  ChoiceVector getChoices(Digest openingHash, int batchSize) {
    return lateChoices.containsRow(openingHash) || retainedSheets.containsKey(openingHash)
        ? ChoiceVector.create(batchSize, position -> getChoice(openingHash, position))
        : ChoiceVector.createBlank(batchSize);
  }

  /**
   * Drops the late choices on {@code recordedIds}, and all that expire before {@code blockTimeMs}.
   */
  void prune(Set<Digest> recordedIds, long blockTimeMs) {
    lateChoices
        .values()
        .removeIf(
            late ->
                late.choice().deadlineMs() < blockTimeMs
                    || recordedIds.contains(late.choice().proposalId()));
    retainedSheets.values().removeIf(retained -> retained.expiryMs() < blockTimeMs);
    for (Map.Entry<Digest, RetainedSheet> entry : retainedSheets.entrySet()) {
      if (blockTimeMs > 0 && entry.getValue().expiryMs() == RetainedSheet.UNKNOWN_EXPIRY_MS) {
        entry.setValue(
            new RetainedSheet(
                entry.getValue().sheet(), blockTimeMs + Limits.MAX_DEADLINE_INTERVAL_MS));
      }
    }
  }

  int size() {
    return lateChoices.size() + retainedSheets.size();
  }

  List<JournalRecord> toRecords() {
    List<JournalRecord> records = new ArrayList<>(lateChoices.values());
    records.addAll(retainedSheets.values());
    return records;
  }
}
