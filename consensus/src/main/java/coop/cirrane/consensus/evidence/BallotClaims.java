package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.evidence.ChoiceSearches.Search;
import coop.cirrane.consensus.evidence.ClaimAccounts.Account;
import coop.cirrane.consensus.evidence.HeldBallots.Part;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.UnrecordedChoices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Holds the ballots that this node has received, until a final block records them or a size limit
 * displaces them, and reports those that conflict with each other or with the chain.
 *
 * <p>Each signer has two budgets in bytes: one for ballots that can still count, and one for all
 * others, so that padding displaces only padding. An arrival is compared before any limit applies,
 * and a full budget gives up its newest item. See journal/held-claims.md.
 *
 * <p>Honest nodes also sign sets that no block records. After the retention period a set therefore
 * moves to a budget of old sets, which are not forwarded and give up their oldest item.
 */
final class BallotClaims implements ClaimLimit.Store {
  /** Each budget of a signer. An honest node has far less in flight. */
  private static final long MIN_BUDGET_BYTES = 48 << 10;

  /** Divided by weight, for ballots that can count. */
  static final long SHARED_BUDGET_BYTES = 16 << 20;

  /** The old sets of all signers. Each generation of the log repeats them. */
  private static final long MAX_OLD_BYTES = 4 << 20;

  private static final long MAX_OLD_BYTES_IF_CLOSED = 1 << 20;

  /** Per budget. A recovery query or a search verifies all sets of one signer in one step. */
  private static final int MAX_UNCHECKED_SET_COUNT = 64;

  /** Per maintenance run. */
  private static final int MAX_READ_PART_COUNT = 64;

  /** The pause after a read, as a multiple of its time. A read can decode 32 blocks. */
  private static final int READ_PAUSE_FACTOR = 30;

  /** The pause after a read that met a damaged block. */
  static final long REPAIR_POLL_INTERVAL_MS = 100;

  /** The node from which ballots came. */
  enum Source {
    SIGNER_OR_RELAY,
    /** It forwards them again itself, so this node does not. */
    OTHER_HOLDER,
    /** A final block, whose leaves {@link ChainConflicts} compares with the chain. */
    FINAL_BLOCK,
    /** An earlier process of this node. */
    CLAIM_LOG
  }

  /**
   * @param conflicting one verified set that contradicts a tally, until that is proved
   * @param restored the sets of the log that cannot count. The log does not tell which were old.
   */
  private record SignerBudgets(
      BallotBudget conflicting,
      BallotBudget countable,
      BallotBudget other,
      BallotBudget restored,
      BallotBudget old) {
    Stream<BallotBudget> streamBudgets() {
      return Stream.of(conflicting, countable, other, restored, old);
    }

    Stream<HeldBallots> streamItems() {
      return streamBudgets().flatMap(budget -> budget.getItems().stream());
    }
  }

  private final EpochContext context;
  private final OffenseReporter reporter;
  private final RetentionClock clock;
  private final ClaimLog log;
  private final ClaimLimit limit;
  private final Function<Digest, Optional<Integer>> findBatchSize;

  /** When each batch left the state, within the retention period, oldest first. */
  private final SequencedMap<Digest, Long> closedTimesMs = new LinkedHashMap<>();

  /** The nodes that have sent a forged set as its relay. An honest relay verifies each. */
  private final BitSet forgingSenders = new BitSet();

  private final BitSet invalidShareSigners = new BitSet();
  private final Queue<Part> unreadParts = new ArrayDeque<>();
  private boolean isReading;

  private final Map<Integer, SignerBudgets> budgetsBySigner = new LinkedHashMap<>();

  /** The unrecorded parts, by batch and signer. */
  private final Map<Digest, ListMultimap<Integer, Part>> partsByBatch = new HashMap<>();

  BallotClaims(
      EpochContext context,
      OffenseReporter reporter,
      RetentionClock clock,
      ClaimLog log,
      ClaimLimit limit,
      Function<Digest, Optional<Integer>> findBatchSize) {
    this.context = context;
    this.reporter = reporter;
    this.clock = clock;
    this.log = log;
    this.limit = limit;
    this.findBatchSize = findBatchSize;
  }

