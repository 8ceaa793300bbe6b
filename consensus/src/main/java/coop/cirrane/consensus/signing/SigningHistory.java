package coop.cirrane.consensus.signing;

import coop.cirrane.consensus.signing.JournalRecord.Floor;
import coop.cirrane.consensus.signing.JournalRecord.RetainedSheet;
import coop.cirrane.consensus.signing.JournalRecord.SignedSheet;
import coop.cirrane.consensus.signing.JournalRecord.SignedVote;
import coop.cirrane.consensus.signing.JournalRecord.Stale;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a node has signed, and therefore what it may still sign. */
public final class SigningHistory {
  private @Nullable EpochView floor;
  private boolean isStale;

  /** Whether votes are allowed although the journal is stale. No record holds it. */
  private boolean isVotingForced;

  private final NavigableMap<EpochView, List<SignedVote>> votes = new TreeMap<>();

  /** Per batch, the choices of the latest epoch in which the node signed for it. */
  private final Map<Digest, SignedSheet> sheets = new LinkedHashMap<>();

  /** Per batch, the choices of all earlier epochs, with the opening of the first of them. */
  private final Map<Digest, SignedSheet> earlierSheets = new LinkedHashMap<>();

  private final ClosedChoices closedChoices = new ClosedChoices();

  public SigningHistory(List<JournalRecord> records) {
    records.forEach(this::add);
  }

  /**
   * Returns the last view of {@code epoch} before the floor: after a rejoin, the view of that
   * rejoin.
   */
  public OptionalLong findLastUncoveredView(long epoch) {
    return floor != null && floor.epoch() == epoch && floor.view() > 0
        ? OptionalLong.of(floor.view() - 1)
        : OptionalLong.empty();
  }

  /** Returns whether the journal exists and is not known to be stale. */
  public boolean isUsable() {
    return floor != null && !isStale;
  }

  /** Returns why the node must not sign {@code vote}, if there is a reason. */
  Optional<String> check(SignedVote vote) {
    Statement statement = vote.statement();
    EpochView firstAffectedView =
        statement.kind() == VoteKind.NULLIFY ? vote.epochView() : vote.epochView().toWindowStart();
    if (floor == null || firstAffectedView.isBefore(floor) || (isStale && !isVotingForced)) {
      return Optional.of("the journal does not cover " + vote.epochView());
    }
    if (statement.kind() == VoteKind.FINALIZE
        && vote.notarization()
            .map(Certificate::statement)
            .filter(
                new Statement(VoteKind.NOTARIZE, statement.view(), statement.blockHash())::equals)
            .isEmpty()) {
      return Optional.of(statement + " lacks the notarization of its block");
    }
    return getVotes(vote.epoch(), statement.window()).stream()
        .filter(earlier -> earlier.statement().conflictsWith(statement))
        .findFirst()
        .map(earlier -> statement + " conflicts with " + earlier.statement());
  }

  /** Returns why the node must not sign {@code signed}, if there is a reason. */
  Optional<String> check(SignedSheet signed) {
    Sheet sheet = signed.sheet();
    if (!covers(signed.opening(), sheet.openingHash())) {
      return Optional.of("the journal does not cover the batch opened at " + signed.opening());
    }
    return getBindingChoices(sheet.openingHash(), sheet.choices().size())
            .conflictsWith(sheet.choices())
        ? Optional.of("the sheet conflicts with an earlier one for batch " + sheet.openingHash())
        : Optional.empty();
  }

  /** Returns why the node must not sign {@code choice} in a late record, if there is a reason. */
  Optional<String> check(DeferredChoice choice) {
    if (!hasFloor()) {
      return Optional.of("a late choice needs a journal");
    }
    return contradicts(choice)
        ? Optional.of("the journal holds another choice on proposal " + choice.proposalId())
        : Optional.empty();
  }

  /** Returns whether the journal exists. */
  boolean hasFloor() {
    return floor != null;
  }

