package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.table.BatchProposals;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.tally.TallyRows;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Loads the terms, proposals and tallies of batches, and keeps the recent ones within a memory
 * bound.
 */
public final class BatchCache {
  private static final int MAX_PROPOSAL_BYTES = 8 << 20;
  private static final int MAX_TERMS_BYTES = 8 << 20;
  private static final int MAX_TALLY_BYTES = 16 << 20;
  private static final int OBJECT_BYTES_PER_PROPOSAL = 240;

  /** The system calls that read one proposal cost about as much as decoding this many bytes. */
  private static final int SINGLE_READ_COST_BYTES = 8 << 10;

  /** The sheets of running nodes are recorded within this time after the last outcome. */
  private static final long DECIDED_TALLY_LIFETIME_MS = 2_000;

  private final Cache<Digest, List<SignedProposal>> proposals =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_PROPOSAL_BYTES)
          .weigher((Digest _, List<SignedProposal> list) -> estimateByteCount(list))
          .build();
  private final Cache<Digest, BatchTerms> terms =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_TERMS_BYTES)
          .weigher((Digest _, BatchTerms value) -> value.estimateHeapByteCount())
          .build();
  private final Cache<Object, Tally> tallies =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_TALLY_BYTES)
          .weigher((Object _, Tally tally) -> tally.estimateByteCount())
          .build();

  BatchTerms getTerms(BatchSummary batch, Overlay overlay) {
    BatchTerms value = terms.getIfPresent(batch.hash());
    if (value == null) {
      byte[] row = overlay.getState(StateKeys.forTerms(batch.height()));
      value =
          row == null
              ? BatchTerms.create(getProposals(batch, overlay))
              : ByteReader.decode(row, BatchTerms::read);
      putTerms(batch, value);
    }
    return value;
  }

  public void putTerms(BatchSummary batch, BatchTerms value) {
    terms.put(batch.hash(), value);
  }

  List<SignedProposal> getProposals(BatchSummary batch, Overlay overlay) {
    List<SignedProposal> list = proposals.getIfPresent(batch.hash());
    if (list == null) {
      list = loadProposals(batch, overlay);
      putProposals(batch, list);
    }
    return list;
  }

  /** Returns a function that gives the proposals at {@code positions}, read in the cheaper way. */
  IntFunction<SignedProposal> getProposals(
      BatchSummary batch, BitSet positions, Overlay overlay, StateContext context) {
    List<SignedProposal> cached = proposals.getIfPresent(batch.hash());
    if (cached != null) {
      return cached::get;
    }
    BatchTerms batchTerms = getTerms(batch, overlay);
    long singleReadCost =
        positions.stream()
            .mapToLong(
                position -> SINGLE_READ_COST_BYTES + batchTerms.getEncodedByteCount(position))
            .sum();
    if (singleReadCost >= batchTerms.getOffset(batchTerms.size())) {
      return getProposals(batch, overlay)::get;
    }
    StoredBatch stored = new StoredBatch(context, batch);
    return position -> {
      List<SignedProposal> loaded = proposals.getIfPresent(batch.hash());
      return loaded != null
          ? loaded.get(position)
          : stored
              .findProposal(batchTerms, position)
              .orElseGet(() -> getProposals(batch, overlay).get(position));
    };
  }

  /** Requires the epoch of the batch's tally. The caller must not modify the result. */
  Tally getTally(BatchSummary batch, Epoch epoch, Overlay overlay) {
    Tally tally = tallies.getIfPresent(batch.tallyKey());
    if (tally == null) {
      tally = new Tally(epoch.snapshot(), batch.header().batchSize());
      for (int rowIndex = 0; rowIndex < batch.recordRowCount(); rowIndex++) {
        TallyRows.applyRow(
            tally,
            overlay.getRequiredRow(StateKeys.forBallotRecords(batch.height(), rowIndex)),
            epoch.isVersion1());
      }
      putTally(batch, tally);
    }
    return tally;
  }

  boolean hasTally(BatchSummary batch) {
    return batch.recordRowCount() == 0 || tallies.getIfPresent(batch.tallyKey()) != null;
  }

  public void putProposals(BatchSummary batch, List<SignedProposal> list) {
    proposals.put(batch.hash(), list);
  }

  public void putTally(BatchSummary batch, Tally tally) {
    tallies.put(batch.tallyKey(), tally);
  }

  /** Evicts what no descendant of the finalized state needs, given a batch before and after it. */
  public void evictReplaced(BatchSummary previous, @Nullable BatchSummary current) {
    if (current == null || !current.tallyKey().equals(previous.tallyKey())) {
      tallies.invalidate(previous.tallyKey());
    }
    if (current == null || !current.hasOpenProposals()) {
      proposals.invalidate(previous.hash());
      terms.invalidate(previous.hash());
    }
  }

  /**
   * Evicts the tallies that have become idle between two block times. A later sheet reloads its
   * tally.
   */
  public void evictIdleTallies(BatchIndex batches, long previousTimeMs, long timeMs) {
    for (BatchIndex.Timer decision =
            batches
                .decisionTimes()
                .ceiling(new BatchIndex.Timer(previousTimeMs - DECIDED_TALLY_LIFETIME_MS, 0));
        decision != null && decision.timeMs() < timeMs - DECIDED_TALLY_LIFETIME_MS;
        decision = batches.decisionTimes().higher(decision)) {
      tallies.invalidate(batches.getBatch(decision.height()).tallyKey());
    }
  }

  private static List<SignedProposal> loadProposals(BatchSummary batch, Overlay overlay) {
    Optional<Block> block = overlay.findBlock(batch.height(), batch.hash());
    checkState(
        block.isPresent() && block.get().hash().equals(batch.hash()),
        "the store lacks block %s at height %s, which opened a batch",
        batch.hash(),
        batch.height());
    return BatchProposals.readFromTable(overlay, block.get())
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the state lacks the copied proposals of " + batch.hash()));
  }

  private static int estimateByteCount(List<SignedProposal> list) {
    int byteCount = 0;
    for (SignedProposal signed : list) {
      byteCount +=
          OBJECT_BYTES_PER_PROPOSAL
              + signed.proposal().keyByteCount()
              + signed.proposal().valueByteCount()
              + signed.signatureByteCount();
    }
    return byteCount;
  }
}
