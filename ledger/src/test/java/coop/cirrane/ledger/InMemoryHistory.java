package coop.cirrane.ledger;

import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.BatchProposals;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/** The indexes of an {@link InMemoryLedgerStore}, which it builds on demand. Not thread-safe. */
final class InMemoryHistory implements ChainHistory {
  private static final Comparator<LateRow> ROW_ORDER =
      Comparator.comparingLong(LateRow::epoch)
          .thenComparingInt(LateRow::signerIndex)
          .thenComparingLong(LateRow::height);

  private final InMemoryLedgerStore store;
  private final NavigableMap<Long, FinalBlock> blocksByHeight = new TreeMap<>();
  private final Map<Digest, Block> blocksByHash = new HashMap<>();
  private final Map<Digest, Entry> decisions = new HashMap<>();
  private final Map<Digest, NavigableSet<LateRow>> lateRows = new HashMap<>();

  InMemoryHistory(InMemoryLedgerStore store) {
    this.store = store;
  }

  void addMissingBlocks(NavigableMap<Long, Block> blocks, Map<Long, List<Entry>> entriesByHeight) {
    for (Block block : blocks.descendingMap().values()) {
      if (blocksByHeight.size() == blocks.size()) {
        return;
      }
      addBlock(
          new FinalBlock(block, entriesByHeight.getOrDefault(block.header().height(), List.of())));
    }
  }

  private void addBlock(FinalBlock stored) {
    Block block = stored.block();
    blocksByHeight.put(block.header().height(), stored);
    blocksByHash.put(block.hash(), block);
    for (Entry entry : stored.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        decisions.put(decision.proposalId(), entry);
      }
    }
    for (LateBallots record :
        block.hasParts() ? List.<LateBallots>of() : block.getBody().lateBallots()) {
      for (LateBallots.Item item : record.items()) {
        lateRows
            .computeIfAbsent(item.proposalId(), _ -> new TreeSet<>(ROW_ORDER))
            .add(
                new LateRow(block.header().epoch(), record.signerIndex(), block.header().height()));
      }
    }
  }

  @Override
  public Optional<FinalBlock> findBlock(long height) {
    store.historyBlockReadCount++;
    return Optional.ofNullable(blocksByHeight.get(height));
  }

  @Override
  public Optional<Opening> findOpening(Digest openingHash) {
    Block block = blocksByHash.get(openingHash);
    return block == null
        ? Optional.empty()
        : BatchProposals.read(store, block)
            .map(proposals -> new Opening(block.header(), index -> proposals.get(index).id()));
  }

  @Override
  public void scanBallotHeights(AddedBallots filter, long fromHeight, LongPredicate visitor) {
    store.scanBallotBlocks(filter, fromHeight, block -> visitor.test(block.header().height()));
  }

  @Override
  public Optional<Entry> findDecision(Digest proposalId) {
    return Optional.ofNullable(decisions.get(proposalId));
  }

  @Override
  public boolean hasDecision(Digest proposalId) {
    if (!decisions.containsKey(proposalId)
        && blocksByHeight.size()
            < store.findLatestHead().map(head -> head.header().height()).orElse(0L)) {
      throw new HistoryUnavailableException("the store lacks the blocks before a checkpoint");
    }
    return decisions.containsKey(proposalId);
  }

  @Override
  public Optional<List<Digest>> proveInclusion(long ledgerIndex, long ledgerSize) {
    List<Entry> entries = store.listEntries();
    return entries.size() >= ledgerSize && entries.getLast().index() == entries.size() - 1
        ? Optional.of(new MerkleTree(entries).proveInclusion(ledgerIndex, ledgerSize))
        : Optional.empty();
  }

  @Override
  public Optional<LateRow> findLateRow(Digest proposalId, LateRow start) {
    return Optional.ofNullable(lateRows.get(proposalId)).map(rows -> rows.ceiling(start));
  }
}
