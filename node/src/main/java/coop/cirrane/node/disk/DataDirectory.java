package coop.cirrane.node.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The layout of a data directory, and the lock that keeps a second process out of it. */
public final class DataDirectory implements AutoCloseable {
  private final Path root;
  private final FileChannel lockChannel;

  private DataDirectory(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /** Creates the directory if it is missing, and locks it until {@link #close} or process exit. */
  public static DataDirectory lock(Path root) throws IOException {
    DurableFiles.createDirectories(root);
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException e) {
      channel.close();
      throw new IOException("data directory " + root + " is in use by another node or command", e);
    }
    return new DataDirectory(root, channel);
  }

  public Path getRoot() {
    return root;
  }

  public Path getJournalFile() {
    return root.resolve("signing.journal");
  }

  /** Returns the store of the signer's choices that a compaction has moved out of the journal. */
  public Path getChoiceDirectory() {
    return root.resolve("choices");
  }

  public Path getBlockLogDirectory() {
    return root.resolve("blocks");
  }

  public Path getClaimDirectory() {
    return root.resolve("claims");
  }

  public Path getForkFile() {
    return root.resolve("fork.json");
  }

  public Path getRetiredForkFile() {
    return root.resolve("retired-fork.json");
  }

  /** Returns the file that holds the ID of the ledger whose genesis keys this node has verified. */
  public Path getLedgerIdFile() {
    return root.resolve("ledger-id");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
