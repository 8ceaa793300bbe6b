package coop.cirrane.node.audit;

import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.objectstore.ArchiveUrl;
import coop.cirrane.node.objectstore.ObjectStore;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentReference;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a {@link SegmentSource}, as local files. Those of a bucket, or of a data
 * directory's archive tier, are downloaded one at a time. Not thread-safe.
 */
final class SegmentListing implements Closeable {
  final NavigableSet<Long> firstHeights = new TreeSet<>();

  private final SegmentSource source;
  private final @Nullable Path directory;
  private @Nullable ObjectStore store;
  private @Nullable Path download;

  SegmentListing(SegmentSource source) throws IOException {
    this.source = source;
    directory = source.findNodeSegments().or(source::findDirectory).orElse(null);
    if (directory == null) {
      try (ObjectStore bucket = source.url().openStore()) {
        firstHeights.addAll(SegmentFile.parseNames(bucket.listObjects().keySet()));
      }
    } else {
      // A running node writes a segment's reference before it deletes the file.
      firstHeights.addAll(SegmentFile.listFiles(directory).keySet());
      firstHeights.addAll(
          SegmentReference.listFirstHeights(directory.resolve(SegmentReference.DIRECTORY)));
    }
  }

  /** Returns the name of a segment, for messages. */
  String describeFile(long firstHeight) {
    String name = SegmentFile.formatName(firstHeight);
    return directory == null ? source + name : directory.resolve(name).toString();
  }

  /** The result is valid until the next call. */
  Path fetchFile(long firstHeight) throws IOException {
    String name = SegmentFile.formatName(firstHeight);
    if (directory == null) {
      return downloadObject(source.url(), name);
    }
    Path urlFile = directory.resolve(SegmentReference.DIRECTORY).resolve(SegmentReference.URL_FILE);
    if (Files.exists(directory.resolve(name)) || !Files.exists(urlFile)) {
      return directory.resolve(name);
    }
    ArchiveUrl url = ArchiveUrl.parse(Files.readString(urlFile).strip());
    try {
      return downloadObject(url, name);
    } catch (NoSuchFileException _) {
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
