package coop.cirrane.consensus.evidence;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.VoteArchive;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The consensus votes and certificates of the last windows of the chain. Recent windows are in
 * memory and in the {@link SignatureLog}. Each other one is a row of the {@link VoteArchive}, which
 * a late vote loads again. See journal/vote-table.md.
 */
final class VoteTable implements EpochVerifier.Listener {
  /** The windows that keep their rows: 90 minutes at the peak. */
  private static final int MAX_WINDOW_COUNT = 2_048;

  private static final int MAX_EPOCH_COUNT = 64;
  private static final int FLOOR_INTERVAL_WINDOW_COUNT = 64;

  /** Expired windows stay in memory up to the first limit, and no past window above the second. */
  private static final long CACHE_BYTES = 256 << 10;

  private static final long MAX_BYTES = 64 << 20;

  /** A signer's votes in windows that the chain has not nearly reached, and may never reach. */
  private static final int MAX_EARLY_VOTE_COUNT = 16;

  private record EarlyVote(VoteWindow window, int signerIndex, Statement statement) {}

  private final ReplicaContext replica;
  private final VoteArchive archive;
  private final RetentionClock clock;
  private final SignatureLog log;
  private final Consumer<Evidence> onEvidence;
  private final Supplier<CurrentEpoch> getCurrent;
  private final NavigableMap<EpochView, VoteWindow> windows = new TreeMap<>();
  private final Map<Long, EpochVerifier> verifiersByEpoch = new HashMap<>();
  private final Map<String, Deque<EarlyVote>> earlyVotesBySigner = new HashMap<>();
  private EpochView floor = EpochView.FIRST;
  private EpochView nextFloorUpdate = EpochView.FIRST;
  private long byteCount;
  private long nextEvictionByteCount = MAX_BYTES;

  /** Grows with each signature check. */
  long checkCount;

  VoteTable(
      ReplicaContext replica,
      RetentionClock clock,
      SignatureLog log,
      Consumer<Evidence> onEvidence,
      Supplier<CurrentEpoch> getCurrent) {
    this.replica = replica;
    this.clock = clock;
    this.log = log;
    this.onEvidence = onEvidence;
    this.getCurrent = getCurrent;
    archive = replica.ledger().getVoteArchive();
  }

  /**
   * An ignored node's earlier votes still count against it. An invalid vote of a closed epoch can
   * be from any key that its signer's ID has had since.
   */
  @Override
  public void onVerified(long epochNumber, int signerIndex, boolean isValid) {
    checkCount++;
    if (!isValid && epochNumber == getCurrent.get().getNumber()) {
      getCurrent.get().context().ignoreNode(signerIndex, "invalid signature on a held vote");
    }
  }

  @Override
  public void onEvidence(Evidence evidence) {
    onEvidence.accept(evidence);
  }

