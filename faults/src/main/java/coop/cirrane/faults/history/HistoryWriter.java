package coop.cirrane.faults.history;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPOutputStream;

/** Appends events to a file, and holds the one clock that orders them. Thread-safe. */
public final class HistoryWriter implements AutoCloseable {
  private final long originNs = System.nanoTime();
  private final OutputStream output;
  private final Set<Digest> headIds = ConcurrentHashMap.newKeySet();
  private boolean isClosed;

  public HistoryWriter(Path file, Genesis genesis) throws IOException {
    OutputStream stream = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    output =
        new BufferedOutputStream(
            History.isCompressed(file) ? new GZIPOutputStream(stream, 1 << 16) : stream, 1 << 16);
    append(new Event.Start(Event.FORMAT_VERSION, System.currentTimeMillis(), genesis));
  }

  public long getTimeNs() {
    return System.nanoTime() - originNs;
  }

  /** Drops the event if the history is closed. */
  public void append(Event event) {
    byte[] line = Json.toBytes(event);
    synchronized (this) {
      if (isClosed) {
        return;
      }
      try {
        output.write(line);
        output.write('\n');
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Records {@code head} if it is new, and returns its ID. */
  public Digest addHead(Head head) {
    Digest id = Digest.hash(head.encode());
    if (headIds.add(id)) {
      append(new Event.SeenHead(id, head));
    }
    return id;
  }

  /** Appends a note and prints it to stderr. */
  public void appendNote(String text) {
    long timeNs = getTimeNs();
    append(new Event.Note(timeNs, text));
    System.err.printf("%8.2f s  %s%n", timeNs / 1e9, text);
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    output.close();
  }
}
