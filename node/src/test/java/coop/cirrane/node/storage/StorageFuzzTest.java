package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.CodecAssertions;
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

class StorageFuzzTest {
  private final Random random = new Random(1);
  private final RandomValues values = new RandomValues(random);

  @Test
  void decodesOnlyCanonicalManifests() {
    Head head = values.nextHead();
    Manifest manifest =
        Manifest.createEmpty(values.nextDigest())
            .withTip(head.header(), Optional.of(head))
            .withGap(new Manifest.Position(1, 1), new Manifest.Position(2, 2));
    CodecAssertions.assertMutationsAreRejectedOrCanonical(manifest, Manifest::read, random, 2_000);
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
