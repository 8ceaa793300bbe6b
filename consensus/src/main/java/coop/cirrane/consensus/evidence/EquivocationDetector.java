package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.evidence.ClaimAccounts.Account;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Holds the votes and certificates that this node has seen, and turns conflicting pairs into
 * evidence. A vote from its signer has an uncompressed signature, and is checked only when it
 * conflicts or is passed on. Every other form that is held has been verified.
 *
 * <p>A window is old once it has ended and has been unused for the retention period. The newest old
 * windows stay whole. Earlier ones keep each signer's newest votes that the chain contradicts.
 */
public final class EquivocationDetector {
  /** Two statements of one kind and view prove an offense, so a third adds nothing. */
  private static final int MAX_RIVAL_COUNT = 2;

  /** The claims of whole old windows. Each generation of the log repeats them. */
  private static final int MAX_OLD_CLAIM_COUNT = 512;

  /** The votes of reduced windows, divided equally among the signers. */
  private static final int MAX_OLD_VOTE_COUNT = 4_096;

  private static final int MAX_OLD_VOTE_COUNT_IF_CLOSED = 1_024;

  /** The heap use of an empty window, and of an unconfirmed vote without its signature. */
  private static final int WINDOW_BYTES = 768;

  private static final int UNCONFIRMED_VOTE_BYTES = 192;

  /** The charge for a vote that is alone in its window. */
  private static final int MAX_VOTE_BYTES = 1_280;

  /** Names a held vote, with the time at which it was last passed on. */
  static final class HeldVote {
    final int signerIndex;
    final Statement statement;
    final long retentionStartMs;
    long forwardedMs = ReplicaContext.NEVER_MS;

    /** The time of the {@link RetentionClock} at the last forward. */
    private long forwardedClockMs = -1;

    private long backoffMs;

    /** The forwarding of a rival can have ended, so it is forwarded even if the chain agrees. */
    boolean isLate;

    boolean isForwardable = true;

    HeldVote(int signerIndex, Statement statement, long retentionStartMs) {
      this.retentionStartMs = retentionStartMs;
      this.signerIndex = signerIndex;
      this.statement = statement;
    }

    /**
     * A stopped {@code clock} never ends the forwarding, as on a node that has timed out alone in
     * an idle cluster. The interval then doubles with each forward, until the clock runs again.
     */
    boolean isForwardDue(long nowMs, RetentionClock clock) {
      return nowMs - forwardedMs
          >= (clock.getTimeMs() == forwardedClockMs ? backoffMs : Tuning.CLAIM_FORWARD_INTERVAL_MS);
    }

    void markForwarded(long nowMs, RetentionClock clock) {
      backoffMs =
          clock.getTimeMs() == forwardedClockMs ? 2 * backoffMs : Tuning.CLAIM_FORWARD_INTERVAL_MS;
      forwardedMs = nowMs;
      forwardedClockMs = clock.getTimeMs();
    }
  }

  /** Statements conflict only within a window. */
  private static final class WindowClaims {
    Map<Integer, SignerVotes> votesBySigner = new LinkedHashMap<>();

    /** The statements of the held votes, each mapped to the instance that its votes share. */
    Map<Statement, Statement> votedStatements = new HashMap<>();

    /** The held votes that are not known to name a committed block. */
    List<HeldVote> unconfirmedVotes = new ArrayList<>();

    final Map<Statement, OfVote> certificates = new LinkedHashMap<>();
    final Map<Long, Set<Digest>> proposalsByView = new HashMap<>();
    final Map<Long, Digest> committedHashesByView = new HashMap<>();

    /** The signers whose votes the total limit has released. New ones would fill the log. */
    final BitSet releasedSigners = new BitSet();

    /** The highest view with a finalization or a committed block. */
    long lastFinalView = Views.BASE_VIEW;

    final long firstUsedMs;
    long lastUsedMs;
    boolean isOld;

    WindowClaims(long firstUsedMs) {
      this.firstUsedMs = firstUsedMs;
    }

    /** Returns false if the window has been reduced, or was created by a vote that came late. */
    boolean knowsChain() {
      return !certificates.isEmpty() || !committedHashesByView.isEmpty();
    }

