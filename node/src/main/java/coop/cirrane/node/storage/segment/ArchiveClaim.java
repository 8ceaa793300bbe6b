package coop.cirrane.node.storage.segment;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.objectstore.ObjectStore;
import coop.cirrane.node.storage.segment.ArchivedSegments.UnavailableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;

/**
 * Distinguishes a ledger's archive from an empty mount point. The marker names the ledger. A second
 * object holds a random ID, whose local copy records that the location has been claimed.
 */
record ArchiveClaim(ObjectStore store, Digest ledgerId, Path localIdFile) {
  static final String ID_NAME = "archive-id";

  private static final int MAX_OBJECT_BYTES = 128;

  /**
   * Throws unless the archive is reachable and the claimed one. Without a local ID, {@code
   * mayClaim} records that of the archive, and {@code mayMark} accepts an archive without a marker.
   */
  void checkLocation(boolean mayClaim, boolean mayMark) throws IOException {
    boolean isClaimed = Files.exists(localIdFile);
    byte[] expectedMarker = encodeLine(ledgerId.toHex());
    byte[] marker = readObject(ArchivedSegments.MARKER_NAME);
    if (marker.length == 0) {
      if (isClaimed || !mayClaim || !mayMark) {
        throw createWrongLocationError("lacks the object " + ArchivedSegments.MARKER_NAME);
      }
      writeObject(ArchivedSegments.MARKER_NAME, expectedMarker);
    } else if (!Arrays.equals(marker, expectedMarker)) {
      throw new UnavailableException(
          "its object " + ArchivedSegments.MARKER_NAME + " names another ledger");
    }
    if (isClaimed) {
      if (!Arrays.equals(readObject(ID_NAME), Files.readAllBytes(localIdFile))) {
        throw createWrongLocationError("has another " + ID_NAME + " than " + localIdFile);
      }
    } else if (mayClaim) {
      byte[] id = readObject(ID_NAME);
      if (id.length == 0) {
        id = encodeLine(UUID.randomUUID().toString());
        writeObject(ID_NAME, id);
      }
      DurableFiles.replace(localIdFile, id);
    }
  }

  private static UnavailableException createWrongLocationError(String finding) {
    return new UnavailableException(
        "it " + finding + ", so it is not mounted, or is not the archive of these segments");
  }

  private static byte[] encodeLine(String text) {
    return (text + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  /** Returns no bytes for a missing object. */
  private byte[] readObject(String name) throws IOException {
    try {
      return store.readRange(name, 0, MAX_OBJECT_BYTES);
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  private void writeObject(String name, byte[] content) throws IOException {
    store.writeObject(name, () -> new ByteArrayInputStream(content), content.length, true);
  }
}
