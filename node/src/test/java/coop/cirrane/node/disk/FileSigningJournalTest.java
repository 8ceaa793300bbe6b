package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.primitives.Bytes;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSigningJournalTest {
  private static final List<JournalRecord> SYNCED =
      List.of(JournalRecord.NEW_JOURNAL.getFirst(), createVote(1), createVote(2));
  private static final List<JournalRecord> LAST = List.of(createVote(3), createVote(4));
  private static final byte[] SYNCED_BYTES =
      Bytes.concat(
          LegacyJournalWriter.encodeFile(SYNCED.subList(0, 2)),
          LegacyJournalWriter.encodeLine(SYNCED.subList(2, 3)));
  private static final byte[] LAST_BYTES = LegacyJournalWriter.encodeLine(LAST);

  static JournalRecord createVote(long view) {
    return new JournalRecord.SignedVote(
        0, new Statement(VoteKind.NOTARIZE, view, new Digest(view, 0, 0, 1)), Optional.empty());
  }

  static List<JournalRecord> concat(List<JournalRecord> first, List<JournalRecord> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  static List<JournalRecord> load(Path file) throws IOException {
    try (FileSigningJournal journal = new FileSigningJournal(file)) {
      return journal.load();
    }
  }

  @Test
  void keepsAppendsBeyondThePaddingAndReplacements(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("journal");
    assertEquals(List.of(), load(file));
    FileSigningJournal.create(file);
    assertThrows(FileAlreadyExistsException.class, () -> FileSigningJournal.create(file));
    List<JournalRecord> expected = new ArrayList<>();
    try (FileSigningJournal journal = new FileSigningJournal(file)) {
      expected.addAll(journal.load());
      for (int round = 0; round < 10; round++) {
        List<JournalRecord> records = Collections.nCopies(200, createVote(round));
        journal.append(records);
        expected.addAll(records);
      }
      assertEquals(expected, load(Files.copy(file, directory.resolve("copy"))));
      journal.replace(SYNCED);
      journal.append(LAST);
    }
    assertEquals(concat(SYNCED, LAST), load(file));
  }

  @Test
  void repairsLegacyTailCutAtEveryOffsetAlsoAfterInterruptedRepair(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("journal");
    byte[] repaired = LegacyJournalWriter.encodeFile(SYNCED);
    for (int length = 0; length < LAST_BYTES.length; length++) {
      byte[] cut = Bytes.concat(SYNCED_BYTES, Arrays.copyOf(LAST_BYTES, length));
      assertEquals(SYNCED, LegacyJournal.decodeFile(Arrays.copyOf(cut, 4_096)));
      Files.write(file, cut);
      // A kill during an earlier repair leaves the journal as it was, and a partial temporary file.
      Files.write(directory.resolve("journal.tmp"), Arrays.copyOf(repaired, length));
      try (FileSigningJournal journal = new FileSigningJournal(file)) {
        assertEquals(SYNCED, journal.load());
        journal.append(List.of(createVote(9)));
      }
      assertEquals(concat(SYNCED, List.of(createVote(9))), load(file));
    }
  }

  @Property(tries = 2_000, seed = "1")
  void anySubsetOfLostLegacySectorsIsTornTail(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] torn = LAST_BYTES.clone();
    int sectorSize = 1 + random.nextInt(64);
    for (int offset = 0; offset < torn.length; offset += sectorSize) {
      if (random.nextInt(4) == 0) {
        Arrays.fill(torn, offset, Math.min(torn.length, offset + sectorSize), (byte) 0);
      }
    }
    assertEquals(
        Arrays.equals(torn, LAST_BYTES) ? concat(SYNCED, LAST) : SYNCED,
        LegacyJournal.decodeFile(Bytes.concat(SYNCED_BYTES, torn, new byte[random.nextInt(100)])));
  }

  @Test
  void damageThatParityCannotRepairLoadsAsCorrupt(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("journal");
    try (FileSigningJournal journal = new FileSigningJournal(file)) {
      journal.replace(SYNCED);
      journal.append(LAST);
      journal.append(LAST);
    }
    byte[] content = Files.readAllBytes(file);
    // The replacement, its empty append, and the first append have two pages each.
    for (int offset = 0; offset < 6 * PageReader.PAGE_BYTES; offset += 2 * PageReader.PAGE_BYTES) {
      byte[] damaged = content.clone();
      Arrays.fill(damaged, offset, offset + 2 * PageReader.PAGE_BYTES, (byte) 0);
      assertEquals(List.of(), load(Files.write(file, damaged)));
    }
  }

  @Test
  void everyBitFlipInSyncedLegacyBytesIsCorruption() {
    byte[] written = Bytes.concat(SYNCED_BYTES, LAST_BYTES);
    for (int paddingLength : new int[] {0, 100}) {
      for (int bitIndex = 0; bitIndex < written.length * 8; bitIndex++) {
        byte[] flipped = Arrays.copyOf(written, written.length + paddingLength);
        flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
        assertThrows(
            DecodingException.class, () -> LegacyJournal.decodeFile(flipped), "bit " + bitIndex);
      }
    }
  }

  @Test
  void zerosBeforeSyncedLineAndEmptyFileLoadAsCorrupt(@TempDir Path directory) throws IOException {
    byte[] content = Bytes.concat(SYNCED_BYTES, LAST_BYTES);
    Arrays.fill(content, SYNCED_BYTES.length - 20, SYNCED_BYTES.length - 10, (byte) 0);
    assertEquals(List.of(), load(Files.write(directory.resolve("zeroed"), content)));
    assertEquals(List.of(), load(Files.write(directory.resolve("empty"), new byte[0])));
  }
}