    int countClaims() {
      return certificates.size()
          + committedHashesByView.size()
          + votesBySigner.values().stream().mapToInt(SignerVotes::countVotes).sum();
    }
  }

  /** Releases all votes of a signer in a window, from the oldest window on. */
  private final class VoteStore implements ClaimLimit.Store {
    @Override
    public void countBytes(IntFunction<Account> getAccount) {
      for (WindowClaims window : windows.values()) {
        countBytesBySigner(window)
            .forEach((signer, byteCount) -> getAccount.apply(signer).byteCount += byteCount);
      }
    }

    private static Map<Integer, Integer> countBytesBySigner(WindowClaims window) {
      Map<Integer, Integer> byteCounts = new HashMap<>();
      window.votesBySigner.forEach(
          (signerIndex, votes) ->
              byteCounts.put(
                  signerIndex, votes.getByteCount() + WINDOW_BYTES / window.votesBySigner.size()));
      window.unconfirmedVotes.forEach(
          held -> byteCounts.merge(held.signerIndex, UNCONFIRMED_VOTE_BYTES, Integer::sum));
      return byteCounts;
    }

    @Override
    public void releaseExcess(IntFunction<Account> getAccount) {
      for (WindowClaims window : windows.values()) {
        Map<Integer, Integer> byteCounts = countBytesBySigner(window);
        byteCounts.forEach(
            (signerIndex, byteCount) -> {
              if (getAccount.apply(signerIndex).tryRelease(byteCount)) {
                window.votesBySigner.remove(signerIndex);
                window.releasedSigners.set(signerIndex);
              }
            });
        if (window.votesBySigner.size() < byteCounts.size()) {
          rebuildIndexes(window);
        }
      }
      windows
          .headMap(firstActiveWindow)
          .values()
          .removeIf(window -> window.votesBySigner.isEmpty() && !window.knowsChain());
    }

    /** Creates new collections, since a removal frees no capacity. */
    private static void rebuildIndexes(WindowClaims window) {
      window.unconfirmedVotes.removeIf(held -> window.releasedSigners.get(held.signerIndex));
      window.unconfirmedVotes = new ArrayList<>(window.unconfirmedVotes);
      window.votesBySigner = new LinkedHashMap<>(window.votesBySigner);
      window.votedStatements = new HashMap<>();
      window.votesBySigner.values().stream()
          .flatMap(SignerVotes::streamStatements)
          .forEach(statement -> window.votedStatements.put(statement, statement));
    }
  }

  private final EpochContext context;
  private final RetentionClock clock;
  private final OffenseReporter reporter;
  private final ClaimLog log;
  private final ClaimLimit limit;
  private final NavigableMap<Long, WindowClaims> windows = new TreeMap<>();

  private long boundaryView = Views.MAX_VIEW;
  private long firstActiveWindow;

  EquivocationDetector(
      EpochContext context,
      RetentionClock clock,
      OffenseReporter reporter,
      ClaimLog log,
      ClaimLimit limit) {
    this.context = context;
    this.clock = clock;
    this.reporter = reporter;
    this.log = log;
    this.limit = limit;
  }

  ClaimLimit.Store asStore() {
    return new VoteStore();
  }

  /** Holds a vote that its signer sent, or a verified one. Returns whether it is new. */
  public boolean addVote(int signerIndex, OfVote vote) {
    boolean isNew = holdVote(signerIndex, vote);
    if (isNew) {
      log.addRecord(toRecord(signerIndex, vote));
    }
    return isNew;
  }

  private ClaimRecord toRecord(int signerIndex, OfVote vote) {
    long epochNumber = context.getEpochNumber();
    return findUnverifiedSignature(vote)
        .<ClaimRecord>map(
            signature ->
                new ClaimRecord.UnverifiedVote(
                    epochNumber, signerIndex, vote.statement(), signature))
        .orElseGet(() -> new ClaimRecord.VerifiedVote(epochNumber, vote));
  }

