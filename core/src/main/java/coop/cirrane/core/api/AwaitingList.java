package coop.cirrane.core.api;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Open proposals on which some node of a member has no recorded ballot, as one node reports them.
 *
 * @param nextFrom the proposal number at which the list continues, or null
 * @param totalCount for the order by deadline, that of all such proposals; else null
 */
public record AwaitingList(
    List<Item> proposals, @Nullable Long nextFrom, @Nullable Long totalCount, long height) {
  /** {@code missingNodeCount} of the member's nodes have no ballot. */
  public record Item(
      Digest proposalId, SignedProposal proposal, long number, int missingNodeCount) {}
}
