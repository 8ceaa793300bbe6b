package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkState;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.ValueHashes;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Copies the map with a trusted root from untrusted peers, in key order. It verifies each chunk
 * when it arrives, and holds one page per level. The table has no map until the last chunk.
 */
public final class MapImport {
  private final StateTable table;
  private final Digest root;
  private final TreeBuilder builder = new TreeBuilder();
  private ChunkRequest request;
  private long nextPackNumber = RecordWriter.FIRST_PACK_NUMBER;
  private boolean isComplete;

  /** Requires that {@code table} has no rows of a map; see {@link #createDeletion}. */
  public MapImport(StateTable table, Digest root, int chunkByteCount) {
    this.table = table;
    this.root = root;
    request = new ChunkRequest(Page.LEAST_KEY, 0, chunkByteCount);
  }

  /** Returns the change that deletes a table's map, or what an import has left of one. */
  public static StateChange createDeletion(StateTable table) {
    return table.createDeleteRange(RowKeys.forStart(), RowKeys.forEnd());
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns what to ask any peer that has the map of this root. */
  public ChunkRequest getRequest() {
    return request;
  }

  /**
   * Returns the writes for the answer to {@link #getRequest}.
   *
   * @throws VerificationException if it is false or short; the same request then stays open
   */
  public List<StateChange> addChunk(MapChunk chunk) {
    checkState(!isComplete, "the import is complete");
    RowChanges changes = new RowChanges();
    RecordWriter records = new RecordWriter(changes, nextPackNumber);
    List<MapChunk.Item> items = chunk.items;
    int firstNewIndex = request.lastKey().length == 0 ? 0 : 1;
    check(
        firstNewIndex == 0
            ? chunk.path.before().isEmpty()
            : !items.isEmpty() && Arrays.equals(items.getFirst().mapKey(), request.lastKey()),
        "the chunk does not start at the requested key");
    List<Digest> leafHashes = new ArrayList<>();
    List<LeafSummary> newLeaves = new ArrayList<>();
    Iterator<byte[]> values = chunk.earlierValues.iterator();
    long byteCount = 0;
    int valueCount = request.valueCount();
    boolean hasAllValues = true;
    for (MapChunk.Item item : items) {
      check(hasAllValues, "the chunk lacks an earlier value");
      if (leafHashes.size() < firstNewIndex) {
        leafHashes.add(item.record().hashLeaf(item.mapKey(), new ValueHashes()));
      } else {
        newLeaves.add(records.writeRecord(item.mapKey(), item.record(), List.of(), true));
        leafHashes.add(newLeaves.getLast().hash());
        byteCount += item.countBytes();
        valueCount = 0;
      }
      List<ValueVersion> earlier = item.record().earlier();
      for (; valueCount < earlier.size() && values.hasNext(); valueCount++) {
        byte[] value = values.next();
        ValueVersion version = earlier.get(valueCount);
        check(Digest.hash(value).equals(version.valueHash()), "an earlier value has another hash");
        changes.putRow(RowKeys.forEarlierValue(item.mapKey(), version.version()), value);
        byteCount += MapChunk.ITEM_OVERHEAD_BYTES + value.length;
      }
      hasAllValues = valueCount == earlier.size();
    }
    check(!values.hasNext(), "the chunk has more earlier values than versions");
    chunk.path.checkRoot(leafHashes, root);
    boolean isLast = hasAllValues && chunk.path.after().isEmpty();
    check(isLast || byteCount >= request.byteCount(), "the chunk is smaller than requested");

    records.finishPack();
    nextPackNumber = records.getNextPackNumber();
    int[] closedNodeCounts = countClosedNodes(chunk);
    for (int index = firstNewIndex; index < items.size(); index++) {
      builder.closePages(closedNodeCounts[index] / Page.NODE_LEVEL_COUNT, changes);
      builder.addLeaf(items.get(index).mapKey(), newLeaves.get(index - firstNewIndex));
    }
    if (isLast) {
      builder.finish(root, nextPackNumber, changes);
      isComplete = true;
    } else {
      request = new ChunkRequest(items.getLast().mapKey(), valueCount, request.byteCount());
    }
    return changes.toStateChanges(table);
  }

  /** Returns for each item the number of nodes that end between the previous item and it. */
  private static int[] countClosedNodes(MapChunk chunk) {
    String shape = chunk.path.shape();
    int[] counts = new int[chunk.items.size()];
    int itemIndex = -chunk.path.before().size();
    for (int index = 0; index < shape.length() && itemIndex < counts.length; index++) {
      if (shape.charAt(index) == '.') {
        itemIndex++;
      } else if (shape.charAt(index) == ')' && itemIndex > 0) {
        counts[itemIndex]++;
      }
    }
    return counts;
  }
}
