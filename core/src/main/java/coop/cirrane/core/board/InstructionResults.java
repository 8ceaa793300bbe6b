package coop.cirrane.core.board;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's answer to submitted instructions, with one item per proposal. */
public record InstructionResults(String nodeId, int requiredCount, List<Item> results) {
  /** What the stored instructions on a proposal amount to. */
  public enum Status {
    /** Too few officers have signed, and all the same choice. */
    AWAITING_OFFICERS,
    /** Officers have signed different choices, and not exactly one has enough signatures. */
    CONFLICTING,
    /** The node has stored the board's choice as its vote. */
    CAST,
    /** Enough officers agree, but the node has voted otherwise or cannot vote. */
    NOT_CAST,
    /** Enough officers agree, and the node will cast their choice once it can. */
    PENDING
  }

  /**
   * The state of one proposal.
   *
   * @param choice the one that enough officers have signed
   * @param message the status as a sentence
   */
  public record Item(Digest proposalId, Status status, @Nullable Choice choice, String message) {}
}
