package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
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
import java.util.EnumMap;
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
import java.util.stream.Stream;

/**
 * Holds the votes and certificates that this node has seen recently, and turns conflicting pairs
 * into evidence. Votes are held unverified, and checked only when they conflict or are passed on.
 */
public final class EquivocationDetector {
  /** Two statements of each kind in each view of a window. */
  private static final int MAX_VOTES_PER_SIGNER = 2 * 3 * Views.WINDOW_LENGTH;

  /** A vote with the time at which it was last passed on. */
  static final class HeldVote {
    final OfVote claim;
    long forwardedMs = ReplicaContext.NEVER_MS;

    HeldVote(OfVote claim) {
      this.claim = claim;
    }
  }

  /** Statements conflict only within a window. */
  private static final class WindowClaims {
    final Map<Integer, SignerVotes> votesBySigner = new LinkedHashMap<>();

    /** The statements of the held votes, each mapped to the instance that its votes share. */
    final Map<Statement, Statement> votedStatements = new HashMap<>();

    /** The held votes that are not known to name a committed block. */
    final List<HeldVote> unconfirmedVotes = new ArrayList<>();

    final Map<Statement, OfVote> certificates = new LinkedHashMap<>();
    final Map<Long, Set<Digest>> proposalsByView = new HashMap<>();
    final Map<Long, Digest> committedHashesByView = new HashMap<>();

    /** The highest view with a finalization or a committed block. */
    long lastFinalView = Views.BASE_VIEW;

    long lastUsedMs;
  }

  private final EpochContext context;
  private final RetentionClock clock;
  private final Consumer<Evidence> onEvidence;
  private final NavigableMap<Long, WindowClaims> windows = new TreeMap<>();
  private final Map<OffenseKind, BitSet> provenOffenders = new EnumMap<>(OffenseKind.class);

  private long boundaryView = Views.MAX_VIEW;

  public EquivocationDetector(
      EpochContext context, RetentionClock clock, Consumer<Evidence> onEvidence) {
    this.context = context;
    this.clock = clock;
    this.onEvidence = onEvidence;
  }

  /** Holds a vote that its signer sent, or a verified one. Returns whether it is new. */
  public boolean addVote(int signerIndex, OfVote vote) {
    Statement statement = vote.statement();
    // A vote does not extend the retention, or a faulty node could keep every window in memory.
    WindowClaims window =
        windows.containsKey(statement.window())
            ? requireNonNull(windows.get(statement.window()))
            : getWindow(statement.window());
    if (!isNew(signerIndex, statement)) {
      return false;
    }
    streamConflictingClaims(signerIndex, statement).forEach(other -> reportConflict(other, vote));
    SignerVotes held =
        window.votesBySigner.computeIfAbsent(
            signerIndex, _ -> new SignerVotes(context, signerIndex));
    if (held.size() >= MAX_VOTES_PER_SIGNER) {
      return false;
    }
    if (statement.kind() == VoteKind.PROPOSE) {
      window
          .proposalsByView
          .computeIfAbsent(statement.view(), _ -> new HashSet<>())
          .add(statement.blockHash());
    }
    held.addVote(
        window.votedStatements.computeIfAbsent(statement, _ -> statement), vote.attestation());
    return window.unconfirmedVotes.add(new HeldVote(vote));
  }

  boolean isRetained(long window) {
    return windows.containsKey(window);
  }

  boolean isNew(int signerIndex, Statement statement) {
    WindowClaims window = windows.get(statement.window());
    SignerVotes held = window == null ? null : window.votesBySigner.get(signerIndex);
    return held == null || !held.containsStatement(statement);
  }

  /** Returns whether a valid vote for {@code statement} would prove an offense. */
  boolean hasConflict(int signerIndex, Statement statement) {
    return streamConflictingClaims(signerIndex, statement).findAny().isPresent();
  }

  private Stream<OfVote> streamConflictingClaims(int signerIndex, Statement statement) {
    WindowClaims window = windows.get(statement.window());
    if (window == null) {
      return Stream.empty();
    }
    SignerVotes held = window.votesBySigner.get(signerIndex);
    return Stream.concat(
        held == null ? Stream.empty() : held.streamConflictingVotes(statement),
        window.certificates.values().stream()
            .filter(
                certificate ->
                    certificate.statement().conflictsWith(statement)
                        && certificate.attestation().hasSigner(signerIndex)));
  }

  public void addCertificate(Certificate certificate) {
    WindowClaims window = getWindow(certificate.statement().window());
    OfVote claim = OfVote.fromCertificate(certificate);
    window.certificates.values().forEach(other -> compare(other, claim));
    if (window.votedStatements.keySet().stream().anyMatch(claim.statement()::conflictsWith)) {
      window.votesBySigner.values().stream()
          .flatMap(held -> held.streamConflictingVotes(claim.statement()))
          .forEach(vote -> reportConflict(vote, claim));
    }
    window.certificates.put(certificate.statement(), claim);
    if (certificate.kind() == VoteKind.FINALIZE) {
      window.lastFinalView = Math.max(window.lastFinalView, certificate.view());
    }
  }

