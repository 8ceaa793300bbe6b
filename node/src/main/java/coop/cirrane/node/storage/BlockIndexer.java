package coop.cirrane.node.storage;

import com.google.common.primitives.Longs;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;

/** Derives the index rows of consecutive blocks. Not thread-safe. */
final class BlockIndexer {
  /** Lower Merkle nodes are derived from their 32 entries or fewer. */
  static final int MIN_STORED_LEVEL = 5;

  /**
   * The rules charge a block nothing for the size of the proposals that do not pass, and it can
   * decide 28,000 of 128 KiB. Beyond either limit, such a proposal is indexed without its keys.
   */
  static final int MAX_UNPAID_CHANGE_COUNT = 32_768;

  private static final int MAX_UNPAID_BYTES = 16 << 20;

  private final BallotIndex ballotIndex = new BallotIndex();
  private final RecordIndex.RowFactory recordRows = new RecordIndex.RowFactory();
  private final EntryTags.Factory tagFactory = new EntryTags.Factory();

  /**
   * The terms posted for the current chunk, direct-mapped. A forgotten term is only written again.
   */
  private final long[] postedTerms = new long[2 * EntryTags.CHUNK_ENTRY_COUNT];

  private long postedChunk = -1;

  List<StateChange> createRows(ArchivedBlock archived, ExecutedBlock executed, StateReader index) {
    List<StateChange> rows = new ArrayList<>();
    if (executed instanceof BlockOutcome outcome) {
      rows.addAll(recordRows.createRows(outcome, index));
    } else if (!archived.block().hasParts()) {
      rows.addAll(ballotIndex.createRows(executed));
    }
    archived.findTransition().ifPresent(transition -> rows.add(createRow(transition)));
    for (MerkleNode node : executed.merkleNodes()) {
      if (node.level() >= MIN_STORED_LEVEL) {
        rows.add(createRow(node));
      }
    }
    if (archived.entries().isEmpty()) {
      return rows;
    }
    List<EntryTags> tags = new ArrayList<>();
    Iterator<DecidedProposal> decisions = executed.decisions().iterator();
    UnpaidReads unpaidReads = new UnpaidReads();
    for (Entry entry : archived.entries()) {
      EntryTags entryTags;
      if (entry.content() instanceof Entry.Decision decision) {
        rows.add(
            new StateChange.Put(
                IndexKeys.forProposal(decision.proposalId()), Longs.toByteArray(entry.index())));
        entryTags = indexDecision(entry, decisions.next(), unpaidReads, rows);
      } else {
        entryTags = tagFactory.createTags(entry, null);
      }
      tags.add(entryTags);
      addPostings(entry.index() / EntryTags.CHUNK_ENTRY_COUNT, entryTags.terms(), rows);
    }
    rows.add(
        new StateChange.Put(
            IndexKeys.forEntries(archived.header().ledgerSize()),
            EntriesRow.create(tags, executed.state().getOldestReferencedHeight(), archived.height())
                .value()));
    return rows;
  }

  /** What one block has read of the proposals that did not pass. */
  private static final class UnpaidReads {
    private int changeCount;
    private int byteCount;

    boolean tryAdd(PackedBatch.Outline outline) {
      boolean fits =
          changeCount + outline.changeCount() <= MAX_UNPAID_CHANGE_COUNT
              && byteCount + outline.byteCount() <= MAX_UNPAID_BYTES;
      if (fits) {
        changeCount += outline.changeCount();
        byteCount += outline.byteCount();
      }
      return fits;
    }
  }

  private EntryTags indexDecision(
      Entry entry, DecidedProposal decided, UnpaidReads unpaidReads, List<StateChange> rows) {
    Entry.Decision decision = decided.decision();
    boolean isPassed = decision.outcome() == Outcome.PASSED;
    if (!isPassed && decision.count().isPresent()) {
      PackedBatch.Outline outline = decided.packed().getOutline(decision.position());
      if (!unpaidReads.tryAdd(outline)) {
        return tagFactory.createTagsWithoutKeys(entry, outline);
      }
    }
    Proposal proposal = decided.proposal().proposal();
    if (isPassed) {
      addDatedVersions(entry.index(), proposal, rows);
    }
    return tagFactory.createTags(entry, proposal);
  }

  static StateChange createRow(MerkleNode node) {
    return new StateChange.Put(
        IndexKeys.forMerkleNode(node.level(), node.index()), node.hash().toBytes());
  }

  static StateChange createRow(EpochTransition transition) {
    return new StateChange.Put(
        IndexKeys.forTransition(transition.closingHead().header().epoch()), transition.encode());
  }

  private static void addDatedVersions(
      long ledgerIndex, Proposal proposal, List<StateChange> rows) {
    OptionalLong effectiveMs = proposal.effectiveMs();
    if (effectiveMs.isPresent()) {
      for (KeyChange change : proposal.changes()) {
        rows.add(
            new StateChange.Put(
                IndexKeys.forDatedVersion(change.type(), change.key(), ledgerIndex),
                Longs.toByteArray(effectiveMs.getAsLong())));
      }
    }
  }

  private void addPostings(long chunk, long[] terms, List<StateChange> rows) {
    if (chunk != postedChunk) {
      postedChunk = chunk;
      Arrays.fill(postedTerms, EntryTags.NO_TERM);
    }
    for (long term : terms) {
      int slot = Long.hashCode(term * 0x9e3779b97f4a7c15L) & (postedTerms.length - 1);
      if (postedTerms[slot] != term) {
        postedTerms[slot] = term;
        rows.add(new StateChange.Put(IndexKeys.forPosting(term, chunk), IndexKeys.EMPTY_VALUE));
      }
    }
  }
}
