package coop.cirrane.ledger.values;

import java.util.Arrays;

/**
 * Keeps a tree within its limits. It drops the oldest logs, writes the pages that depend on them,
 * and takes those pages out of memory. So a page is written once for all its recent changes.
 */
final class WriteBack {
  private static final int MAX_LOG_COUNT = 1_024;

  /** Bounds the keys that a start replays: 131,072 with the default memory limit. */
  private static final int MEMORY_BYTES_PER_LOGGED_KEY = 192;

  private final RowChanges changes;
  private long memoryByteCount;

  private WriteBack(RowChanges changes, long memoryByteCount) {
    this.changes = changes;
    this.memoryByteCount = memoryByteCount;
  }

  /** Adds to {@code changes} the rows that store {@code tree}, whose newest log is {@code log}. */
  static Tree storeTree(Tree tree, byte[] log, long maxMemoryByteCount, RowChanges changes) {
    WriteBack writeBack = new WriteBack(changes, tree.memoryByteCount());
    int[] logSizes = tree.logSizes();
    long loggedKeyCount = 0;
    for (int size : logSizes) {
      loggedKeyCount += size;
    }
    Page root = tree.root();
    int droppedCount = 0;
    while (droppedCount < logSizes.length
        && (logSizes.length - droppedCount > MAX_LOG_COUNT
            || loggedKeyCount * MEMORY_BYTES_PER_LOGGED_KEY > maxMemoryByteCount
            || writeBack.memoryByteCount > maxMemoryByteCount)) {
      long sequence = tree.nextSequence() - logSizes.length + droppedCount;
      root = writeBack.writePages(root, Page.LEAST_KEY, sequence);
      loggedKeyCount -= logSizes[droppedCount++];
      if (droppedCount < logSizes.length) {
        changes.deleteRow(RowKeys.forLog(sequence));
      }
    }
    if (droppedCount < logSizes.length) {
      changes.putRow(RowKeys.forLog(tree.nextSequence() - 1), log);
    }
    Tree stored =
        new Tree(
            root,
            tree.nextSequence(),
            Arrays.copyOfRange(logSizes, droppedCount, logSizes.length),
            writeBack.memoryByteCount,
            tree.nextPackNumber());
    changes.putRow(RowKeys.forRoot(), stored.toRootRow().encode());
    return stored;
  }

  /** Returns a version of {@code page} whose subtree needs no log up to {@code sequence}. */
  private Page writePages(Page page, byte[] lowKey, long sequence) {
    Page copy = page.copy(false);
    if (copy.dirtySequence <= sequence) {
      copy.writeRow(lowKey, changes);
      copy.dirtySequence = Page.CLEAN;
    }
    copy.oldestSequence = copy.dirtySequence;
    for (int index = 0; index < copy.children.length; index++) {
      Page child = copy.children[index];
      if (child == null) {
        continue;
      }
      if (child.oldestSequence <= sequence) {
        child = writePages(child, copy.keys.getKey(index), sequence);
        boolean isStored = child.oldestSequence == Page.CLEAN;
        copy.children[index] = isStored ? null : child;
        memoryByteCount -= isStored ? child.getMemoryByteCount() : 0;
      }
      copy.oldestSequence = Math.min(copy.oldestSequence, child.oldestSequence);
    }
    return copy;
  }
}