  /** The signatures of a budget's first sets are checked only when something depends on them. */
  void addBallots(SharedSet shared, int senderIndex, Source source, long receivedMs) {
    BallotSet ballots = shared.set();
    int signerIndex = ballots.signerIndex();
    if (signerIndex >= context.getNodeCount()) {
      return;
    }
    HeldBallots held = new HeldBallots(shared, senderIndex, clock.getTimeMs());
    if (isFromForgingSender(held)) {
      return;
    }
    held.isLogged = source == Source.CLAIM_LOG;

    for (Part part : held.parts) {
      for (Part earlier : listParts(part.openingHash, signerIndex)) {
        if (earlier.getOwner().ballots.equals(ballots)) {
          // Ballots with two senders are verified, so that they do not share the fate of the first.
          HeldBallots copy = earlier.getOwner();
          if (senderIndex != copy.senderIndex && copy.mayBeForged() && !copy.verify(context)) {
            release(copy);
          } else {
            scheduleForwarding(copy, source, receivedMs);
          }
          return;
        }
        if (earlier.toVector().conflictsWith(part.toVector())) {
          Optional<SignedClaim> claim =
              isProven(signerIndex) ? Optional.empty() : findVerifiedClaim(part);
          if (claim.isEmpty() || reportConflict(earlier, claim::get)) {
            return;
          }
        }
      }
    }
    // Only an open epoch's relays are too busy for this check. Their forgeries show in forwarding.
    if ((source == Source.OTHER_HOLDER || !context.isOpen())
        && held.mayBeForged()
        && !held.verify(context)) {
      return;
    }
    limit.reserveBytes(held.byteCount);
    SignerBudgets budgets = budgetsBySigner.computeIfAbsent(signerIndex, this::createBudgets);
    boolean isConflicting =
        !budgets.conflicting.isFull()
            && !isProven(signerIndex)
            && held.parts.stream().anyMatch(this::contradictsTally)
            && held.verify(context);
    BallotBudget uncountable = source == Source.CLAIM_LOG ? budgets.restored : budgets.other;
    BallotBudget budget =
        isConflicting
            ? budgets.conflicting
            : held.parts.stream().anyMatch(this::isCountable) ? budgets.countable : uncountable;
    // An invalid set from its signer is held, since its shares can be valid.
    if (budget.getItems().size() >= MAX_UNCHECKED_SET_COUNT
        && !held.verify(context)
        && held.mayBeForged()) {
      return;
    }
    if (makeRoom(budget, held)) {
      budget.add(held);
      for (Part part : held.parts) {
        part.isCompared = source == Source.FINAL_BLOCK;
        partsByBatch
            .computeIfAbsent(
                part.openingHash, _ -> MultimapBuilder.linkedHashKeys().arrayListValues(1).build())
            .put(signerIndex, part);
      }
      scheduleForwarding(held, source, receivedMs);
    }
  }

  private boolean contradictsTally(Part part) {
    return findBatch(part.openingHash)
        .filter(
            batch -> batch.getRecordedChoices(part.getSignerIndex()).conflictsWith(part.toVector()))
        .isPresent();
  }

  private boolean isFromForgingSender(HeldBallots held) {
    return held.mayBeForged() && held.senderIndex >= 0 && forgingSenders.get(held.senderIndex);
  }

  /** One failed check discards all that a sender has relayed, so forgeries delay no forwarding. */
  private boolean releaseIfForged(HeldBallots held) {
    if (!held.mayBeForged() || (!isFromForgingSender(held) && held.verify(context))) {
      return false;
    }
    if (held.senderIndex >= 0) {
      forgingSenders.set(held.senderIndex);
    }
    release(held);
    return true;
  }

  private SignerBudgets createBudgets(int signerIndex) {
    long share =
        ClaimAccounts.computeWeightShare(
            SHARED_BUDGET_BYTES, context.epoch.snapshot(), signerIndex);
    return new SignerBudgets(
        new BallotBudget(1),
        new BallotBudget(MIN_BUDGET_BYTES + share),
        new BallotBudget(MIN_BUDGET_BYTES),
        // It takes the other and the old sets, and the newest item can double either budget.
        new BallotBudget(4 * MIN_BUDGET_BYTES),
        new BallotBudget(MIN_BUDGET_BYTES));
  }

  /** Returns whether the part names a real batch, and holds a choice that this node lacks. */
  private boolean isCountable(Part part) {
    Digest openingHash = part.openingHash;
    SparseChoices choices = part.getChoices();
    Batch batch = findBatch(openingHash).orElse(null);
    return (findBatchSize.apply(openingHash).isPresent() || isKnownBatch(openingHash))
        && (batch == null
            || (choices.getEndPosition() <= batch.size()
                && !choices.isPartOf(batch.getRecordedChoices(part.getSignerIndex()))))
        && listParts(openingHash, part.getSignerIndex()).stream()
            .noneMatch(
                earlier ->
                    choices.isPartOf(earlier.toVector()) && earlier.getOwner().verify(context));
  }

