package coop.cirrane.consensus.ballot;

import static coop.cirrane.consensus.signing.JournalRecord.RetainedSheet.UNKNOWN_EXPIRY_MS;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of its own ballots. It outlives an epoch, so a boundary copies nothing. A
 * choice leaves the signing journal only once the chain holds it, or its deadline has passed.
 */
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

  /** The journal's batches, each with the latest epoch in which it was signed or reserved. */
  private final Map<Digest, Long> journalBatches = new HashMap<>();

  /** Those of {@link #batches} that the journal lacks. */
  private final NavigableSet<OwnBatch> unjournaledBatches = new TreeSet<>(OwnBatch.NEWEST_FIRST);

  /** The journal's batches that were abandoned, or whose unrecorded choices have other records. */
  private final Set<Digest> settledBatches = new HashSet<>();

  /** The journal's sheets of earlier processes, and its choices on closed batches. */
  private final SigningHistory history;

  private final List<JournalRecord.ClosedChoice> unstoredRecords = new ArrayList<>();

  /** The proposals of the newest own late records in the chain. */
  private final SequencedSet<Digest> recordedLateIds = new LinkedHashSet<>();

  /** The journal's recorded late choices. It needs each only while its batch is in the state. */
  private final List<DeferredChoice> recordedLateChoices = new ArrayList<>();

  /** The batches about which this process has not asked the policy in any epoch. */
  private final NavigableSet<OwnBatch> unaskedBatches = new TreeSet<>(OwnBatch.NEWEST_FIRST);

  /** Whether {@link #batches} holds every batch of the state. */
  boolean hasVisitedAllBatches;

  private int unrecordedChoiceCount;
  private boolean isRestored;

  public OwnBallots(List<JournalRecord> journalRecords) {
    history = new SigningHistory(journalRecords);
    for (JournalRecord record : history.toRecords()) {
      if (record instanceof JournalRecord.SignedSheet signed) {
        onJournaled(signed.sheet().openingHash(), signed.opening());
      } else if (record instanceof JournalRecord.LateChoice(var choice, boolean isRecorded)) {
        if (isRecorded) {
          recordedLateChoices.add(choice);
        } else {
          lateChoices.put(choice.proposalId(), choice);
        }
      }
    }
  }

  /**
   * Takes over the stored state's batches that the journal holds or covers. Only the first call
   * acts.
   */
  void restoreBatches(LedgerState stored, int nodeIndex) {
    if (!isRestored) {
      isRestored = true;
      for (Digest openingHash : journalBatches.keySet()) {
        stored
            .findBatch(openingHash)
            .ifPresent(
                batch -> {
                  OwnBatch own = getOrCreateBatch(batch, stored.epoch().number());
                  if (nodeIndex >= 0) {
                    own.everRecorded = batch.getRecordedChoices(nodeIndex);
                  }
                });
      }
      if (nodeIndex >= 0 && !stored.needsUpgrade()) {
        Streams.stream(stored.iterateBatchesNewestFirst())
            .takeWhile(batch -> history.covers(batch.openingHeader().epochView()))
            .forEach(batch -> getOrCreateBatch(batch, stored.epoch().number()));
      }
    }
  }

  /** Returns what the journal holds for a batch, except the sheets of this process. */
  ChoiceVector getJournaledChoices(OwnBatch own) {
    return history.getBindingChoices(own.openingHash, own.header.batchSize());
  }

  /** Returns all choices that the node is known to have made on a batch. */
  ChoiceVector getKnownChoices(OwnBatch own) {
    return own.everRecorded
        .fillBlanks(own.chosen)
        .fillBlanks(getJournaledChoices(own))
        .fillBlanks(own.offered);
  }

  /** Returns whether an earlier process journaled the batch, and so asked its policy about it. */
  boolean isInherited(OwnBatch own) {
    return history.findAllChoices(own.openingHash).isPresent();
  }

  boolean contradictsJournal(DeferredChoice choice) {
    return history.contradicts(choice);
  }

  /** Returns whether the node may have made a choice on the proposal of {@code choice}. */
  boolean hasChoice(DeferredChoice choice) {
    return recordedLateIds.contains(choice.proposalId())
        || history.mayHaveEvictedChoice(choice.deadlineMs())
        || getKnownChoice(choice) != Choice.BLANK;
  }

  public Set<Digest> selectRecordedBatches(Set<Digest> openingHashes) {
    Set<Digest> selected = new HashSet<>(openingHashes);
    selected.removeIf(
        hash -> batches.containsKey(hash) && !batches.get(hash).unrecordedChoices.isEmpty());
    lateChoices.values().forEach(choice -> selected.remove(choice.openingHash()));
    return selected;
  }

  public Choice getKnownChoice(DeferredChoice choice) {
    OwnBatch own = batches.get(choice.openingHash());
    return own != null && choice.position() < own.header.batchSize()
        ? getKnownChoices(own).get(choice.position())
        : history.getBindingChoice(choice.openingHash(), choice.position());
  }

  @Nullable OwnBatch findBatch(Digest openingHash, long epoch) {
    OwnBatch own = batches.get(openingHash);
    if (own != null) {
      own.enterEpoch(epoch);
    }
    return own;
  }

  OwnBatch getOrCreateBatch(Batch batch, long epoch) {
    OwnBatch own = batches.computeIfAbsent(batch.openingHash(), _ -> createBatch(batch, epoch));
    own.enterEpoch(epoch);
    return own;
  }

  /**
   * This process sees the tallies from {@code epoch} on. A yes of an earlier one is nearly always
   * recorded.
   */
  private OwnBatch createBatch(Batch batch, long epoch) {
    var own = new OwnBatch(batch, epoch);
    unaskedBatches.add(own);
    if (!journalBatches.containsKey(own.openingHash)) {
      unjournaledBatches.add(own);
    }
    long latestEpoch = Math.max(epoch, journalBatches.getOrDefault(own.openingHash, epoch));
    history
        .findAllChoices(own.openingHash)
        .map(signed -> signed.resize(batch.size()))
        .ifPresent(
            signed -> {
              ChoiceVector dissent =
                  ChoiceVector.create(
                      batch.size(),
                      position ->
                          signed.get(position) == Choice.YES ? Choice.BLANK : signed.get(position));
              own.inherited =
                  own.header.epoch() == epoch
                      ? signed
                      : dissent.fillBlanks(
                          history.findChoices(latestEpoch, own.openingHash).orElse(dissent));
            });
    return own;
  }

  void onPolicyAsked(OwnBatch own) {
    unaskedBatches.remove(own);
  }

  void onAllBatchesAsked() {
    hasVisitedAllBatches = true;
    unaskedBatches.clear();
  }

  boolean hasUnaskedBatch(long maxHeight) {
    return !unaskedBatches.isEmpty() && unaskedBatches.last().header.height() <= maxHeight;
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
    own.everRecorded = own.everRecorded.fillBlanks(recorded);
    unrecordedChoiceCount -= own.unrecordedChoices.size();
    own.unrecordedChoices.keySet().removeIf(position -> recorded.get(position) != Choice.BLANK);
    unrecordedChoiceCount += own.unrecordedChoices.size();
  }

  /** Forgets a batch whose opening block can no longer become final. */
  void abandonBatch(Digest openingHash) {
    OwnBatch own = batches.remove(openingHash);
    if (own != null) {
      unaskedBatches.remove(own);
      unjournaledBatches.remove(own);
      unrecordedChoiceCount -= own.unrecordedChoices.size();
    }
    markSettled(openingHash);
  }

  /**
   * Forgets a batch that has left the state. Its unrecorded choices become late ballots, or else
   * stay in the journal, so that the node never makes another one.
   */
  void closeBatch(Digest openingHash) {
    OwnBatch own = batches.remove(openingHash);
    if (own == null) {
      return;
    }
    unaskedBatches.remove(own);
    unjournaledBatches.remove(own);
    unrecordedChoiceCount -= own.unrecordedChoices.size();
    own.unrecordedChoices.values().forEach(this::addLateChoice);
    ChoiceVector unrecorded = getKnownChoices(own).subtract(own.everRecorded);
    var retained = new ChoiceVector.Builder(unrecorded.size());
    long expiryMs = 0;
    boolean isReadable = true;
    for (int position = unrecorded.findNextBallot(0);
        position >= 0;
        position = unrecorded.findNextBallot(position + 1)) {
      DeferredChoice choice =
          isReadable ? readChoice(own, position, unrecorded.get(position)) : null;
      isReadable = choice != null;
      if (choice != null && own.inherited.get(position) != Choice.BLANK) {
        addLateChoice(choice);
      }
      if (choice == null || !history.containsLateChoice(choice)) {
        retained.set(position, unrecorded.get(position));
        expiryMs = Math.max(expiryMs, choice == null ? UNKNOWN_EXPIRY_MS : choice.deadlineMs());
      }
    }
    retainChoices(openingHash, retained.build(), expiryMs);
    markSettled(openingHash);
  }

  /** Returns null if the store lacks the opening block. */
  private static @Nullable DeferredChoice readChoice(OwnBatch own, int position, Choice choice) {
    try {
      return new DeferredChoice(
          own.proposals.getId(position),
          own.openingHash,
          position,
          own.proposals.getDeadlineMs(position),
          choice);
    } catch (IllegalStateException | HistoryUnavailableException e) {
      return null;
    }
  }

  private void retainChoices(Digest openingHash, ChoiceVector choices, long expiryMs) {
    if (choices.countBallots() > 0) {
      addRecord(new JournalRecord.RetainedSheet(new Sheet(openingHash, choices), expiryMs));
    }
  }

  private void markSettled(Digest openingHash) {
    if (journalBatches.containsKey(openingHash)) {
      settledBatches.add(openingHash);
      releaseCandidates.putIfAbsent(openingHash, EpochView.FIRST);
    }
  }

  /** Queues a choice for a late record, unless the node has made another or the queue is full. */
  void addLateChoice(DeferredChoice choice) {
    if (lateChoices.size()
            < (choice.choice() == Choice.YES ? MAX_LATE_YES_COUNT : MAX_LATE_CHOICE_COUNT)
        && !recordedLateIds.contains(choice.proposalId())
        && !history.containsLateChoice(choice)
        && !history.contradicts(choice)) {
      lateChoices.put(choice.proposalId(), choice);
      addRecord(new JournalRecord.LateChoice(choice, false));
    }
  }

  /** Follows the commit of a late record of this node, which an earlier process may have signed. */
  void onLateChoiceRecorded(Digest proposalId) {
    recordedLateIds.add(proposalId);
    if (recordedLateIds.size() > MAX_LATE_CHOICE_COUNT) {
      recordedLateIds.removeFirst();
    }
    DeferredChoice choice = lateChoices.remove(proposalId);
    if (choice != null) {
      addRecord(new JournalRecord.LateChoice(choice, true));
      recordedLateChoices.add(choice);
    }
  }

  private void addRecord(JournalRecord.ClosedChoice record) {
    history.add(record);
    unstoredRecords.add(record);
  }

  /** Passes the new choices on closed batches to the journal. */
  public void storeChoices(Host host) {
    for (var records :
        Lists.partition(unstoredRecords, SigningRequest.StoreChoices.MAX_RECORD_COUNT)) {
      host.sign(new SigningRequest.StoreChoices(List.copyOf(records)), _ -> {});
    }
    unstoredRecords.clear();
  }

  /** Returns the live map of the choices that await a late record, oldest first. */
  Map<Digest, DeferredChoice> getLateChoices() {
    return lateChoices;
  }

  void onJournaled(Digest openingHash, EpochView opening) {
    journalBatches.put(openingHash, opening.epoch());
    releaseCandidates.put(openingHash, opening);
    Optional.ofNullable(batches.get(openingHash)).ifPresent(unjournaledBatches::remove);
  }

  boolean isJournaled(OwnBatch own) {
    return journalBatches.containsKey(own.openingHash);
  }

  /** Returns the batches that were opened before {@code epoch} and that the journal lacks. */
  List<OwnBatch> listUnjournaledBatches(long epoch) {
    return unjournaledBatches.descendingSet().stream()
        .takeWhile(own -> own.header.epoch() < epoch)
        .toList();
  }

  public int getJournalBatchCount() {
    return journalBatches.size() + history.countClosedChoices();
  }

  /** Returns the request that prunes the journal. It must follow {@link #storeChoices}. */
  public SigningRequest.RaiseFloor raiseFloor(
      EpochView floor, LedgerState finalized, Predicate<Digest> needsSheet) {
    List<Digest> released = takeReleasedBatches(floor, finalized, needsSheet);
    recordedLateChoices.removeIf(
        choice ->
            choice.deadlineMs() < finalized.timestampMs()
                || (finalized.findBatch(choice.openingHash()).isEmpty()
                    && released.add(choice.proposalId())));
    var request = new SigningRequest.RaiseFloor(floor, released, finalized.timestampMs());
    history.raiseFloor(request);
    return request;
  }

  /** Returns the batches below {@code floor} whose sheets the journal no longer needs. */
  List<Digest> takeReleasedBatches(
      EpochView floor, LedgerState finalized, Predicate<Digest> needsSheet) {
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
                if (needsSheet.test(candidate.getKey())) {
                  return false;
                }
                journalBatches.remove(candidate.getKey());
                released.add(candidate.getKey());
                if (!settledBatches.remove(candidate.getKey())) {
                  retainUnsettledBatch(candidate.getKey());
                }
              }
              return isBelowFloor;
            });
    return released;
  }

  /** This process has not seen the batch close, so the chain may lack any of its choices. */
  private void retainUnsettledBatch(Digest openingHash) {
    Optional.ofNullable(batches.get(openingHash))
        .map(this::getKnownChoices)
        .or(() -> history.findAllChoices(openingHash))
        .ifPresent(choices -> retainChoices(openingHash, choices, UNKNOWN_EXPIRY_MS));
  }
}
