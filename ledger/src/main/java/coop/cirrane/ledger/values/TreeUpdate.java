package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.ValueHashes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives one version of the tree from another. It copies each page that it changes once, and
 * hashes it once. A split writes both halves and their parent at once, so that the stored pages
 * always have the tree's structure, and a replay of the logs never splits one.
 */
final class TreeUpdate {
  private final RowSource rows;
  private final boolean isReplay;
  private final ValueHashes hasher = new ValueHashes();

  /** The pages that were read from their rows, by hash. */
  private final Map<Digest, Page> loadedPages = new HashMap<>();

  private Page root;
  private long memoryByteCount;

  private TreeUpdate(Page root, long memoryByteCount, RowSource rows, boolean isReplay) {
    this.root = root;
    this.memoryByteCount = memoryByteCount;
    this.rows = rows;
    this.isReplay = isReplay;
  }

  static TreeUpdate start(Tree tree, RowSource rows) {
    return new TreeUpdate(tree.root(), tree.memoryByteCount(), rows, false);
  }

  /** During a replay, a stored page can be older or newer than the hash in its parent. */
  static TreeUpdate startReplay(Page root, RowSource rows) {
    return new TreeUpdate(root, root.getMemoryByteCount(), rows, true);
  }

  long getMemoryByteCount() {
    return memoryByteCount;
  }

  @Nullable LeafSummary findLeaf(byte[] key) {
    Page page = root;
    while (page.level > 0) {
      int index = page.keys.searchFloor(key);
      Page child = page.children[index];
      page = child == null ? loadChild(page, index) : child;
    }
    int index = page.keys.search(key);
    return index < 0 ? null : page.getLeaf(index);
  }

  private Page loadChild(Page parent, int index) {
    return isReplay
        ? parent.decodeChild(index, rows)
        : loadedPages.computeIfAbsent(
            parent.getSlotHash(index), _ -> parent.getChild(index, rows, hasher));
  }

  /** {@code sequence} is the number of the log that holds this change. */
  void putLeaf(byte[] key, LeafSummary leaf, long sequence) {
    root = openPage(root, sequence);
    putUnder(root, key, leaf, sequence);
    if (root.size() > Page.MAX_SLOT_COUNT) {
      Page parent = Page.createEmpty(root.level + 1);
      parent.dirtySequence = sequence;
      parent.oldestSequence = root.oldestSequence;
      parent.insertSlot(0, Page.LEAST_KEY);
      parent.setChild(0, root);
      memoryByteCount += parent.getMemoryByteCount();
      splitChild(parent, 0, root);
      root = parent;
    }
  }

  private void putUnder(Page page, byte[] key, LeafSummary leaf, long sequence) {
    if (page.level == 0) {
      int index = page.keys.search(key);
      if (index < 0) {
        index = ~index;
        insertSlot(page, index, key);
      }
      page.setLeaf(index, leaf);
      return;
    }
    int index = page.keys.searchFloor(key);
    Page child = page.children[index];
    if (child == null) {
      child = loadChild(page, index);
      loadedPages.remove(page.getSlotHash(index));
      memoryByteCount += child.getMemoryByteCount();
    }
    child = openPage(child, sequence);
    page.setChild(index, child);
    putUnder(child, key, leaf, sequence);
    if (child.size() > Page.MAX_SLOT_COUNT) {
      splitChild(page, index, child);
    }
  }

  /** Returns a version of {@code page} that belongs to this update. */
  private static Page openPage(Page page, long sequence) {
    Page opened = page.isChanged() ? page : page.copy(true);
    opened.dirtySequence = Math.min(opened.dirtySequence, sequence);
    opened.oldestSequence = Math.min(opened.oldestSequence, sequence);
    return opened;
  }

  private void insertSlot(Page page, int index, byte[] key) {
    memoryByteCount -= page.getMemoryByteCount();
    page.insertSlot(index, key);
    memoryByteCount += page.getMemoryByteCount();
  }

  private void splitChild(Page parent, int index, Page child) {
    checkState(!isReplay, "a stored log of the map of values overfills a stored page");
    memoryByteCount -= child.getMemoryByteCount();
    Page upper = child.splitUpperHalf();
    memoryByteCount += child.getMemoryByteCount() + upper.getMemoryByteCount();
    insertSlot(parent, index + 1, upper.keys.getKey(0));
    parent.setChild(index + 1, upper);
    parent.isRestructured = true;
  }

  /** Hashes the changed pages, writes the restructured ones, and returns the root. */
  Page finish(RowChanges changes) {
    if (root.isChanged()) {
      finishPage(root, changes);
      if (root.isRestructured) {
        root.writeRow(Page.LEAST_KEY, changes);
        root.dirtySequence = Page.CLEAN;
      }
    }
    return root;
  }

  private void finishPage(Page page, RowChanges changes) {
    for (int slots = page.level == 0 ? 0 : page.getChangedSlots(); slots != 0; slots &= slots - 1) {
      int index = Integer.numberOfTrailingZeros(slots);
      Page child = page.children[index];
      if (child != null && child.isChanged()) {
        finishPage(child, changes);
        page.copyChildHash(index, child);
        if (child.isRestructured) {
          child.writeRow(page.keys.getKey(index), changes);
          child.dirtySequence = Page.CLEAN;
        }
      }
    }
    page.updateHashes(hasher);
  }
}