  /** Forged ballots give way first, since anyone can send them in the signer's name. */
  private boolean makeRoom(BallotBudget budget, HeldBallots arrival) {
    if (budget.hasSpaceFor(arrival)) {
      return true;
    }
    if (!arrival.verify(context)) {
      return false;
    }
    budget.getItems().stream()
        .filter(held -> !held.verify(context))
        .toList()
        .forEach(this::release);
    while (budget.isFull()) {
      release(budget.getItems().getLast());
    }
    return true;
  }

  private void scheduleForwarding(HeldBallots held, Source source, long receivedMs) {
    if (source != Source.OTHER_HOLDER
        && source != Source.FINAL_BLOCK
        && held.forwardDueMs == Long.MAX_VALUE) {
      held.forwardDueMs = receivedMs + Tuning.CLAIM_FORWARD_DELAY_MS;
    }
  }

  /** Requires a verified rival. Returns false, and drops {@code part}, if that is forged. */
  private boolean reportConflict(Part part, Supplier<SignedClaim> getRival) {
    if (isProven(part.getSignerIndex())) {
      return true;
    }
    Optional<SignedClaim> claim = findVerifiedClaim(part);
    claim.ifPresentOrElse(
        valid -> reporter.reportOffense(valid, getRival.get()), () -> release(part.getOwner()));
    return claim.isPresent();
  }

  private boolean isProven(int signerIndex) {
    return reporter.isProven(OffenseKind.CONFLICTING_BALLOTS, signerIndex);
  }

  /** A signer that sends an invalid share with an invalid set gets no further check. */
  private Optional<SignedClaim> findVerifiedClaim(Part part) {
    HeldBallots held = part.getOwner();
    int signerIndex = held.ballots.signerIndex();
    Optional<Integer> batchSize =
        invalidShareSigners.get(signerIndex)
            ? Optional.empty()
            : findBatchSize.apply(part.openingHash);
    Optional<SignedClaim> claim = part.findVerifiedClaim(context, batchSize);
    if (claim.isEmpty() && batchSize.isPresent() && held.senderIndex == signerIndex) {
      invalidShareSigners.set(signerIndex);
    }
    return claim;
  }

  void addClosedBatch(Digest openingHash) {
    closedTimesMs.putLast(openingHash, clock.getTimeMs());
  }

  boolean hasRecentBallots() {
    return listHeld().stream().anyMatch(held -> !held.isOld);
  }

  void onCommitted(ExecutedBlock executed) {
    Block block = executed.block();
    for (Digest openingHash : executed.closedBatches()) {
      addClosedBatch(openingHash);
      log.addRecord(new ClaimRecord.ClosedBatch(context.getEpochNumber(), openingHash));
    }
    for (BatchBallots ballots : block.getBody().ballots()) {
      if (partsByBatch.containsKey(ballots.openingHash())) {
        for (BallotRecord record : ballots.records()) {
          SignedClaim.OfBallots recorded =
              SignedClaim.OfBallots.create(ballots.openingHash(), record);
          record
              .attestation()
              .streamSigners()
              .forEach(signer -> compareWithRecord(signer, recorded.sheet(), () -> recorded));
        }
      }
    }
    for (BallotSet set : block.getBody().ballotSets()) {
      if (budgetsBySigner.containsKey(set.signerIndex())) {
        for (int index = 0; index < set.leaves().size(); index++) {
          int leafIndex = index;
          BallotLeaf leaf = set.leaves().get(index);
          if (!listParts(leaf.openingHash(), set.signerIndex()).isEmpty()) {
            compareWithRecord(
                set.signerIndex(),
                leaf.toSheet(leaf.choices().getEndPosition()),
                () -> SignedClaim.OfLeaf.fromSet(set, leafIndex));
          }
        }
      }
    }
  }

