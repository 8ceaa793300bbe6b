package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.ballotsigning.ChoiceStore;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.TestBlock;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.disk.PageReader;
import coop.cirrane.node.disk.ReleasedRecords;
import coop.cirrane.node.disk.StorageException;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public final class JournaledSignersTest {
  private static final RangeChoices YES = RangeChoices.of(Map.of(0L, Choice.YES));
  private static final RangeChoices NO = RangeChoices.of(Map.of(0L, Choice.NO));

  /** More than the signer's cache holds. */
  private static final int CHUNK_COUNT = 2_100;

  /** Two sheets for each batch that the quotas of rules version 3 allow. */
  private static final int LARGEST_SHEET_COUNT = 2 * 81_920;

  @TempDir private Path directory;

  /** Returns the number of pages that are not zero. */
  static long countWrittenPages(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    byte[] zeros = new byte[PageReader.PAGE_BYTES];
    return IntStream.iterate(0, offset -> offset < content.length, offset -> offset + zeros.length)
        .filter(
            offset ->
                !Arrays.equals(content, offset, offset + zeros.length, zeros, 0, zeros.length))
        .count();
  }

  @Test
  void aVoteAndARecordShareOneAppendAndBindAfterARestart() throws IOException {
    try (SignersFixture fixture = new SignersFixture(directory)) {
      TestBlock opening = fixture.head.openBatch(200, 0);
      long pageCount = countWrittenPages(fixture.journalFile);
      JournaledSigners.Results results =
          fixture.signers.process(
              List.of(fixture.createVote(1, opening.block().hash())),
              List.of(
                  new BallotRequest.AddHeader(opening.header()),
                  new BallotRequest.SignRecord(opening.anchor(), YES, true)));
      assertEquals(pageCount + 2, countWrittenPages(fixture.journalFile));
      assertTrue(results.votes().getFirst().bls().isPresent());
      var signed = (BallotResult.SignedRecord) results.ballots().getLast();
      assertTrue(signed.record().verify(fixture.network.scheme(), fixture.epoch));

      fixture.head = opening;
      fixture.restart();
      fixture.restart();
      BallotRequest proof =
          new BallotRequest.AddFinalHeader(
              opening.header(), fixture.head.proveLeaf(opening.leafIndex()));
      results =
          fixture.signers.process(
              List.of(fixture.createVote(1, new Digest(1, 0, 0, 0))),
              List.of(proof, new BallotRequest.SignRecord(fixture.head.anchor(), NO, false)));
      assertTrue(results.votes().getFirst().refusal().isPresent());
      assertEquals(new BallotResult.Contradiction(YES), results.ballots().getLast());
      assertEquals(2, fixture.signers.getVoteRecords().size());
    }
  }

  @Test
  void storedChoicesBindAlsoIfTheJournalIsCorrupt() throws IOException {
    try (SignersFixture fixture = new SignersFixture(directory)) {
      assertInstanceOf(
          BallotResult.SignedRecord.class, fixture.sign(fixture.openChunks(CHUNK_COUNT)));
      fixture.close();
      Files.write(fixture.journalFile, new byte[0]);
      fixture.restart();
      assertEquals(List.of(), fixture.signers.getVoteRecords());
      assertEquals(new BallotResult.Contradiction(YES), fixture.sign(NO));
    }
  }

  @Test
  void aCorruptStoreStopsTheSignerAndTheNextStartSetsItAside() throws IOException {
    try (SignersFixture fixture = new SignersFixture(directory)) {
      var _ = fixture.sign(fixture.openChunks(CHUNK_COUNT));
      fixture.restart();
      fixture.close();
      for (Path file : MoreFiles.listFiles(fixture.choiceDirectory)) {
        // The first page of a small table is also its footer, whose damage a start would find.
        if (file.toString().endsWith(".sst") && Files.size(file) > 16 * PageReader.PAGE_BYTES) {
          TestFiles.scramblePage(file, 0);
        }
      }
      fixture.restart();
      assertThrows(StorageException.class, () -> fixture.sign(NO));
      assertThrows(
          IllegalStateException.class, () -> fixture.signers.process(List.of(), List.of()));

      fixture.restart();
      assertInstanceOf(BallotResult.SignedRecord.class, fixture.sign(YES));
      assertTrue(Files.isDirectory(directory.resolve("choices.orphan")));
    }
  }

  @Test
  void refusesTheChoicesOfAnotherLedger() throws IOException {
    try (RocksChoiceStore store = new RocksChoiceStore(directory.resolve("choices"))) {
      store.bindLedger(Digest.ZERO);
      store.prune(Integer.MAX_VALUE, Long.MAX_VALUE);
    }
    String message =
        assertThrows(IllegalArgumentException.class, () -> new SignersFixture(directory))
            .getMessage();
    assertTrue(message.contains("is for ledger " + Digest.ZERO), message);
  }

  @Test
  void refusesTheJournalOfAnotherVoterAndLeavesItUnchanged() throws IOException {
    try (SignersFixture fixture = new SignersFixture(directory)) {
      fixture.close();
      byte[] journal = Files.readAllBytes(fixture.journalFile);
      String otherId = TestNetwork.getNodeId(0);
      String message =
          assertThrows(
                  IllegalArgumentException.class,
                  () ->
                      new JournaledSigners(
                          fixture.network.genesis(),
                          fixture.scheme,
                          fixture.network.getEd25519Signer(otherId),
                          fixture.network.getBlsSigner(otherId),
                          fixture.journalFile,
                          fixture.choiceDirectory))
              .getMessage();
      assertTrue(message.contains("signing.journal is the journal of another node"), message);
      assertArrayEquals(journal, Files.readAllBytes(fixture.journalFile));
      fixture.restart();
    }
  }

  /** The operators go back to a backup, so number 0 belongs to another proposal. */
  @Test
  void aStoreWithoutItsJournalIsSetAside() throws IOException {
    try (SignersFixture fixture = new SignersFixture(directory)) {
      TestBlock backupHead = fixture.head;
      assertInstanceOf(
          BallotResult.SignedRecord.class, fixture.sign(fixture.openChunks(CHUNK_COUNT)));
      Files.delete(fixture.journalFile);
      fixture.head = backupHead;
      fixture.restart();
      fixture.finalizeBlock(fixture.head.openBatch(1, 1));

      assertInstanceOf(BallotResult.SignedRecord.class, fixture.sign(NO));
      assertTrue(Files.isDirectory(directory.resolve("choices.orphan")));
    }
  }

  @Test
  void theStoreSeparatesVotersAndPrunesByAge() throws IOException {
    long[] words = new Random(1).longs(ChoiceStore.WORDS_PER_CHUNK).toArray();
    long[] blanks = new long[ChoiceStore.WORDS_PER_CHUNK];
    try (RocksChoiceStore store = new RocksChoiceStore(directory)) {
      store.writeChunks(1, Map.of(900L, words));
      store.writeChunks(2, Map.of(255L, words, 256L, words));
      store.addCarriedChoices(Map.of(Digest.ZERO, TestNetwork.parseChoices("y-")));
      store.addCarriedChoices(Map.of(Digest.ZERO, TestNetwork.parseChoices("n-a")));
    }
    try (RocksChoiceStore store = new RocksChoiceStore(directory)) {
      assertArrayEquals(words, store.readChunk(1, 900));
      assertArrayEquals(blanks, store.readChunk(2, 900));
      assertEquals(
          Optional.of(TestNetwork.parseChoices("y-a")), store.findCarriedChoices(Digest.ZERO));
      store.prune(2, 256);
      assertArrayEquals(blanks, store.readChunk(1, 900));
      assertArrayEquals(blanks, store.readChunk(2, 255));
      assertArrayEquals(words, store.readChunk(2, 256));
      assertEquals(Optional.empty(), store.findCarriedChoices(Digest.ZERO));
    }
  }

  /** Runs in a JVM whose heap is smaller than the journal. */
  public static void main(String[] arguments) throws IOException {
    new SignersFixture(Path.of(arguments[0])).close();
  }

  @Test
  void theLargestJournalOfAnEarlierReleaseIsConvertedInASmallHeap() throws Exception {
    ChoiceVector choices = ChoiceVector.create(Limits.MAX_BATCH_SIZE, _ -> Choice.YES);
    List<Encodable> records = new ArrayList<>(JournalRecord.NEW_JOURNAL);
    for (int index = 0; index < LARGEST_SHEET_COUNT; index++) {
      records.add(
          ReleasedRecords.createSignedSheet(
              EpochView.FIRST, new Digest(index / 2, 0, 0, 0), choices));
    }
    Path journalFile = directory.resolve("signing.journal");
    writeOldJournal(journalFile, records);
    assertTrue(Files.size(journalFile) > 352_000_000);

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                JournaledSignersTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    assertTrue(Files.size(journalFile) < 1 << 20);
    try (RocksChoiceStore store = new RocksChoiceStore(directory.resolve("choices"))) {
      for (int index = 0; index < LARGEST_SHEET_COUNT / 2; index++) {
        assertEquals(Optional.of(choices), store.findCarriedChoices(new Digest(index, 0, 0, 0)));
      }
    }
  }

  /** Writes one line of journal format 2, record by record. */
  private static void writeOldJournal(Path file, List<Encodable> records) throws IOException {
    Iterable<byte[]> parts =
        Iterables.concat(
            List.of(new ByteWriter().writeCount(records.size()).toBytes()),
            Lists.transform(records, Encodable::encode));
    CRC32C checksum = new CRC32C();
    parts.forEach(checksum::update);
    try (Writer output = Files.newBufferedWriter(file)) {
      output.write("cirrane-journal-2\n" + HexFormat.of().toHexDigits((int) checksum.getValue()));
      for (byte[] part : parts) {
        output.write(HexFormat.of().formatHex(part));
      }
      output.write("\n");
    }
  }
}
