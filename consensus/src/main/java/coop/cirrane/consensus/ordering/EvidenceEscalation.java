package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.evidence.Evidence;
import java.util.List;
import java.util.Optional;

/**
 * Replaces a leader that keeps its window going and omits evidence. A holder first gives the
 * evidence to all nodes, which each send it to the leader. A faulty node therefore cannot use this
 * against an honest leader, which records the evidence before they give up.
 */
public final class EvidenceEscalation {
  private static final int BROADCAST_TIMEOUT_COUNT = 3;
  private static final int NULLIFY_TIMEOUT_COUNT = 6;

  private final EpochContext context;
  private final Pacemaker pacemaker;
  private final Voter voter;
  private final Outbox outbox;
  private long window = -1;
  private long waitStartMs;
  private boolean isBroadcast;

  public EvidenceEscalation(EpochContext context, Pacemaker pacemaker, Voter voter, Outbox outbox) {
    this.context = context;
    this.pacemaker = pacemaker;
    this.voter = voter;
    this.outbox = outbox;
  }

  /** Holds evidence that a peer sent, unless this node has some to wait for already. */
  public void onEvidence(int senderIndex, Evidence evidence) {
    ReplicaContext replica = context.replica;
    if (outbox.findOldestEvidence().isPresent()
        || evidence.epoch() > context.getEpochNumber()
        || !replica.getFinalizedState().isNewEvidence(evidence)) {
      return;
    }
    if (evidence.verify(
        replica.scheme(), replica.ledger().findEpoch(evidence.epoch()).orElseThrow())) {
      isBroadcast = true;
      outbox.addEvidence(evidence).ifPresent(rejection -> context.log(rejection.message()));
    } else {
      context.ignoreNode(senderIndex, "invalid signature in evidence");
    }
  }

  public void onCommitted(Block block) {
    if (!block.getBody().evidence().isEmpty()) {
      restartWait();
    }
  }

  public void tick(long currentWindow) {
    Optional<Evidence> oldest = outbox.findOldestEvidence();
    if (oldest.isEmpty() || window != currentWindow) {
      window = currentWindow;
      restartWait();
      return;
    }
    long timeoutCount = (context.getNowMs() - waitStartMs) / pacemaker.getTimeoutMs();
    if (timeoutCount >= BROADCAST_TIMEOUT_COUNT && !isBroadcast) {
      isBroadcast = true;
      context.send(
          context.streamPeers(),
          new Message.Submission(
              context.getEpochNumber(),
              new BlockBody(0, List.of(), List.of(), List.of(), List.of(oldest.get()), List.of())));
    }
    if (timeoutCount >= NULLIFY_TIMEOUT_COUNT) {
      voter.nullify();
    }
  }

  private void restartWait() {
    waitStartMs = context.getNowMs();
    isBroadcast = false;
  }
}
