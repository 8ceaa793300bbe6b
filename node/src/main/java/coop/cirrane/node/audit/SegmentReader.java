package coop.cirrane.node.audit;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.segment.SegmentContents;
import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a directory of segments in order, without the index and without a lock, so
 * that it also reads a running node. Damage throws {@link VerificationException}.
 */
final class SegmentReader implements Closeable {
  private final SegmentListing listing;
  private final NavigableSet<Long> files;
  private @Nullable SegmentFile file;
  private String path;
  private final int[] offsets = new int[SegmentFile.MAX_RECORD_COUNT];
  private int count;
  private long offset;
  private long nextHeight;
  private final long fromHeight;
  private final String truncationRemedy;

  /** Negative until the first {@link #readNextFinal}. */
  private long lastHeadHeight = -1;

  private long readHeadHeight;

  /** Only a node leaves its last file unsealed. */
  private final boolean isDataDirectory;

  /** Accepts a data directory, a backup or a directory of segment files. */
  SegmentReader(SegmentSource directory, long fromHeight) throws IOException {
    this(
        directory,
        fromHeight,
        "; to accept this prefix, move the files to a subdirectory '"
            + LedgerStorage.SEGMENTS_DIRECTORY
            + "'");
  }

  /** {@code truncationRemedy} ends the error for a backup whose last file is truncated. */
  SegmentReader(SegmentSource directory, long fromHeight, String truncationRemedy)
      throws IOException {
    this.truncationRemedy = truncationRemedy;
    listing = listSegments(directory);
    this.fromHeight = fromHeight;
    isDataDirectory = directory.findNodeSegments().isPresent();
    path = directory.toString();
    nextHeight = Objects.requireNonNullElse(listing.firstHeights.floor(fromHeight), fromHeight);
    files = listing.firstHeights.tailSet(nextHeight, true);
  }

  private static SegmentListing listSegments(SegmentSource directory) throws IOException {
    SegmentListing segments = new SegmentListing(directory);
    checkArgument(
        directory.findNodeSegments().isPresent() || !segments.firstHeights.isEmpty(),
        "%s is neither a data directory nor a directory of segment files",
        directory);
    return segments;
  }

  /**
   * Checks that {@code directory} holds the intact chain that ends in the block {@code lastHash}.
   */
  static void verifyPrefix(
      SegmentSource directory, Digest ledgerId, long lastHeight, Digest lastHash)
      throws IOException {
    Digest hash = ledgerId;
    try (SegmentReader reader = new SegmentReader(directory, 1)) {
      for (long height = 1; height <= lastHeight; height++) {
        byte[] payload = reader.readNext();
        check(
            payload != null,
            "%s ends at block %s, before block %s",
            directory,
            height - 1,
            lastHeight);
        ArchivedBlock archived = ByteReader.decode(requireNonNull(payload), ArchivedBlock::read);
        check(
            archived.header().parentHash().equals(hash),
            "block %s in %s does not continue the chain",
            height,
            directory);
        hash = archived.block().hash();
      }
    }
    check(hash.equals(lastHash), "%s holds another block at height %s", directory, lastHeight);
  }

  /** Returns the highest intact block of {@code directory} up to {@code maxHeight}. */
  static Optional<ArchivedBlock> findLastBlock(SegmentSource directory, long maxHeight)
      throws IOException {
    try (SegmentListing segments = listSegments(directory)) {
      for (long firstHeight : segments.firstHeights.headSet(maxHeight, true).descendingSet()) {
        try (SegmentContents contents =
            SegmentContents.readWholeFile(segments.fetchFile(firstHeight), firstHeight)) {
          if (contents.getCount() > 0) {
            return Optional.ofNullable(
                    contents.readRecord(Math.min(maxHeight, firstHeight + contents.getCount() - 1)))
                .map(payload -> ByteReader.decode(payload, ArchivedBlock::read));
          }
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Like {@link #readNext}, but it ends at the last head, since nothing proves later blocks final.
   * Those are still checked for damage.
   */
  byte @Nullable [] readNextFinal() throws IOException {
    if (lastHeadHeight < 0) {
      lastHeadHeight = findLastHeadHeight();
    }
    if (readHeadHeight >= lastHeadHeight || fromHeight > lastHeadHeight) {
      while (readNext() != null) {}
      return null;
    }
    // A running node's compaction can remove that head, but only in favor of a later one.
    byte[] payload = readNext();
    check(payload != null, "%s lost the head of block %s during the read", path, lastHeadHeight);
    if (ArchivedBlock.hasHead(requireNonNull(payload))) {
      readHeadHeight = nextHeight - 1;
    }
    return payload;
  }

  private long findLastHeadHeight() throws IOException {
    for (long firstHeight : files.descendingSet()) {
      try (SegmentContents contents =
          SegmentContents.readWholeFile(listing.fetchFile(firstHeight), firstHeight)) {
        for (int index = contents.getCount() - 1; index >= 0; index--) {
          byte[] payload = contents.readRecord(firstHeight + index);
          if (payload != null && ArchivedBlock.hasHead(payload)) {
            return firstHeight + index;
          }
        }
      }
    }
    return 0;
  }

  /** Returns the encoding of the next {@link ArchivedBlock}, or null at the end. */
  byte @Nullable [] readNext() throws IOException {
    while (file != null || openNextFile()) {
      SegmentFile current = requireNonNull(file);
      // A repair that splits a file writes the second part first, and can fail before the first.
      if (files.contains(nextHeight) && current.readSealedCount() > count) {
        closeFile();
        continue;
      }
      long length = current.getLength();
      byte[] payload = count < offsets.length ? current.readPayload(offset, nextHeight) : null;
      if (payload != null) {
        offsets[count++] = (int) offset;
        offset += SegmentFile.FRAME_HEADER_BYTES + payload.length;
        if (nextHeight++ >= fromHeight) {
          return payload;
        }
        continue;
      }
      boolean isSealed = current.hasFooter(offset, offsets, count);
      // A backfill appends to the file before the missing blocks.
      boolean mayBeOpen = files.isEmpty() || (isDataDirectory && files.first() > nextHeight);
      boolean isIntact =
          isSealed || (mayBeOpen && current.hasIncompleteFrame(offset, nextHeight, length));
      check(isIntact, "%s is damaged at offset %s, after block %s", path, offset, nextHeight - 1);
      check(
          isSealed || isDataDirectory,
          "%s is truncated after block %s%s",
          path,
          nextHeight - 1,
          truncationRemedy);
      closeFile();
    }
    return null;
  }

  private boolean openNextFile() throws IOException {
    if (files.isEmpty()) {
      return false;
    }
    long firstHeight = files.removeFirst();
    check(
        firstHeight == nextHeight,
        "blocks %s to %s are missing before %s; a file is lost or truncated, or the node has pruned them or is backfilling",
        nextHeight,
        firstHeight - 1,
        listing.describeFile(firstHeight));
    path = listing.describeFile(firstHeight);
    file = new SegmentFile(listing.fetchFile(firstHeight), nextHeight);
    count = 0;
    offset = 0;
    return true;
  }

  @Override
  public void close() throws IOException {
    try (listing) {
      closeFile();
    }
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
