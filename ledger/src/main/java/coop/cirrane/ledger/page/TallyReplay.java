package coop.cirrane.ledger.page;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.state.StateContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Restores the tallies of the {@link HotPages} from their rows and the blocks since. */
final class TallyReplay {
  private TallyReplay() {}

  /** {@code pages} has the order of {@code hotPages}. */
  static void restoreTallies(
      StateContext context, BlockHeader tipHeader, HotPages hotPages, List<Page> pages) {
    List<HotPages.Item> items = List.copyOf(hotPages.itemsByLastNumber().values());
    NavigableMap<Long, Page> startedPages = new TreeMap<>();
    for (Map.Entry<Long, Digest> link : listHashes(context, tipHeader, hotPages).entrySet()) {
      Block block = getBlock(context, link.getKey(), link.getValue());
      Snapshot snapshot = context.epochs.getEpoch(block.header().epoch()).snapshot();
      while (startedPages.size() < items.size()
          && items.get(startedPages.size()).height() == link.getKey()) {
        Page page = pages.get(startedPages.size());
        page.getTally(context.table, snapshot);
        startedPages.put(page.layout.lastNumber(), page);
      }
      applyRecords(
          context, startedPages, snapshot, block.header().timestampMs(), block.listRecords());
    }
  }

  private static NavigableMap<Long, Digest> listHashes(
      StateContext context, BlockHeader tipHeader, HotPages hotPages) {
    NavigableMap<Long, Digest> hashesByHeight = new TreeMap<>();
    long firstHeight = hotPages.findFirstHeight().orElseThrow();
    Digest hash = tipHeader.computeHash();
    for (long height = tipHeader.height(); height >= firstHeight; height--) {
      hashesByHeight.put(height, hash);
      hash = getBlock(context, height, hash).header().parentHash();
    }
    return hashesByHeight;
  }

  private static Block getBlock(StateContext context, long height, Digest hash) {
    Optional<Block> block =
        context.findStoredBlock(height, hash).filter(stored -> stored.hash().equals(hash));
    checkState(
        block.isPresent(),
        "the store lacks block %s at height %s, which holds recent ballots",
        hash,
        height);
    return block.get();
  }

  private static void applyRecords(
      StateContext context,
      NavigableMap<Long, Page> pages,
      Snapshot snapshot,
      long timestampMs,
      List<RangeRecord> records) {
    Map<Page, long[]> marksByPage = new HashMap<>();
    for (RangeRecord record : records) {
      RangeChoices choices = record.choices();
      int[] nodeIndexes = record.attestation().listNodeIndexes(snapshot);
      for (Page page : pages.tailMap(choices.firstNumber()).values()) {
        if (page.layout.firstNumber() > choices.lastNumber()) {
          break;
        }
        long[] marks =
            marksByPage.computeIfAbsent(page, _ -> page.layout.markUnexpired(timestampMs));
        PageTally tally = page.getTally(context.table, snapshot);
        long firstWordIndex = page.layout.firstWordIndex();
        int toIndex = choices.findListIndex(firstWordIndex + marks.length);
        for (int index = choices.findListIndex(firstWordIndex); index < toIndex; index++) {
          int word = (int) (choices.getWordIndex(index) - firstWordIndex);
          for (int nodeIndex : nodeIndexes) {
            tally.addBallots(
                nodeIndex,
                word,
                PageEditor.selectNew(
                    choices.getWord(index), marks[word], tally.getWord(nodeIndex, word)));
          }
        }
      }
    }
  }
}
