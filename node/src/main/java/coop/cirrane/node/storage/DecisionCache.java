package coop.cirrane.node.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.EntryDetails;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recently read decisions of many changes, which a listing reads once per key. {@link
 * BlockCache} holds too few of their blocks. Thread-safe.
 */
final class DecisionCache {
  /** Holds a full schedule of the largest proposals. */
  private static final int MAX_BYTE_COUNT = 24 << 20;

  private static final int MIN_CHANGE_COUNT = 16;

  /** {@code height} is that of the block with the entry. */
  record Item(long height, EntryDetails details) {}

  private final Cache<Long, Item> itemsByIndex =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTE_COUNT)
          .<Long, Item>weigher(
              (_, item) -> estimateByteCount(item.details.proposal().orElseThrow()))
          .build();

  /** The entry has a boxed key version per change. */
  private static int estimateByteCount(SignedProposal signed) {
    return 1_000 + signed.byteCount() + 24 * signed.proposal().changeCount();
  }

  @Nullable Item findItem(long ledgerIndex) {
    return itemsByIndex.getIfPresent(ledgerIndex);
  }

  /** Ignores an entry with fewer than {@link #MIN_CHANGE_COUNT} changes. */
  void offerEntry(long height, EntryDetails details) {
    if (details.proposal().isPresent()
        && details.proposal().get().proposal().changeCount() >= MIN_CHANGE_COUNT) {
      itemsByIndex.put(details.entry().index(), new Item(height, details));
    }
  }
}
