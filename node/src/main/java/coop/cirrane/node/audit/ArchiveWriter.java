package coop.cirrane.node.audit;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * Extends a directory of segment files: a backup or an exported archive. It holds blocks only,
 * never a signing journal. After a crash the next writer continues at the last intact block.
 */
public final class ArchiveWriter implements Closeable {
  private final FileChannel lockFile;
  private final SegmentLog log;
  private final SegmentLog.Appender appender;
  private final Digest ledgerId;
  private Digest lastHash;

  public ArchiveWriter(Path directory, Digest ledgerId) throws IOException {
    checkArgument(
        !Files.exists(directory.resolve(LedgerStorage.SEGMENTS_DIRECTORY))
            && !Files.exists(
                directory.resolveSibling(LedgerStorage.INDEX_DIRECTORY).resolve("CURRENT")),
        "%s belongs to a node's data directory",
        directory);
    lockFile =
        FileChannel.open(
            Files.createDirectories(directory).resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      checkArgument(lockFile.tryLock() != null, "another process is writing to %s", directory);
      log = new SegmentLog(directory, LedgerStorage.MAX_SEGMENT_BYTES);
      long lastFileHeight = log.listFirstHeights().isEmpty() ? 1 : log.listFirstHeights().last();
      if (!log.listFirstHeights().isEmpty()) {
        checkSealedBlocks(log.getPath(lastFileHeight), lastFileHeight);
      }
      appender = log.recover(lastFileHeight, lastFileHeight - 1, Long.MAX_VALUE, Long.MAX_VALUE);
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
    this.ledgerId = ledgerId;
    lastHash = ledgerId;
    try {
      if (getNextHeight() > 1) {
        check(
            readBlock(1).header().parentHash().equals(ledgerId),
            "%s holds another ledger than %s",
            directory,
            ledgerId);
        lastHash = readBlock(getNextHeight() - 1).block().hash();
      }
    } catch (IOException | RuntimeException e) {
      // The recovery has removed the footer of the last file.
      close();
      throw e;
    }
  }

  /** The recovery would cut the file at a damaged block, which is right only for a torn tail. */
  private static void checkSealedBlocks(Path path, long firstHeight) throws IOException {
    try (SegmentFile file = new SegmentFile(path, firstHeight)) {
      for (long height = firstHeight; ; height++) {
        int offset = file.readSealedOffset(height);
        if (offset == SegmentFile.MISSING_OFFSET) {
          return;
        }
        check(
            file.readPayload(offset, height) != null,
            "block %s in %s is damaged; move the file away to copy its blocks again",
            height,
            path);
      }
    }
  }

  private ArchivedBlock readBlock(long height) throws IOException {
    byte[] payload = log.read(height);
    check(payload != null, "block %s in %s is missing or damaged", height, log.getDirectory());
    return ByteReader.decode(requireNonNull(payload), ArchivedBlock::read);
  }

  public long getNextHeight() {
    return appender.getNextHeight();
  }

  /** Appends the next block, which must name the last one as its parent. */
  public void append(ArchivedBlock archived) throws IOException {
    check(
        archived.header().parentHash().equals(lastHash),
        "block %s does not continue the chain in %s",
        archived.height(),
        log.getDirectory());
    // The next writer checks only the last file, so the earlier ones must survive a power loss.
    if (appender.isFull()) {
      appender.seal();
      log.sync();
    }
    appender.append(archived.height(), archived);
    lastHash = archived.block().hash();
  }

  /**
   * Copies the blocks that the archive lacks from a data directory, whose node may be running. Then
   * checks that the archive's older blocks are intact and of the same chain.
   */
  public void copyFrom(Path dataDirectory) throws IOException {
    long previousHeight = getNextHeight() - 1;
    Digest previousHash = lastHash;
    try (SegmentReader reader = new SegmentReader(dataDirectory, getNextHeight())) {
      for (byte[] payload = reader.readNext(); payload != null; payload = reader.readNext()) {
        append(ByteReader.decode(payload, ArchivedBlock::read));
      }
    }
    if (previousHeight > 0) {
      SegmentReader.verifyPrefix(log.getDirectory(), ledgerId, previousHeight, previousHash);
      if (lastHash.equals(previousHash)) {
        checkSameChain(dataDirectory);
      }
    }
  }

  /** Without a copied block, no parent hash has linked {@code dataDirectory} to the archive. */
  private void checkSameChain(Path dataDirectory) throws IOException {
    Optional<ArchivedBlock> last = SegmentReader.findLastBlock(dataDirectory, getNextHeight() - 1);
    check(
        last.isPresent()
            && last.get().block().hash().equals(readBlock(last.get().height()).block().hash()),
        "%s holds no blocks, or another chain than %s",
        dataDirectory,
        log.getDirectory());
  }

  /** Seals and syncs the archive. */
  @Override
  public void close() throws IOException {
    try (lockFile;
        log) {
      appender.seal();
      log.sync();
      DurableFiles.syncParent(log.getDirectory());
    }
  }
}
