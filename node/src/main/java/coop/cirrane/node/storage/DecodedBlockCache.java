package coop.cirrane.node.storage;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EncodedBody;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.RecordedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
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

  /** Decoding and indexing a block's records costs as much as this many scans of them. */
  static final int SCANS_PER_INDEX = 4;

  /** The proposals that one block opened. */
  record Batch(BlockHeader header, List<SignedProposal> proposals, Supplier<MerkleTree> tree) {
    int estimateByteCount() {
      return Ints.saturatedCast(
          1_000 + proposals.stream().mapToLong(signed -> 512 + signed.byteCount()).sum());
    }
  }

  private final DiskLedgerStore store;
  private final LongAdder bodyReadCount = new LongAdder();
  private final Cache<Long, RecordedBlock> recordsByHeight =
      createCache(MAX_RECORD_BYTES, RecordedBlock::getByteCount);
  private final Cache<Long, Batch> batchesByHeight =
      createCache(MAX_BATCH_BYTES, Batch::estimateByteCount);
  private final Cache<Long, BlockHeader> headersByHeight =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_HEADER_COUNT).build();

  private final Cache<Long, Integer> scanCountsByHeight = createCache(MAX_HEADER_COUNT, _ -> 1);

  DecodedBlockCache(DiskLedgerStore store) {
    this.store = store;
  }

  private static <T> Cache<Long, T> createCache(int maxByteCount, ToIntFunction<T> getByteCount) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(maxByteCount)
        .expireAfterAccess(Duration.ofSeconds(10))
        .<Long, T>weigher((_, value) -> getByteCount.applyAsInt(value))
        .build();
  }

  void addHeader(BlockHeader header) {
    headersByHeight.put(header.height(), header);
  }

  BlockHeader getHeader(long height) {
    BlockHeader header = headersByHeight.getIfPresent(height);
    if (header == null) {
      if (!store.getManifest().holdsBlock(height)) {
        throw EntryReader.createMissingBlockError(height);
      }
      header =
          store
              .getBlocks()
              .findWithoutResults(height)
              .orElseThrow(() -> store.getBlocks().createReadError(height))
              .header();
      addHeader(header);
    }
    return header;
  }

  /** Throws {@link HistoryUnavailableException} if the block is not held, or is damaged. */
  EncodedBody readEncodedBody(long height) {
    if (!store.getManifest().holdsBlock(height)) {
      throw EntryReader.createMissingBlockError(height);
    }
    bodyReadCount.increment();
    BlockCache blocks = store.getBlocks();
    return blocks
        .findRecent(height)
        .map(archived -> archived.block().getEncodedBody())
        .or(
            () ->
                Optional.ofNullable(blocks.readRecord(height)).map(ArchivedBlock::readEncodedBody))
        .orElseThrow(() -> store.getBlocks().createReadError(height));
  }

  /** Throws like {@link #readEncodedBody}. */
  Batch getBatch(long height) {
    return getValue(
        batchesByHeight,
        height,
        () -> {
          BlockHeader header = getHeader(height);
          List<SignedProposal> proposals =
              header.extension().isPresent()
                  ? readEncodedBody(height).readProposals()
                  : listLegacyProposals(new EntryReader(store).getBlock(height));
          return new Batch(
              header,
              proposals,
              Suppliers.memoize(
                  () -> new MerkleTree(Lists.transform(proposals, SignedProposal::id))));
        });
  }

  /** For a reader that needs no other proposal of the block. It adds nothing to the cache. */
  SignedProposal readProposal(long height, int position) {
    return (batchesByHeight.getIfPresent(height) == null
            ? readEncodedBody(height).findProposal(position)
            : Optional.<SignedProposal>empty())
        .orElseGet(() -> getBatch(height).proposals().get(position));
  }

  private static List<SignedProposal> listLegacyProposals(ArchivedBlock archived) {
    return Stream.concat(
            archived.carriedProposals().stream(), archived.block().listProposals().stream())
        .toList();
  }

  /** Throws like {@link #readEncodedBody}. */
  RecordedBlock getRecords(long height, ChainSource source) {
    return getValue(
        recordsByHeight,
        height,
        () -> {
          BlockHeader header = getHeader(height);
          return new RecordedBlock(
              header, source.getSnapshot(header.epoch()), readEncodedBody(height).readRecords());
        });
  }

  /**
   * Returns the indexed records of a block that passes keep asking for, or else null, and the
   * caller scans it. So repeated passes cost at most about twice the better of the two ways.
   */
  @Nullable RecordedBlock findRepeatedRecords(long height, ChainSource source) {
    if (recordsByHeight.getIfPresent(height) == null) {
      if (scanCountsByHeight.asMap().merge(height, 1, Integer::sum) <= SCANS_PER_INDEX) {
        return null;
      }
      scanCountsByHeight.invalidate(height);
    }
    return getRecords(height, source);
  }

  private <T> T getValue(Cache<Long, T> cache, long height, Supplier<T> decode) {
    T value = store.getManifest().holdsBlock(height) ? cache.getIfPresent(height) : null;
    if (value == null) {
      value = decode.get();
      cache.put(height, value);
    }
    return value;
  }

  /** Returns how often the body of a block of rules version 4 has been read. */
  long getBodyReadCount() {
    return bodyReadCount.sum();
  }

  void removeExpiredBlocks() {
    recordsByHeight.cleanUp();
    batchesByHeight.cleanUp();
  }
}
