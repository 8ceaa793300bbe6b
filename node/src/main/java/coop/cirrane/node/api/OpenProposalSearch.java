package coop.cirrane.node.api;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request for a page of open proposals. A cursor is the opening height times the greatest batch
 * size, plus the position. Neither changes while a proposal is open, so pages never skip or repeat.
 */
final class OpenProposalSearch {
  /** One page looks at this many batches, and stops after it has read this many bytes of them. */
  private static final int MAX_BATCH_COUNT = 256;

  private static final int MAX_READ_BYTES = 4 << 20;
  private static final Pattern ID_PREFIX = Pattern.compile("[0-9a-f]{8,64}");

  private final long fromCursor;
  private final long beforeCursor;
  private final boolean isBackward;
  private final boolean hasCursors;
  private final int pageSize;
  private final @Nullable String memberId;
  private final @Nullable String type;
  private final @Nullable String key;
  private final String keyPrefix;
  private final String keyPart;
  private final String idPrefix;

  OpenProposalSearch(ApiRequest request) {
    fromCursor = request.getIndex("from", 0);
    beforeCursor = request.getIndex("before", Long.MAX_VALUE);
    isBackward = beforeCursor != Long.MAX_VALUE;
    hasCursors = request.getBoolean("cursors");
    pageSize = request.getPageSize();
    memberId = request.findText("member_id").orElse(null);
    type = request.findText("type").orElse(null);
    key = request.findText("key").orElse(null);
    keyPrefix = request.findText("key_prefix").orElse("");
    keyPart = SearchText.foldText(request.findText("key_contains").orElse(""));
    idPrefix = request.findText("id_prefix").orElse("").toLowerCase(Locale.ROOT);
    if (!idPrefix.isEmpty() && !ID_PREFIX.matcher(idPrefix).matches()) {
      throw new ApiException(ErrorCode.BAD_REQUEST, "id_prefix must be 8 to 64 hex digits");
    }
  }

  /** What a page needs of the present state. */
  record StateBatches(List<OpenBatch> batches, long ledgerSize) {}

  /** Returns the input of {@link #readPage}. For the replica thread; it reads no proposal. */
  StateBatches listBatches(LedgerState state, ReadPoint point) {
    return new StateBatches(
        state.listOpenBatches(getFirstHeight(point), isBackward, MAX_BATCH_COUNT + 1),
        state.ledgerSize());
  }

  private long getFirstHeight(ReadPoint point) {
    return isBackward
        ? Math.min(point.height(), Math.floorDiv(beforeCursor - 1, Limits.MAX_BATCH_SIZE))
        : fromCursor / Limits.MAX_BATCH_SIZE;
  }

  OpenProposalList readPage(LedgerArchive archive, StateBatches present, ReadPoint point) {
    NavigableMap<Long, OpenBatch> batches =
        PastBatches.restoreBatches(archive, point, present.batches, present.ledgerSize);
    long firstHeight = getFirstHeight(point);
    return searchBatches(
        (isBackward ? batches.descendingMap() : batches)
            .entrySet().stream()
                .filter(
                    batch ->
                        isBackward ? batch.getKey() <= firstHeight : batch.getKey() >= firstHeight)
                .map(Map.Entry::getValue)
                .toList(),
        point.height());
  }

  private OpenProposalList searchBatches(List<OpenBatch> batches, long height) {
    List<OpenProposalList.Item> items = new ArrayList<>();
    long itemByteCount = 0;
    long readByteCount = 0;
    for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
      OpenBatch batch = batches.get(batchIndex);
      long firstCursor = batch.openingHeader().height() * Limits.MAX_BATCH_SIZE;
      if (firstCursor + Limits.MAX_BATCH_SIZE <= fromCursor) {
        break;
      }
      if (batchIndex == MAX_BATCH_COUNT || readByteCount >= MAX_READ_BYTES) {
        return new OpenProposalList(
            items, firstCursor + (isBackward ? Limits.MAX_BATCH_SIZE : 0), height);
      }
      BitSet positions = batch.selectPositions(this::matchesTerms);
      List<Integer> candidates =
          positions.stream()
              .filter(
                  index -> firstCursor + index >= fromCursor && firstCursor + index < beforeCursor)
              .boxed()
              .toList();
      List<SignedProposal> proposals = List.of();
      for (int position : isBackward ? candidates.reversed() : candidates) {
        if (items.size() == pageSize || itemByteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES) {
          return new OpenProposalList(items, firstCursor + position + (isBackward ? 1 : 0), height);
        }
        if (proposals.isEmpty()) {
          proposals = readProposals(batch);
          readByteCount += proposals.stream().mapToLong(SignedProposal::byteCount).sum();
        }
        SignedProposal signed = proposals.get(position);
        if (matchesProposal(signed)) {
          items.add(
              new OpenProposalList.Item(
                  signed.id(), signed, hasCursors ? firstCursor + position : null));
          itemByteCount += signed.proposal().valueByteCount();
        }
      }
    }
    return new OpenProposalList(items, null, height);
  }

  private static List<SignedProposal> readProposals(OpenBatch batch) {
    List<SignedProposal> proposals = batch.readProposals();
    if (proposals.isEmpty()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "the batch at height " + batch.openingHeader().height() + " has just closed; ask again");
    }
    return proposals;
  }

  private boolean matchesTerms(Digest proposalId, String proposerId, List<String> types) {
    return (memberId == null || memberId.equals(proposerId))
        && (type == null || types.contains(type))
        && (idPrefix.isEmpty() || proposalId.toHex().startsWith(idPrefix));
  }

  private boolean matchesProposal(SignedProposal signed) {
    Proposal proposal = signed.proposal();
    return matchesTerms(signed.id(), proposal.memberId(), proposal.types())
        && proposal.hasChange(type, key, keyPrefix)
        && (keyPart.isEmpty()
            || proposal.changes().stream()
                .map(KeyChange::key)
                .anyMatch(text -> SearchText.foldText(text).contains(keyPart)));
  }
}
