package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.RejoinNonces;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import java.util.LinkedHashSet;

/** Submits this process's rejoin records in one epoch, and finds them in the chain. */
final class RejoinSubmitter implements RejoinProof {
  private static final int MAX_NONCE_COUNT = 64;

  private final EpochParts parts;
  private final LinkedHashSet<Digest> nonces = new LinkedHashSet<>();
  private long submittedMs = ReplicaContext.NEVER_MS;
  private boolean isCommitted;

  RejoinSubmitter(EpochParts parts) {
    this.parts = parts;
  }

  /** A repeated record goes to all nodes, so that they replace a leader that ignores it. */
  @Override
  public void submitIfDue() {
    EpochContext context = parts.context();
    // A leader normally ends the window for a committed record, and each record is rate limited.
    long intervalMs = Tuning.REJOIN_INTERVAL_MS + (isCommitted ? 2 * Tuning.MIN_WINDOW_MS : 0);
    if (context.getNowMs() - submittedMs < intervalMs
        || CatchUpRules.isLagging(parts.certificates())) {
      return;
    }
    submittedMs = context.getNowMs();
    boolean isRepeated = !nonces.isEmpty() && !isCommitted;
    Digest nonce =
        RejoinNonces.createNonce(
            parts.certificates().getFinalizedView(), context.replica.host().getRandom());
    nonces.add(nonce);
    if (nonces.size() > MAX_NONCE_COUNT) {
      nonces.removeFirst();
    }
    context.sign(
        new SigningRequest.SignRejoin(context.epoch.id(), nonce),
        result -> {
          Rejoin rejoin = new Rejoin(context.selfIndex, nonce, result.ed25519().orElseThrow());
          parts.submissions().submitRejoin(rejoin, isRepeated);
        });
  }

  @Override
  public void onCommitted(Block block) {
    int selfIndex = parts.context().selfIndex;
    if (!block.hasParts()
        && block.getBody().rejoins().stream()
            .anyMatch(
                rejoin -> rejoin.nodeIndex() == selfIndex && nonces.contains(rejoin.nonce()))) {
      isCommitted = true;
      submittedMs = parts.context().getNowMs();
    }
  }

  @Override
  public boolean isCommitted() {
    return isCommitted;
  }
}
