package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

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

/** The votes in a {@link SharedSigningJournal}, in its present format and that of 0.3.0. */
class VoteJournalTest {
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

  static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** Opens the journal as a signer's start does. */
  private static SharedSigningJournal openJournal(Path file) {
    SharedSigningJournal journal = new SharedSigningJournal(file, _ -> fail("no choices"));
    journal.replay(_ -> fail("no ballot records"));
    journal.replace(List.of());
    return journal;
  }

  static List<JournalRecord> load(Path file) throws IOException {
    try (SharedSigningJournal journal = openJournal(file)) {
      return journal.getVoteJournal().load();
    }
  }

  private static void appendVotes(SharedSigningJournal journal, List<JournalRecord> records) {
    journal.getVoteJournal().append(records);
    journal.sync();
  }

  @Test
  void keepsAppendsBeyondThePaddingAndReplacements(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("journal");
    assertEquals(List.of(), load(directory.resolve("missing")));
    SharedSigningJournal.create(file);
    assertThrows(FileAlreadyExistsException.class, () -> SharedSigningJournal.create(file));
    List<JournalRecord> expected = new ArrayList<>();
    try (SharedSigningJournal journal = openJournal(file)) {
      expected.addAll(journal.getVoteJournal().load());
      for (int round = 0; round < 10; round++) {
        List<JournalRecord> records = Collections.nCopies(200, createVote(round));
        appendVotes(journal, records);
        expected.addAll(records);
      }
      assertEquals(expected, load(Files.copy(file, directory.resolve("copy"))));
      journal.getVoteJournal().replace(SYNCED);
      appendVotes(journal, LAST);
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
      assertEquals(SYNCED, LegacyJournalWriter.decodeVotes(Arrays.copyOf(cut, 4_096)));
      Files.write(file, cut);
      // A kill during an earlier repair leaves the journal as it was, and a partial temporary file.
      Files.write(directory.resolve("journal.tmp"), Arrays.copyOf(repaired, length));
      try (SharedSigningJournal journal = openJournal(file)) {
        assertEquals(SYNCED, journal.getVoteJournal().load());
        appendVotes(journal, List.of(createVote(9)));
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
        LegacyJournalWriter.decodeVotes(
            Bytes.concat(SYNCED_BYTES, torn, new byte[random.nextInt(100)])));
  }

  @Test
  void damageThatParityCannotRepairLoadsAsCorrupt(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("journal");
    try (SharedSigningJournal journal = new SharedSigningJournal(file, _ -> {})) {
      journal.getVoteJournal().append(SYNCED);
      journal.replace(List.of());
      appendVotes(journal, LAST);
      appendVotes(journal, LAST);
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
            DecodingException.class,
            () -> LegacyJournalWriter.decodeVotes(flipped),
            "bit " + bitIndex);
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
