package coop.cirrane.node.audit;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.objectstore.ObjectStore;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.segment.ArchivedSegments;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import coop.cirrane.node.storage.segment.SegmentReference;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * Extends a directory of segment files: a backup or an exported archive. It holds blocks only,
 * never a signing journal. The last file grows as a copy in a staging directory and replaces its
 * original once it is sealed, so the archive is readable during a write and after a crash. In a
 * bucket, which has no lock, the longer version is a new object instead.
 */
public final class ArchiveWriter implements Closeable {
  public static final String STAGING_DIRECTORY = "staging.tmp";

  /**
   * An extended object stays in its bucket, so this bounds the redundant bytes of each run. It also
   * keeps frequent runs from splitting the ledger into small objects.
   */
  private static final int MAX_EXTENDED_OBJECT_BYTES = 1 << 20;

  private final SegmentSource target;

  /** The target, or a temporary directory if that is a bucket. */
  private final Path directory;

  private final FileChannel lockFile;

  /** The log of the staging directory. */
  private final SegmentLog log;

  private final SegmentLog.Appender appender;
  private final Digest ledgerId;
  private Digest lastHash;
  private long publishedEndHeight;

  /** A failed write can leave a partial frame in the staged file. */
  private boolean hasIncompleteWrite;

  public ArchiveWriter(Path directory, Digest ledgerId) throws IOException {
    this(SegmentSource.of(directory), directory, ledgerId);
  }

  /** {@code directory} is the target's own, or an empty one for a bucket. */
  public ArchiveWriter(SegmentSource target, Path directory, Digest ledgerId) throws IOException {
    this.target = target;
    try (ObjectStore store = target.url().openStore()) {
      // A backup rewrites its last segment, whose hashes the owner of an archive tier keeps.
      checkArgument(
          !store.listObjects().containsKey(ArchivedSegments.MARKER_NAME),
          "%s is the archive tier of a node or a mirror; a backup needs another location",
          target);
    }
    checkArgument(
        !Files.exists(directory.resolve(LedgerStorage.SEGMENTS_DIRECTORY))
            && !Files.exists(
                directory.resolveSibling(LedgerStorage.INDEX_DIRECTORY).resolve("CURRENT")),
        "%s belongs to a node's data directory",
        directory);
    DurableFiles.createDirectories(directory);
    lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      checkArgument(lockFile.tryLock() != null, "another process is writing to %s", directory);
      Path staging = directory.resolve(STAGING_DIRECTORY);
      LedgerStorage.deleteDirectory(staging);
      Files.createDirectory(staging);
      long stagedHeight = 1;
      long endHeight = 1;
      try (SegmentListing listing = new SegmentListing(target)) {
        if (!listing.firstHeights.isEmpty()) {
          long lastFileHeight = listing.firstHeights.last();
          endHeight = checkLastFile(target, lastFileHeight);
          stagedHeight = stageLastFile(listing, staging) ? lastFileHeight : endHeight;
        }
      }
      publishedEndHeight = endHeight;
      log = new SegmentLog(staging, LedgerStorage.MAX_SEGMENT_BYTES);
      appender = log.recover(stagedHeight, stagedHeight - 1, Long.MAX_VALUE, Long.MAX_VALUE);
      if (appender.getNextHeight() != endHeight) {
        log.close();
        throw new IOException("cannot read block " + appender.getNextHeight() + " in " + staging);
      }
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
    this.directory = directory;
    this.ledgerId = ledgerId;
    lastHash = ledgerId;
    try {
      if (getNextHeight() > 1) {
        check(
            readBlock(1).header().parentHash().equals(ledgerId),
            "%s holds another ledger than %s",
            target,
            ledgerId);
        lastHash = readBlock(getNextHeight() - 1).block().hash();
      }
    } catch (IOException | RuntimeException e) {
      releaseResources();
      throw e;
    }
  }

  /** Returns whether the next blocks extend a copy of the last file, rather than start a file. */
  private boolean stageLastFile(SegmentListing listing, Path staging) throws IOException {
    long firstHeight = listing.firstHeights.last();
    boolean isBucket = target.findDirectory().isEmpty();
    if (listing.hasRangeName(firstHeight) != isBucket) {
      return false;
    }
    Path file = listing.fetchFile(firstHeight);
    if (isBucket && Files.size(file) >= MAX_EXTENDED_OBJECT_BYTES) {
      return false;
    }
    Files.copy(
        file,
        staging.resolve(SegmentFile.formatName(firstHeight)),
        StandardCopyOption.COPY_ATTRIBUTES);
    return true;
  }

  /**
   * Returns the height after the file. The recovery would cut the file at its damage and seal it,
   * which would hide the loss.
   */
  private static long checkLastFile(SegmentSource directory, long firstHeight) throws IOException {
    try (SegmentReader reader = new SegmentReader(directory, firstHeight, "")) {
      long endHeight = firstHeight;
      while (reader.readNext() != null) {
        endHeight++;
      }
      return endHeight;
    } catch (VerificationException e) {
      throw new VerificationException(
          e.getMessage() + "; move the file away to copy its blocks again");
    }
  }

