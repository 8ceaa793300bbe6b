package coop.cirrane.node.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of the frames in the block log, the ledger's segments and the signing journal. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of the remaining bytes of {@code parts}, in order. It consumes them. */
  public static int computeCrc32c(ByteBuffer... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer part : parts) {
      checksum.update(part);
    }
    return (int) checksum.getValue();
  }
}
