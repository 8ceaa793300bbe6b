package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.collect.FairQueue;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/** One member's proposals at a leader. The nodes that sent them take turns until the check. */
final class MemberQueue {
  /** A proposal whose signature is unchecked, so its member is only the sender's claim. */
  record Received(int senderIndex, SignedProposal proposal) {
    /** Ignores the signature, so that a sender cannot queue one proposal under many. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Received received
          && senderIndex == received.senderIndex
          && proposal.id().equals(received.proposal.id());
    }

    @Override
    public int hashCode() {
      return proposal.id().hashCode();
    }
  }

  private final FairQueue<Integer, Received> receivedBySender = new FairQueue<>(LinkedHashSet::new);

  private final LinkedHashMap<Digest, SignedProposal> verified = new LinkedHashMap<>();
  private int verifyingCount;

  /** Returns false if the queue already holds the proposal from this sender. */
  boolean addReceived(int senderIndex, SignedProposal signed) {
    return receivedBySender.add(senderIndex, new Received(senderIndex, signed));
  }

  /** Checking more than two blocks' shares would spend the leader's time on a flood. */
  boolean needsVerification() {
    return !receivedBySender.isEmpty()
        && verifyingCount + verified.size() < 2 * Tuning.MEMBER_PROPOSALS_PER_BLOCK;
  }

  /** Requires {@link #needsVerification}. */
  Received removeReceived() {
    return receivedBySender.removeTurn(1).getFirst();
  }

  boolean isVerified(SignedProposal signed) {
    return verified.containsKey(signed.id());
  }

  void onVerificationStarted() {
    verifyingCount++;
  }

  void onVerificationEnded(SignedProposal signed, boolean isValid) {
    verifyingCount--;
    if (isValid) {
      verified.putIfAbsent(signed.id(), signed);
    }
  }

  boolean hasVerified() {
    return !verified.isEmpty();
  }

  SignedProposal removeVerified() {
    return verified.pollFirstEntry().getValue();
  }
}