  private ArchivedBlock readBlock(long height) throws IOException {
    byte[] payload = log.read(height);
    if (payload == null) {
      try (SegmentListing listing = new SegmentListing(target)) {
        Long firstHeight = listing.firstHeights.floor(height);
        if (firstHeight != null) {
          try (SegmentFile file = new SegmentFile(listing.fetchFile(firstHeight), firstHeight)) {
            payload = file.readPayload(file.readSealedOffset(height), height);
          }
        }
      }
    }
    check(payload != null, "block %s in %s is missing or damaged", height, target);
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
        target);
    if (appender.isFull()) {
      publishStagedFile();
    }
    hasIncompleteWrite = true;
    appender.append(archived.height(), archived);
    hasIncompleteWrite = false;
    lastHash = archived.block().hash();
  }

  /**
   * Copies the blocks that the archive lacks from a data directory, up to its last head. Its node
   * may be running. Then checks that the archive's older blocks are intact and of the same chain.
   */
  public void copyFrom(Path dataDirectory) throws IOException {
    copyFrom(SegmentSource.of(dataDirectory));
  }

  public void copyFrom(SegmentSource dataDirectory) throws IOException {
    long previousHeight = getNextHeight() - 1;
    Digest previousHash = lastHash;
    try (SegmentReader reader = new SegmentReader(dataDirectory, getNextHeight())) {
      for (byte[] payload = reader.readNextFinal();
          payload != null;
          payload = reader.readNextFinal()) {
        append(ByteReader.decode(payload, ArchivedBlock::read));
      }
    }
    publishStagedFile();
    if (previousHeight > 0) {
      SegmentReader.verifyPrefix(target, ledgerId, previousHeight, previousHash);
      if (lastHash.equals(previousHash)) {
        checkSameChain(dataDirectory);
      }
    }
  }

  /** Without a copied block, no parent hash has linked {@code dataDirectory} to the archive. */
  private void checkSameChain(SegmentSource dataDirectory) throws IOException {
    Optional<ArchivedBlock> last = SegmentReader.findLastBlock(dataDirectory, getNextHeight() - 1);
    check(
        last.isPresent()
            && last.get().block().hash().equals(readBlock(last.get().height()).block().hash()),
        "%s holds no blocks, or another chain than %s",
        dataDirectory,
        target);
  }

  /** Seals the staged file, and moves it to the archive. */
  private void publishStagedFile() throws IOException {
    hasIncompleteWrite = true;
    appender.seal();
    log.sync();
    hasIncompleteWrite = false;
    for (var staged : SegmentFile.listFiles(log.getDirectory()).entrySet()) {
      Path file = staged.getValue();
      if (target.findDirectory().isPresent()) {
        Files.move(file, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      } else {
        if (getNextHeight() > publishedEndHeight) {
          uploadFile(file, staged.getKey());
        }
        Files.delete(file);
      }
    }
    publishedEndHeight = getNextHeight();
    DurableFiles.sync(directory);
  }

  private void uploadFile(Path file, long firstHeight) throws IOException {
    String name = SegmentListing.formatRangeName(firstHeight, getNextHeight() - 1);
    hasIncompleteWrite = true;
    Path copy = directory.resolve("upload.tmp");
    try (ObjectStore store = target.url().openStore()) {
      try {
        store.writeObject(name, () -> Files.newInputStream(file), Files.size(file), false);
      } catch (FileAlreadyExistsException _) {
        // Another backup, or an attempt whose response was lost, has written these blocks.
      }
      store.copyObject(name, copy, SegmentReference.MAX_BYTE_COUNT, _ -> {});
    } catch (NoSuchFileException e) {
      throw new IOException(target + name + " is missing after its upload; repeat the backup", e);
    }
    check(
        Files.mismatch(file, copy) < 0 || holdsStagedBlocks(copy, firstHeight),
        "%s%s differs from what was written",
        target,
        name);
    hasIncompleteWrite = false;
  }

  /** Another run can have copied the same blocks from another node, which stores other heads. */
  private boolean holdsStagedBlocks(Path copy, long firstHeight) throws IOException {
    try (SegmentFile file = new SegmentFile(copy, firstHeight)) {
      boolean isEqual = firstHeight + file.readSealedCount() == getNextHeight();
      for (long height = firstHeight; isEqual && height < getNextHeight(); height++) {
        byte[] payload = file.readPayload(file.readSealedOffset(height), height);
        ArchivedBlock own = readBlock(height);
        ArchivedBlock other =
            payload == null ? null : ByteReader.decode(payload, ArchivedBlock::read);
        isEqual =
            other != null
                && other.block().hash().equals(own.block().hash())
                && (height < getNextHeight() - 1
                    || other.head().isPresent()
                    || own.head().isEmpty());
      }
      return isEqual;
    }
  }

  private void releaseResources() throws IOException {
    try (lockFile) {
      log.close();
      LedgerStorage.deleteDirectory(log.getDirectory());
    }
  }

  /** Seals and syncs the archive. After a failed write, it discards the staged file. */
  @Override
  public void close() throws IOException {
    try (Closeable _ = this::releaseResources) {
      if (!hasIncompleteWrite) {
        publishStagedFile();
        DurableFiles.syncParent(directory);
      }
    }
  }
}
