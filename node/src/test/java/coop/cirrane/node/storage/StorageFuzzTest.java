package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.node.storage.segment.SegmentFile;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageFuzzTest {
  private final Random random = new Random(1);
  private final RandomValues values = new RandomValues(random);

  /** Earlier versions have the same layout, and are written as the current one. */
  @ParameterizedTest(name = "version={0}")
  @ValueSource(bytes = {Manifest.FORMAT_VERSION, 2, 1})
  void decodesOnlyManifestsThatAreCanonicalAfterTheirVersion(byte version) {
    Head head = values.nextHead();
    Manifest manifest =
        Manifest.createEmpty(values.nextDigest())
            .withTip(head.header(), Optional.of(head))
            .withGap(new Manifest.Position(1, 1), new Manifest.Position(2, 2));
    byte[] original = withVersion(manifest.encode(), version);
    assertEquals(manifest, ByteReader.decode(original, Manifest::read));

    Fuzzer.fuzzBinary(
        original,
        random,
        2_000,
        input -> {
          byte[] encoded = ByteReader.decode(input, Manifest::read).encode();
          assertTrue(input[0] >= 1 && input[0] <= Manifest.FORMAT_VERSION, "version " + input[0]);
          assertArrayEquals(withVersion(input, Manifest.FORMAT_VERSION), encoded);
        });
  }

  @Test
  void refusesEveryOtherManifestVersion() {
    byte[] original = Manifest.createEmpty(values.nextDigest()).encode();
    for (int version = Manifest.FORMAT_VERSION + 1; version <= 256; version++) {
      byte[] input = withVersion(original, version); // 256 is version 0.
      assertThrows(DecodingException.class, () -> ByteReader.decode(input, Manifest::read));
    }
  }

  private static byte[] withVersion(byte[] encodedManifest, int version) {
    byte[] bytes = encodedManifest.clone();
    bytes[0] = (byte) version;
    return bytes;
  }

  @Test
  void aMutatedSegmentYieldsOnlyWrittenRecords(@TempDir Path directory) {
    List<byte[]> records = values.nextList(4, 4, () -> values.nextBytes(20));
    int[] offsets = new int[records.size()];
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (int height = 0; height < offsets.length; height++) {
      byte[] record = records.get(height);
      offsets[height] = content.size();
      content.writeBytes(
          ByteBufUtil.getBytes(
              Unpooled.wrappedBuffer(
                  SegmentFile.encodeFrame(height, writer -> writer.writeFixed(record)))));
    }
    content.writeBytes(SegmentFile.encodeFooter(offsets, offsets.length));

    Fuzzer.fuzzDocument(
        content.toByteArray(),
        random,
        1_000,
        input -> {
          try (SegmentFile file =
              new SegmentFile(Files.write(directory.resolve("segment"), input), 0)) {
            int[] scannedOffsets = file.scan().offsets();
            assertTrue(scannedOffsets.length <= offsets.length);
            for (int height = 0; height < offsets.length; height++) {
              for (int offset :
                  new int[] {
                    file.readSealedOffset(height),
                    height < scannedOffsets.length
                        ? scannedOffsets[height]
                        : SegmentFile.MISSING_OFFSET
                  }) {
                byte[] payload = file.readPayload(offset, height);
                assertTrue(payload == null || Arrays.equals(records.get(height), payload));
              }
            }
          }
        });
  }
}
