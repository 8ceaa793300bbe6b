package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The votes, certificates and commits of one window, outside which no statement has a conflict. It
 * compares each addition with the others. A vote is verified only if it conflicts or is passed on.
 */
final class VoteWindow {
  /** The votes of a stored row, divided equally among the nodes. */
  private static final int MAX_STORED_VOTE_COUNT = 1_024;

  /** The newest {@link ExtraCertificates} of a stored row. */
  private static final int MAX_STORED_EXTRA_COUNT = 64;

  /** Estimates of the heap use. */
  static final int VOTE_BYTES = 256;

  static final int CERTIFICATE_BYTES = 512;
  private static final int WINDOW_BYTES = 1_024;

  private static final Comparator<Statement> STATEMENT_ORDER =
      Comparator.comparingLong(Statement::view)
          .thenComparing(Statement::kind)
          .thenComparing(Statement::blockHash);

  final EpochVerifier verifier;
  final EpochView start;

  /** The held votes that are not known to name a committed block. */
  final List<HeldVote> unconfirmedVotes = new ArrayList<>();

  final ExtraCertificates extras = new ExtraCertificates();

  private final Map<Integer, SignerVotes> votesBySigner = new LinkedHashMap<>();
  private final TreeMultiset<Statement> votedStatements = TreeMultiset.create(STATEMENT_ORDER);
  private final Map<Statement, OfVote> certificates = new LinkedHashMap<>();
  private final SetMultimap<Long, Digest> proposalsByView = HashMultimap.create();
  private final Map<Long, Digest> committedHashesByView = new TreeMap<>();

  /** The highest view with a finalization or a committed block. */
  long lastFinalView = Views.BASE_VIEW;

  /** The time of the {@link RetentionClock} at the creation, or the last certificate or commit. */
  long lastUsedMs;

  /** The generation of the log that holds the oldest entry of this window. */
  long logGeneration;

  /** Whether the window has gained anything that its stored row lacks. */
  boolean isChanged;

  /** Whether this node may have dropped votes of this window, which then look new again. */
  boolean wasReduced;

  VoteWindow(EpochVerifier verifier, EpochView start) {
    this.verifier = verifier;
    this.start = start;
  }

  long getNumber() {
    return Views.getWindow(start.view());
  }

  int estimateByteCount() {
    return WINDOW_BYTES
        + VOTE_BYTES * votedStatements.size()
        + CERTIFICATE_BYTES * (certificates.size() + extras.size());
  }

  boolean knowsChain() {
    return !certificates.isEmpty() || !committedHashesByView.isEmpty();
  }

  boolean isEmpty() {
    return !knowsChain() && votedStatements.isEmpty();
  }

  Optional<OfVote> findVote(int signerIndex, Statement statement) {
    SignerVotes held = votesBySigner.get(signerIndex);
    return held == null ? Optional.empty() : held.findVote(statement);
  }

  Stream<OfVote> streamVotes(int signerIndex) {
    return Stream.ofNullable(votesBySigner.get(signerIndex)).flatMap(SignerVotes::streamVotes);
  }

  /**
   * Returns whether the vote is new and is kept. Of each kind and view a signer keeps one, since a
   * second has proved its offense.
   */
  boolean addVote(int signerIndex, OfVote received) {
    Statement statement = received.statement();
    // An invalid copy must not keep the valid one out.
    if (findVote(signerIndex, statement)
        .filter(earlier -> earlier.equals(received) || verifyVote(earlier).isPresent())
        .isPresent()) {
      return false;
    }
    List<OfVote> conflicting = listConflictingVotes(signerIndex, statement);
    // One forged vote can conflict with many held ones, and is verified once for all of them.
    OfVote vote =
        !conflicting.isEmpty()
                && conflicting.stream().anyMatch(other -> verifier.isNewOffense(other, received))
            ? verifyVote(received).orElse(null)
            : received;
    if (vote == null) {
      return false;
    }
    conflicting.forEach(other -> reportConflict(other, vote));
    listConflictingExtras(vote).forEach(extras::markDue);
    if (statement.kind() == VoteKind.PROPOSE && proposalsByView.get(statement.view()).size() < 2) {
      proposalsByView.put(statement.view(), statement.blockHash());
    }
    SignerVotes held =
        votesBySigner.computeIfAbsent(signerIndex, _ -> new SignerVotes(verifier, signerIndex));
    if (held.hasVote(statement.kind(), statement.view())) {
      return false;
    }
    votedStatements.add(statement);
    // The signers of a statement share one instance of it.
    held.putVote(requireNonNull(votedStatements.elementSet().floor(statement)), vote.attestation());
    isChanged = true;
    return true;
  }

  void removeVote(int signerIndex, Statement statement) {
    SignerVotes held = votesBySigner.get(signerIndex);
    if (held != null && held.removeVote(statement)) {
      votedStatements.remove(statement);
      unconfirmedVotes.removeIf(
          vote -> vote.signerIndex == signerIndex && vote.statement.equals(statement));
    }
  }

