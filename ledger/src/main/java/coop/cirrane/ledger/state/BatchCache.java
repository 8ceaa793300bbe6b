package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the encoded proposals of final batches, and keeps them and the batches' terms within the
 * {@link MemoryLimits}. It evicts the oldest first. Thread-safe.
 */
public final class BatchCache {
  /**
   * A batch that is open for longer awaits manual votes, and its pages serve new batches better.
   */
  private static final long MAX_PROPOSAL_AGE_MS = 45_000;

  /** The pages of one batch, and the block time at which they were written. */
  private record Pages(int[] indexes, long writtenMs) {}

  private final MemoryLimits limits;
  private final PageStore pageStore = new PageStore();
  private final SequencedMap<BatchContents, Pages> pagesByBatch = new LinkedHashMap<>();
  private final SequencedMap<BatchContents, Integer> termsByteCounts = new LinkedHashMap<>();
  private final ByteWriter writer = new ByteWriter();
  private byte[] readBuffer = {};
  private long termsByteCount;
  private long timestampMs;

  BatchCache(MemoryLimits limits) {
    this.limits = limits;
  }

  /** Stores the proposals of a batch, unless they alone exceed the limit. */
  synchronized void putProposals(
      BatchContents batch, BatchTerms terms, List<SignedProposal> proposals) {
    int byteCount = terms.getOffset(terms.size());
    if (byteCount > limits.proposalByteCount() || pagesByBatch.containsKey(batch)) {
      return;
    }
    while (pageStore.getUsedByteCount() + byteCount > limits.proposalByteCount()) {
      pageStore.free(pagesByBatch.pollFirstEntry().getValue().indexes);
    }
    int[] pages = pageStore.allocate(byteCount);
    for (int position = 0; position < terms.size(); position++) {
      int offset = terms.getOffset(position);
      writer
          .clear()
          .write(proposals.get(position))
          .passTo((bytes, count) -> pageStore.write(pages, offset, bytes, count));
    }
    pagesByBatch.put(batch, new Pages(pages, timestampMs));
  }

  synchronized @Nullable SignedProposal findProposal(
      BatchContents batch, BatchTerms terms, int position) {
    Pages pages = pagesByBatch.get(batch);
    if (pages == null) {
      return null;
    }
    int byteCount = terms.getEncodedByteCount(position);
    if (readBuffer.length < byteCount) {
      readBuffer = new byte[2 * byteCount];
    }
    pageStore.read(pages.indexes, terms.getOffset(position), readBuffer, byteCount);
    return SignedProposal.readWithKnownId(new ByteReader(readBuffer), terms.getId(position));
  }

  /** Lets the limit apply to the terms of a batch. Until then they stay in memory. */
  synchronized void allowEviction(BatchContents batch, BatchTerms terms) {
    if (termsByteCounts.putIfAbsent(batch, terms.estimateHeapByteCount()) == null) {
      termsByteCount += terms.estimateHeapByteCount();
    }
    while (termsByteCount > limits.termsByteCount()) {
      Map.Entry<BatchContents, Integer> oldest = termsByteCounts.pollFirstEntry();
      termsByteCount -= oldest.getValue();
      oldest.getKey().dropTerms();
    }
  }

  /** Forgets a batch that has left the state. */
  public synchronized void removeBatch(BatchContents batch) {
    Pages pages = pagesByBatch.remove(batch);
    if (pages != null) {
      pageStore.free(pages.indexes);
    }
    Integer byteCount = termsByteCounts.remove(batch);
    termsByteCount -= byteCount == null ? 0 : byteCount;
  }

  /** Frees the pages that are too old at the time of a final block. */
  public synchronized void advanceTime(long blockTimestampMs) {
    timestampMs = blockTimestampMs;
    while (!pagesByBatch.isEmpty()
        && pagesByBatch.firstEntry().getValue().writtenMs < timestampMs - MAX_PROPOSAL_AGE_MS) {
      pageStore.free(pagesByBatch.pollFirstEntry().getValue().indexes);
    }
  }

  /** Returns the size of the pages in use. */
  public synchronized long getProposalByteCount() {
    return pageStore.getUsedByteCount();
  }
}
