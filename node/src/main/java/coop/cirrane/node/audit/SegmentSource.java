package coop.cirrane.node.audit;

import coop.cirrane.node.objectstore.ArchiveUrl;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.segment.SegmentReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A data directory, or a backup or an archive in a directory or a bucket. */
public record SegmentSource(ArchiveUrl url) {
  public static SegmentSource of(Path directory) {
    return new SegmentSource(new ArchiveUrl.Directory(directory.toAbsolutePath()));
  }

  /** Returns empty for a bucket. */
  public Optional<Path> findDirectory() {
    return url instanceof ArchiveUrl.Directory(Path path) ? Optional.of(path) : Optional.empty();
  }

  /** Returns the directory of the segments if this is a data directory. */
  public Optional<Path> findNodeSegments() {
    return findDirectory()
        .map(directory -> directory.resolve(LedgerStorage.SEGMENTS_DIRECTORY))
        .filter(Files::isDirectory);
  }

  /** Returns the location that a data directory records for its archived segments. */
  public Optional<ArchiveUrl> findTierUrl() throws IOException {
    Optional<Path> urlFile =
        findNodeSegments()
            .or(this::findDirectory)
            .map(
                path -> path.resolve(SegmentReference.DIRECTORY).resolve(SegmentReference.URL_FILE))
            .filter(Files::exists);
    return urlFile.isEmpty()
        ? Optional.empty()
        : Optional.of(ArchiveUrl.parse(Files.readString(urlFile.get()).strip()));
  }

  @Override
  public String toString() {
    return url instanceof ArchiveUrl.Bucket bucket
        ? "s3://" + bucket.name() + "/" + bucket.prefix()
        : url.toString();
  }
}
