package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the proposals without an outcome, oldest or newest first, at one height.
 *
 * @param nextCursor the {@code from} of the next page, or its {@code before}; null at the end
 * @param provenance set by the client
 */
public record OpenProposalList(
    List<Item> proposals,
    @Nullable Long nextCursor,
    long height,
    @JsonIgnore @Nullable Provenance provenance) {

  public OpenProposalList(List<Item> proposals, @Nullable Long nextCursor, long height) {
    this(proposals, nextCursor, height, null);
  }

  /**
   * An open proposal with its ID.
   *
   * @param cursor the opening height times the greatest batch size, plus the position in the batch;
   *     null unless the request has {@code cursors=true}
   */
  public record Item(
      Digest proposalId,
      SignedProposal proposal,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long cursor) {}
}
