package coop.cirrane.consensus.casting;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Casts this node's ballots, across epochs. A choice passes from the {@link ChoiceCollector} to
 * {@link OwnChoices}, through the {@link RecordSigner} into {@link PendingRecords}, and leaves when
 * the final tally has it. Nothing is signed before the {@link OwnFence} is final.
 */
public final class RecordCaster {
  /** What belongs to one voter with one pair of keys. A successor inherits none of it. */
  private final class VoterBallots {
    final int voterNumber;
    final long keyHeight;
    final OwnChoices choices = new OwnChoices();
    final PendingRecords records = new PendingRecords(choices);
    final ChoiceCollector collector =
        new ChoiceCollector(choices, fence, RecordCaster.this::getEpoch);
    final RecordSigner signer =
        new RecordSigner(choices, records, fence, RecordCaster.this::getEpoch);

    /** Whether the voter has had no fence yet, or a lookup has failed for lack of one. */
    boolean isFenceRequired = true;

    VoterBallots(int voterNumber, long keyHeight) {
      this.voterNumber = voterNumber;
      this.keyHeight = keyHeight;
    }
  }

  private final OwnFence fence;
  private @Nullable CastingEpoch epoch;

  /** Null while this node has no vote. */
  private @Nullable VoterBallots ballots;

  public RecordCaster(OwnFence fence) {
    this.fence = fence;
  }

  private CastingEpoch getEpoch() {
    return requireNonNull(epoch, "no epoch has started");
  }

  /** An epoch of rules versions 1 to 3 leaves this caster without a vote. */
  public void onEpochStarted(CastingEpoch started) {
    epoch = started;
    int selfIndex =
        started.context().replica.getFinalizedState() instanceof EngineState
            ? started.getSelfIndex()
            : -1;
    int voterNumber =
        selfIndex < 0 ? -1 : started.context().epoch.snapshot().getVoterNumber(selfIndex);
    if (ballots != null
        && (ballots.voterNumber != voterNumber
            || ballots.keyHeight != started.getVoter().keyHeight())) {
      ballots.records.clear();
      ballots = null;
      fence.discard();
    }
    if (ballots != null) {
      ballots.records.onEpochStarted();
    } else if (selfIndex >= 0) {
      ballots = new VoterBallots(voterNumber, started.getVoter().keyHeight());
      ballots.collector.addUnvisitedPages(started.getFinalizedState());
    }
  }

  /** See {@code Replica.castChoices}. */
  public boolean addChoices(RangeChoices deferred) {
    if (ballots == null) {
      return false;
    }
    long endNumber = getEpoch().getFinalizedState().nextNumber();
    checkArgument(
        deferred.lastNumber() < endNumber,
        "a deferred choice must be on a final number below %s, got %s",
        endNumber,
        deferred.lastNumber());
    return ballots.collector.addChoices(deferred);
  }

  /** See {@code Replica.findBlankPositions}. */
  public void findBlankPositions(long number, Consumer<Optional<BitSet>> onResult) {
    VoterBallots current = ballots;
    Consumer<Optional<BitSet>> onLookup =
        positions -> {
          if (current != null) {
            current.isFenceRequired |= !fence.isConfirmed();
          }
          onResult.accept(positions);
        };
    if (current != null && fence.isConfirmed() && getEpoch().context().isOpen()) {
      current.collector.findBlankPositions(number, onLookup);
    } else {
      onLookup.accept(Optional.empty());
    }
  }

  public boolean hasUnvisitedOpenPages() {
    return ballots != null && ballots.collector.hasUnvisitedOpenPages();
  }

  /** Follows every commit, that of a boundary block included. */
  public void onCommitted(ExecutedBlock executed) {
    if (ballots != null) {
      BlockOutcome outcome = (BlockOutcome) executed;
      // The state of a boundary has the next epoch's node indexes.
      int nodeIndex = outcome.state().epoch().snapshot().indexOfVoter(ballots.voterNumber);
      boolean isAsked = ballots.choices.onCommitted(outcome, nodeIndex);
      ballots.collector.onCommitted(outcome, isAsked, nodeIndex);
      ballots.records.removeSettledRecords();
    }
  }

  /**
   * Returns whether a ballot would wait for a fence. A node that has lost its fence signs another
   * only for a ballot, so that two processes with one key do not replace each other's for ever.
   */
  public boolean needsFence() {
    return ballots != null
        && !fence.isConfirmed()
        && (ballots.isFenceRequired
            || ballots.collector.hasUnvisitedPages()
            || ballots.choices.getByteCount() > 0);
  }

  /**
   * Signs the ballots that are due, also during a replay, which can outlast a deadline. {@code
   * isRecovered} is whether the node votes on blocks.
   */
  public void castBallots(boolean isRecovered) {
    CastingEpoch current = getEpoch();
    if (ballots == null) {
      return;
    }
    if (!fence.isConfirmed()) {
      // Until it is complete, the recovery submits the fence.
      if (isRecovered && needsFence() && !current.context().isReplaying()) {
        fence.submitIfDue(current.context(), current.fenceSink());
      }
      return;
    }
    ballots.isFenceRequired = false;
    EngineState tip = current.getTipState();
    if (fence.isLatestIn(tip) && !isSignerBacklogged()) {
      for (PendingBlock pending : current.tree().getExecutedPath(tip.blockHash())) {
        fence.chain.addHeader(pending.block());
        ballots.collector.visitOpening(
            (BlockOutcome) requireNonNull(pending.getExecuted()), current.getSelfIndex());
      }
      ballots.signer.signDueRecords(current, tip);
      ballots.collector.scanIfDue();
    }
  }

  private boolean isSignerBacklogged() {
    return getEpoch().context().replica.host().isSignerBacklogged();
  }

  /** Sends the unrecorded ballots to the leaders that lack them, or again if they are overdue. */
  public void resendBallots(LeaderTargets targets) {
    if (ballots != null) {
      ballots.records.resendRecords(getEpoch(), targets);
    }
  }

  /** Returns whether records keep missing their windows, as they do behind an unmeasured delay. */
  public boolean isMissingWindows(LeaderTargets targets) {
    return ballots != null && ballots.records.isMissingWindows(targets);
  }

  /** A head costs the signer a pairing, and it needs one only to shorten its journal. */
  public void runMaintenance() {
    if (ballots != null && fence.isConfirmed()) {
      if (!isSignerBacklogged()) {
        fence.chain.advanceHead();
      }
      ballots.records.runMaintenance(getEpoch());
    }
  }

  /** Returns the records from before {@code signedBeforeMs} that a new block could hold. */
  public Stream<RangeRecord> streamOverdueRecords(long signedBeforeMs) {
    return ballots == null
        ? Stream.empty()
        : ballots.records.streamOverdueRecords(getEpoch(), signedBeforeMs);
  }
}