  public boolean contradicts(DeferredChoice choice) {
    Choice earlier = getBindingChoice(choice.openingHash(), choice.position());
    return earlier != Choice.BLANK && earlier != choice.choice();
  }

  public boolean containsLateChoice(DeferredChoice choice) {
    return closedChoices.containsLateChoice(choice);
  }

  /** Returns the node's choices on a batch, of all epochs and forms. */
  public ChoiceVector getBindingChoices(Digest openingHash, int batchSize) {
    ChoiceVector closed = closedChoices.getChoices(openingHash, batchSize);
    return findAllChoices(openingHash)
        .map(signed -> signed.resize(batchSize).fillBlanks(closed))
        .orElse(closed);
  }

  /** Returns one position of {@link #getBindingChoices}. */
  public Choice getBindingChoice(Digest openingHash, int position) {
    return findAllChoices(openingHash)
        .filter(signed -> position < signed.size() && signed.get(position) != Choice.BLANK)
        .map(signed -> signed.get(position))
        .orElseGet(() -> closedChoices.getChoice(openingHash, position));
  }

  /** Returns whether a choice with this deadline can have been evicted since the start. */
  public boolean mayHaveEvictedChoice(long deadlineMs) {
    return closedChoices.mayHaveEvicted(deadlineMs);
  }

  public int countClosedChoices() {
    return closedChoices.size();
  }

  /**
   * Returns whether the journal holds all of the node's votes in the window of {@code epochView}.
   * In a window that the floor divides, the node may only nullify: that conflicts with no lower
   * vote, and a restarted cluster may need the vote to leave the window again.
   */
  public boolean covers(EpochView epochView) {
    return floor != null && !isStale && !epochView.toWindowStart().isBefore(floor);
  }

  /** Returns whether the journal holds all of the node's ballots for a batch. */
  public boolean covers(EpochView opening, Digest openingHash) {
    SignedSheet known = sheets.get(openingHash);
    if (known == null || known.opening().epoch() < opening.epoch()) {
      return covers(opening);
    }
    return isUsable() && known.opening().epoch() == opening.epoch();
  }

  /**
   * Returns whether the journal holds the node's ballots for a batch in all epochs.
   *
   * @param opening the view of the batch's opening block
   */
  public boolean coversAllEpochs(EpochView opening, Digest openingHash) {
    SignedSheet first = earlierSheets.getOrDefault(openingHash, sheets.get(openingHash));
    return covers(opening)
        || (isUsable() && first != null && first.opening().epoch() == opening.epoch());
  }

  public boolean contains(long epoch, Statement statement) {
    return votes.getOrDefault(new EpochView(epoch, statement.view()), List.of()).stream()
        .anyMatch(vote -> vote.statement().equals(statement));
  }

  /** {@code sheet} may be shorter than its batch, as that of a leaf is. */
  public boolean contains(long epoch, Sheet sheet) {
    return findChoices(epoch, sheet.openingHash())
        .filter(
            choices ->
                sheet.choices().size() <= choices.size()
                    && !choices.conflictsWith(sheet.choices())
                    && !sheet.choices().fillsBlankOf(choices))
        .isPresent();
  }

  public Optional<ChoiceVector> findChoices(long epoch, Digest openingHash) {
    return Optional.ofNullable(sheets.get(openingHash))
        .filter(signed -> signed.opening().epoch() == epoch)
        .map(signed -> signed.sheet().choices());
  }

  /** Returns the choices that the node has signed for the batch in any epoch. */
  public Optional<ChoiceVector> findAllChoices(Digest openingHash) {
    SignedSheet earlier = earlierSheets.get(openingHash);
    return Optional.ofNullable(sheets.get(openingHash))
        .map(latest -> (earlier == null ? latest : mergeSheets(earlier, latest)).sheet().choices());
  }