  /** Drops the parts that final ballots cover or contradict, and reports the latter. */
  private void compareWithRecord(int signerIndex, Sheet recorded, Supplier<SignedClaim> getProof) {
    for (Part part : listParts(recorded.openingHash(), signerIndex)) {
      if (part.toVector().conflictsWith(recorded.choices())) {
        reportConflict(part, getProof);
        release(part.getOwner());
      } else if (part.getChoices().isPartOf(recorded.choices())
          // A block can record a set or sheet that contradicts an earlier one, and counts the rest.
          && (part.isCompared || compareWithState(part))) {
        releasePart(part);
      }
    }
  }

  /** Compares the new ballots with the chain, and logs them. */
  void runMaintenance() {
    for (HeldBallots held : listHeld()) {
      if (!held.isOld && clock.hasExpired(held.retentionStartMs)) {
        onRetentionEnded(held);
      }
    }
    trimOldBallots();
    queueReads(budgetsBySigner.values().stream().map(this::compareWithTallies).toList());
    logBallots();
    budgetsBySigner.values().removeIf(budgets -> budgets.streamItems().findAny().isEmpty());
    while (!closedTimesMs.isEmpty() && clock.hasExpired(closedTimesMs.firstEntry().getValue())) {
      closedTimesMs.pollFirstEntry();
    }
  }

  private void onRetentionEnded(HeldBallots held) {
    // The log drops the generation with the first record.
    held.retentionStartMs = clock.getTimeMs();
    held.isLogged = false;
    if (held.isUnfinished()) {
      return;
    }
    held.forwardDueMs = Long.MAX_VALUE;
    SignerBudgets budgets = requireNonNull(budgetsBySigner.get(held.ballots.signerIndex()));
    if (held.mayBeForged() && !held.verify(context)) {
      release(held);
    } else if (!budgets.countable.getItems().contains(held) || !namesOpenBatch(held)) {
      budgets.streamBudgets().forEach(budget -> budget.remove(held));
      while (budgets.old.isFull()) {
        release(budgets.old.getItems().getFirst());
      }
      budgets.old.add(held);
      held.isOld = true;
    }
  }

  private boolean namesOpenBatch(HeldBallots held) {
    LedgerState state = context.replica.getFinalizedState();
    return context.isOpen()
        && held.parts.stream().anyMatch(part -> state.findBatch(part.openingHash).isPresent());
  }

  /** The signer that holds the most gives way, so that none loses its equal share to another. */
  private void trimOldBallots() {
    long maxByteCount = context.isOpen() ? MAX_OLD_BYTES : MAX_OLD_BYTES_IF_CLOSED;
    List<BallotBudget> budgets = budgetsBySigner.values().stream().map(SignerBudgets::old).toList();
    long byteCount = budgets.stream().mapToLong(BallotBudget::getByteCount).sum();
    while (byteCount > maxByteCount) {
      HeldBallots oldest =
          Collections.max(budgets, Comparator.comparingLong(BallotBudget::getByteCount))
              .getItems()
              .getFirst();
      byteCount -= oldest.byteCount;
      release(oldest);
    }
  }

  @Override
  public void countBytes(IntFunction<Account> getAccount) {
    budgetsBySigner.forEach(
        (signerIndex, budgets) ->
            getAccount.apply(signerIndex).byteCount +=
                budgets.streamBudgets().mapToLong(BallotBudget::getByteCount).sum());
  }

  @Override
  public void releaseForgeries(IntFunction<Account> getAccount) {
    for (HeldBallots held : listHeld()) {
      Account account = getAccount.apply(held.ballots.signerIndex());
      if (account.exceedsLimit() && releaseIfForged(held)) {
        account.byteCount -= held.byteCount;
      }
    }
  }

  /** Releases the budgets in ascending order of priority, each from its newest set. */
  @Override
  public void releaseExcess(IntFunction<Account> getAccount) {
    for (HeldBallots held : listHeld().reversed()) {
      if (getAccount.apply(held.ballots.signerIndex()).tryRelease(held.byteCount)) {
        release(held);
      }
    }
  }

  /**
   * Queues some parts for a comparison with the stored blocks. Signers take turns. A part that
   * contradicts a tally comes first, and one that its first holder compares too comes last.
   */
  private void queueReads(List<List<Part>> partsBySigner) {
    unreadParts.clear();
    RoundRobin.interleave(partsBySigner).stream()
        .sorted(
            Comparator.<Part, Boolean>comparing(part -> findBatch(part.openingHash).isEmpty())
                .thenComparing(part -> part.getOwner().forwardDueMs == Long.MAX_VALUE))
        .limit(MAX_READ_PART_COUNT)
        .forEach(unreadParts::add);
    readNextPart();
  }

