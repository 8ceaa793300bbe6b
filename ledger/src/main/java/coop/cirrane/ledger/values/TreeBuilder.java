package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.ValueHashes;
import java.util.ArrayList;
import java.util.List;

/** Writes the pages of a tree from its leaves and page boundaries, in key order. */
final class TreeBuilder {
  /** The last page of each level. */
  private final List<Page> openPages = new ArrayList<>(List.of(Page.createEmpty(0)));

  void addLeaf(byte[] mapKey, LeafSummary leaf) {
    Page page = openPages.getFirst();
    page.insertSlot(page.size(), mapKey);
    page.setLeaf(page.size() - 1, leaf);
  }

  /** Ends the last page of each level below {@code levelCount}. */
  void closePages(int levelCount, RowChanges changes) {
    for (int level = 0; level < levelCount; level++) {
      Page page = openPages.set(level, Page.createEmpty(level));
      boolean isFirst = level + 1 == openPages.size();
      if (isFirst) {
        openPages.add(Page.createEmpty(level + 1));
      }
      byte[] lowKey = isFirst ? Page.LEAST_KEY : page.keys.getKey(0);
      page.updateHashes(new ValueHashes());
      page.writeRow(lowKey, changes);
      Page parent = openPages.get(level + 1);
      parent.insertSlot(parent.size(), lowKey);
      parent.copyChildHash(parent.size() - 1, page);
    }
  }

  void finish(Digest rootHash, long nextPackNumber, RowChanges changes) {
    closePages(openPages.size() - 1, changes);
    Page root = openPages.getLast();
    root.updateHashes(new ValueHashes());
    checkState(
        root.getNodeHash(0).equals(rootHash), "the root %s is not that of a valid map", rootHash);
    if (root.size() > 0) {
      root.writeRow(Page.LEAST_KEY, changes);
      changes.putRow(
          RowKeys.forRoot(), new Tree.RootRow(root.level, rootHash, 0, 0, nextPackNumber).encode());
    }
  }
}
