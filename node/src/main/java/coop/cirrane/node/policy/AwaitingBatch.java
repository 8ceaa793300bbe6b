package coop.cirrane.node.policy;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Bytes;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The positions of one final batch on which this node has made no choice, in about 3 bytes each.
 * The proposals stay in the ledger's packed batch. Only {@link AwaitingIndex} changes the states.
 */
final class AwaitingBatch {
  private static final Logger LOG = LoggerFactory.getLogger(AwaitingBatch.class);
  private static final ImmutableList<State> STATES = ImmutableList.copyOf(State.values());

  /** What a position waits for. */
  enum State {
    /** Nothing: the node has made its choice, or can make none. */
    NONE,
    RULES,
    OPERATOR,
    /** A request to the webhook. */
    WEBHOOK,
    /** The webhook's answer. */
    ANSWER
  }

  /** A view that reads a position on each access, from any thread. */
  final List<SignedProposal> proposals;

  final Digest openingHash;
  final long height;
  final long openedMs;
  final long openingEpoch;

  /** A decided position can still get a late ballot. */
  final BitSet decidedPositions = new BitSet();

  /** The positions for which every request so far, if any, is known to have been omitted. */
  final BitSet unpromisedPositions = new BitSet(0);

  /** The decided positions that the rules may see only after {@link EarlierBallotChecker}. */
  final BitSet uncheckedPositions = new BitSet();

  /** See {@link BlankPositions#unconditionalPositions}. */
  final BitSet unconditionalPositions = new BitSet();

  final byte[] states;
  final char[] reasonIndexes;

  /** The positions that wait for something and have no outcome. */
  int openCount;

  /** The elapsed time at which {@link #openCount} last became 0. */
  long closedMs;

  /** Its outcomes have an unknown age, so the batch can leave the state at any time. */
  boolean wasDecidedWhenAdded;

  boolean isListed;
  boolean isRemoved;

  /** Whether it is kept beyond {@link AwaitingIndex#LATE_RETENTION_MS}. */
  boolean isRetained;

  AwaitingBatch(PackedBatch batch) {
    this(
        batch.proposals(),
        batch.openingHash(),
        batch.openingHeader().height(),
        batch.openingHeader().timestampMs(),
        batch.openingHeader().epoch());
  }

  AwaitingBatch(
      List<SignedProposal> proposals,
      Digest openingHash,
      long height,
      long openedMs,
      long openingEpoch) {
    this.proposals = proposals;
    this.openingHash = openingHash;
    this.height = height;
    this.openedMs = openedMs;
    this.openingEpoch = openingEpoch;
    states = new byte[proposals.size()];
    reasonIndexes = new char[proposals.size()];
  }

  int size() {
    return states.length;
  }

  State getState(int position) {
    return STATES.get(states[position]);
  }

  /** Returns null while the node lacks the opening block, as it can after a checkpoint. */
  @Nullable SignedProposal findProposal(int position) {
    try {
      return proposals.get(position);
    } catch (IllegalStateException | HistoryUnavailableException e) {
      LOG.warn("The policy cannot read block {}, and will retry: {}", height, e.getMessage());
      return null;
    }
  }

  boolean hasState(State state) {
    return Bytes.contains(states, (byte) state.ordinal());
  }

  boolean isOpenAndAwaiting(int position) {
    return getState(position) != State.NONE && !decidedPositions.get(position);
  }

  DeferredChoice createChoice(int position, SignedProposal proposal, Choice choice) {
    return new DeferredChoice(
        proposal.id(), openingHash, position, proposal.proposal().deadlineMs(), choice);
  }
}
