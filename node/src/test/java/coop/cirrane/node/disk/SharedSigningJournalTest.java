package coop.cirrane.node.disk;

import static coop.cirrane.ledger.TestNetwork.parseChoices;
import static coop.cirrane.node.disk.ReleasedRecords.createSignedSheet;
import static coop.cirrane.node.disk.VoteJournalTest.concat;
import static coop.cirrane.node.disk.VoteJournalTest.createVote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotJournalRecord;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedSigningJournalTest {
  private static final List<JournalRecord> VOTES =
      concat(JournalRecord.NEW_JOURNAL, List.of(createVote(1), createVote(2)));
  private static final Digest OPENING_HASH = new Digest(1, 0, 0, 0);
  private static final Digest OTHER_HASH = new Digest(2, 0, 0, 0);
  private static final List<Encodable> OLD_CHOICES =
      List.of(
          createSignedSheet(EpochView.FIRST, OPENING_HASH, parseChoices("y--")),
          createSignedSheet(new EpochView(1, 0), OPENING_HASH, parseChoices("-n-")),
          createSignedSheet(EpochView.FIRST, Digest.ZERO, parseChoices("--")),
          ReleasedRecords.createLateChoice(OTHER_HASH, 3, Choice.ABSTAIN),
          ReleasedRecords.createRetainedSheet(OTHER_HASH, parseChoices("n--y-")));

  @TempDir private Path directory;
  private final Resources resources = new Resources();
  private final Map<Digest, ChoiceVector> carriedChoices = new HashMap<>();
  private final List<BallotJournalRecord> ballotRecords = new ArrayList<>();

  @AfterEach
  void closeJournals() {
    resources.close();
  }

  private Path getFile() {
    return directory.resolve("signing.journal");
  }

  private SharedSigningJournal replayJournal() {
    resources.close();
    ballotRecords.clear();
    SharedSigningJournal journal =
        resources.add(
            new SharedSigningJournal(
                getFile(),
                choices ->
                    choices.forEach(
                        (hash, vector) ->
                            carriedChoices.merge(
                                hash, vector, SharedSigningJournal::mergeChoices))));
    journal.replay(ballotRecords::add);
    return journal;
  }

  private SharedSigningJournal openJournal() {
    SharedSigningJournal journal = replayJournal();
    assertTrue(journal.isCompactionDue());
    journal.replace(ballotRecords);
    return journal;
  }

  private List<JournalRecord> loadVotes() {
    return openJournal().getVoteJournal().load();
  }

  private static List<BallotJournalRecord> createVoters(int... voterNumbers) {
    return Arrays.stream(voterNumbers)
        .<BallotJournalRecord>mapToObj(BallotJournalRecord.Voter::new)
        .toList();
  }

  @Test
  void aReplacementOfTheVotesKeepsTheBallotRecords() {
    SharedSigningJournal journal = openJournal();
    assertEquals(List.of(), journal.getVoteJournal().load());
    journal.getVoteJournal().replace(concat(JournalRecord.NEW_JOURNAL, List.of(createVote(9))));
    journal.append(createVoters(1));
    journal.sync();
    journal.getVoteJournal().replace(VOTES);
    journal.append(createVoters(2));
    journal.sync();

    for (int count = 0; count < 2; count++) {
      assertEquals(VOTES, loadVotes());
      assertEquals(createVoters(1, 2), ballotRecords);
    }
  }

  @Test
  void aCompactionKeepsTheBufferedVotesOnceAndBoundsTheFile() throws IOException {
    SharedSigningJournal journal = openJournal();
    List<BallotJournalRecord> records =
        Collections.nCopies(100_000, new BallotJournalRecord.Voter(1));
    while (!journal.isCompactionDue()) {
      assertTrue(Files.size(getFile()) < SharedSigningJournal.MIN_APPENDED_BYTES + (1 << 20));
      journal.append(records);
      journal.sync();
    }
    journal.getVoteJournal().append(VOTES);
    journal.replace(createVoters(2));
    journal.sync();
    assertFalse(journal.isCompactionDue());
    assertEquals(VOTES, loadVotes());
    assertEquals(createVoters(2), ballotRecords);
  }

  @Test
  void damageVoidsTheVotesAndKeepsTheBallotRecordsBeforeIt() throws IOException {
    SharedSigningJournal journal = openJournal();
    long firstOffset = Files.size(getFile());
    journal.getVoteJournal().replace(VOTES);
    for (int voterNumber = 1; voterNumber <= 3; voterNumber++) {
      journal.append(createVoters(voterNumber));
      journal.sync();
    }
    // Each append has two pages.
    TestFiles.scramblePage(getFile(), firstOffset + 2 * PageReader.PAGE_BYTES);
    TestFiles.scramblePage(getFile(), firstOffset + 3 * PageReader.PAGE_BYTES);
    for (int count = 0; count < 2; count++) {
      assertEquals(List.of(), loadVotes());
      assertEquals(createVoters(1), ballotRecords);
    }
  }

  @Test
  void votesWithoutAFloorAreVoid() throws IOException {
    AppendLog.create(getFile(), List.of(createVote(1))).close();
    assertEquals(List.of(), loadVotes());
  }

  @Test
  void anyVoteOrChoiceCountsAsSigned() throws IOException {
    assertFalse(SharedSigningJournal.hasSigned(getFile()));
    SharedSigningJournal.create(getFile());
    assertFalse(SharedSigningJournal.hasSigned(getFile()));
    for (Encodable record :
        List.of(createVote(1), OLD_CHOICES.getFirst(), new BallotJournalRecord.Voter(0))) {
      AppendLog.create(getFile(), concat(JournalRecord.NEW_JOURNAL, List.of(record))).close();
      assertTrue(SharedSigningJournal.hasSigned(getFile()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cirrane-journal-1", "cirrane-journal-2", "padded"})
  void movesTheChoicesOfAnEarlierFormatOutOfTheJournal(String format) throws IOException {
    List<Encodable> records = concat(VOTES, OLD_CHOICES);
    if (format.equals("padded")) {
      AppendLog.create(getFile(), records).close();
    } else {
      LegacyJournalWriter writer = new LegacyJournalWriter(getFile());
      writer.replace(VOTES);
      writer.append(OLD_CHOICES);
      if (format.endsWith("1")) {
        Files.delete(LegacyJournal.getDoublewritePath(getFile()));
        byte[] content = Files.readAllBytes(getFile());
        content[format.length() - 1] = '1';
        Files.write(getFile(), content);
      }
    }
    var _ = replayJournal(); // A crash before the rewrite.
    assertEquals(VOTES, loadVotes());
    assertEquals(
        Map.of(OPENING_HASH, parseChoices("yn-"), OTHER_HASH, parseChoices("n--a-")),
        carriedChoices);
    assertFalse(Files.exists(LegacyJournal.getDoublewritePath(getFile())));

    carriedChoices.clear();
    assertEquals(VOTES, loadVotes());
    assertEquals(Map.of(), carriedChoices);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d5b40f0", "a46afe3", "2ccc73b", "12e0197"})
  void convertsTheJournalOfARelease(String commit) throws IOException {
    Path archive =
        Path.of(
            System.getProperty("cirrane.root"),
            "node/src/test/fixtures/cluster-" + commit + ".zip");
    try (FileSystem files = FileSystems.newFileSystem(archive)) {
      Files.copy(files.getPath("data/node-000/signing.journal"), getFile());
    }
    Map<Digest, ChoiceVector> expected = new HashMap<>();
    List<JournalRecord> expectedVotes = new ArrayList<>();
    LegacyJournal.streamFile(
        getFile(),
        reader -> {
          if (Set.of(2, 4, 5).contains(reader.peekByte())) {
            Sheet sheet = ReleasedRecords.readChoices(reader);
            expected.merge(
                sheet.openingHash(), sheet.choices(), SharedSigningJournal::mergeChoices);
          } else {
            expectedVotes.add(JournalRecord.read(reader));
          }
        });
    expected.values().removeIf(choices -> choices.countBallots() == 0);

    assertEquals(expectedVotes, loadVotes());
    assertFalse(expected.isEmpty());
    assertEquals(expected, carriedChoices);
  }

  @Test
  void aLongLineIsReadAcrossWindowsAndRepairedFromTheDoublewriteFile() throws IOException {
    Random random = new Random(1);
    Map<Digest, ChoiceVector> expected = new HashMap<>();
    List<Encodable> sheets = new ArrayList<>();
    for (int index = 0; index < 5_000; index++) {
      ChoiceVector choices =
          ChoiceVector.create(
              index % 20 == 0 ? Limits.MAX_BATCH_SIZE : 1 + random.nextInt(99),
              _ -> random.nextBoolean() ? Choice.YES : Choice.NO);
      expected.put(new Digest(index, 0, 0, 0), choices);
      sheets.add(createSignedSheet(EpochView.FIRST, new Digest(index, 0, 0, 0), choices));
    }
    LegacyJournalWriter writer = new LegacyJournalWriter(getFile());
    List<Encodable> first = concat(VOTES, sheets.subList(0, 4_990));
    writer.replace(first);
    writer.append(sheets.subList(4_990, 5_000));
    TestFiles.scramblePage(
        getFile(), LegacyJournalWriter.encodeFile(first).length & -PageReader.PAGE_BYTES);
    assertEquals(VOTES, loadVotes());
    assertEquals(expected, carriedChoices);
  }

  @Test
  void aCorruptLineOfAnEarlierFormatBindsNoChoice() throws IOException {
    byte[] content = LegacyJournalWriter.encodeFile(concat(VOTES, OLD_CHOICES));
    content[content.length - 2] ^= 1;
    Files.write(getFile(), content);
    assertEquals(List.of(), loadVotes());
    assertEquals(Map.of(), carriedChoices);
  }

  @Test
  void aMutatedRecordOfChoicesIsReadOrRefused() {
    for (Encodable record : OLD_CHOICES) {
      Fuzzer.fuzzBinary(
          record.encode(),
          new Random(1),
          1_000,
          input -> ByteReader.decode(input, new CarriedChoiceReader(_ -> {})::tryReadRecord));
    }
  }
}
