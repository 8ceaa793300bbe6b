package coop.cirrane.node.storage;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;

/**
 * Removes most heads from sealed files. At a low load they are a fifth of the file, and a later
 * head proves the same blocks through the hash links. Call it on the scrubber's thread.
 */
record SegmentCompactor(LedgerStorage storage) {
  /** Bounds the headers that a chain segment needs to reach a head. */
  static final int HEAD_INTERVAL = 64;

  /** A file is rewritten only if that saves one part in this many. */
  private static final int MAX_BYTES_PER_SAVED_BYTE = 25;

  /** Compacts the file that holds {@code height}, if it is sealed and intact and that pays. */
  void compactSegment(long height) throws IOException {
    SegmentLog log = storage.getLog();
    NavigableSet<Long> firstHeights = log.listFirstHeights();
    Long firstHeight = firstHeights.floor(height);
    Long endHeight = firstHeights.higher(height);
    Manifest manifest = storage.getStore().getManifest();
    if (firstHeight == null
        || endHeight == null
        || manifest.gap().isPresent()
        || !manifest.holdsBlock(firstHeight)) {
      return;
    }
    Set<Long> removableHeights = new HashSet<>();
    long keptHeight = firstHeight - 1;
    long previousHeadHeight = 0;
    long byteCount = 0;
    for (long current = firstHeight; current < endHeight; current++) {
      byte[] record = log.read(current);
      if (record == null) {
        return;
      }
      byteCount += record.length;
      if (ArchivedBlock.hasHead(record)) {
        if (previousHeadHeight > 0 && current - keptHeight <= HEAD_INTERVAL) {
          removableHeights.add(previousHeadHeight);
        } else if (previousHeadHeight > 0) {
          keptHeight = previousHeadHeight;
        }
        previousHeadHeight = current;
      }
    }
    long headByteCount =
        (long) BlsSignature.COMPRESSED_LENGTH + storage.getLatestEpoch().snapshot().nodeCount() / 8;
    if (MAX_BYTES_PER_SAVED_BYTE * headByteCount * removableHeights.size() >= byteCount) {
      log.replaceFile(
          firstHeight,
          endHeight,
          current -> {
            byte[] record = log.read(current);
            if (record == null) {
              throw new IOException(
                  "block " + current + " became unreadable during its compaction");
            }
            return removableHeights.contains(current)
                ? removeHead(ByteReader.decode(record, ArchivedBlock::read)).encode()
                : record;
          });
    }
  }

  private static ArchivedBlock removeHead(ArchivedBlock archived) {
    return archived.header().closesEpoch() ? archived : archived.withoutHead();
  }
}
