package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.stream.Stream;

/**
 * The way of ballots and other inputs from a message into this node's blocks, under one epoch's
 * rules version. {@link Proposer} decides when a block is built, and on which parent.
 */
public interface InputPipeline {
  /** A block that has been started, and whose time is fixed. */
  interface Draft {
    /**
     * Returns whether the inputs that the block has taken need it.
     *
     * @param isLastBlock whether the next block is another leader's, which lacks earlier ballots
     */
    boolean takeInputs(boolean isLastBlock, boolean isBatchDue);

    ExecutedBlock buildBlock();
  }

  /** Takes ballots or a submission. It drops the messages of other rules versions. */
  void onMessage(int senderIndex, Message message);

  /** Pools the input of a well-formed escalation of this rules version, or returns false. */
  boolean admitEscalation(int senderIndex, Message escalation);

  /**
   * Returns whether an honest leader adds a block on {@code tip} for an admitted escalation. For a
   * late proposal, the block is the one that makes its refusal final. Checks no signature.
   */
  boolean needsBlock(int senderIndex, Message escalation, LedgerState tip);

  boolean verifyEscalation(Message escalation);

  /** Returns an escalation for each own input that left before {@code sentBeforeMs}. */
  Stream<Message> streamOverdueInputs(long sentBeforeMs);

  /** Returns the least time between two batches at which their ballots stay affordable. */
  long getBatchIntervalMs();

  /**
   * Does ahead of a block what it can, in each step in which this node waits for that block.
   *
   * @param mayWork false if the step is another node's, or the block may hold no inputs
   * @param buildMs the earliest time of the build
   * @param isBatchDue whether the block will open the proposals that wait
   */
  void prepareBlock(
      LedgerState parent, long view, boolean mayWork, long buildMs, boolean isBatchDue);

  /** Returns when other inputs than the mempool's need a block, or {@link Long#MAX_VALUE}. */
  long getDueMs(LedgerState parent);

  /**
   * Starts a block with the time {@code timestampMs}, or, if it {@code allowsInputs}, continues one
   * that {@link #prepareBlock} has started.
   */
  Draft startBlock(LedgerState parent, long view, long timestampMs, boolean allowsInputs);

  /** Sends this node's block. {@code nextLeaderIndex} gets its own copy first, unless it is -1. */
  void sendBlock(SignedBlock signed, List<Certificate> justification, int nextLeaderIndex);

  /** Follows a commit that does not close the epoch. */
  void onCommitted(ExecutedBlock executed);

  void runTick();

  void runMaintenance();

  Mempool getMempool();
}
