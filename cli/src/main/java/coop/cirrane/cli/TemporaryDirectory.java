package coop.cirrane.cli;

import coop.cirrane.node.storage.LedgerStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A directory that is deleted at its close, or when a signal ends the process before that. */
public final class TemporaryDirectory implements Closeable {
  private static volatile boolean hasAbortedCommand;

  private final Path path;
  private final Closeable shutdownHook;

  /** Takes over {@code path}. No other process may use it. */
  public TemporaryDirectory(Path path) {
    this.path = path;
    shutdownHook = deleteOnSignal(path);
  }

  /** Covers a directory that its owner deletes on a normal return, until the result is closed. */
  public static Closeable deleteOnSignal(Path path) {
    Thread hook = new Thread(() -> abortCommand(path));
    Runtime.getRuntime().addShutdownHook(hook);
    return () -> {
      try {
        Runtime.getRuntime().removeShutdownHook(hook);
      } catch (IllegalStateException _) {
        // The shutdown has begun, so the hook runs.
      }
    };
  }

  /** If true, the command has lost its files, so its failures say nothing about its input. */
  static boolean hasAbortedCommand() {
    return hasAbortedCommand;
  }

  private static void abortCommand(Path path) {
    hasAbortedCommand = true;
    try {
      deleteAtomically(path);
    } catch (IOException e) {
      System.err.println("cirrane: cannot delete " + path + ": " + e.getMessage());
    }
  }

  /**
   * The command still runs during a shutdown hook. After the rename it can neither add a file nor
   * publish a partly deleted tree.
   */
  public static synchronized void deleteAtomically(Path path) throws IOException {
    if (Files.exists(path)) {
      Path deletedPath = path.resolveSibling(path.getFileName() + ".deleted");
      LedgerStorage.deleteDirectory(deletedPath);
      Files.move(path, deletedPath);
      LedgerStorage.deleteDirectory(deletedPath);
    }
  }

  @Override
  public void close() throws IOException {
    try (shutdownHook) {
      deleteAtomically(path);
    }
  }
}