  /** Returns the highest window of {@code epoch} in which the node may have signed a vote. */
  public long getHighestWindow(long epoch) {
    EpochView last = votes.lowerKey(new EpochView(epoch + 1, 0));
    return Views.getWindow(
        Math.max(
            findLastUncoveredView(epoch).orElse(0),
            last != null && last.epoch() == epoch ? last.view() : 0));
  }

  /** Returns the votes of one epoch, ordered by view. */
  public List<SignedVote> getVotes(long epoch) {
    return getVotes(new EpochView(epoch, 0), new EpochView(epoch + 1, 0));
  }

  private List<SignedVote> getVotes(long epoch, long window) {
    return getVotes(
        new EpochView(epoch, Views.getFirstView(window)),
        new EpochView(epoch, Views.getFirstView(window + 1)));
  }

  private List<SignedVote> getVotes(EpochView start, EpochView end) {
    return votes.subMap(start, end).values().stream().flatMap(List::stream).toList();
  }

  public void add(JournalRecord record) {
    switch (record) {
      case Floor newFloor -> floor = newFloor.floor();
      case Stale _ -> isStale = true;
      case SignedVote vote ->
          votes.computeIfAbsent(vote.epochView(), _ -> new ArrayList<>()).add(vote);
      case SignedSheet signed -> addSheet(signed);
      case JournalRecord.ClosedChoice closed -> closedChoices.add(closed);
    }
  }

  private void addSheet(SignedSheet signed) {
    Digest openingHash = signed.sheet().openingHash();
    SignedSheet latest = sheets.get(openingHash);
    if (latest != null && latest.opening().epoch() != signed.opening().epoch()) {
      earlierSheets.merge(openingHash, latest, SigningHistory::mergeSheets);
      sheets.remove(openingHash);
    }
    sheets.merge(openingHash, signed, SigningHistory::mergeSheets);
  }

  private static SignedSheet mergeSheets(SignedSheet earlier, SignedSheet later) {
    ChoiceVector choices = earlier.sheet().choices().fillBlanks(later.sheet().choices());
    return new SignedSheet(earlier.opening(), new Sheet(earlier.sheet().openingHash(), choices));
  }

  public void raiseFloor(SigningRequest.RaiseFloor request) {
    EpochView newFloor = floor == null || floor.isBefore(request.floor()) ? request.floor() : floor;
    Set<Digest> releasedHashes = new HashSet<>(request.releasedHashes());
    votes.headMap(newFloor).clear();
    for (Iterator<SignedSheet> iterator = sheets.values().iterator(); iterator.hasNext(); ) {
      SignedSheet signed = iterator.next();
      Digest openingHash = signed.sheet().openingHash();
      boolean isReleased = releasedHashes.contains(openingHash);
      if (signed.opening().toWindowStart().isBefore(newFloor) && (isStale || isReleased)) {
        // A stale journal no longer covers the batch, but the choices that it holds still bind.
        ChoiceVector choices = findAllChoices(openingHash).orElseThrow();
        if (!isReleased && choices.countBallots() > 0) {
          closedChoices.add(
              new RetainedSheet(new Sheet(openingHash, choices), RetainedSheet.UNKNOWN_EXPIRY_MS));
        }
        iterator.remove();
      }
    }
    earlierSheets.keySet().retainAll(sheets.keySet());
    closedChoices.prune(releasedHashes, request.blockTimeMs());
    floor = newFloor;
    isStale = false;
    isVotingForced = false;
  }

  void forceVoting(EpochView requestedFloor) {
    raiseFloor(new SigningRequest.RaiseFloor(requestedFloor, List.of()));
    isStale = true;
    isVotingForced = true;
  }

  /** Returns records that rebuild this history. */
  public List<JournalRecord> toRecords() {
    List<JournalRecord> records = new ArrayList<>();
    if (floor != null) {
      records.add(new Floor(floor));
      votes.values().forEach(records::addAll);
      records.addAll(earlierSheets.values());
      records.addAll(sheets.values());
      records.addAll(closedChoices.toRecords());
      if (isStale) {
        records.add(new Stale());
      }
    }
    return records;
  }
}