  public void onCommitted(Block block) {
    if (block.header().closesEpoch()) {
      boundaryView = block.view();
    }
    WindowClaims window = getWindow(Views.getWindow(block.view()));
    window.committedHashesByView.put(block.view(), block.hash());
    window.lastFinalView = Math.max(window.lastFinalView, block.view());
  }

  private void compare(OfVote first, OfVote second) {
    if (first.statement().conflictsWith(second.statement())) {
      reportConflict(first, second);
    }
  }

  /** Verifies two conflicting claims and reports them, if they name an offender that is new. */
  void reportConflict(SignedClaim first, SignedClaim second) {
    BitSet proven =
        provenOffenders.computeIfAbsent(first.findOffense(second).orElseThrow(), _ -> new BitSet());
    int[] offenders =
        first.attestation().streamSigners().filter(second.attestation()::hasSigner).toArray();
    if (Arrays.stream(offenders).allMatch(proven::get)) {
      return;
    }
    verify(first)
        .ifPresent(
            verifiedFirst ->
                verify(second)
                    .ifPresent(
                        verifiedSecond -> {
                          Arrays.stream(offenders).forEach(proven::set);
                          onEvidence.accept(
                              Evidence.create(
                                  context.getEpochNumber(), verifiedFirst, verifiedSecond));
                        }));
  }

  /**
   * Returns the claim in its encodable form if its signature is valid. Only a vote that came from
   * its own signer can be invalid here.
   */
  public Optional<SignedClaim> verify(SignedClaim claim) {
    SignatureScheme scheme = context.replica.scheme();
    Optional<SignedClaim> verified = Optional.of(claim);
    if (claim.attestation()
            instanceof Attestation.Aggregate(NodeSet signers, BlsSignature signature)
        && !signature.isCompressed()) {
      int signerIndex = signers.stream().findFirst().orElseThrow();
      if (context.isIgnored(signerIndex)) {
        return Optional.empty();
      }
      verified =
          scheme
              .aggregate(List.of(signature))
              .map(
                  compressed ->
                      claim.withAttestation(new Attestation.Aggregate(signers, compressed)))
              .filter(compressed -> compressed.verify(scheme, context.epoch));
      if (verified.isEmpty()) {
        context.ignoreNode(signerIndex, "invalid signature on a conflicting vote");
      }
      return verified;
    }
    return verified.filter(compressed -> compressed.verify(scheme, context.epoch));
  }

  /**
   * Returns the held votes that the chain contradicts, in the views that are committed or skipped.
   */
  List<HeldVote> listDissentingVotes(CertificateStore certificates) {
    long committedView = certificates.getCommittedView();
    long notarizedView = certificates.getNotarizedView();
    List<HeldVote> dissentingVotes = new ArrayList<>();
    for (WindowClaims window : windows.values()) {
      window.unconfirmedVotes.removeIf(
          held ->
              held.claim
                  .statement()
                  .blockHash()
                  .equals(window.committedHashesByView.get(held.claim.statement().view())));
      for (HeldVote held : window.unconfirmedVotes) {
        long view = held.claim.statement().view();
        // An idle cluster commits nothing above the views that it skipped last.
        boolean isSettled =
            !context.isOpen()
                || view <= committedView
                || (view > notarizedView && view < certificates.getCurrentView());
        if (isSettled && isDissenting(held.claim.statement(), window)) {
          dissentingVotes.add(held);
        }
      }
    }
    return dissentingVotes;
  }

  private boolean isDissenting(Statement statement, WindowClaims window) {
    if (statement.kind() == VoteKind.NULLIFY) {
      // Finalize votes for committed blocks and tail blocks are not passed on, so their rivals are.
      return statement.view() <= window.lastFinalView
          || statement.window() >= Views.getWindow(boundaryView);
    }
    Digest committedHash = window.committedHashesByView.get(statement.view());
    if (committedHash != null
        || (statement.kind() != VoteKind.NOTARIZE && statement.view() <= boundaryView)) {
      return !statement.blockHash().equals(committedHash);
    }
    // Hundreds of honest nodes vote for a tail block, or a block that is then skipped. That is
    // dissent only if it has a rival.
    return !Set.of(statement.blockHash()).equals(window.proposalsByView.get(statement.view()));
  }

  /** Returns the highest-view votes of one node that this node holds, verified. */
  public List<SignedClaim> findNewestVotes(int signerIndex, int maxCount) {
    return windows.descendingMap().values().stream()
        .flatMap(window -> Stream.ofNullable(window.votesBySigner.get(signerIndex)))
        .flatMap(SignerVotes::streamNewestFirst)
        .limit(maxCount)
        .flatMap(vote -> verify(vote).stream())
        .toList();
  }

  /** Drops the windows that have ended and were last used before the retention period. */
  public void prune(long currentWindow) {
    windows
        .headMap(currentWindow - 1)
        .values()
        .removeIf(window -> clock.hasExpired(window.lastUsedMs));
  }

  private WindowClaims getWindow(long windowNumber) {
    WindowClaims window = windows.computeIfAbsent(windowNumber, _ -> new WindowClaims());
    window.lastUsedMs = clock.getTimeMs();
    return window;
  }
}