  /** Returns the records of the windows that began before the retention period. */
  Stream<ClaimRecord> streamOldRecords() {
    return windows.values().stream()
        .filter(window -> clock.hasExpired(window.firstUsedMs))
        .mapMulti(this::emitRecords);
  }

  private void emitRecords(WindowClaims window, Consumer<ClaimRecord> sink) {
    long epochNumber = context.getEpochNumber();
    window.committedHashesByView.forEach(
        (view, hash) ->
            sink.accept(new ClaimRecord.Commit(epochNumber, view, hash, view == boundaryView)));
    for (OfVote certificate : window.certificates.values()) {
      sink.accept(new ClaimRecord.VerifiedVote(epochNumber, certificate));
    }
    window.votesBySigner.forEach(
        (signerIndex, held) ->
            held.streamVotes().map(vote -> toRecord(signerIndex, vote)).forEach(sink));
  }

  /** Like {@link #addVote}, for a vote that is in the log already. */
  @CanIgnoreReturnValue
  boolean holdVote(int signerIndex, OfVote vote) {
    Statement statement = vote.statement();
    limit.reserveBytes(MAX_VOTE_BYTES);
    // A vote does not extend the retention, or a faulty node could keep every window in memory.
    WindowClaims window = windows.get(statement.window());
    if (window == null) {
      window = getWindow(statement.window());
    }
    if (window.releasedSigners.get(signerIndex)) {
      listConflictingClaims(signerIndex, statement).forEach(other -> reportConflict(other, vote));
      return false;
    }
    SignerVotes held =
        window.votesBySigner.computeIfAbsent(
            signerIndex, _ -> new SignerVotes(context, signerIndex));
    // An invalid copy must not keep the valid one out.
    if (held.findVote(statement)
        .filter(earlier -> earlier.equals(vote) || verifyHeldVote(earlier).isPresent())
        .isPresent()) {
      return false;
    }
    List<OfVote> conflicting = listConflictingClaims(signerIndex, statement);
    boolean isKept = held.countRivals(statement) < MAX_RIVAL_COUNT;
    if (isKept) {
      held.putVote(
          window.votedStatements.computeIfAbsent(statement, _ -> statement), vote.attestation());
      HeldVote added = new HeldVote(signerIndex, statement, clock.getTimeMs());
      added.isLate = isLate(statement, window);
      window.unconfirmedVotes.add(added);
    }
    if (isKept && statement.kind() == VoteKind.PROPOSE) {
      window
          .proposalsByView
          .computeIfAbsent(statement.view(), _ -> new HashSet<>())
          .add(statement.blockHash());
    }
    conflicting.forEach(other -> reportConflict(other, vote));
    return isKept;
  }

  /** A dissenting vote is forwarded until its window has been unused for the retention period. */
  private boolean isLate(Statement statement, WindowClaims window) {
    return (!context.isOpen()
            || statement.window() <= firstActiveWindow
            || statement.view() <= window.lastFinalView)
        && clock.getTimeMs() - window.lastUsedMs >= Tuning.CLAIM_FORWARD_INTERVAL_MS;
  }

  boolean isRecent(long windowNumber) {
    WindowClaims window = windows.get(windowNumber);
    return window != null && !window.isOld && window.knowsChain();
  }

  /** Returns whether this node lacks a verified vote of the signer for {@code statement}. */
  boolean isNew(int signerIndex, Statement statement) {
    return findVote(signerIndex, statement)
        .filter(vote -> findUnverifiedSignature(vote).isEmpty())
        .isEmpty();
  }

  private Optional<SignerVotes> findSignerVotes(int signerIndex, long window) {
    return Optional.ofNullable(windows.get(window))
        .map(found -> found.votesBySigner.get(signerIndex));
  }

  private Optional<OfVote> findVote(int signerIndex, Statement statement) {
    return findSignerVotes(signerIndex, statement.window())
        .flatMap(held -> held.findVote(statement));
  }

  /** Returns the held vote in its encodable form, if its signature is valid. */
  Optional<OfVote> findVerifiedVote(int signerIndex, Statement statement) {
    return findVote(signerIndex, statement).flatMap(this::verifyHeldVote);
  }