  Collection<VoteWindow> getWindows() {
    return windows.values();
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isBelowFloor(EpochView view) {
    return view.isBefore(floor);
  }

  @Nullable VoteWindow findWindow(EpochView view) {
    return windows.get(view.toWindowStart());
  }

  /** Requires an epoch that has started. Can read the window's row. */
  VoteWindow getWindow(EpochView view) {
    VoteWindow window = findWindow(view);
    if (window != null) {
      return window;
    }
    EpochVerifier verifier =
        verifiersByEpoch.computeIfAbsent(
            view.epoch(),
            number ->
                new EpochVerifier(
                    replica.ledger().findEpoch(number).orElseThrow(), replica.scheme(), this));
    window = new VoteWindow(verifier, view.toWindowStart());
    window.logGeneration = log.getGeneration();
    if (!isEarly(window)) {
      loadWindow(window);
    }
    window.lastUsedMs =
        clock.getTimeMs() - (window.wasReduced ? RetentionClock.RETENTION_MS + 1 : 0);
    byteCount += window.estimateByteCount();
    windows.put(window.start, window);
    return window;
  }

  private void loadWindow(VoteWindow window) {
    Optional<byte[]> row = archive.findWindow(window.start);
    for (LogEntry entry : row.map(LogEntry::decodeAll).orElse(List.of())) {
      applyEntry(window, (LogEntry.WindowEntry) entry, window::addVote);
    }
    archive
        .findNullification(window.start)
        .ifPresent(nullification -> window.addCertificate(OfVote.fromCertificate(nullification)));
    window.wasReduced = row.isPresent() || isBelowFloor(window.start);
    window.isChanged = false;
  }

  private static void applyEntry(
      VoteWindow window, LogEntry.WindowEntry entry, BiConsumer<Integer, OfVote> addVote) {
    switch (entry) {
      case LogEntry.DirectVote(
              long _,
              int signerIndex,
              Statement statement,
              BlsSignature signature) ->
          addVote.accept(
              signerIndex, window.verifier.createVote(signerIndex, statement, signature));
      case LogEntry.VerifiedVote(long _, OfVote vote) -> {
        if (vote.attestation().streamSigners().count() == 1) {
          addVote.accept(EpochVerifier.getSignerIndex(vote), vote);
        } else {
          window.addCertificate(vote);
        }
      }
      case LogEntry.ExtraCertificate(long _, String senderId, OfVote certificate) ->
          window.addExtraCertificate(senderId, certificate);
      case LogEntry.Commit commit -> window.addCommit(commit);
    }
  }

  /**
   * Takes back an entry of an earlier process. Requires an epoch that has started. The votes that a
   * row omits look late, and would delay those that are.
   */
  void restoreEntry(LogEntry.WindowEntry entry) {
    VoteWindow window = getWindow(entry.getEpochView());
    applyEntry(
        window,
        entry,
        (signerIndex, vote) -> {
          boolean wasOmitted =
              window.wasReduced && window.isOmittedFromRow(signerIndex, vote.statement());
          holdVote(window, signerIndex, vote, !wasOmitted);
        });
    evictIfFull();
  }

  /** Adds a vote that its signer has sent, or a verified one. Returns whether it is new. */
  @CanIgnoreReturnValue
  boolean addVote(VoteWindow window, int signerIndex, OfVote vote, boolean isForwardable) {
    if (!holdVote(window, signerIndex, vote, isForwardable)) {
      return false;
    }
    log.addEntry(window.createEntry(signerIndex, vote), window.isUnexpected(vote.statement()));
    evictIfFull();
    return true;
  }

  @CanIgnoreReturnValue
  private boolean holdVote(VoteWindow window, int signerIndex, OfVote vote, boolean isForwardable) {
    Statement statement = vote.statement();
    if (!window.addVote(signerIndex, vote)) {
      return false;
    }
    byteCount += VoteWindow.VOTE_BYTES;
    if (isForwardable) {
      boolean isLate =
          (!isActive(window)
                  || window.getNumber() < getCurrent.get().getWindow()
                  || statement.view() <= window.lastFinalView)
              && clock.getTimeMs() - window.lastUsedMs >= RetentionClock.FORWARD_INTERVAL_MS;
      window.unconfirmedVotes.add(new HeldVote(signerIndex, statement, clock.getTimeMs(), isLate));
    }
    if (isEarly(window)) {
      Deque<EarlyVote> votes =
          earlyVotesBySigner.computeIfAbsent(
              window.verifier.getNodeId(signerIndex), _ -> new ArrayDeque<>());
      votes.add(new EarlyVote(window, signerIndex, statement));
      if (votes.size() > MAX_EARLY_VOTE_COUNT) {
        removeIfEarly(votes.removeFirst());
      }
    }
    return true;
  }

  /** Requires a window that is not early, and a certificate that fits its snapshot. */
  void addExtraCertificate(VoteWindow window, String senderId, OfVote certificate) {
    if (window.addExtraCertificate(senderId, certificate)) {
      byteCount += VoteWindow.CERTIFICATE_BYTES;
      log.addEntry(
          new LogEntry.ExtraCertificate(window.start.epoch(), senderId, certificate), false);
      evictIfFull();
    }
  }

  private void removeIfEarly(EarlyVote vote) {
    if (isEarly(vote.window)) {
      vote.window.removeVote(vote.signerIndex, vote.statement);
      removeIfUnused(vote.window);
    }
  }

  /** A sender can name any number of windows that the chain has not reached. */
  void removeIfUnused(VoteWindow window) {
    if (window.isEmpty() && isEarly(window)) {
      windows.remove(window.start, window);
    }
  }

  /** Adds a verified certificate or a commit of the current epoch. */
  void addChainEntry(LogEntry.WindowEntry entry) {
    VoteWindow window = getWindow(entry.getEpochView());
    window.lastUsedMs = clock.getTimeMs();
    log.addEntry(entry, false);
    if (entry instanceof LogEntry.VerifiedVote certificate) {
      window.addCertificate(certificate.vote());
    } else {
      window.addCommit((LogEntry.Commit) entry);
    }
  }

  /** Returns whether the chain has not reached the window before this one. */
  boolean isEarly(VoteWindow window) {
    CurrentEpoch current = getCurrent.get();
    EpochVerifier verifier = window.verifier;
    if (window.start.epoch() == current.getNumber()) {
      return window.getNumber() > current.getWindow() + 1;
    }
    if (verifier.closingWindow < 0) {
      verifier.closingWindow = readClosingWindow(window.start.epoch());
    }
    return window.getNumber() > verifier.closingWindow + 1;
  }

  private long readClosingWindow(long epochNumber) {
    return Views.getWindow(
        replica.ledger().findClosingHead(epochNumber).orElseThrow().header().view());
  }

  /** Returns whether the window is the previous one, the current one or a later one. */
  boolean isActive(VoteWindow window) {
    return getCurrent.get().isActive(window.start);
  }

  /**
   * Returns a signer's highest vote of each kind among the current epoch's windows in memory, for
   * that signer alone. One that it has sent itself stays unverified: after a restart of all nodes,
   * each would spend seconds on those pairings.
   */
  List<OfVote> listHighestVotes(int signerIndex) {
    Map<VoteKind, OfVote> highest = new EnumMap<>(VoteKind.class);
    for (VoteWindow window :
        windows.tailMap(new EpochView(getCurrent.get().getNumber(), 0)).values()) {
      window
          .streamVotes(signerIndex)
          .forEach(
              vote ->
                  highest.merge(
                      vote.statement().kind(),
                      vote,
                      BinaryOperator.maxBy(
                          Comparator.comparingLong(each -> each.statement().view()))));
    }
    return highest.values().stream()
        .flatMap(
            vote ->
                getWindow(new EpochView(getCurrent.get().getNumber(), vote.statement().view()))
                    .verifier
                    .compressVote(vote)
                    .stream())
        .toList();
  }

  private void evictIfFull() {
    if (byteCount > nextEvictionByteCount) {
      evictWindows(MAX_BYTES - MAX_BYTES / 8, _ -> true);
      // The active windows alone can exceed the limit.
      nextEvictionByteCount = Math.max(MAX_BYTES, byteCount + MAX_BYTES / 8);
    }
  }

  /** {@code isFinished} tells whether a window has no vote left to forward. */
  void runMaintenance(Predicate<VoteWindow> isFinished) {
    updateFloor();
    nextEvictionByteCount = MAX_BYTES;
    if (!log.isRotating()) {
      evictWindows(
          CACHE_BYTES, window -> clock.hasExpired(window.lastUsedMs) && isFinished.test(window));
    }
    Set<Long> epochNumbers = new HashSet<>(Set.of(getCurrent.get().getNumber()));
    windows.keySet().forEach(start -> epochNumbers.add(start.epoch()));
    verifiersByEpoch.keySet().retainAll(epochNumbers);
  }

  /** Moves past windows to their rows, oldest first, until the rest fit {@code maxByteCount}. */
  private void evictWindows(long maxByteCount, Predicate<VoteWindow> isEvictable) {
    byteCount = windows.values().stream().mapToLong(VoteWindow::estimateByteCount).sum();
    for (VoteWindow window : List.copyOf(windows.values())) {
      boolean isBelowFloor = isBelowFloor(window.start);
      if ((byteCount > maxByteCount || isBelowFloor)
          && !isActive(window)
          && isEvictable.test(window)) {
        if (window.isChanged && !isBelowFloor && !isEarly(window)) {
          archive.putWindow(window.start, LogEntry.encodeAll(window.listEntries(true)));
        }
        byteCount -= window.estimateByteCount();
        windows.remove(window.start);
      }
    }
  }

  /** Counts the windows back through the closed epochs, and deletes the rows of earlier ones. */
  void updateFloor() {
    long epochNumber = getCurrent.get().getNumber();
    long window = getCurrent.get().getWindow();
    if (new EpochView(epochNumber, Views.getFirstView(window)).isBefore(nextFloorUpdate)) {
      return;
    }
    nextFloorUpdate =
        new EpochView(epochNumber, Views.getFirstView(window + FLOOR_INTERVAL_WINDOW_COUNT));
    long firstEpochNumber = Math.max(0, epochNumber - MAX_EPOCH_COUNT);
    for (window -= MAX_WINDOW_COUNT; window < 0 && epochNumber > firstEpochNumber; ) {
      window += readClosingWindow(--epochNumber) + 1;
    }
    EpochView nextFloor = new EpochView(epochNumber, Views.getFirstView(Math.max(0, window)));
    if (floor.isBefore(nextFloor)) {
      floor = nextFloor;
      archive.deleteWindowsBefore(floor);
    }
  }

  /** Returns the windows whose entries the log drops with the generation that it has started. */
  Stream<LogEntry> takeCarriedEntries() {
    List<LogEntry> entries = new ArrayList<>();
    for (VoteWindow window : windows.values()) {
      if (window.isChanged && window.logGeneration < log.getGeneration() - 1) {
        window.logGeneration = log.getGeneration();
        entries.addAll(window.listEntries(false));
      }
    }
    return entries.stream();
  }
}
