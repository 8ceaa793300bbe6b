package coop.cirrane.consensus.evidence;

import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Verifies the votes of one epoch, and reports each offender and kind once. */
final class EpochVerifier {
  final Epoch epoch;
  private final SignatureScheme scheme;
  private final Listener listener;
  private final Map<OffenseKind, BitSet> provenOffenders = new EnumMap<>(OffenseKind.class);

  /** The view of the epoch's boundary block, if this node has seen it. */
  long boundaryView = Views.MAX_VIEW;

  /** The window of the head that closed the epoch, or -1 until {@link VoteTable} has read it. */
  long closingWindow = -1;

  interface Listener {
    void onVerified(long epochNumber, int signerIndex, boolean isValid);

    void onEvidence(Evidence evidence);
  }

  EpochVerifier(Epoch epoch, SignatureScheme scheme, Listener listener) {
    this.epoch = epoch;
    this.scheme = scheme;
    this.listener = listener;
  }

  /** Requires a vote with one signer. */
  static int getSignerIndex(OfVote vote) {
    return vote.attestation().streamSigners().findFirst().orElseThrow();
  }

  /** Only a vote that its signer has sent is uncompressed. Every other held form is verified. */
  static Optional<BlsSignature> findUnverifiedSignature(OfVote vote) {
    return vote.attestation() instanceof Attestation.Aggregate aggregate
            && !aggregate.signature().isCompressed()
        ? Optional.of(aggregate.signature())
        : Optional.empty();
  }

  String getNodeId(int nodeIndex) {
    return epoch.snapshot().getNode(nodeIndex).nodeId();
  }

  OfVote createVote(int signerIndex, Statement statement, BlsSignature signature) {
    NodeSet signers = NodeSet.of(epoch.snapshot().nodeCount(), IntStream.of(signerIndex));
    return new OfVote(statement, new Attestation.Aggregate(signers, signature));
  }

  /** Returns a vote that its signer has sent in its encodable form, if the signature is valid. */
  Optional<OfVote> verifyDirectVote(int signerIndex, Statement statement, BlsSignature signature) {
    Optional<OfVote> verified = createVoteIfValid(signerIndex, statement, signature);
    listener.onVerified(epoch.number(), signerIndex, verified.isPresent());
    return verified;
  }

  /** Like {@link #verifyDirectVote}, but blames nobody for an invalid signature. */
  Optional<OfVote> createVoteIfValid(int signerIndex, Statement statement, BlsSignature signature) {
    return compressVote(createVote(signerIndex, statement, signature)).filter(this::isValid);
  }

  /** Returns a vote of one signer in its encodable form, unless its signature is malformed. */
  Optional<OfVote> compressVote(OfVote vote) {
    return vote.attestation() instanceof Attestation.Aggregate aggregate
        ? scheme
            .aggregate(List.of(aggregate.signature()))
            .map(compressed -> createVote(getSignerIndex(vote), vote.statement(), compressed))
        : Optional.of(vote);
  }

  boolean isValid(OfVote vote) {
    return vote.verify(scheme, epoch);
  }

  /** Returns whether two conflicting votes, if they are valid, name an offender that is new. */
  boolean isNewOffense(OfVote first, OfVote second) {
    BitSet offenders = getOffenders(first, second);
    return streamCommonSigners(first, second).anyMatch(signer -> !offenders.get(signer));
  }

  /** Requires two verified votes for which {@link #isNewOffense} holds. */
  void reportOffense(OfVote first, OfVote second) {
    streamCommonSigners(first, second).forEach(getOffenders(first, second)::set);
    listener.onEvidence(Evidence.create(epoch.number(), first, second));
  }

  private BitSet getOffenders(OfVote first, OfVote second) {
    return provenOffenders.computeIfAbsent(
        first.findOffense(second).orElseThrow(), _ -> new BitSet());
  }

  private static IntStream streamCommonSigners(OfVote first, OfVote second) {
    return first.attestation().streamSigners().filter(second.attestation()::hasSigner);
  }
}
