package coop.cirrane.core.api;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the proposals without an outcome, oldest or newest first, after a read barrier.
 *
 * @param nextCursor the {@code from} of the next page, or its {@code before}; null at the end
 */
public record OpenProposalList(List<Item> proposals, @Nullable Long nextCursor) {
  /** An open proposal with its ID. */
  public record Item(Digest proposalId, SignedProposal proposal) {}
}
