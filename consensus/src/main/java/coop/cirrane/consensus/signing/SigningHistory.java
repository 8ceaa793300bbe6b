package coop.cirrane.consensus.signing;

import coop.cirrane.consensus.signing.JournalRecord.Floor;
import coop.cirrane.consensus.signing.JournalRecord.SignedVote;
import coop.cirrane.consensus.signing.JournalRecord.Stale;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The votes that a node has signed, and therefore those that it may still sign. */
public final class SigningHistory {
  private @Nullable EpochView floor;
  private boolean isStale;

  /** Whether votes are allowed although the journal is stale. No record holds it. */
  private boolean isVotingForced;

  private final NavigableMap<EpochView, List<SignedVote>> votes = new TreeMap<>();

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

  /**
   * Returns whether the journal holds all of the node's votes in the window of {@code epochView}.
   * In a window that the floor divides, the node may only nullify: that conflicts with no lower
   * vote, and a restarted cluster may need the vote to leave the window again.
   */
  public boolean covers(EpochView epochView) {
    return floor != null && !isStale && !epochView.toWindowStart().isBefore(floor);
  }

  public boolean contains(long epoch, Statement statement) {
    return votes.getOrDefault(new EpochView(epoch, statement.view()), List.of()).stream()
        .anyMatch(vote -> vote.statement().equals(statement));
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
    }
  }

  /** Applies {@link SigningRequest.RaiseFloor}. */
  public void raiseFloor(EpochView requestedFloor) {
    floor = floor == null || floor.isBefore(requestedFloor) ? requestedFloor : floor;
    votes.headMap(floor).clear();
    isStale = false;
    isVotingForced = false;
  }

  void forceVoting(EpochView requestedFloor) {
    raiseFloor(requestedFloor);
    isStale = true;
    isVotingForced = true;
  }

  /** Returns records that rebuild this history. */
  public List<JournalRecord> toRecords() {
    List<JournalRecord> records = new ArrayList<>();
    if (floor != null) {
      records.add(new Floor(floor));
      votes.values().forEach(records::addAll);
      if (isStale) {
        records.add(new Stale());
      }
    }
    return records;
  }
}
