package coop.cirrane.node.storage.segment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that {@link SegmentLog#recover} has taken out of a log because of a missing record.
 * They can hold the only intact copy of a later record. Thread-safe.
 */
public final class OrphanFiles {
  private static final Pattern NAME = Pattern.compile("[0-9]{16}\\.seg(\\.[0-9]+)?\\.orphan");

  private final NavigableMap<Long, List<Path>> pathsByFirstHeight = new TreeMap<>();
  private final Map<Path, int[]> scannedOffsets = new HashMap<>();

  public OrphanFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      paths
          .filter(path -> NAME.matcher(path.getFileName().toString()).matches())
          .sorted()
          .forEach(
              path ->
                  pathsByFirstHeight
                      .computeIfAbsent(SegmentFile.parseFirstHeight(path), _ -> new ArrayList<>())
                      .add(path));
    }
  }

  /** Returns a path for an orphan of {@code segment} that no earlier orphan has. */
  static Path findUnusedPath(Path segment) {
    Path path = segment.resolveSibling(segment.getFileName() + ".orphan");
    for (int number = 2; Files.exists(path); number++) {
      path = segment.resolveSibling(segment.getFileName() + "." + number + ".orphan");
    }
    return path;
  }

  /** Returns the record of {@code height}, or null if no file has an intact one. */
  public synchronized byte @Nullable [] readRecord(long height) {
    NavigableMap<Long, List<Path>> candidates =
        pathsByFirstHeight.subMap(height - SegmentFile.MAX_RECORD_COUNT, false, height, true);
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
      int[] offsets = scannedOffsets.get(path);
      if (offsets == null) {
        try {
          byte[] record = file.readPayload(file.readSealedOffset(height), height);
          if (record != null || (!isNearest && file.readSealedCount() >= 0)) {
            return record;
          }
        } catch (IOException _) {
          // The scan skips unreadable pages.
        }
        offsets = file.scan().offsets();
        scannedOffsets.put(path, offsets);
      }
      int index = (int) (height - firstHeight);
      return index < offsets.length ? file.readPayload(offsets[index], height) : null;
    } catch (IOException _) {
      return null; // The record is unreadable, or the operator has deleted the file.
    }
  }
}
