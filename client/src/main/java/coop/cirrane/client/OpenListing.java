package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.NativeSignatureScheme;

/** The open proposals of a query at one height. Each has its member's signature. */
final class OpenListing extends Listing<OpenProposalList.Item> {
  private final Digest ledgerId;
  private final long height;

  OpenListing(EntryQuery query, Digest ledgerId, long height) {
    super(
        query,
        query.isBackward()
            ? query.fromIndex()
            : (height + 1) * Limits.MAX_BATCH_SIZE - query.fromIndex());
    this.ledgerId = ledgerId;
    this.height = height;
  }

  @Override
  long getIndex(OpenProposalList.Item item) {
    return requireNonNull(item.cursor(), "cursor is missing");
  }

  @Override
  int getValueByteCount(OpenProposalList.Item item) {
    return item.proposal().proposal().valueByteCount();
  }

  @Override
  boolean hasGaps() {
    return true;
  }

  @Override
  String formatTarget(EntryQuery pageQuery) {
    return pageQuery
        .toTarget("/v1/proposals/open")
        .add("cursors", true)
        .add("at_height", height)
        .toGet()
        .target();
  }

  @Override
  Page<OpenProposalList.Item> verifyItems(byte[] body, EntryQuery pageQuery) {
    OpenProposalList list = Json.parse(body, OpenProposalList.class);
    check(list.height() == height, "the list is of height %s, expected %s", list.height(), height);
    for (OpenProposalList.Item item : list.proposals()) {
      check(
          item.proposal().id().equals(item.proposalId())
              && query.matchesProposal(item.proposal().proposal())
              && getIndex(item) >= 0
              && getIndex(item) / Limits.MAX_BATCH_SIZE <= height,
          "proposal %s does not match the query",
          item.proposalId());
    }
    check(
        list.proposals().stream().map(OpenProposalList.Item::proposalId).distinct().count()
            == list.proposals().size(),
        "the page repeats a proposal");
    check(
        SignedProposal.verifyAll(
            NativeSignatureScheme.INSTANCE,
            ledgerId,
            Lists.transform(list.proposals(), OpenProposalList.Item::proposal)),
        "a member signature is invalid");
    return new Page<>(list.proposals(), list.nextCursor());
  }
}
