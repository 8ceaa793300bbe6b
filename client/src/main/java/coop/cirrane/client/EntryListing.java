package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import org.jspecify.annotations.Nullable;

/** The entries of a query, proved against one verified head. */
final class EntryListing extends Listing<ProvenEntry> {
  private final Digest ledgerId;
  private final BlockHeader head;

  EntryListing(EntryQuery query, long indexCount, Digest ledgerId, BlockHeader head) {
    super(query, indexCount);
    this.ledgerId = ledgerId;
    this.head = head;
  }

  @Override
  long getIndex(ProvenEntry item) {
    return item.entry().index();
  }

  @Override
  int getValueByteCount(ProvenEntry item) {
    return item.proposal() == null ? 0 : item.proposal().proposal().valueByteCount();
  }

  @Override
  boolean hasGaps() {
    return query.isFiltered();
  }

  @Override
  int getMaxCount() {
    return Math.min(
        query.pageSize(),
        query.hasBallots() ? ApiLimits.MIN_PAGE_INDEX_COUNT : ApiLimits.MAX_PAGE_SIZE);
  }

  @Override
  String formatTarget(EntryQuery pageQuery) {
    return pageQuery.toTarget("/v1/entries").add("at_height", head.height()).toGet().target();
  }

  @Override
  Page<ProvenEntry> verifyItems(byte[] body, EntryQuery pageQuery) {
    return verifyEntries(Json.parse(body, EntryList.class), pageQuery);
  }

  Page<ProvenEntry> verifyEntries(EntryList list, EntryQuery pageQuery) {
    for (ProvenEntry item : list.entries()) {
      check(pageQuery.matches(item), "entry %s does not match the query", item.entry().index());
      check(
          (item.ballots() != null) == (pageQuery.hasBallots() && item.proposal() != null),
          "entry %s must have ballots exactly if it is a decision and the query asks for them",
          item.entry().index());
    }
    list.checkEntries(NativeSignatureScheme.INSTANCE, ledgerId, head);
    return new Page<>(
        query.isBackward() ? list.entries().reversed() : list.entries(), list.nextIndex());
  }

  /** Returns the part of {@code page} that no proof covers, or null. */
  @Nullable String describeUnproved(Page<ProvenEntry> page) {
    boolean hasBlank =
        page.items().stream()
            .anyMatch(item -> item.ballots() != null && item.ballots().counted().contains("-"));
    if (query.isFiltered()) {
      return query.hasBallots()
          ? "that no match is missing, and the late ballots"
          : "that no match is missing";
    }
    return hasBlank ? "the late ballots" : null;
  }
}
