package coop.cirrane.node.storage;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.NumberSet;
import coop.cirrane.core.receipt.RecordedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the batches and the records that were last read from stored blocks of rules version 4, and
 * the last headers. Thread-safe.
 */
final class DecodedBlockCache {
  /** Holds the 6 s over which the delayed ballots of 600 nodes at the peak are spread. */
  static final int MAX_RECORD_BYTES = 64 << 20;

  private static final int MAX_BATCH_BYTES = 24 << 20;
  private static final int MAX_HEADER_COUNT = 2_048;

  /** The proposals that one block opened. */
  record Batch(BlockHeader header, List<SignedProposal> proposals, Supplier<MerkleTree> tree) {
    int estimateByteCount() {
      return Ints.saturatedCast(
          1_000 + proposals.stream().mapToLong(signed -> 512 + signed.byteCount()).sum());
    }
  }

  private final DiskLedgerStore store;
  private final Cache<Long, RecordedBlock> recordsByHeight =
      createCache(MAX_RECORD_BYTES, RecordedBlock::getByteCount);
  private final Cache<Long, Batch> batchesByHeight =
      createCache(MAX_BATCH_BYTES, Batch::estimateByteCount);
  private final Cache<Long, BlockHeader> headersByHeight =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_HEADER_COUNT).build();

  DecodedBlockCache(DiskLedgerStore store) {
    this.store = store;
  }

  private static <T> Cache<Long, T> createCache(int maxByteCount, ToIntFunction<T> getByteCount) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(maxByteCount)
        .expireAfterAccess(Duration.ofSeconds(10))
        .<Long, T>weigher((_, value) -> getByteCount.applyAsInt(value))
        .recordStats()
        .build();
  }

  void addHeader(BlockHeader header) {
    headersByHeight.put(header.height(), header);
  }

  BlockHeader getHeader(long height) {
    BlockHeader header = headersByHeight.getIfPresent(height);
    if (header == null) {
      header = new EntryReader(store).getBlock(height).header();
      addHeader(header);
    }
    return header;
  }

  /** Throws {@link HistoryUnavailableException} if the block is not held, or is damaged. */
  Batch getBatch(long height) {
    return getValue(
        batchesByHeight,
        height,
        archived -> {
          List<SignedProposal> proposals = new ArrayList<>(archived.carriedProposals());
          proposals.addAll(archived.block().listProposals());
          return new Batch(
              archived.header(),
              proposals,
              Suppliers.memoize(
                  () -> new MerkleTree(Lists.transform(proposals, SignedProposal::id))));
        });
  }

  /** Throws like {@link #getBatch}. */
  RecordedBlock getRecords(long height, ChainSource source) {
    return getValue(
        recordsByHeight,
        height,
        archived ->
            new RecordedBlock(
                archived.header(),
                source.getSnapshot(archived.header().epoch()),
                archived.listRecords()));
  }

  /**
   * Like {@link #getRecords}, for a block that is read once: it indexes only {@code numbers}, and
   * does not add the result to the cache.
   */
  RecordedBlock readRecords(long height, ChainSource source, NumberSet numbers) {
    RecordedBlock cached = findValue(recordsByHeight, height);
    if (cached != null) {
      return cached;
    }
    ArchivedBlock archived = new EntryReader(store).getBlock(height);
    BlockHeader header = archived.header();
    addHeader(header);
    return new RecordedBlock(
        header, source.getSnapshot(header.epoch()), archived.listRecords(), numbers);
  }

  private <T> @Nullable T findValue(Cache<Long, T> cache, long height) {
    return store.getManifest().holdsBlock(height) ? cache.getIfPresent(height) : null;
  }

  private <T> T getValue(Cache<Long, T> cache, long height, Function<ArchivedBlock, T> decode) {
    T value = findValue(cache, height);
    if (value == null) {
      ArchivedBlock archived = new EntryReader(store).getBlock(height);
      addHeader(archived.header());
      value = decode.apply(archived);
      cache.put(height, value);
    }
    return value;
  }

  long getMissCount() {
    return recordsByHeight.stats().missCount() + batchesByHeight.stats().missCount();
  }

  void removeExpiredBlocks() {
    recordsByHeight.cleanUp();
    batchesByHeight.cleanUp();
  }
}
