package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.ledger.LedgerState;

/**
 * Asks for a new epoch when this node has a choice on a proposal that its journal does not cover.
 * Ballots conflict only within an epoch, so the node may vote on everything in the next one.
 */
public final class EpochRequester {
  private final EpochContext context;
  private final RejoinSink submissions;
  private long dueMs = ReplicaContext.NEVER_MS;
  private boolean isWaiting;
  private boolean hasSubmitted;

  public EpochRequester(EpochContext context, RejoinSink submissions) {
    this.context = context;
    this.submissions = submissions;
  }

  public void runMaintenance(boolean hasUnsignableChoice) {
    long nowMs = context.getNowMs();
    if (!isWaiting) {
      dueMs = nowMs + Tuning.EPOCH_REQUEST_DELAY_MS;
      hasSubmitted = false;
    }
    isWaiting = hasUnsignableChoice;
    LedgerState state = context.replica.getFinalizedState();
    if (!isWaiting
        || nowMs < dueMs
        || !state.acceptsEpochRequest(context.selfIndex, context.replica.getBlockTimeMs(state))) {
      return;
    }
    dueMs = nowMs + Tuning.EPOCH_REQUEST_DELAY_MS;
    boolean isRepeated = hasSubmitted;
    hasSubmitted = true;
    context.log("requesting a new epoch, to vote on a proposal that the journal does not cover");
    context.sign(
        new SigningRequest.SignRejoin(context.epoch.id(), Rejoin.EPOCH_REQUEST_NONCE),
        result ->
            submissions.submitRejoin(
                new Rejoin(
                    context.selfIndex, Rejoin.EPOCH_REQUEST_NONCE, result.ed25519().orElseThrow()),
                isRepeated));
  }
}
