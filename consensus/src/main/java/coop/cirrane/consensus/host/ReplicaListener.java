package coop.cirrane.consensus.host;

import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Rejection;
import java.util.Optional;

/**
 * Receives a replica's results on the replica thread. A method must not call back into the replica.
 */
public interface ReplicaListener {
  /** The block is final and in the store. Without {@code head}, a later block's head covers it. */
  default void onCommitted(ExecutedBlock block, Optional<Head> head) {}

  /** Called at start and after each boundary, before any message of that epoch is sent. */
  default void onEpochStarted(Epoch epoch) {}

  /**
   * This software lacks the rules version of {@code epoch}, so the replica has stopped before it.
   */
  default void onUnsupportedRules(Epoch epoch) {}

  /**
   * This node stopped forwarding a proposal that it had accepted and that no final block opened.
   */
  default void onProposalDropped(Digest proposalId, Rejection rejection) {}

  /** This node began to forward a proposal. */
  default void onProposalAccepted(Digest proposalId) {}

  /** A block entered the tree. A leader's own block does so when it is sent. */
  default void onBlockReceived(BlockHeader header) {}

  default void onBlockStage(long view, BlockStage stage) {}

  /** {@code reason} is one of a few constant texts. */
  default void onNullifyVote(long window, String reason) {}

  default void onWindowNullified(long window) {}

  /** A leader has used its whole time, and the rest of its views are nullified. */
  default void onHandover() {}

  /** Describes a recovery step, a nullified window or an invalid peer message, for the log. */
  default void onEvent(String description) {}

  /** Says every 30 s what a recovery that has not completed in time waits for. */
  default void onRecoveryDelayed(String description) {}

  /**
   * The replica saw two finalizations that are not on one chain, and has stopped. The host must
   * keep both durably and serve nothing more.
   */
  default void onFork(EpochCertificate first, EpochCertificate second) {}

  /**
   * The finalization {@code other}, of a past epoch, contradicts {@code own}. Its keys have too
   * little weight now to block a commit, so the replica continues. Called at most once per process.
   */
  default void onRetiredFork(EpochCertificate own, EpochCertificate other) {}
}
