package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.table.BatchProposals;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What no block changes about a batch, shared by all states. A proposal comes from the opening
 * block until that is final, then from the {@link BatchCache}, and after an eviction from the
 * store. See journal/packed-batches.md.
 */
public final class BatchContents implements PackedBatch {
  /** The system calls that read one proposal cost about as much as decoding this many bytes. */
  private static final int SINGLE_READ_COST_BYTES = 8 << 10;

  private final StateContext context;
  private final BlockHeader header;
  private final Digest hash;

  /** What the reads of single proposals have cost since the batch was last loaded. */
  private final AtomicInteger singleReadCost = new AtomicInteger();

  private volatile @Nullable BatchTerms terms;

  /** Null once the opening block is final. */
  private volatile @Nullable List<SignedProposal> pendingProposals;

  /** Creates the contents of a final batch, of which nothing is in memory. */
  public BatchContents(StateContext context, BlockHeader header, Digest hash) {
    this.context = context;
    this.header = header;
    this.hash = hash;
  }

  public static BatchContents createOpened(
      StateContext context, Block block, BatchTerms terms, List<SignedProposal> proposals) {
    BatchContents contents = new BatchContents(context, block.header(), block.hash());
    contents.terms = terms;
    contents.pendingProposals = proposals;
    return contents;
  }

  /** Moves the proposals out of the heap. Requires that the store holds the opening block. */
  public void pack() {
    context.batchCache.putProposals(this, getTerms(), Objects.requireNonNull(pendingProposals));
    pendingProposals = null;
  }

  /** Requires that the batch has a terms row, or that execution no longer needs the terms. */
  public void allowEviction() {
    BatchTerms loaded = terms;
    if (loaded != null) {
      context.batchCache.allowEviction(this, loaded);
    }
  }

  void dropTerms() {
    terms = null;
  }

  public BatchTerms getTerms() {
    BatchTerms loaded = terms;
    if (loaded == null) {
      loaded = loadPinnedTerms();
      allowEviction();
    }
    return loaded;
  }

  /** Loads the terms, which stay in memory until {@link #allowEviction}. */
  BatchTerms loadPinnedTerms() {
    BatchTerms loaded = findStoredTerms().orElseGet(() -> BatchTerms.create(readRequiredBlock()));
    terms = loaded;
    return loaded;
  }

  /** Fills no cache and reads no block. */
  Optional<BatchTerms> findTerms() {
    return Optional.ofNullable(terms).or(this::findStoredTerms);
  }

  private Optional<BatchTerms> findStoredTerms() {
    return Optional.ofNullable(context.table.getState(StateKeys.forTerms(header.height())))
        .map(row -> ByteReader.decode(row, BatchTerms::read));
  }

  @Override
  public Digest openingHash() {
    return hash;
  }

  @Override
  public BlockHeader openingHeader() {
    return header;
  }

  @Override
  public int size() {
    return header.batchSize();
  }

  @Override
  public Digest getId(int position) {
    return getTerms().getId(position);
  }

  @Override
  public long getDeadlineMs(int position) {
    return getTerms().getDeadlineMs(position);
  }

  @Override
  public List<String> listTypes(int position) {
    return getTerms().getCategory(position).types();
  }

  @Override
  public Outline getOutline(int position) {
    BatchTerms loaded = getTerms();
    BatchTerms.Category category = loaded.getCategory(position);
    return new Outline(
        category.memberId(),
        category.types(),
        loaded.getChangeCount(position),
        loaded.getEncodedByteCount(position));
  }

  @Override
  public List<Digest> proveInclusion(int position) {
    return getTerms().getTree().proveInclusion(position);
  }

  @Override
  public List<SignedProposal> proposals() {
    class ProposalList extends AbstractList<SignedProposal> implements RandomAccess {
      @Override
      public SignedProposal get(int position) {
        return getProposal(position);
      }

      @Override
      public int size() {
        return header.batchSize();
      }
    }
    return new ProposalList();
  }

  @Override
  public SignedProposal getProposal(int position) {
    Objects.checkIndex(position, size());
    List<SignedProposal> pending = pendingProposals;
    if (pending != null) {
      return pending.get(position);
    }
    BatchTerms loaded = getTerms();
    SignedProposal cached = context.batchCache.findProposal(this, loaded, position);
    return cached != null ? cached : readProposal(loaded, position);
  }

  /** Reads single proposals until they have cost as much as all, and then loads all. */
  private SignedProposal readProposal(BatchTerms loaded, int position) {
    int cost = SINGLE_READ_COST_BYTES + loaded.getEncodedByteCount(position);
    if (singleReadCost.addAndGet(cost) < loaded.getOffset(size())) {
      Optional<List<SignedProposal>> single = readRange(loaded, position, position + 1);
      if (single.isPresent()) {
        return single.get().getFirst();
      }
    }
    List<SignedProposal> all = readRange(loaded, 0, size()).orElseGet(this::readRequiredBlock);
    context.batchCache.putProposals(this, loaded, all);
    singleReadCost.set(0);
    return all.get(position);
  }

  /**
   * Reads proposals without the rest of their block. Returns empty if the store cannot, or if the
   * bytes differ from the terms, as those of a damaged block or of a copied batch do.
   */
  private Optional<List<SignedProposal>> readRange(
      BatchTerms loaded, int fromPosition, int toPosition) {
    int offset = loaded.getOffset(fromPosition);
    try {
      return context
          .store
          .findProposalBytes(header.height(), offset, loaded.getOffset(toPosition) - offset)
          .map(
              bytes ->
                  ByteReader.decode(
                      bytes, reader -> loaded.readProposals(reader, fromPosition, toPosition)));
    } catch (DecodingException e) {
      return Optional.empty();
    }
  }

  /** Fills no cache. Returns empty if the store lacks the block or its copied proposals. */
  Optional<List<SignedProposal>> readBlock() {
    return context
        .findStoredBlock(header.height(), hash)
        .filter(block -> block.hash().equals(hash))
        .flatMap(block -> BatchProposals.readFromTable(context.table, block));
  }

  private List<SignedProposal> readRequiredBlock() {
    Optional<List<SignedProposal>> proposals = readBlock();
    checkState(
        proposals.isPresent(),
        "the store lacks block %s at height %s, which opened a batch, or its copied proposals",
        hash,
        header.height());
    return proposals.get();
  }
}
