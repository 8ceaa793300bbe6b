package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Signed ballots that {@link BallotClaims} holds. Their signature is verified at most once. */
final class HeldBallots {
  /** The heap use of an instance and of each part, with their entries in the indexes. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int PART_OVERHEAD_BYTES = 192;

  static final int UNKNOWN_SENDER = -1;

  /** The ballots on one batch. */
  final class Part {
    final Digest openingHash;
    private final int index;

    /** Whether it has been compared with the records that were final when it arrived. */
    boolean isCompared;

    /** Where its comparison with the stored blocks continues. */
    long nextReadHeight;

    final ChoiceSearches.Progress searchProgress = new ChoiceSearches.Progress();

    private Part(int index) {
      this.index = index;
      openingHash = ballots.getOpeningHash(index);
    }

    int getSignerIndex() {
      return ballots.signerIndex();
    }

    SparseChoices getChoices() {
      return ballots.getChoices(index);
    }

    /**
     * Returns the ballots up to the last one. That can take 300 times their encoding, so none is
     * kept.
     */
    ChoiceVector toVector() {
      return HeldBallots.toVector(getChoices());
    }

    HeldBallots getOwner() {
      return HeldBallots.this;
    }

    /**
     * Returns the leaf with a valid signature. A block can record a valid share of a set whose own
     * signature is invalid, so such a share is a claim too.
     */
    Optional<SignedClaim> findVerifiedClaim(EpochContext context, Optional<Integer> batchSize) {
      if (verify(context)) {
        return Optional.of(SignedClaim.OfLeaf.fromSet(ballots, index));
      }
      BallotLeaf leaf = ballots.leaves().get(index);
      if (shares.isEmpty() || batchSize.isEmpty() || !leaf.fitsBatchSize(batchSize.get())) {
        return Optional.empty();
      }
      SignatureScheme scheme = context.replica.scheme();
      return scheme
          .aggregate(List.of(shares.get(index)))
          .<SignedClaim>map(
              share ->
                  new SignedClaim.OfSheet(
                      leaf.toSheet(batchSize.get()),
                      context.toAttestation(ballots.signerIndex(), share)))
          .filter(claim -> claim.verify(scheme, context.epoch));
    }
  }

  final BallotSet ballots;
  private final List<BlsSignature> shares;
  final List<Part> parts;
  final int senderIndex;
  final int byteCount;
  long retentionStartMs;

  /** The parts that no final block has recorded. */
  int unrecordedPartCount;

  long forwardDueMs = Long.MAX_VALUE;
  boolean isForwarded;
  boolean isLogged;
  boolean isOld;
  private boolean isChecked;
  private boolean isValid;

  HeldBallots(SharedSet shared, int senderIndex, long retentionStartMs) {
    this.senderIndex = senderIndex;
    ballots = shared.set();
    // Nobody can make a holder check shares in the name of another node.
    shares = senderIndex == ballots.signerIndex() ? shared.shares() : List.of();
    this.retentionStartMs = retentionStartMs;

    parts = IntStream.range(0, ballots.leaves().size()).mapToObj(Part::new).toList();
    unrecordedPartCount = parts.size();
    byteCount =
        OVERHEAD_BYTES
            + ballots.getByteCount()
            + BlsSignature.UNCOMPRESSED_LENGTH * shares.size()
            + PART_OVERHEAD_BYTES * parts.size();
  }

  /** Returns whether another node than the signer sent them, and no check has passed. */
  boolean mayBeForged() {
    return senderIndex != ballots.signerIndex() && !isValid;
  }

  /** Returns whether this node must still forward the ballots, or compare them with the chain. */
  boolean isUnfinished() {
    return forwardDueMs != Long.MAX_VALUE
        && (!isForwarded || parts.stream().anyMatch(part -> !part.isCompared));
  }

  static ChoiceVector toVector(SparseChoices choices) {
    return choices.toVector(choices.getEndPosition());
  }

  boolean verify(EpochContext context) {
    if (!isChecked) {
      isChecked = true;
      isValid = ballots.verify(context.replica.scheme(), context.epoch);
    }
    return isValid;
  }
}
