package coop.cirrane.node.audit;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.objectstore.ArchiveUrl;
import coop.cirrane.node.objectstore.ObjectStore;
import coop.cirrane.node.storage.segment.ArchivedSegments;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentReference;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a {@link SegmentSource}, as local files. Those of a bucket, or of a data
 * directory's archive tier, are downloaded one at a time. Not thread-safe.
 */
final class SegmentListing implements Closeable {
  private static final Pattern RANGE_NAME = Pattern.compile("([0-9]{16})-([0-9]{16})\\.seg");

  final NavigableSet<Long> firstHeights = new TreeSet<>();

  private final Map<Long, String> namesByFirstHeight = new HashMap<>();
  private final SegmentSource source;
  private final @Nullable Path directory;
  private @Nullable ObjectStore store;
  private @Nullable Path download;

  SegmentListing(SegmentSource source) throws IOException {
    this.source = source;
    directory = source.findNodeSegments().or(source::findDirectory).orElse(null);
    ArchiveUrl url = directory == null ? source.url() : new ArchiveUrl.Directory(directory);
    try (ObjectStore objects = url.openStore()) {
      addSegments(objects);
    }
    if (directory != null) {
      // A running node writes a segment's reference before it deletes the file.
      firstHeights.addAll(
          SegmentReference.listFirstHeights(directory.resolve(SegmentReference.DIRECTORY)));
    }
  }

  /**
   * Returns the name of a backup's object. Writers of a bucket cannot exclude each other, so the
   * name determines the blocks, and no write can remove one.
   */
  static String formatRangeName(long firstHeight, long lastHeight) {
    return String.format(Locale.ROOT, "%016d-%016d.seg", firstHeight, lastHeight);
  }

  private record Extent(long firstHeight, long lastHeight, String name) {}

  /** Omits each segment whose range another includes. The remaining ones can overlap. */
  private void addSegments(ObjectStore objects) throws IOException {
    NavigableMap<String, Long> sizesByName = objects.listObjects();
    List<Extent> extents = new ArrayList<>();
    for (String name : sizesByName.keySet()) {
      Matcher range = RANGE_NAME.matcher(name);
      if (range.matches()) {
        extents.add(
            new Extent(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)), name));
      }
    }
    firstHeights.addAll(SegmentFile.parseNames(sizesByName.keySet()));
    if (extents.isEmpty()) {
      return;
    }
    // An earlier release, or the writer of a directory, can have extended a segment over a range.
    long overlapHeight =
        Objects.requireNonNullElse(firstHeights.floor(extents.getFirst().firstHeight), 0L);
    for (long firstHeight : List.copyOf(firstHeights.tailSet(overlapHeight))) {
      String name = SegmentFile.formatName(firstHeight);
      int count = readSealedCount(objects, name, sizesByName.getOrDefault(name, 0L));
      // One without a footer stays listed, so that a reader reports it.
      if (count > 0) {
        firstHeights.remove(firstHeight);
        extents.add(new Extent(firstHeight, firstHeight + count - 1, name));
      }
    }
    extents.sort(
        Comparator.comparingLong(Extent::firstHeight).thenComparingLong(Extent::lastHeight));
    long coveredHeight = 0;
    for (Extent extent : extents) {
      if (extent.lastHeight > coveredHeight) {
        coveredHeight = extent.lastHeight;
        namesByFirstHeight.put(extent.firstHeight, extent.name);
      }
    }
    firstHeights.addAll(namesByFirstHeight.keySet());
  }

  private static int readSealedCount(ObjectStore objects, String name, long byteCount)
      throws IOException {
    int length = SegmentFile.TRAILER_BYTES;
    byte[] trailer = objects.readRange(name, Math.max(0, byteCount - length), length);
    return trailer.length < length
        ? -1
        : SegmentFile.parseSealedCount(ByteBuffer.wrap(trailer), byteCount);
  }

  boolean hasRangeName(long firstHeight) {
    return RANGE_NAME.matcher(getName(firstHeight)).matches();
  }

  private String getName(long firstHeight) {
    return namesByFirstHeight.getOrDefault(firstHeight, SegmentFile.formatName(firstHeight));
  }

  /** Returns the name of a segment, for messages. */
  String describeFile(long firstHeight) {
    String name = getName(firstHeight);
    return directory == null ? source + name : directory.resolve(name).toString();
  }

  /** The result is valid until the next call. */
  Path fetchFile(long firstHeight) throws IOException {
    String name = getName(firstHeight);
    if (directory == null) {
      return downloadObject(source.url(), name);
    }
    ArchiveUrl url =
        Files.exists(directory.resolve(name)) ? null : source.findTierUrl().orElse(null);
    if (url == null) {
      return directory.resolve(name);
    }
    try {
      return downloadObject(url, name);
    } catch (NoSuchFileException _) {
      if (!requireNonNull(store).listObjects().containsKey(ArchivedSegments.MARKER_NAME)) {
        throw new IOException(
            "the archive " + new SegmentSource(url) + " of " + source + " is not mounted");
      }
      throw new VerificationException(
          "the archive " + new SegmentSource(url) + " of " + source + " lacks " + name);
    }
  }

  private Path downloadObject(ArchiveUrl url, String name) throws IOException {
    if (store == null) {
      store = url.openStore();
    }
    if (download == null) {
      download = Files.createTempFile("cirrane-segment-", ".tmp");
      download.toFile().deleteOnExit();
    }
    store.copyObject(name, download, SegmentReference.MAX_BYTE_COUNT, _ -> {});
    return download;
  }

  @Override
  public void close() throws IOException {
    try (var _ = store) {
      if (download != null) {
        Files.deleteIfExists(download);
      }
    }
  }
}
