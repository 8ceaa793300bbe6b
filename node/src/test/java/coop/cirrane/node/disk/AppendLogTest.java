package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppendLogTest {
  @TempDir private Path directory;
  private Path file;
  private final Random random = new Random(1);

  @BeforeEach
  void resolveFile() {
    file = directory.resolve("log");
  }

  private List<ByteBuffer> createRecords(int... lengths) {
    List<ByteBuffer> records = new ArrayList<>();
    for (int length : lengths) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      records.add(ByteBuffer.wrap(bytes));
    }
    return records;
  }

  private static List<Encodable> encodeRecords(List<ByteBuffer> records) {
    return Lists.transform(records, record -> AppendLog.toRecord(record.array()));
  }

  private List<ByteBuffer> readRecords() throws IOException {
    return Lists.transform(AppendLogReader.readRecords(file), ByteBuffer::wrap);
  }

  private boolean hasDamage() throws IOException {
    try (AppendLogReader reader = new AppendLogReader(file)) {
      while (reader.readRecord() != null) {}
      return reader.hasDamage();
    }
  }

  @Test
  void keepsRecordsOfEveryLengthAroundThePageBoundaries() throws IOException {
    List<ByteBuffer> expected = createRecords(0, 300_000, 5, 300_000, 1);
    try (AppendLog log = AppendLog.create(file, encodeRecords(expected))) {
      for (int pageCount : new int[] {1, 2, 63, 64, 200}) {
        for (int difference = -9; difference <= 1; difference++) {
          List<ByteBuffer> records = createRecords(pageCount * LogPage.BODY_BYTES + difference, 0);
          log.append(encodeRecords(records));
          expected.addAll(records);
        }
        log.append(List.of());
      }
    }
    assertEquals(expected, readRecords());
  }

  @Test
  void anAppendTakesOneSyncAndChangesNoEarlierPage() throws IOException {
    try (AppendLog log = AppendLog.create(file, encodeRecords(createRecords(10)))) {
      log.append(encodeRecords(createRecords(10)));
      int byteCount = (int) log.getByteCount();
      byte[] before = Files.readAllBytes(file);
      assertEquals(
          List.of(file + ".tmp"), // A channel keeps the name under which it was opened.
          TestFiles.recordSyncedPaths(
              directory.resolve("events.jfr"),
              () -> log.append(encodeRecords(createRecords(10, 20)))));
      byte[] after = Files.readAllBytes(file);
      assertEquals(0, byteCount % PAGE_BYTES);
      assertEquals(byteCount, Arrays.mismatch(before, after));
      assertEquals(before.length, after.length);
    }
  }

  @Test
  void aReplacementReusesAnEarlierFileWithoutItsRecords() throws IOException {
    AppendLog log = AppendLog.create(file, encodeRecords(createRecords(100_000)));
    List<Object> fileKeys = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      fileKeys.add(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
      List<ByteBuffer> expected = createRecords(9_000 >> count);
      log = log.replace(encodeRecords(expected));
      expected.addAll(createRecords(10));
      log.append(encodeRecords(expected.subList(1, 2)));
      assertEquals(expected, readRecords());
      assertFalse(hasDamage());
    }
    log.close();
    assertEquals(fileKeys.subList(0, 2), fileKeys.subList(2, 4));
    assertEquals(List.of(file), MoreFiles.listFiles(directory));
  }

  /** A crash between the link and the rename leaves the log under both names. */
  @Test
  void aStartReusesNoSpareFileOfAnEarlierProcess() throws IOException {
    AppendLog.create(file, encodeRecords(createRecords(10))).close();
    Path spareFile = Files.createLink(directory.resolve("log.spare.tmp"), file);
    AppendLog.create(file, List.of()).close();
    assertFalse(Files.exists(spareFile));
  }

  @Test
  void repairsAnyOnePageAndReportsTwoOfASyncedAppend() throws IOException {
    List<ByteBuffer> first = createRecords(10_000);
    List<ByteBuffer> last = createRecords(7, 5_000);
    int pageCount;
    try (AppendLog log = AppendLog.create(file, encodeRecords(first))) {
      log.append(encodeRecords(last));
      pageCount = (int) (log.getByteCount() / PAGE_BYTES);
    }
    byte[] content = Files.readAllBytes(file);
    for (int index = 0; index < pageCount; index++) {
      Files.write(file, content);
      TestFiles.flipBit(file, (long) index * PAGE_BYTES + random.nextInt(PAGE_BYTES));
      assertEquals(List.of(first.getFirst(), last.getFirst(), last.getLast()), readRecords());
    }
    for (int badPageCount = 2; badPageCount <= 4; badPageCount++) {
      Files.write(file, content);
      for (long index = 0; index < badPageCount; index++) {
        TestFiles.scramblePage(file, index * PAGE_BYTES);
      }
      assertEquals(last, readRecords());
      assertTrue(hasDamage());
    }
    Files.write(file, Arrays.copyOf(content, (pageCount - 2) * PAGE_BYTES));
    assertEquals(first, readRecords());
    assertEquals(false, hasDamage());
  }

  @Test
  void aReusedFileHidesItsEarlierRecords() throws IOException {
    try (AppendLog log = AppendLog.create(file, List.of())) {
      for (int index = 0; index < 5; index++) {
        log.append(encodeRecords(createRecords(10)));
      }
    }
    List<ByteBuffer> records = createRecords(10);
    try (AppendLog log = AppendLog.reuse(file)) {
      log.append(encodeRecords(records));
    }
    assertEquals(records, readRecords());
    TestFiles.scramblePage(file, 0);
    assertEquals(records, readRecords());
  }

  @Test
  void aFailedCreationKeepsTheFileAndLeavesNoOther() throws IOException {
    AppendLog.create(file, encodeRecords(createRecords(10))).close();
    byte[] content = Files.readAllBytes(file);
    Encodable failingRecord =
        _ -> {
          throw new IllegalStateException("the source failed");
        };
    assertThrows(IllegalStateException.class, () -> AppendLog.create(file, List.of(failingRecord)));
    assertArrayEquals(content, Files.readAllBytes(file));
    assertEquals(List.of(file), MoreFiles.listFiles(directory));
  }

  /** Each mutated page gets a valid checksum, so that the mutation reaches the parser. */
  @Test
  void mutatedHeadersYieldRecordsOrAnIoException() throws IOException {
    AppendLog.create(file, encodeRecords(createRecords(10, 9_000, 3))).close();
    byte[] content = Files.readAllBytes(file);
    int[] values = {-1, 0, 1, 2, 3, 5, 4_072, 4_073, 9_000, 1 << 30, Integer.MAX_VALUE};
    for (int round = 0; round < 2_000; round++) {
      ByteBuffer mutated = ByteBuffer.wrap(content.clone());
      for (int count = random.nextInt(4); count >= 0; count--) {
        int index = random.nextInt(content.length / PAGE_BYTES);
        ByteBuffer page = mutated.slice(index * PAGE_BYTES, PAGE_BYTES);
        page.putInt(12 + 4 * random.nextInt(4), values[random.nextInt(values.length)]);
        new LogPage(page.getLong(8), page.getInt(16), page.getInt(20)).writeHeader(page, index);
      }
      Files.write(file, mutated.array());
      try {
        assertTrue(readRecords().stream().mapToInt(ByteBuffer::limit).sum() <= content.length);
      } catch (IOException e) {
        assertTrue(String.valueOf(e.getMessage()).contains("invalid length"), e.toString());
      }
    }
  }
}
