package coop.cirrane.node.api;

import coop.cirrane.consensus.Replica;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import java.util.Optional;
import java.util.function.Predicate;

/** A record of the {@link SubmissionStore}. Its signatures have been verified. */
sealed interface StoredSubmission extends Encodable {
  static StoredSubmission read(ByteReader reader) {
    return switch (reader.readTag(3)) {
      case 0 -> new OfProposal(SignedProposal.read(reader));
      case 1 -> new OfWithdrawal(Withdrawal.read(reader));
      default -> new OfEvidence(Evidence.read(reader));
    };
  }

  default Digest computeId() {
    return Digest.hash(encode());
  }

  /** Returns the name of the share of the store that it uses. */
  String getOwner();

  /**
   * Hands it to the replica unless the final {@code state} has it, and returns whether a block may
   * still take it.
   *
   * @param isStored whether the store holds the submission with an ID
   */
  boolean resubmitIfPending(Replica replica, LedgerState state, Predicate<Digest> isStored);

  private static Digest computeWithdrawalId(Digest proposalId, Ed25519PublicKey memberKey) {
    return new ByteWriter().write(proposalId).writeFixed(memberKey.toBytes()).toDigest();
  }

  private static boolean isPending(Optional<Rejection> rejection) {
    return rejection.map(found -> found.code().isRetryable()).orElse(true);
  }

  /**
   * Its ID is the proposal's. It is not submitted again while its withdrawal is stored: a block
   * takes that only after the opening, when the proposal can have passed.
   */
  record OfProposal(SignedProposal signed) implements StoredSubmission {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).write(signed);
    }

    @Override
    public Digest computeId() {
      return signed.id();
    }

    @Override
    public String getOwner() {
      return signed.proposal().memberKey().toHex();
    }

    @Override
    public boolean resubmitIfPending(
        Replica replica, LedgerState state, Predicate<Digest> isStored) {
      if (state.containsProposal(signed)) {
        return false;
      }
      return isStored.test(computeWithdrawalId(signed.id(), signed.proposal().memberKey()))
          ? signed.proposal().deadlineMs() >= state.timestampMs()
          : isPending(replica.submitProposal(signed));
    }
  }

  /** It outlasts its proposal in the store, which the replica may not hold yet. */
  record OfWithdrawal(Withdrawal withdrawal) implements StoredSubmission {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).write(withdrawal);
    }

    @Override
    public Digest computeId() {
      return computeWithdrawalId(withdrawal.proposalId(), withdrawal.memberKey());
    }

    @Override
    public String getOwner() {
      return "withdrawals of " + withdrawal.memberKey().toHex();
    }

    @Override
    public boolean resubmitIfPending(
        Replica replica, LedgerState state, Predicate<Digest> isStored) {
      return isPending(replica.submitWithdrawal(withdrawal))
          || isStored.test(withdrawal.proposalId());
    }
  }

  /** Evidence has no submitter, so all of it has one share. */
  record OfEvidence(Evidence evidence) implements StoredSubmission {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(evidence);
    }

    @Override
    public String getOwner() {
      return "evidence";
    }

    @Override
    public boolean resubmitIfPending(
        Replica replica, LedgerState state, Predicate<Digest> isStored) {
      return replica.isNewEvidence(evidence) && isPending(replica.submitEvidence(evidence));
    }
  }
}
