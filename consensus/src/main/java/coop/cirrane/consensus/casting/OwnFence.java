package coop.cirrane.consensus.casting;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.range.Fence;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.voter.Voter;
import coop.cirrane.ledger.voter.Voters;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * This process's fence. Once it is final, no record of an earlier process can count, so the final
 * tally is all that binds the node besides its journal.
 *
 * <pre>
 * Missing   -> Requested   the signer is asked for a new nonce
 * Requested -> Signed      it answers
 * Signed    -> Committed   a final block holds the fence
 * Committed -> Requested   a head covers that block, and the signer is shown both
 * Requested -> Confirmed   it accepts them
 * any       -> Missing     a refusal, another fence of the voter, or {@link #discard}
 * </pre>
 */
public final class OwnFence {
  /** Takes a fence to the leaders. {@code isRepeated} is whether it is overdue. */
  @FunctionalInterface
  public interface Sink {
    void submitFence(Fence fence, boolean isRepeated);
  }

  private sealed interface State {}

  private record Missing() implements State {}

  private record Requested(long requestId) implements State {}

  private record Signed(Fence fence) implements State {}

  private record Committed(Fence fence, Block block) implements State {}

  private record Confirmed(Fence fence, long height, long confirmedMs) implements State {}

  final SignerChain chain;
  private final ReplicaContext replica;
  private State state = new Missing();
  private long requestCount;
  private long submittedMs = ReplicaContext.NEVER_MS;
  private long committedHeight = -1;

  public OwnFence(ReplicaContext replica) {
    this.replica = replica;
    chain = new SignerChain(replica);
  }

  /** Returns whether the final block at {@code height} holds a fence that was not discarded. */
  public boolean isCommittedAt(long height) {
    return committedHeight == height;
  }

  boolean isConfirmed() {
    return state instanceof Confirmed;
  }

  /** Returns whether this process may sign under {@code anchorState} and its ancestors. */
  boolean isLatestIn(EngineState anchorState) {
    return state instanceof Confirmed confirmed
        && findVoter(anchorState, confirmed.fence())
            .filter(voter -> voter.fenceHeight() == confirmed.height())
            .isPresent();
  }

  private static Optional<Voter> findVoter(EngineState engineState, Fence fence) {
    int nodeIndex = engineState.epoch().snapshot().indexOfVoter(fence.voterNumber());
    return nodeIndex < 0 ? Optional.empty() : Optional.of(engineState.voters().getVoter(nodeIndex));
  }

  /** Stops all signing of ballots. The next fence has a new nonce. */
  public void discard() {
    state = new Missing();
    chain.reset();
  }

  /** Like {@link #submitIfDue}, but replaces a fence that was confirmed {@code maxAgeMs} ago. */
  public void renewIfDue(EpochContext context, Sink sink, long maxAgeMs) {
    if (state instanceof Confirmed confirmed
        && replica.getNowMs() - confirmed.confirmedMs() >= maxAgeMs) {
      discard();
    }
    submitIfDue(context, sink);
  }

  /**
   * Signs a missing fence, or repeats one that is overdue. Requires a vote in the epoch. Rules
   * versions 1 to 3 have no fence.
   */
  void submitIfDue(EpochContext context, Sink sink) {
    if (!(replica.getFinalizedState() instanceof EngineState finalized)
        || replica.getNowMs() - submittedMs < Tuning.REJOIN_INTERVAL_MS) {
      return;
    }
    if (state instanceof Signed(Fence fence)) {
      submittedMs = replica.getNowMs();
      sink.submitFence(fence, true);
    } else if (state instanceof Missing && chain.advanceEpoch()) {
      submittedMs = replica.getNowMs();
      Voters voters = finalized.voters();
      sendRequest(
          new BallotRequest.SignFence(voters.getVoter(context.selfIndex).nonce()),
          result -> onSigned(context, sink, ((BallotResult.SignedFence) result).fence()));
    }
  }

  /** A signer that is ahead of the ledger can sign as a later voter, which peers would refuse. */
  private void onSigned(EpochContext context, Sink sink, Fence fence) {
    if (context.isOpen()
        && fence.voterNumber() == context.epoch.snapshot().getVoterNumber(context.selfIndex)
        && isPending(fence, (EngineState) replica.getFinalizedState())) {
      state = new Signed(fence);
      sink.submitFence(fence, false);
    } else {
      discard();
    }
  }

  private static boolean isPending(Fence fence, EngineState finalized) {
    return findVoter(finalized, fence)
        .filter(voter -> voter.nonce().equals(fence.previousNonce()))
        .isPresent();
  }

  /** Must see each commit before the recovery and the caster do. */
  public void onCommitted(ExecutedBlock executed, boolean hasHead) {
    if (!(executed instanceof BlockOutcome outcome)) {
      return;
    }
    Block block = outcome.block();
    chain.addHeader(block);
    if (state instanceof Signed(Fence fence) && !isPending(fence, outcome.state())) {
      if (findVoter(outcome.state(), fence).map(Voter::nonce).equals(Optional.of(fence.nonce()))) {
        state = new Committed(fence, block);
        committedHeight = block.header().height();
      } else {
        discard();
      }
    }
    if (state instanceof Committed committed && hasHead) {
      chain.advanceHead();
      chain.proveHeader(committed.block().header());
      sendRequest(new BallotRequest.ConfirmFence(committed.block()), _ -> onConfirmed(committed));
    } else if (block.header().closesEpoch() && chain.hasHead()) {
      chain.advanceHead();
    }
    discardIfReplaced();
  }

  private void onConfirmed(Committed committed) {
    state =
        new Confirmed(committed.fence(), committed.block().header().height(), replica.getNowMs());
    discardIfReplaced();
  }

  private void discardIfReplaced() {
    if (isConfirmed() && !isLatestIn((EngineState) replica.getFinalizedState())) {
      replica.listener().onEvent("a key change or another process has replaced this node's fence");
      discard();
    }
  }

  /**
   * Sends a request that needs the confirmed fence. The result is empty if that fence is gone, as
   * after a restart of the signer.
   */
  void requestUnderFence(BallotRequest request, Consumer<Optional<BallotResult>> onResult) {
    State requestState = state;
    replica
        .host()
        .signBallot(
            request,
            result -> {
              if (state.equals(requestState) && result instanceof BallotResult.Refusal refusal) {
                onRefused(refusal);
              }
              onResult.accept(state.equals(requestState) ? Optional.of(result) : Optional.empty());
            });
  }

  private void onRefused(BallotResult.Refusal refusal) {
    replica.listener().onEvent("the signer refused a ballot: " + refusal.message());
    switch (refusal.reason()) {
      case NO_FENCE, NOT_A_VOTER, UNKNOWN_EPOCH -> discard();
      default -> chain.advanceHead();
    }
  }

  /** Calls {@code onAccepted} unless the signer refuses, or the fence is discarded meanwhile. */
  private void sendRequest(BallotRequest request, Consumer<BallotResult> onAccepted) {
    Requested requested = new Requested(requestCount++);
    state = requested;
    replica
        .host()
        .signBallot(
            request,
            result -> {
              if (!state.equals(requested)) {
                return;
              }
              if (result instanceof BallotResult.Refusal refusal) {
                replica.listener().onEvent("the signer refused a fence: " + refusal.message());
                discard();
              } else {
                onAccepted.accept(result);
              }
            });
  }
}