  /** The worker also verifies blocks, so it reads one part at a time, and then rests. */
  private void readNextPart() {
    Part part = isReading ? null : unreadParts.poll();
    if (part == null) {
      return;
    }
    isReading = true;
    int signerIndex = part.getSignerIndex();
    SignerBallots selection =
        new SignerBallots(part.openingHash, signerIndex, selectPositions(part));
    long fromHeight = part.nextReadHeight;
    long startMs = context.getNowMs();
    Host host = context.replica.host();
    host.offload(
        () -> context.replica.ledger().readBallots(context.getEpochNumber(), selection, fromHeight),
        page -> {
          unreadParts.remove(part);
          part.nextReadHeight = page.nextHeight().orElse(0);
          part.isCompared |= page.nextHeight().isEmpty();
          page.claims()
              .forEach(claim -> compareWithRecord(signerIndex, claim.sheet(), () -> claim));
          host.schedule(
              computeReadPauseMs(page, context.getNowMs() - startMs),
              () -> {
                isReading = false;
                readNextPart();
              });
        });
  }

  static long computeReadPauseMs(SignerBallots.Page page, long readMs) {
    return page.awaitsRepair() ? REPAIR_POLL_INTERVAL_MS : computeReadPauseMs(readMs);
  }

  static long computeReadPauseMs(long readMs) {
    return Math.min(Tuning.CLAIM_FORWARD_DELAY_MS, READ_PAUSE_FACTOR * readMs);
  }

  /** Compares all parts with the tallies, before a boundary block resets those. */
  void compareWithFinalTallies() {
    budgetsBySigner.values().forEach(this::compareWithTallies);
  }

  /** Returns the parts that need a comparison with the stored blocks. */
  @CanIgnoreReturnValue
  private List<Part> compareWithTallies(SignerBudgets budgets) {
    return budgets.streamItems().toList().stream()
        .flatMap(held -> held.parts.stream())
        .filter(part -> !part.isCompared && !compareWithState(part))
        .toList();
  }

  /**
   * Returns one position at which the part contradicts the tally, or all of them if there is none.
   */
  private BitSet selectPositions(Part part) {
    BitSet positions = part.getChoices().listPositions();
    Batch batch = findBatch(part.openingHash).orElse(null);
    int position =
        batch == null
            ? -1
            : part.toVector().findConflict(batch.getRecordedChoices(part.getSignerIndex()));
    if (position >= 0) {
      positions.clear();
      positions.set(position);
    }
    return positions;
  }

  private boolean isKnownBatch(Digest openingHash) {
    return closedTimesMs.containsKey(openingHash)
        || context.replica.getFinalizedState().findBatch(openingHash).isPresent();
  }

  void logBallots() {
    for (HeldBallots held : listHeld()) {
      if (!held.isLogged) {
        held.isLogged = true;
        log.addRecord(toRecord(held));
      }
    }
  }

  Stream<ClaimRecord> streamOldRecords() {
    return listHeld().stream().filter(held -> held.isOld).map(this::toRecord);
  }

  private ClaimRecord toRecord(HeldBallots held) {
    return new ClaimRecord.Ballots(context.getEpochNumber(), held.ballots);
  }

  /** Returns false if the comparison needs the batch's records, which are costlier to read. */
  private boolean compareWithState(Part part) {
    Digest openingHash = part.openingHash;
    Batch batch = findBatch(openingHash).orElse(null);
    if (batch != null) {
      ChoiceVector recorded = batch.getRecordedChoices(part.getSignerIndex());
      part.isCompared = !recorded.conflictsWith(part.toVector());
      if (part.getChoices().isPartOf(recorded)) {
        releasePart(part);
      }
    }
    return part.isCompared;
  }

  /** Returns the ballots to forward now. Signers take turns, each with its countable ones first. */
  List<BallotSet> takeDueBallots(int maxByteCount) {
    long nowMs = context.getNowMs();
    // A closed epoch records nothing more, so there is no reason to wait.
    long dueMs = context.isOpen() ? nowMs : nowMs + Tuning.CLAIM_FORWARD_DELAY_MS;
    List<List<HeldBallots>> queues = new ArrayList<>();
    for (SignerBudgets budgets : budgetsBySigner.values()) {
      List<HeldBallots> due =
          budgets.streamItems().filter(held -> held.forwardDueMs <= dueMs).toList();
      if (!due.isEmpty()) {
        queues.add(due);
      }
    }
    queues.sort(Comparator.comparingLong(queue -> queue.getFirst().forwardDueMs));
    List<BallotSet> taken = new ArrayList<>();
    int byteCount = 0;
    for (HeldBallots held : RoundRobin.interleave(queues)) {
      if (byteCount >= maxByteCount) {
        break;
      }
      if (releaseIfForged(held)) {
        continue;
      }
      byteCount += held.byteCount;
      held.forwardDueMs = held.isOld ? Long.MAX_VALUE : dueMs + Tuning.CLAIM_FORWARD_INTERVAL_MS;
      held.isForwarded = true;
      taken.add(held.ballots);
    }
    return taken;
  }

