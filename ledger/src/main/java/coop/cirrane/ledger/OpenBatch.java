package coop.cirrane.ledger;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.BitSet;
import java.util.List;

/**
 * A final batch with open proposals, for a reader on any thread. Its methods read the store and
 * fill no cache.
 */
public interface OpenBatch {
  /** Selects proposals without their keys and values. */
  @FunctionalInterface
  interface Filter {
    boolean test(Digest proposalId, String memberId, List<String> types);
  }

  BlockHeader openingHeader();

  /** Returns the open positions, of which it may omit those that {@code filter} refuses. */
  BitSet selectPositions(Filter filter);

  /**
   * Returns the proposals by position, the decided ones included. The list is empty if the batch
   * has left the state meanwhile and the store no longer holds them.
   */
  List<SignedProposal> readProposals();
}
