package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects one block's writes to the map of values. Keys and values are UTF-8, and no buffer is
 * consumed or kept. The root does not depend on the order of writes to different keys.
 */
public final class Editor {
  private final ValueMap parent;
  private final RowSource rows;
  private final long timestampMs;
  private final TreeUpdate update;
  private final NavigableMap<byte[], KeyEdit> edits = new TreeMap<>(Arrays::compareUnsigned);
  private boolean isBuilt;

  /** See {@link #takeRewrittenVersionCount}. */
  private int rewrittenVersionCount;

  /** Callers ask about a key just before they write it. */
  private @Nullable KeyEdit lastEdit;

  Editor(ValueMap parent, long timestampMs) {
    this.parent = parent;
    this.timestampMs = timestampMs;
    rows = parent::findRow;
    update = TreeUpdate.start(parent.tree, rows);
  }

  /** Returns the highest version of a key, or {@link KeyVersion#UNSET}. */
  public KeyVersion getVersion(String type, ByteBuffer key) {
    return getEdit(type, key).getVersion();
  }

  /** Returns why {@link #put} is forbidden, if it is. The text is part of the ledger's rules. */
  public Optional<String> checkPut(String type, ByteBuffer key, OptionalLong effectiveMs) {
    if (effectiveMs.orElse(timestampMs) <= timestampMs) {
      return Optional.empty();
    }
    KeyEdit edit = getEdit(type, key);
    boolean isFull = edit.isScheduleFull(effectiveMs.getAsLong(), timestampMs);
    rewrittenVersionCount += edit.takeRewrittenVersionCount();
    return isFull
        ? Optional.of(
            "a key already has " + ValueMap.MAX_SCHEDULED_VERSIONS + " scheduled versions")
        : Optional.empty();
  }

  /** Adds the next version of a key. Requires that {@link #checkPut} allows it. */
  public void put(
      String type, ByteBuffer key, ByteBuffer value, OptionalLong effectiveMs, long ledgerIndex) {
    Optional<String> refusal = checkPut(type, key, effectiveMs);
    checkArgument(refusal.isEmpty(), "cannot put a value: %s", refusal);
    byte[] bytes = new byte[value.remaining()];
    value.get(value.position(), bytes);
    KeyEdit edit = getEdit(type, key);
    edit.addVersion(
        new ValueVersion(
            edit.getVersion().version() + 1,
            ledgerIndex,
            timestampMs,
            effectiveMs,
            Digest.hash(bytes)),
        bytes);
    rewrittenVersionCount += edit.takeRewrittenVersionCount();
  }

  /**
   * Returns the stored earlier versions of the keys from which a checked or added write removes a
   * version, since the last call. Each key counts once. The result is part of the ledger's rules.
   */
  public int takeRewrittenVersionCount() {
    int count = rewrittenVersionCount;
    rewrittenVersionCount = 0;
    return count;
  }

  /** Adds a key that the map lacks, from its row of rules versions 1 to 3. */
  public void importValue(String type, ByteBuffer key, KeyValue row) {
    KeyEdit edit = getEdit(type, key);
    checkArgument(
        edit.getVersion().version() == 0, "the map already has a key of type %s to import", type);
    byte[] bytes = row.value().getBytes(StandardCharsets.UTF_8);
    edit.importVersion(
        new ValueVersion(
            row.version(),
            row.ledgerIndex(),
            row.changedMs(),
            row.effectiveMs(),
            Digest.hash(bytes)),
        bytes,
        timestampMs);
  }

  /** Returns a new child of the edited map, even if nothing was written, and ends this editor. */
  public ValueMap build() {
    checkState(!isBuilt, "the editor has built its map");
    isBuilt = true;
    Tree tree = parent.tree;
    RowChanges changes = new RowChanges();
    RecordWriter records = new RecordWriter(changes, tree.nextPackNumber());
    ObsoleteRows obsolete = new ObsoleteRows(rows, changes);
    LeafLog log = new LeafLog(edits.size());
    for (KeyEdit edit : edits.values()) {
      LeafSummary leaf = edit.writeRows(changes, records, obsolete);
      if (leaf != null) {
        update.putLeaf(edit.mapKey, leaf, tree.nextSequence());
        log.addLeaf(edit.mapKey, leaf);
      }
    }
    obsolete.drainQueue(parent.countUncommittedMaps());
    if (log.size() > 0) {
      records.finishPack();
      int[] logSizes = Arrays.copyOf(tree.logSizes(), tree.logSizes().length + 1);
      logSizes[logSizes.length - 1] = log.size();
      Page root = update.finish(changes);
      tree =
          WriteBack.storeTree(
              new Tree(
                  root,
                  tree.nextSequence() + 1,
                  logSizes,
                  update.getMemoryByteCount(),
                  records.getNextPackNumber()),
              log.encode(),
              parent.store.maxMemoryByteCount,
              changes);
    }
    changes.sortByKey();
    return new ValueMap(parent.store, tree, parent, changes);
  }

  private KeyEdit getEdit(String type, ByteBuffer key) {
    checkState(!isBuilt, "the editor has built its map");
    byte[] mapKey = ValueKey.toBytes(type, key);
    if (lastEdit == null || !Arrays.equals(lastEdit.mapKey, mapKey)) {
      lastEdit =
          edits.computeIfAbsent(mapKey, _ -> new KeyEdit(mapKey, update.findLeaf(mapKey), rows));
    }
    return lastEdit;
  }
}
