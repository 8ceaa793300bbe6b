package coop.cirrane.consensus.mempool;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.LinkedHashMap;

/** The proposals that one node has sent to the leader. Their members take turns. */
final class SenderQueue {
  private final LinkedHashMap<String, LinkedHashMap<Digest, SignedProposal>> proposalsByMember =
      new LinkedHashMap<>();
  long byteCount;

  /** Returns false if the queue already holds the proposal. */
  boolean add(SignedProposal signed) {
    return proposalsByMember
            .computeIfAbsent(signed.proposal().memberId(), _ -> new LinkedHashMap<>())
            .putIfAbsent(signed.id(), signed)
        == null;
  }

  boolean isEmpty() {
    return proposalsByMember.isEmpty();
  }

  SignedProposal removeNext() {
    var member = proposalsByMember.pollFirstEntry();
    SignedProposal signed = member.getValue().pollFirstEntry().getValue();
    if (!member.getValue().isEmpty()) {
      proposalsByMember.put(member.getKey(), member.getValue());
    }
    return signed;
  }
}
