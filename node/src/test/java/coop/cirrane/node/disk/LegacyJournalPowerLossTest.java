package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.DiskImage.tearWrite;
import static coop.cirrane.node.disk.VoteJournalTest.concat;
import static coop.cirrane.node.disk.VoteJournalTest.createVote;
import static coop.cirrane.node.disk.VoteJournalTest.load;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.JournalRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Power losses of 0.3.0 on a disk that can leave a written sector neither old nor new. */
class LegacyJournalPowerLossTest {
  private static final int PAGE_BYTES = 4_096;
  private static final List<JournalRecord> FIRST =
      concat(JournalRecord.NEW_JOURNAL, createVotes(1, 6));
  private static final List<JournalRecord> SECOND = createVotes(2, 2);

  @TempDir private Path directory;
  private Path file;
  private Path copyFile;
  private LegacyJournalWriter journal;

  @BeforeEach
  void openJournal() throws IOException {
    file = directory.resolve("journal");
    copyFile = directory.resolve("journal.doublewrite");
    journal = new LegacyJournalWriter(file);
    journal.replace(FIRST);
    journal.append(SECOND);
  }

  private static List<JournalRecord> createVotes(long view, int count) {
    return Collections.nCopies(count, createVote(view));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  private byte[] readJournal() throws IOException {
    return Files.readAllBytes(file);
  }

  private byte[] readCopy() throws IOException {
    return Files.exists(copyFile) ? Files.readAllBytes(copyFile) : new byte[0];
  }

  private List<JournalRecord> loadImage(byte[] content, byte[] copy) throws IOException {
    Files.write(copyFile, copy);
    return load(Files.write(file, content));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noStepOfAnAppendOrItsRepairLosesASyncedRecord(int seed) throws IOException {
    Random random = new Random(seed);
    List<JournalRecord> synced = concat(FIRST, SECOND);
    for (int view = 3 + random.nextInt(5); view > 3; view--) {
      List<JournalRecord> records = createVotes(view, 1 + random.nextInt(30));
      synced = concat(synced, records);
      if (random.nextInt(4) == 0) {
        journal.replace(synced);
      } else {
        journal.append(records);
      }
    }
    byte[] oldContent = readJournal();
    byte[] oldCopy = readCopy();
    // 700 votes exceed the padding.
    List<JournalRecord> last = createVotes(9, seed % 5 == 0 ? 700 : 1 + random.nextInt(50));
    journal.append(last);
    byte[] newContent = readJournal();
    byte[] newCopy = readCopy();
    List<JournalRecord> all = concat(synced, last);

    // The tear can leave the new record complete.
    assertTrue(
        List.of(synced, all).contains(loadImage(oldContent, tearWrite(oldCopy, newCopy, random))),
        "torn copy");
    assertEquals(all, loadImage(tearWrite(oldContent, newContent, random), newCopy), "torn append");
    byte[] repaired = readJournal();
    assertEquals(all, load(file), "the journal alone");
    assertEquals(all, loadImage(repaired, newCopy), "repair before the copy is cleared");
    assertEquals(all, loadImage(oldContent, newCopy), "between the two writes");
    assertEquals(all, loadImage(newContent, newCopy), "complete append");
  }

  @Test
  void aCompactionIsNeverUndone() throws IOException {
    byte[] oldCopy = readCopy();
    List<JournalRecord> compacted = concat(JournalRecord.NEW_JOURNAL, createVotes(3, 6));
    journal.replace(compacted);
    byte[] content = readJournal();
    byte[] clearedCopy = readCopy();
    assertEquals(compacted, loadImage(content, oldCopy));
    assertEquals(compacted, loadImage(content, tearWrite(oldCopy, clearedCopy, new Random(1))));
    // Both generations have one size, so only the clearing separates this from a torn append.
    assertEquals(List.of(), loadImage(new byte[content.length], clearedCopy));
  }

  @Test
  void aStaleCopyNeverHidesALaterLineOrItsDamage() throws IOException {
    byte[] staleCopy = readCopy();
    byte[] oldContent = readJournal();
    List<JournalRecord> shortest = List.of(new JournalRecord.Stale());
    journal.append(shortest);
    byte[] content = readJournal();
    assertEquals(concat(concat(FIRST, SECOND), shortest), loadImage(content, staleCopy));
    int lineOffset = Arrays.mismatch(oldContent, content);
    for (int bitIndex = 0;
        bitIndex < LegacyJournalWriter.encodeLine(shortest).length * 8;
        bitIndex++) {
      byte[] flipped = content.clone();
      flipped[lineOffset + bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      assertEquals(List.of(), loadImage(flipped, staleCopy), "bit " + bitIndex);
    }
  }

  @Test
  void aStaleCopyDoesNotRepairAPageThatOtherBytesFollow() throws IOException {
    byte[] staleCopy = readCopy();
    journal.append(createVotes(3, 50));
    journal.append(SECOND);
    byte[] content = readJournal();
    byte[] noise = new byte[content.length];
    new Random(1).nextBytes(noise);
    System.arraycopy(noise, 0, content, 0, PAGE_BYTES);
    assertEquals(List.of(), loadImage(content, staleCopy));
    assertEquals(List.of(), loadImage(noise, staleCopy));
  }

  @Test
  void aForeignCopyChangesNoJournal() throws IOException {
    for (int voteCount : new int[] {6, 100}) {
      journal.replace(concat(JournalRecord.NEW_JOURNAL, createVotes(3, 6)));
      journal.append(createVotes(4, voteCount));
      journal.append(SECOND);
      byte[] foreignCopy = readCopy();
      journal.replace(FIRST);
      journal.append(createVotes(4, voteCount));
      byte[] content = readJournal();
      assertEquals(concat(FIRST, createVotes(4, voteCount)), loadImage(content, foreignCopy));
      Arrays.fill(content, 512, 1_024, (byte) 0xff);
      assertEquals(List.of(), loadImage(content, foreignCopy));
    }
  }

  @Test
  void theCopyDoesNotReplaceADeletedOrEmptiedJournal() throws IOException {
    byte[] copy = readCopy();
    assertEquals(List.of(), loadImage(new byte[0], copy));
    // Each load writes a journal and deletes the copy.
    Files.delete(file);
    Files.write(copyFile, copy);
    assertEquals(List.of(), load(file));
    Files.delete(file);
    Files.write(copyFile, copy);
    SharedSigningJournal.create(file);
    assertFalse(Files.exists(copyFile));
    assertEquals(JournalRecord.NEW_JOURNAL, load(file));
  }

  @Test
  void aRestoredJournalGetsAllLaterRecordsOrNone() throws IOException {
    byte[] image = readJournal();
    List<JournalRecord> restored = concat(FIRST, SECOND);
    journal.append(createVotes(3, 1));
    journal.append(createVotes(3, 100));
    byte[] adjacentCopy = readCopy();
    journal.append(createVotes(4, 1));
    assertEquals(restored, loadImage(image, readCopy()));
    assertEquals(concat(restored, createVotes(3, 101)), loadImage(image, adjacentCopy));
  }

  @Test
  void anIntactJournalNeedsNoCopy() throws IOException {
    byte[] content = readJournal();
    byte[] copy = readCopy();
    for (int offset = 0; offset < Math.min(copy.length, 32); offset++) {
      byte[] flipped = copy.clone();
      flipped[offset] ^= (byte) 0x80;
      assertEquals(concat(FIRST, SECOND), loadImage(content, flipped));
      assertEquals(concat(FIRST, SECOND), loadImage(content, Arrays.copyOf(copy, offset)));
    }
    Files.deleteIfExists(copyFile);
    assertEquals(concat(FIRST, SECOND), load(Files.write(file, content)));
  }

  /** Only the copy can show that the last line is missing. */
  @Test
  void anUnreadableCopyStopsTheStart() throws IOException {
    byte[] copy = readCopy();
    byte[] content = readJournal();
    Arrays.fill(content, LegacyJournalWriter.encodeFile(FIRST).length, PAGE_BYTES, (byte) 0);
    Files.write(file, content);
    Files.delete(copyFile);
    Files.createDirectory(copyFile); // No read of it succeeds.
    assertThrows(UncheckedIOException.class, () -> load(file));
    Files.delete(copyFile);
    Files.write(copyFile, copy);
    assertEquals(concat(FIRST, SECOND), load(file));
  }
}