  /** Returns whether {@code vote}, if it is valid, proves an offense that is not proved yet. */
  boolean provesNewOffense(int signerIndex, OfVote vote) {
    return listConflictingVotes(signerIndex, vote.statement()).stream()
            .anyMatch(other -> verifier.isNewOffense(other, vote))
        || !listConflictingExtras(vote).isEmpty();
  }

  /** Returns the waiting extra certificates with which {@code vote} would prove a new offense. */
  private List<ExtraCertificates.Held> listConflictingExtras(OfVote vote) {
    List<ExtraCertificates.Held> conflicting = extras.listConflicting(vote.statement());
    conflicting.removeIf(held -> !verifier.isNewOffense(vote, held.certificate));
    return conflicting;
  }

  /** A collector runs this for each of some 20,000 votes a second. */
  private List<OfVote> listConflictingVotes(int signerIndex, Statement statement) {
    List<OfVote> votes = new ArrayList<>();
    SignerVotes held = votesBySigner.get(signerIndex);
    if (held != null) {
      held.addConflictingVotes(statement, votes);
    }
    for (OfVote certificate : certificates.values()) {
      if (certificate.statement().conflictsWith(statement)
          && certificate.attestation().hasSigner(signerIndex)) {
        votes.add(certificate);
      }
    }
    return votes;
  }

  /** Requires a verified certificate. */
  void addCertificate(OfVote certificate) {
    Statement statement = certificate.statement();
    listConflictingVotes(statement).forEach(other -> reportConflict(other, certificate));
    listConflictingExtras(certificate).forEach(extras::markDue);
    isChanged |= certificates.putIfAbsent(statement, certificate) == null;
    extras.listWaiting(statement).stream()
        .filter(held -> isCertified(held.certificate))
        .forEach(extras::remove);
    if (statement.kind() == VoteKind.FINALIZE) {
      lastFinalView = Math.max(lastFinalView, statement.view());
    }
  }

  /** Returns the conflicting votes and verified certificates, whoever their signers are. */
  private List<OfVote> listConflictingVotes(Statement statement) {
    List<OfVote> conflicting = new ArrayList<>(certificates.values());
    conflicting.removeIf(other -> !other.statement().conflictsWith(statement));
    if (votedStatements.elementSet().stream().anyMatch(statement::conflictsWith)) {
      votesBySigner.values().forEach(held -> held.addConflictingVotes(statement, conflicting));
    }
    return conflicting;
  }

  /** Takes an unverified certificate, and checks no signature. Returns whether it is kept. */
  @CanIgnoreReturnValue
  boolean addExtraCertificate(String senderId, OfVote certificate) {
    ExtraCertificates.Held held =
        isCertified(certificate) ? null : extras.tryAdd(senderId, certificate);
    if (held == null) {
      return false;
    }
    if (!extras.hasOtherBlock(certificate.statement())
        && listConflictingExtras(certificate).isEmpty()
        && listConflictingVotes(certificate.statement()).stream()
            .noneMatch(other -> verifier.isNewOffense(other, certificate))) {
      extras.markWaiting(held);
    }
    isChanged = true;
    return true;
  }

  /** Verifies a due certificate, and reports its conflicts. Unverified rivals become due. */
  void checkExtraCertificate(ExtraCertificates.Held held) {
    OfVote certificate = held.certificate;
    held.isVerified = held.isVerified || verifier.isValid(certificate);
    if (!held.isVerified) {
      extras.remove(held);
      return;
    }
    listConflictingVotes(certificate.statement())
        .forEach(other -> reportConflict(other, certificate));
    for (ExtraCertificates.Held other : listConflictingExtras(certificate)) {
      if (other.isVerified) {
        reportConflict(other.certificate, certificate);
      } else {
        extras.markDue(other);
      }
    }
    extras.markWaiting(held);
  }

  void addCommit(LogEntry.Commit commit) {
    if (commit.closesEpoch()) {
      verifier.boundaryView = commit.view();
    }
    isChanged |= committedHashesByView.put(commit.view(), commit.blockHash()) == null;
    lastFinalView = Math.max(lastFinalView, commit.view());
  }

  private void reportConflict(OfVote first, OfVote second) {
    if (verifier.isNewOffense(first, second)) {
      verifyVote(first)
          .ifPresent(
              verified ->
                  verifyVote(second).ifPresent(other -> verifier.reportOffense(verified, other)));
    }
  }