  /** Returns whether {@code vote}, if it is valid, proves an offense that is not proved yet. */
  boolean provesNewOffense(int signerIndex, OfVote vote) {
    return listConflictingClaims(signerIndex, vote.statement()).stream()
        .anyMatch(other -> reporter.isNewOffense(other, vote));
  }

  /** A collector runs this for each of some 20,000 votes a second. */
  private List<OfVote> listConflictingClaims(int signerIndex, Statement statement) {
    List<OfVote> claims = new ArrayList<>();
    WindowClaims window = windows.get(statement.window());
    if (window != null) {
      SignerVotes held = window.votesBySigner.get(signerIndex);
      if (held != null) {
        held.addConflictingVotes(statement, claims);
      }
      for (OfVote certificate : window.certificates.values()) {
        if (certificate.statement().conflictsWith(statement)
            && certificate.attestation().hasSigner(signerIndex)) {
          claims.add(certificate);
        }
      }
    }
    return claims;
  }

  /** Requires a verified certificate. */
  public void addCertificate(Certificate certificate) {
    OfVote claim = OfVote.fromCertificate(certificate);
    log.addRecord(new ClaimRecord.VerifiedVote(context.getEpochNumber(), claim));
    holdCertificate(claim);
  }

  void holdCertificate(OfVote claim) {
    Statement statement = claim.statement();
    WindowClaims window = getWindow(statement.window());
    window.certificates.values().stream()
        .filter(other -> other.statement().conflictsWith(statement))
        .forEach(other -> reportConflict(other, claim));
    if (window.votedStatements.keySet().stream().anyMatch(statement::conflictsWith)) {
      List<OfVote> votes = new ArrayList<>();
      window.votesBySigner.values().forEach(held -> held.addConflictingVotes(statement, votes));
      votes.forEach(vote -> reportConflict(vote, claim));
    }
    window.certificates.put(statement, claim);
    if (statement.kind() == VoteKind.FINALIZE) {
      window.lastFinalView = Math.max(window.lastFinalView, statement.view());
    }
  }

  void onCommitted(ClaimRecord.Commit commit) {
    if (commit.closesEpoch()) {
      boundaryView = commit.view();
    }
    WindowClaims window = getWindow(Views.getWindow(commit.view()));
    window.committedHashesByView.put(commit.view(), commit.blockHash());
    window.lastFinalView = Math.max(window.lastFinalView, commit.view());
  }

  /** Verifies two conflicting votes and reports them, if they name an offender that is new. */
  private void reportConflict(OfVote first, OfVote second) {
    if (reporter.isNewOffense(first, second)) {
      verifyHeldVote(first)
          .ifPresent(
              verifiedFirst ->
                  verifyHeldVote(second)
                      .ifPresent(
                          verifiedSecond -> reporter.reportOffense(verifiedFirst, verifiedSecond)));
    }
  }

  /**
   * Returns the vote in its encodable form if its signature is valid. The held copy is replaced or
   * dropped, so that none is verified twice. An ignored node's earlier votes still count against
   * it.
   */
  Optional<OfVote> verifyHeldVote(OfVote vote) {
    BlsSignature signature = findUnverifiedSignature(vote).orElse(null);
    if (signature == null) {
      return Optional.of(vote);
    }
    int signerIndex = vote.attestation().streamSigners().findFirst().orElseThrow();
    Statement statement = vote.statement();
    SignatureScheme scheme = context.replica.scheme();
    Optional<OfVote> verified =
        scheme
            .aggregate(List.of(signature))
            .map(
                compressed -> new OfVote(statement, context.toAttestation(signerIndex, compressed)))
            .filter(compressed -> compressed.verify(scheme, context.epoch));
    findSignerVotes(signerIndex, statement.window())
        .filter(held -> held.findVote(statement).equals(Optional.of(vote)))
        .ifPresent(
            held ->
                verified.ifPresentOrElse(
                    valid -> held.putVote(statement, valid.attestation()),
                    () -> removeVote(held, signerIndex, statement)));
    if (verified.isEmpty()) {
      context.ignoreNode(signerIndex, "invalid signature on a held vote");
    }
    return verified;
  }

