package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.LinkedHashMap;

/** One member's proposals at a leader. The nodes that sent them take turns until the check. */
final class MemberQueue {
  /** A proposal whose signature is unchecked, so its member is only the sender's claim. */
  record Received(int senderIndex, SignedProposal proposal) {}

  private final LinkedHashMap<Integer, LinkedHashMap<Digest, SignedProposal>> receivedBySender =
      new LinkedHashMap<>();

  private final LinkedHashMap<Digest, SignedProposal> verified = new LinkedHashMap<>();
  private int verifyingCount;

  /** Returns false if the queue already holds the proposal from this sender. */
  boolean addReceived(int senderIndex, SignedProposal signed) {
    return receivedBySender
            .computeIfAbsent(senderIndex, _ -> new LinkedHashMap<>())
            .putIfAbsent(signed.id(), signed)
        == null;
  }

  /** Checking more than two blocks' shares would spend the leader's time on a flood. */
  boolean needsVerification() {
    return !receivedBySender.isEmpty()
        && verifyingCount + verified.size() < 2 * Tuning.MEMBER_PROPOSALS_PER_BLOCK;
  }

  /** Requires {@link #needsVerification}. */
  Received removeReceived() {
    var sender = receivedBySender.pollFirstEntry();
    SignedProposal signed = sender.getValue().pollFirstEntry().getValue();
    if (!sender.getValue().isEmpty()) {
      receivedBySender.put(sender.getKey(), sender.getValue());
    }
    return new Received(sender.getKey(), signed);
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
