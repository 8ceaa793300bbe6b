package coop.cirrane.node.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The intact records of a file that may be damaged or absent. */
public final class SegmentContents implements Closeable {
  private final @Nullable SegmentFile file;
  private final long firstHeight;
  private final int[] offsets;
  private final boolean hasReadFailure;

  public SegmentContents(Path path, long firstHeight) throws IOException {
    this.firstHeight = firstHeight;
    file = Files.exists(path) ? new SegmentFile(path, firstHeight) : null;
    SegmentFile.Scan scan = file == null ? SegmentFile.Scan.EMPTY : file.scan();
    offsets = scan.offsets();
    hasReadFailure = scan.hasReadFailure();
  }

  /** Like the constructor, but a read error, which can be transient, is not taken for damage. */
  public static SegmentContents readWholeFile(Path path) throws IOException {
    return readWholeFile(path, SegmentFile.parseFirstHeight(path));
  }

  public static SegmentContents readWholeFile(Path path, long firstHeight) throws IOException {
    SegmentContents contents = new SegmentContents(path, firstHeight);
    if (contents.hasReadFailure) {
      contents.close();
      throw new IOException("cannot read all of " + path + "; check the disk, and try again");
    }
    return contents;
  }

  /** Returns whether the file may hold more intact records than could be read. */
  public boolean hasReadFailure() {
    return hasReadFailure;
  }

  public int getCount() {
    return offsets.length;
  }

  public boolean hasRecord(long height) {
    return height - firstHeight < offsets.length
        && offsets[(int) (height - firstHeight)] != SegmentFile.MISSING_OFFSET;
  }

  public byte @Nullable [] readRecord(long height) throws IOException {
    return file != null && hasRecord(height)
        ? file.readPayload(offsets[(int) (height - firstHeight)], height)
        : null;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