  /** Leaves no trace, since an ignored node can send any number of invalid votes. */
  private void removeVote(SignerVotes held, int signerIndex, Statement statement) {
    held.removeVote(statement);
    WindowClaims window = requireNonNull(windows.get(statement.window()));
    window.unconfirmedVotes.removeIf(
        vote -> vote.signerIndex == signerIndex && vote.statement.equals(statement));
    if (window.votesBySigner.values().stream()
        .allMatch(votes -> votes.findVote(statement).isEmpty())) {
      window.votedStatements.remove(statement);
    }
  }

  private static Optional<BlsSignature> findUnverifiedSignature(OfVote vote) {
    return vote.attestation() instanceof Attestation.Aggregate aggregate
            && !aggregate.signature().isCompressed()
        ? Optional.of(aggregate.signature())
        : Optional.empty();
  }

  /** Returns whether the statement names a block that its leader has proposed. */
  boolean isAboutProposedBlock(Statement statement) {
    WindowClaims window = windows.get(statement.window());
    return window != null
        && window
            .proposalsByView
            .getOrDefault(statement.view(), Set.of())
            .contains(statement.blockHash());
  }

  /** Returns the recent votes that the chain contradicts, or whose view does not end. */
  List<HeldVote> listDissentingVotes(CertificateStore certificates) {
    long committedView = certificates.getCommittedView();
    long notarizedView = certificates.getNotarizedView();
    List<HeldVote> dissentingVotes = new ArrayList<>();
    for (WindowClaims window : windows.values()) {
      window.unconfirmedVotes.removeIf(
          held ->
              !held.isLate
                  && held.statement
                      .blockHash()
                      .equals(window.committedHashesByView.get(held.statement.view())));
      for (HeldVote held : window.unconfirmedVotes) {
        long view = held.statement.view();
        // An idle cluster commits nothing above the views that it skipped last.
        boolean isSettled =
            !context.isOpen()
                || view <= committedView
                || (view > notarizedView && view < certificates.getCurrentView());
        // An idle cluster stays in its view. The rival of a nullify vote is forwarded in its place.
        boolean isOverdue =
            view >= certificates.getCurrentView()
                && held.statement.kind() != VoteKind.NULLIFY
                && clock.getTimeMs() - held.retentionStartMs >= Tuning.CLAIM_FORWARD_DELAY_MS
                && !clock.hasExpired(held.retentionStartMs);
        if ((isSettled || isOverdue)
            && needsForwarding(held, window)
            && isDissenting(held, window)) {
          dissentingVotes.add(held);
        }
      }
    }
    return dissentingVotes;
  }

  /** The last two windows of an idle cluster never become old. */
  private boolean needsForwarding(HeldVote held, WindowClaims window) {
    boolean isFinished =
        held.forwardedMs != ReplicaContext.NEVER_MS
            && clock.hasExpired(Math.max(window.lastUsedMs, held.retentionStartMs));
    return held.isForwardable && !isFinished && !isOld(held, window);
  }

  /** Requires that {@link #addVote} has just added a vote for {@code statement}. */
  void cancelForwarding(Statement statement) {
    requireNonNull(windows.get(statement.window())).unconfirmedVotes.getLast().isForwardable =
        false;
  }

  private boolean isOld(HeldVote held, WindowClaims window) {
    return window.isOld && clock.hasExpired(held.retentionStartMs);
  }

  /** Returns the votes that this node has forwarded. They are verified. */
  Stream<OfVote> streamForwardedVotes() {
    return windows.values().stream()
        .flatMap(window -> window.unconfirmedVotes.stream())
        .filter(held -> held.forwardedMs != ReplicaContext.NEVER_MS)
        .flatMap(held -> findVote(held.signerIndex, held.statement).stream());
  }