  /** Returns the verified ballots of one node that this node holds, the countable ones first. */
  Stream<BallotSet> streamVerifiedBallots(int signerIndex) {
    return Stream.ofNullable(budgetsBySigner.get(signerIndex))
        .flatMap(SignerBudgets::streamItems)
        .filter(held -> held.verify(context))
        .map(held -> held.ballots);
  }

  /** Follows a block of a later epoch with ballots on the batch. */
  void onBatchChanged(Digest openingHash, long height) {
    ListMultimap<Integer, Part> parts = partsByBatch.get(openingHash);
    if (parts != null) {
      parts.values().forEach(part -> part.searchProgress.onChanged(height));
    }
  }

  /** Follows a block with a late record of the signer. */
  void onSignerChanged(int signerIndex, long height) {
    Stream.ofNullable(budgetsBySigner.get(signerIndex))
        .flatMap(SignerBudgets::streamItems)
        .flatMap(held -> held.parts.stream())
        .forEach(part -> part.searchProgress.onChanged(height));
  }

  Stream<Search> streamDueSearches(long headHeight) {
    return listHeld().stream()
        .flatMap(held -> held.parts.stream())
        .filter(part -> part.searchProgress.isDue(headHeight))
        .map(
            part ->
                new Search(
                    context.getNodeId(part.getSignerIndex()),
                    part.searchProgress,
                    () -> findVerifiedChoices(part),
                    () -> {}));
  }

  /** Returns the sets that contradict a late record on a proposal without an outcome. */
  List<BallotSet> listIncompleteSets() {
    return listHeld().stream()
        .filter(held -> held.parts.stream().anyMatch(part -> part.searchProgress.isIncomplete()))
        .map(held -> held.ballots)
        .toList();
  }

  private Optional<UnrecordedChoices> findVerifiedChoices(Part part) {
    return findVerifiedClaim(part)
        .map(
            claim ->
                new UnrecordedChoices.OfBallots(
                    context.getEpochNumber(),
                    part.getSignerIndex(),
                    (SignedClaim.OfBallots) claim));
  }

  private List<HeldBallots> listHeld() {
    return budgetsBySigner.values().stream().flatMap(SignerBudgets::streamItems).toList();
  }

  private List<Part> listParts(Digest openingHash, int signerIndex) {
    ListMultimap<Integer, Part> parts = partsByBatch.get(openingHash);
    return parts == null || !parts.containsKey(signerIndex)
        ? List.of()
        : List.copyOf(parts.get(signerIndex));
  }

  /**
   * A later epoch has other tallies. A batch whose tally is on disk is treated like a closed one,
   * whose records a worker reads at a limited rate, so that no message makes this thread read
   * tallies.
   */
  private Optional<Batch> findBatch(Digest openingHash) {
    LedgerState state = context.replica.getFinalizedState();
    return state.epoch().number() == context.getEpochNumber()
        ? state.findBatch(openingHash).filter(Batch::isTallyLoaded)
        : Optional.empty();
  }

  private void release(HeldBallots held) {
    held.parts.forEach(this::releasePart);
  }

  private void releasePart(Part part) {
    HeldBallots held = part.getOwner();
    int signerIndex = held.ballots.signerIndex();
    ListMultimap<Integer, Part> parts = partsByBatch.get(part.openingHash);
    part.isCompared = true;
    part.searchProgress.cancelSearches();
    if (parts == null || !parts.remove(signerIndex, part)) {
      return;
    }
    if (parts.isEmpty()) {
      partsByBatch.remove(part.openingHash);
    }
    SignerBudgets budgets = budgetsBySigner.get(signerIndex);
    if (--held.unrecordedPartCount == 0 && budgets != null) {
      budgets.streamBudgets().forEach(budget -> budget.remove(held));
    }
  }
}