  /**
   * Returns the vote in its encodable form if its signature is valid. The held copy is replaced or
   * dropped, so that none is verified twice.
   */
  Optional<OfVote> verifyVote(OfVote vote) {
    BlsSignature signature = EpochVerifier.findUnverifiedSignature(vote).orElse(null);
    if (signature == null) {
      return Optional.of(vote);
    }
    int signerIndex = EpochVerifier.getSignerIndex(vote);
    Statement statement = vote.statement();
    Optional<OfVote> verified = verifier.verifyDirectVote(signerIndex, statement, signature);
    if (findVote(signerIndex, statement).equals(Optional.of(vote))) {
      verified.ifPresentOrElse(
          valid ->
              requireNonNull(votesBySigner.get(signerIndex))
                  .putVote(statement, valid.attestation()),
          () -> removeVote(signerIndex, statement));
    }
    return verified;
  }

  boolean namesProposedBlock(Statement statement) {
    return proposalsByView.containsEntry(statement.view(), statement.blockHash());
  }

  /** Returns whether neither a proposal nor another signer names what a held vote does. */
  boolean isUnexpected(Statement statement) {
    return !namesProposedBlock(statement) && votedStatements.count(statement) == 1;
  }

  boolean namesCommittedBlock(Statement statement) {
    return statement.blockHash().equals(committedHashesByView.get(statement.view()));
  }

  /** Returns whether the chain contradicts a vote of a view that has ended. */
  boolean isDissenting(Statement statement) {
    long view = statement.view();
    if (statement.kind() == VoteKind.NULLIFY) {
      // Finalize votes for committed blocks and tail blocks are not forwarded, so these are.
      return view <= lastFinalView
          || !knowsChain()
          || statement.window() >= Views.getWindow(verifier.boundaryView);
    }
    if (committedHashesByView.containsKey(view)
        || (statement.kind() != VoteKind.NOTARIZE && view <= verifier.boundaryView)) {
      return !namesCommittedBlock(statement);
    }
    if (statement.kind() == VoteKind.PROPOSE) {
      return certificates.keySet().stream()
          .noneMatch(each -> each.view() == view && each.blockHash().equals(statement.blockHash()));
    }
    // Hundreds of honest nodes vote for a tail block, or for a block that is then skipped.
    return !proposalsByView.get(view).equals(Set.of(statement.blockHash()));
  }

  LogEntry.WindowEntry createEntry(int signerIndex, OfVote vote) {
    return EpochVerifier.findUnverifiedSignature(vote)
        .<LogEntry.WindowEntry>map(
            signature ->
                new LogEntry.DirectVote(start.epoch(), signerIndex, vote.statement(), signature))
        .orElseGet(() -> new LogEntry.VerifiedVote(start.epoch(), vote));
  }

  /**
   * Returns the contents. With {@code isReduced}, it omits the votes that a certificate includes,
   * and then those beyond their signer's limit, of which the dissenting ones stay first.
   */
  List<LogEntry> listEntries(boolean isReduced) {
    List<LogEntry> entries = new ArrayList<>();
    committedHashesByView.forEach(
        (view, hash) ->
            entries.add(
                new LogEntry.Commit(start.epoch(), view, hash, view == verifier.boundaryView)));
    certificates
        .values()
        .forEach(each -> entries.add(new LogEntry.VerifiedVote(start.epoch(), each)));
    votesBySigner.forEach(
        (signerIndex, held) -> {
          Stream<Statement> statements = held.streamStatements();
          if (isReduced) {
            statements =
                statements
                    .filter(statement -> !isCertified(signerIndex, statement))
                    .sorted(Comparator.comparing(statement -> !isDissenting(statement)))
                    .limit(getMaxStoredCountPerSigner());
          }
          statements.forEach(
              statement ->
                  entries.add(createEntry(signerIndex, held.findVote(statement).orElseThrow())));
        });
    extras.getAll().stream()
        .skip(isReduced ? Math.max(0, extras.size() - MAX_STORED_EXTRA_COUNT) : 0)
        .forEach(
            held ->
                entries.add(
                    new LogEntry.ExtraCertificate(start.epoch(), held.senderId, held.certificate)));
    return entries;
  }

  /** Returns whether a verified certificate has the statement and all signers of {@code other}. */
  private boolean isCertified(OfVote other) {
    OfVote certificate = certificates.get(other.statement());
    return certificate != null
        && (certificate.equals(other)
            || other.attestation().streamSigners().allMatch(certificate.attestation()::hasSigner));
  }

  private int getMaxStoredCountPerSigner() {
    return Math.ceilDiv(MAX_STORED_VOTE_COUNT, verifier.epoch.snapshot().nodeCount());
  }

  /** Returns whether a row would omit a further vote, and the chain does not contradict it. */
  boolean isOmittedFromRow(int signerIndex, Statement statement) {
    SignerVotes held = votesBySigner.get(signerIndex);
    return isCertified(signerIndex, statement)
        || (held != null
            && !isDissenting(statement)
            && held.streamStatements().count() >= getMaxStoredCountPerSigner());
  }

  private boolean isCertified(int signerIndex, Statement statement) {
    OfVote certificate = certificates.get(statement);
    return certificate != null && certificate.attestation().hasSigner(signerIndex);
  }
}