  private boolean isDissenting(HeldVote held, WindowClaims window) {
    if (held.isLate) {
      return true;
    }
    Statement statement = held.statement;
    if (statement.kind() == VoteKind.NULLIFY) {
      // Finalize votes for committed blocks and tail blocks are not passed on, so their rivals are.
      return statement.view() <= window.lastFinalView
          || !window.knowsChain()
          || statement.window() >= Views.getWindow(boundaryView);
    }
    Digest committedHash = window.committedHashesByView.get(statement.view());
    if (committedHash != null
        || (statement.kind() != VoteKind.NOTARIZE && statement.view() <= boundaryView)) {
      return !statement.blockHash().equals(committedHash);
    }
    if (statement.kind() == VoteKind.PROPOSE) {
      return window.certificates.keySet().stream()
          .noneMatch(
              certified ->
                  certified.view() == statement.view()
                      && certified.kind() != VoteKind.NULLIFY
                      && certified.blockHash().equals(statement.blockHash()));
    }
    // Hundreds of honest nodes vote for a tail block, or a block that is then skipped. That is
    // dissent only if it has a rival.
    return !Set.of(statement.blockHash()).equals(window.proposalsByView.get(statement.view()));
  }

  /**
   * Returns one node's highest vote of each kind, verified. A node signs each kind in ascending
   * order of views, so a journal that holds these holds every vote that this node has seen.
   */
  List<OfVote> findHighestVotes(int signerIndex) {
    return Arrays.stream(VoteKind.values())
        .flatMap(
            kind ->
                windows.descendingKeySet().stream()
                    .flatMap(window -> findSignerVotes(signerIndex, window).stream())
                    .flatMap(held -> held.findHighestVote(kind).stream())
                    .findFirst()
                    .flatMap(this::verifyHeldVote)
                    .stream())
        .toList();
  }

  /** Applies the size limits to the old windows. */
  public void prune(long currentWindow) {
    int maxCount = context.isOpen() ? MAX_OLD_VOTE_COUNT : MAX_OLD_VOTE_COUNT_IF_CLOSED;
    int maxCountPerSigner = Math.ceilDiv(maxCount, context.getNodeCount());
    firstActiveWindow = currentWindow - 1;
    int claimCount = 0;
    int[] voteCounts = new int[context.getNodeCount()];
    Collection<WindowClaims> ended =
        (context.isOpen() ? windows.headMap(firstActiveWindow, false) : windows)
            .descendingMap()
            .values();
    for (WindowClaims window : ended) {
      window.isOld = clock.hasExpired(window.lastUsedMs);
      claimCount += window.isOld && window.knowsChain() ? window.countClaims() : 0;
      if (window.isOld && (claimCount > MAX_OLD_CLAIM_COUNT || !window.knowsChain())) {
        reduceWindow(
            window,
            held -> !isOld(held, window) || ++voteCounts[held.signerIndex] <= maxCountPerSigner);
      }
    }
    ended.removeIf(
        window -> window.isOld && !window.knowsChain() && window.votesBySigner.isEmpty());
  }

  /** Keeps only the dissenting votes that satisfy {@code isKept}. */
  private void reduceWindow(WindowClaims window, Predicate<HeldVote> isKept) {
    boolean isChanged =
        window.unconfirmedVotes.removeIf(held -> !isDissenting(held, window) || !isKept.test(held));
    if (!isChanged && !window.knowsChain() && !window.unconfirmedVotes.isEmpty()) {
      return;
    }
    Map<Integer, SignerVotes> keptVotes = new LinkedHashMap<>();
    window.votedStatements.clear();
    for (HeldVote held : window.unconfirmedVotes) {
      window.votedStatements.put(held.statement, held.statement);
      keptVotes
          .computeIfAbsent(held.signerIndex, index -> new SignerVotes(context, index))
          .putVote(
              held.statement,
              findVote(held.signerIndex, held.statement).orElseThrow().attestation());
    }
    window.votesBySigner = keptVotes;
    window.unconfirmedVotes = new ArrayList<>(window.unconfirmedVotes);
    window.certificates.clear();
    window.proposalsByView.clear();
    window.committedHashesByView.clear();
  }

  private WindowClaims getWindow(long windowNumber) {
    WindowClaims window =
        windows.computeIfAbsent(windowNumber, _ -> new WindowClaims(clock.getTimeMs()));
    window.lastUsedMs = clock.getTimeMs();
    return window;
  }
}
