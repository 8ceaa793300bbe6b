package coop.cirrane.ledger.page;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.state.StateContext;
import java.util.ArrayList;
import java.util.Collection;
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
          context,
          startedPages.values(),
          snapshot,
          block.header().timestampMs(),
          block.listRecords());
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

  /** A page as one block sees it. */
  private record Target(PageTally tally, long firstWordIndex, long[] unexpiredMarks) {
    long getEndWordIndex() {
      return firstWordIndex + unexpiredMarks.length;
    }
  }

  private static void applyRecords(
      StateContext context,
      Collection<Page> pages,
      Snapshot snapshot,
      long timestampMs,
      List<RangeRecord> records) {
    List<Target> targets = new ArrayList<>();
    for (Page page : pages) {
      targets.add(
          new Target(
              page.getTally(context.table, snapshot),
              page.layout.firstWordIndex(),
              page.layout.markUnexpired(timestampMs)));
    }
    Target[] sorted = targets.toArray(Target[]::new);
    for (RangeRecord record : records) {
      for (int nodeIndex : record.attestation().listNodeIndexes(snapshot)) {
        applyChoices(sorted, nodeIndex, snapshot.getWeight(nodeIndex), record.choices());
      }
    }
  }

  /** Merges two ascending lists. Neighboring pages can share a word. */
  private static void applyChoices(
      Target[] targets, int nodeIndex, long weight, RangeChoices choices) {
    int firstTarget = 0;
    for (int index = 0; index < choices.wordCount(); index++) {
      long wordIndex = choices.getWordIndex(index);
      while (firstTarget < targets.length && targets[firstTarget].getEndWordIndex() <= wordIndex) {
        firstTarget++;
      }
      for (int next = firstTarget;
          next < targets.length && targets[next].firstWordIndex <= wordIndex;
          next++) {
        Target target = targets[next];
        int word = (int) (wordIndex - target.firstWordIndex);
        long recorded = target.tally.getWord(nodeIndex, word);
        target.tally.addBallots(
            nodeIndex,
            weight,
            word,
            PageWord.selectNew(choices.getWord(index), target.unexpiredMarks[word], recorded));
      }
    }
  }
}
