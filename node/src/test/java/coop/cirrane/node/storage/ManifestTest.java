package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import org.junit.jupiter.api.Test;

class ManifestTest {
  /** Release 0.4.0 refuses a version above 3. It would miss keys that have no posting. */
  @Test
  void anIndexOfRelease04IsReadAndThenWrittenInAVersionThatItRefuses() {
    Manifest manifest = Manifest.createEmpty(Digest.ZERO);
    byte[] row = manifest.encode();
    assertEquals(4, row[0]);

    row[0] = 3;
    assertEquals(manifest, ByteReader.decode(row, Manifest::read));
  }
}
