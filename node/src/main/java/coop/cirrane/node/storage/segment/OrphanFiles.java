package coop.cirrane.node.storage.segment;

import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that have left a {@link SegmentLog} because of a missing or unreadable record. They can
 * hold the only intact copy of a later record, or of that one if its read error is transient.
 * Thread-safe.
 */
public final class OrphanFiles {
  private static final Logger LOG = LoggerFactory.getLogger(OrphanFiles.class);
  private static final Pattern NAME = Pattern.compile("[0-9]{16}\\.seg(\\.[0-9]+)?\\.orphan");

  private final NavigableMap<Long, List<Path>> pathsByFirstHeight = new ConcurrentSkipListMap<>();
  private final Map<Path, SegmentFile.Scan> scans = new HashMap<>();

  OrphanFiles(Path directory) throws IOException {
    loadPaths(directory);
  }

  synchronized void loadPaths(Path directory) throws IOException {
    pathsByFirstHeight.clear();
    try (Stream<Path> paths = Files.list(directory)) {
      paths
          .filter(path -> NAME.matcher(path.getFileName().toString()).matches())
          .sorted()
          .forEach(this::addPath);
    }
  }

  /** The name is reused if the operator has deleted an earlier orphan. */
  private void addPath(Path path) {
    scans.remove(path);
    getPaths(path).add(path);
  }

  private List<Path> getPaths(Path segment) {
    return pathsByFirstHeight.computeIfAbsent(
        SegmentFile.parseFirstHeight(segment), _ -> new ArrayList<>());
  }

  /** Durably renames {@code source}, which is a version of {@code segment}, to an orphan. */
  synchronized void moveFile(Path source, Path segment) throws IOException {
    Path path = DurableFiles.findOrphanPath(segment);
    DurableFiles.renameFile(source, path);
    addPath(path);
  }

  /** Durably links {@code segment} as an orphan. A copy would lack its unreadable pages. */
  public synchronized void linkFile(Path segment) throws IOException {
    List<Path> paths = getPaths(segment);
    boolean isLinked = false;
    for (Path path : paths) {
      isLinked |= Files.exists(path) && Files.isSameFile(path, segment);
    }
    if (!isLinked) {
      addPath(Files.createLink(DurableFiles.findOrphanPath(segment), segment));
      LOG.warn("Cannot read all of {}; keeping it as {}", segment, paths.getLast());
    }
    DurableFiles.syncParent(segment);
  }

  /** A file and the heights that it can hold. */
  public record Extent(Path path, long firstHeight, long lastHeight) {}

  /** Returns the files that hold no record above {@code maxHeight}, by first height. */
  public synchronized List<Extent> listFilesUpTo(long maxHeight) {
    List<Extent> extents = new ArrayList<>();
    for (var entry : pathsByFirstHeight.headMap(maxHeight, true).entrySet()) {
      for (Path path : entry.getValue()) {
        try (SegmentFile file = new SegmentFile(path, entry.getKey())) {
          int count = file.readSealedCount();
          if (count < 0) {
            SegmentFile.Scan scan = scanFile(path, file);
            count = scan.hasReadFailure() ? SegmentFile.MAX_RECORD_COUNT : scan.count();
          }
          if (entry.getKey() + count - 1 <= maxHeight) {
            extents.add(new Extent(path, entry.getKey(), entry.getKey() + count - 1));
          }
        } catch (IOException _) {
          // The file is unreadable, or the operator has deleted it.
        }
      }
    }
    return extents;
  }

  public void deleteFile(Path path) throws IOException {
    Files.deleteIfExists(path);
    removePath(path);
    LOG.info("Deleted {} to free disk space; other nodes hold its blocks", path);
  }

  private synchronized void removePath(Path path) {
    scans.remove(path);
    getPaths(path).remove(path);
    pathsByFirstHeight.remove(SegmentFile.parseFirstHeight(path), List.of());
  }

  /** Makes the next reads search the pages again that were unreadable. */
  public synchronized void discardFailedScans() {
    scans.values().removeIf(SegmentFile.Scan::hasReadFailure);
  }

  /** Neither reads the disk nor waits for a read. */
  public boolean mayHoldRecord(long height) {
    return !findCandidates(height).isEmpty();
  }

  /** Returns the height of the last intact record if it exceeds {@code height}, else that. */
  public synchronized long findLastHeightAbove(long height) {
    long lastHeight = height;
    for (var entry :
        pathsByFirstHeight.tailMap(height + 1 - SegmentFile.MAX_RECORD_COUNT, false).entrySet()) {
      for (Path path : entry.getValue()) {
        try (SegmentFile file = new SegmentFile(path, entry.getKey())) {
          lastHeight = Math.max(lastHeight, entry.getKey() + scanFile(path, file).count() - 1);
        } catch (IOException _) {
          // The file is unreadable, or the operator has deleted it.
        }
      }
    }
    return lastHeight;
  }

  private SegmentFile.Scan scanFile(Path path, SegmentFile file) throws IOException {
    SegmentFile.Scan scan = scans.get(path);
    if (scan == null) {
      scan = file.scan();
      scans.put(path, scan);
    }
    return scan;
  }

  private NavigableMap<Long, List<Path>> findCandidates(long height) {
    return pathsByFirstHeight.subMap(height - SegmentFile.MAX_RECORD_COUNT, false, height, true);
  }

  /** Returns the record of {@code height}, or null if no file has an intact one. */
  public synchronized byte @Nullable [] readRecord(long height) {
    NavigableMap<Long, List<Path>> candidates = findCandidates(height);
    for (var entry : candidates.descendingMap().entrySet()) {
      long firstHeight = entry.getKey();
      for (Path path : entry.getValue()) {
        byte[] record =
            readFileRecord(path, firstHeight, height, firstHeight == candidates.lastKey());
        if (record != null) {
          return record;
        }
      }
    }
    return null;
  }

  /** With {@code isNearest}, no later file can hold the record, so the footer may be damaged. */
  private byte @Nullable [] readFileRecord(
      Path path, long firstHeight, long height, boolean isNearest) {
    try (SegmentFile file = new SegmentFile(path, firstHeight)) {
      int index = (int) (height - firstHeight);
      SegmentFile.Scan scan = scans.get(path);
      if (scan == null) {
        try {
          byte[] record = file.readPayload(file.readSealedOffset(height), height);
          int sealedCount = file.readSealedCount();
          if (record != null || (!isNearest && sealedCount >= 0 && index >= sealedCount)) {
            return record;
          }
        } catch (IOException _) {
          // The scan skips unreadable pages.
        }
        scan = scanFile(path, file);
      }
      return index < scan.count() ? file.readPayload(scan.offsets()[index], height) : null;
    } catch (IOException _) {
      return null; // The record is unreadable, or the operator has deleted the file.
    }
  }
}
