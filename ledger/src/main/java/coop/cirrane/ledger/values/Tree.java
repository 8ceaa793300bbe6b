package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;

/**
 * One immutable version of the B+ tree. The pages that differ from their rows are in memory. The
 * store has their changes in logs, one for each recent block that wrote a key.
 *
 * @param nextSequence the number of the next log
 * @param logSizes the number of keys in each stored log, oldest first
 * @param memoryByteCount the size of the pages in memory
 */
record Tree(
    Page root, long nextSequence, int[] logSizes, long memoryByteCount, long nextPackNumber) {
  static final Tree EMPTY =
      new Tree(
          Page.createEmpty(0),
          0,
          new int[0],
          Page.createEmpty(0).getMemoryByteCount(),
          RecordWriter.FIRST_PACK_NUMBER);

  /** The row from which a tree is loaded. */
  record RootRow(int level, Digest hash, long firstSequence, long nextSequence, long nextPackNumber)
      implements Encodable {
    static RootRow decode(byte[] row) {
      return ByteReader.decode(
          row,
          reader ->
              new RootRow(
                  reader.readByte(),
                  Digest.read(reader),
                  reader.readLong(),
                  reader.readLong(),
                  reader.readLong()));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(level)
          .write(hash)
          .writeLong(firstSequence)
          .writeLong(nextSequence)
          .writeLong(nextPackNumber);
    }
  }

  /** Replays the stored logs on the stored pages. */
  static Tree load(RowSource rows) {
    byte[] row = rows.findRow(RowKeys.forRoot());
    if (row == null) {
      return EMPTY;
    }
    RootRow stored = RootRow.decode(row);
    byte[] rootPage = rows.findRow(RowKeys.forPage(stored.level, Page.LEAST_KEY));
    TreeUpdate update =
        TreeUpdate.startReplay(
            rootPage == null ? Page.createEmpty(0) : Page.decode(stored.level, rootPage), rows);
    int[] logSizes = new int[Math.toIntExact(stored.nextSequence - stored.firstSequence)];
    for (int index = 0; index < logSizes.length; index++) {
      long sequence = stored.firstSequence + index;
      logSizes[index] =
          LeafLog.readLeaves(
              rows.getRow(RowKeys.forLog(sequence)),
              (key, leaf) -> update.putLeaf(key, leaf, sequence));
    }
    Page root = update.finish(new RowChanges());
    checkState(
        root.getNodeHash(0).equals(stored.hash),
        "the stored map of values has the root %s, expected %s",
        root.getNodeHash(0),
        stored.hash);
    return new Tree(
        root, stored.nextSequence, logSizes, update.getMemoryByteCount(), stored.nextPackNumber);
  }

  Digest getRootHash() {
    return root.getNodeHash(0);
  }

  RootRow toRootRow() {
    return new RootRow(
        root.level, getRootHash(), nextSequence - logSizes.length, nextSequence, nextPackNumber);
  }
}
