package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.DeferredChoice;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a node knows of its own ballots. It outlives an epoch, so a boundary copies nothing. */
public final class OwnBallots {
  /** Bounds the delivered choices that are tracked for a late record, and those that await one. */
  private static final int MAX_LATE_CHOICE_COUNT = 65_536;

  /**
   * A node that returns would otherwise spend 33 bytes on agreeing with each decision it missed.
   */
  private static final int MAX_LATE_YES_COUNT = 2_048;

  private final Map<Digest, OwnBatch> batches = new HashMap<>();
  private final Map<Digest, DeferredChoice> lateChoices = new LinkedHashMap<>();

  /** The journal's batches that may have left the state, with where each counts as opened. */
  private final Map<Digest, EpochView> releaseCandidates = new LinkedHashMap<>();

  private final Set<Digest> journalBatches = new HashSet<>();
  private int unrecordedChoiceCount;

  public OwnBallots(List<JournalRecord> journalRecords) {
    for (JournalRecord record : journalRecords) {
      if (record instanceof JournalRecord.SignedSheet signed) {
        onJournaled(signed.sheet().openingHash(), signed.opening());
      }
    }
  }

  @Nullable OwnBatch findBatch(Digest openingHash, long epoch) {
    OwnBatch own = batches.get(openingHash);
    if (own != null) {
      own.enterEpoch(epoch);
    }
    return own;
  }

  OwnBatch getOrCreateBatch(Batch batch, long epoch) {
    OwnBatch own = batches.computeIfAbsent(batch.openingHash(), _ -> new OwnBatch(batch, epoch));
    own.enterEpoch(epoch);
    return own;
  }

  void trackChoice(OwnBatch own, DeferredChoice choice) {
    if (unrecordedChoiceCount < MAX_LATE_CHOICE_COUNT
        && own.unrecordedChoices.putIfAbsent(choice.position(), choice) == null) {
      unrecordedChoiceCount++;
    }
  }

  void onRecorded(OwnBatch own, ChoiceVector recorded) {
    own.chosen = recorded.fillBlanks(own.chosen);
    own.recorded = own.recorded.fillBlanks(recorded);
    unrecordedChoiceCount -= own.unrecordedChoices.size();
    own.unrecordedChoices.keySet().removeIf(position -> recorded.get(position) != Choice.BLANK);
    unrecordedChoiceCount += own.unrecordedChoices.size();
  }

  void discardTrackedChoices(OwnBatch own) {
    unrecordedChoiceCount -= own.unrecordedChoices.size();
    own.unrecordedChoices.clear();
  }

  /** Forgets a batch that has left the state. Its unrecorded choices become late ballots. */
  void removeBatch(Digest openingHash) {
    OwnBatch own = batches.remove(openingHash);
    if (own != null) {
      unrecordedChoiceCount -= own.unrecordedChoices.size();
      own.unrecordedChoices.values().forEach(this::addLateChoice);
    }
    if (journalBatches.contains(openingHash)) {
      releaseCandidates.putIfAbsent(openingHash, EpochView.FIRST);
    }
  }

  void addLateChoice(DeferredChoice choice) {
    if (lateChoices.size()
        < (choice.choice() == Choice.YES ? MAX_LATE_YES_COUNT : MAX_LATE_CHOICE_COUNT)) {
      lateChoices.putIfAbsent(choice.proposalId(), choice);
    }
  }

  /** Returns the live map of the choices that await a late record, oldest first. */
  Map<Digest, DeferredChoice> getLateChoices() {
    return lateChoices;
  }

  void onJournaled(Digest openingHash, EpochView opening) {
    journalBatches.add(openingHash);
    releaseCandidates.put(openingHash, opening);
  }

  public int getJournalBatchCount() {
    return journalBatches.size();
  }

  /** Returns the batches below {@code floor} whose ballots the journal no longer needs. */
  public List<Digest> takeReleasedBatches(EpochView floor, LedgerState finalized) {
    List<Digest> released = new ArrayList<>();
    if (finalized.needsUpgrade()) {
      return released; // The upgrade carries over batches that are void under rules version 1.
    }
    releaseCandidates
        .entrySet()
        .removeIf(
            candidate -> {
              boolean isBelowFloor = candidate.getValue().isBefore(floor);
              if (isBelowFloor && finalized.findBatch(candidate.getKey()).isEmpty()) {
                journalBatches.remove(candidate.getKey());
                released.add(candidate.getKey());
              }
              return isBelowFloor;
            });
    return released;
  }
}
