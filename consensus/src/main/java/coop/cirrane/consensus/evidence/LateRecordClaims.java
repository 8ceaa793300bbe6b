package coop.cirrane.consensus.evidence;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import coop.cirrane.consensus.evidence.ChoiceSearches.Progress;
import coop.cirrane.consensus.evidence.ChoiceSearches.Search;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.UnrecordedChoices;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the late records of all epochs, until the chain has their choices or their signer's later
 * ones displace them. Evidence with a record needs the proposal's outcome, which can come any
 * number of epochs later. A set that contradicts a record therefore waits here too, once the
 * exchange of its epoch has closed.
 */
public final class LateRecordClaims {
  /**
   * Per epoch: two of the largest records, or the largest set. An honest node has one in flight.
   */
  private static final int MAX_BYTES_PER_SIGNER = 18 << 10;

  private static final long MAX_BYTES = 32 << 20;
  private static final int OVERHEAD_BYTES = 256;

  /** The epochs without an exchange share one budget per signer. */
  private static final long OLD_EPOCHS = -1;

  /** A record or a set as its signer would send it, which is compact. */
  private static final class HeldRecord {
    final ClaimRecord.Arrival arrival;
    final long receivedMs;

    /** One for a record, or one per leaf. */
    final List<Progress> searches;

    final boolean isSet;
    long budgetEpoch;

    /** A block records nearly all before they are overdue. The others leave the pending file. */
    boolean isOverdue;

    /** Null after the check of the signature, so that an old record retains no snapshot. */
    @Nullable Epoch uncheckedEpoch;

    boolean isValid;

    HeldRecord(Epoch epoch, int signerIndex, Message message, long receivedMs) {
      arrival = new ClaimRecord.Arrival(epoch.snapshot().getNode(signerIndex).nodeId(), message);
      this.receivedMs = receivedMs;
      isSet = message instanceof Message.Claims;
      searches =
          Stream.generate(Progress::new).limit(isSet ? getSet(message).getLeafCount() : 1).toList();
      budgetEpoch = epoch.number();
      uncheckedEpoch = epoch;
    }

    int getByteCount() {
      return OVERHEAD_BYTES + arrival.getByteCount();
    }
  }

  private final ReplicaContext replica;
  private final ClaimLog log;
  private final ListMultimap<String, HeldRecord> recordsBySigner =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
  private long uncountedByteCount;

  public LateRecordClaims(ReplicaContext replica, ClaimLog log) {
    this.replica = replica;
    this.log = log;
  }

  /** Verifies a record that another node sends, so that only its signer can fill its budget. */
  void addRecord(EpochContext context, int senderIndex, LateBallots record) {
    int signerIndex = record.signerIndex();
    if (signerIndex >= context.getNodeCount()) {
      return;
    }
    HeldRecord added = toHeld(context.epoch, record);
    if (isHeld(added)) {
      return;
    }
    if (senderIndex != signerIndex && findVerified(added, 0).isEmpty()) {
      context.ignoreNode(senderIndex, "invalid signature on another node's late ballots");
      return;
    }
    holdRecord(added);
    log.addArrival(added.arrival);
  }

  private HeldRecord toHeld(Epoch epoch, LateBallots record) {
    Message message = new Message.LateVote(epoch.number(), record);
    return new HeldRecord(epoch, record.signerIndex(), message, replica.getNowMs());
  }

  private HeldRecord toHeld(Epoch epoch, BallotSet set) {
    Message message = new Message.Claims(epoch.number(), List.of(), List.of(set));
    return new HeldRecord(epoch, set.signerIndex(), message, replica.getNowMs());
  }

  private static BallotSet getSet(Message message) {
    return ((Message.Claims) message).sets().getFirst();
  }

  private boolean isHeld(HeldRecord record) {
    return recordsBySigner.get(record.arrival.senderId()).stream()
        .anyMatch(held -> held.arrival.equals(record.arrival));
  }

  private void holdRecord(HeldRecord added) {
    List<HeldRecord> records = recordsBySigner.get(added.arrival.senderId());
    List<HeldRecord> budget = new ArrayList<>(records);
    budget.removeIf(held -> held.budgetEpoch != added.budgetEpoch);
    while (!budget.isEmpty()
        && budget.stream().mapToInt(HeldRecord::getByteCount).sum()
            > MAX_BYTES_PER_SIGNER - added.getByteCount()) {
      HeldRecord displaced =
          budget.stream()
              .filter(held -> held.searches.getFirst().isSearched())
              .findFirst()
              .orElse(budget.getLast());
      budget.remove(displaced);
      records.remove(displaced);
    }
    records.add(added);
    uncountedByteCount += added.getByteCount();
    if (uncountedByteCount >= ClaimLimit.RECOUNT_INTERVAL_BYTES) {
      releaseExcess();
    }
  }

  private void releaseExcess() {
    uncountedByteCount = 0;
    ClaimAccounts accounts = new ClaimAccounts(MAX_BYTES, _ -> 0);
    recordsBySigner.forEach(
        (signerId, held) -> accounts.getAccount(signerId).byteCount += held.getByteCount());
    if (accounts.assignLimits()) {
      recordsBySigner
          .values()
          .removeIf(
              held -> accounts.getAccount(held.arrival.senderId()).tryRelease(held.getByteCount()));
    }
  }

  /** Moves the epoch's records, and its {@code incompleteSets}, to the budgets of old epochs. */
  void onExchangeClosed(Epoch epoch, List<BallotSet> incompleteSets) {
    List<HeldRecord> moved = new ArrayList<>();
    recordsBySigner
        .values()
        .removeIf(held -> held.budgetEpoch == epoch.number() && moved.add(held));
    incompleteSets.forEach(set -> moved.add(toHeld(epoch, set)));
    moved.forEach(this::holdOldRecord);
  }

  /** Takes back a stored arrival of an old epoch, if it has a form that this class writes. */
  void restoreOldClaim(Message message) {
    Optional<HeldRecord> restored = Optional.empty();
    if (message instanceof Message.LateVote(long epochNumber, LateBallots record)) {
      restored = findEpoch(epochNumber, record.signerIndex()).map(epoch -> toHeld(epoch, record));
    } else if (message instanceof Message.Claims claims && claims.sets().size() == 1) {
      restored =
          findEpoch(claims.epoch(), getSet(claims).signerIndex())
              .map(epoch -> toHeld(epoch, getSet(claims)));
    }
    // A pending arrival can be another node's forgery.
    restored.filter(held -> findVerified(held, 0).isPresent()).ifPresent(this::holdOldRecord);
  }

  private Optional<Epoch> findEpoch(long epochNumber, int signerIndex) {
    return replica
        .ledger()
        .findEpoch(epochNumber)
        .filter(epoch -> epoch.rulesVersion() >= RulesVersion.THIRD)
        .filter(epoch -> signerIndex < epoch.snapshot().nodeCount());
  }

  private void holdOldRecord(HeldRecord held) {
    if (!isHeld(held)) {
      held.budgetEpoch = OLD_EPOCHS;
      holdRecord(held);
    }
  }

  void onCommitted(ExecutedBlock executed) {
    long height = executed.block().header().height();
    for (LateBallots record : executed.block().getBody().lateBallots()) {
      ClaimRecord.Arrival recorded = toHeld(executed.epoch(), record).arrival;
      List<HeldRecord> records = recordsBySigner.get(recorded.senderId());
      records.removeIf(held -> held.arrival.equals(recorded));
      records.forEach(held -> held.searches.forEach(progress -> progress.onChanged(height)));
    }
  }

  void runMaintenance() {
    recordsBySigner
        .values()
        .removeIf(
            held ->
                held.isSet
                    && held.searches.stream()
                        .allMatch(progress -> progress.isSearched() && !progress.isIncomplete()));
    for (HeldRecord held : recordsBySigner.values()) {
      if (!held.isOverdue
          && replica.getNowMs() - held.receivedMs >= Tuning.CLAIM_FORWARD_DELAY_MS) {
        held.isOverdue = true;
        log.addRecord(held.arrival);
      }
    }
  }

  Stream<ClaimRecord.Arrival> streamArrivals(boolean isOverdue) {
    return recordsBySigner.values().stream()
        .filter(held -> held.isOverdue == isOverdue)
        .map(held -> held.arrival);
  }

  Stream<Search> streamDueSearches(long headHeight) {
    return recordsBySigner.values().stream()
        .filter(held -> held.isOverdue)
        .flatMap(
            held ->
                IntStream.range(0, held.searches.size())
                    .filter(index -> held.searches.get(index).isDue(headHeight))
                    .mapToObj(index -> createSearch(held, index)));
  }

  private Search createSearch(HeldRecord held, int index) {
    String signerId = held.arrival.senderId();
    return new Search(
        signerId,
        held.searches.get(index),
        () -> findVerified(held, index),
        () -> recordsBySigner.remove(signerId, held));
  }

  void addRivals(String signerId, UnrecordedChoices.Rivals rivals) {
    for (HeldRecord held : recordsBySigner.get(signerId)) {
      if (!held.isSet
          && findVerified(held, 0).orElse(null) instanceof UnrecordedChoices.OfLateRecord record) {
        rivals.records().add(record);
      }
    }
  }

  private Optional<UnrecordedChoices> findVerified(HeldRecord held, int leafIndex) {
    Message message = held.arrival.decodeMessage();
    Epoch epoch = held.uncheckedEpoch;
    if (epoch != null) {
      held.uncheckedEpoch = null;
      held.isValid =
          message instanceof Message.LateVote vote
              ? vote.record().verify(replica.scheme(), epoch)
              : getSet(message).verify(replica.scheme(), epoch);
    }
    if (!held.isValid) {
      return Optional.empty();
    }
    if (message instanceof Message.LateVote vote) {
      return Optional.of(new UnrecordedChoices.OfLateRecord(message.epoch(), vote.record()));
    }
    BallotSet set = getSet(message);
    return Optional.of(
        new UnrecordedChoices.OfBallots(
            message.epoch(), set.signerIndex(), SignedClaim.OfLeaf.fromSet(set, leafIndex)));
  }
}
