package coop.cirrane.cli.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.node.disk.LastPage;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.TestFiles;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands on the committed data directory and test vectors. */
class StorageCommandsTest {
  private static final Path ROOT = Path.of(System.getProperty("cirrane.root"));
  private static final Path VECTORS = ROOT.resolve("test-vectors/version-1");

  @TempDir private Path directory;
  private Path data;
  private List<Path> segments;

  @BeforeEach
  void copySegments() throws IOException {
    data = directory.resolve("data");
    Path target = Files.createDirectories(data.resolve("segments"));
    segments = new ArrayList<>();
    try (Stream<Path> files = Files.list(ROOT.resolve("node/src/test/fixtures/data-v1/segments"))) {
      for (Path file : files.sorted().toList()) {
        segments.add(Files.copy(file, target.resolve(file.getFileName())));
      }
    }
  }

  @CanIgnoreReturnValue
  private static JsonNode runCommand(int expectedExitCode, Object... arguments) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(
                    Stream.of(arguments), Stream.of("--genesis", VECTORS.resolve("genesis.json")))
                .toArray());
    assertEquals(expectedExitCode, result.exitCode(), result.toString());
    return Json.parse(result.stdout(), JsonNode.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupReportsALostEndOfTheNewestFile(boolean isDeleted) throws IOException {
    Path newestFile = segments.getLast();
    byte[] bytes = Files.readAllBytes(newestFile);
    LastPage.readPage(newestFile, bytes.length)
        .writeCopy(LastPage.FILE_NAME + (isDeleted ? "" : "-2"));
    if (isDeleted) {
      Files.delete(newestFile);
    } else {
      Files.write(newestFile, Arrays.copyOf(bytes, 100));
    }
    Path backup = directory.resolve("backup");
    runCommand(1, "backup", "--data-dir", data, "--output", backup);
    Files.write(newestFile, bytes);
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
  }

  @Test
  void backupReportsANewestFileThatWasLostAfterACleanStop() throws IOException {
    runCommand(0, "backup", "--data-dir", data, "--output", directory.resolve("a"));
    Path restored = directory.resolve("restored");
    runCommand(0, "restore", "--from", directory.resolve("a"), "--data-dir", restored);
    runCommand(0, "backup", "--data-dir", restored, "--output", directory.resolve("b"));
    // The marker of that clean stop also fits the fixture, which has several files.
    Files.copy(restored.resolve("segments/synced-height"), data.resolve("segments/synced-height"));
    runCommand(0, "backup", "--data-dir", data, "--output", directory.resolve("c"));
    Files.delete(segments.getLast());
    runCommand(1, "backup", "--data-dir", data, "--output", directory.resolve("d"));
  }

  @Test
  void auditAndExportReportALostNewestFileWhileRestoreKeepsThePrefix() throws IOException {
    Path restored = directory.resolve("restored");
    runCommand(0, "restore", "--from", data, "--data-dir", restored);
    Files.copy(restored.resolve("segments/synced-height"), data.resolve("segments/synced-height"));
    runCommand(0, "audit", "--data-dir", data);
    Files.delete(segments.getLast());

    Path csvFile = directory.resolve("decisions.csv");
    runCommand(1, "export", "--data-dir", data, "--format", "csv", "--output", csvFile);
    assertFalse(Files.exists(csvFile));
    runCommand(1, "audit", "--data-dir", data);
    runCommand(0, "restore", "--from", data, "--data-dir", directory.resolve("prefix"));
  }

  @Test
  void extractsProofsFromABackupWithoutChangingIt() throws IOException {
    Path backup = directory.resolve("backup");
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
    List<Object> source =
        List.of("--data-dir", backup, "--cache-dir", directory.resolve("cache"), "--output");
    Path oldReceipt = VECTORS.resolve("valid/receipt-rejected.json");
    JsonNode expected = runCommand(0, "verify", oldReceipt);
    Path receiptFile = directory.resolve("receipt.json");
    Path headFile = directory.resolve("head.json");
    Path proofFile = directory.resolve("consistency.json");
    Map<Path, HashCode> hashesByFile = hashFiles(backup);

    runCommand(0, "extract", "head", source, headFile);
    runCommand(0, "extract", "receipt", expected.get("proposal_id").asText(), source, receiptFile);
    runCommand(0, "extract", "consistency", oldReceipt, source, proofFile);
    runCommand(
        1,
        "extract",
        "receipt",
        "00".repeat(32),
        "--data-dir",
        backup,
        "--output",
        directory.resolve("absent.json"));

    assertEquals(
        runCommand(0, "verify", oldReceipt, "--head", headFile, "--consistency", proofFile),
        runCommand(0, "verify", receiptFile, "--head", headFile));
    assertEquals(hashesByFile, hashFiles(backup));
  }

  private static Map<Path, HashCode> hashFiles(Path parent) throws IOException {
    Map<Path, HashCode> hashesByFile = new HashMap<>();
    for (Path file : MoreFiles.listFiles(parent)) {
      hashesByFile.put(file, MoreFiles.asByteSource(file).hash(Hashing.sha256()));
    }
    return hashesByFile;
  }

  @Test
  void exportsTheBallotsThatTheReceiptCounts() throws IOException {
    JsonNode receipt =
        runCommand(0, "verify", VECTORS.resolve("valid/receipt-at-threshold.json"), "--votes");
    Path file = directory.resolve("entries.jsonl");
    runCommand(
        0,
        "export",
        "--data-dir",
        data,
        "--format",
        "jsonl",
        "--output",
        file,
        "--ballots",
        "--key",
        receipt.get("key").asText(),
        "--since",
        receipt.get("time").asText(),
        "--from",
        receipt.get("ledger_index"),
        "--to",
        receipt.get("ledger_index").asInt() + 1);

    JsonNode row = Json.readFile(file, JsonNode.class);
    for (String choice : List.of("yes", "no", "abstain")) {
      assertEquals(
          receipt
              .get("votes")
              .valueStream()
              .filter(vote -> vote.get("choice").asText().equals(choice))
              .map(vote -> vote.get("node_id"))
              .toList(),
          row.get(choice + "_nodes").valueStream().toList());
    }
  }

  @Test
  void verifyGivesTheResultOfEachVector() throws IOException {
    for (JsonNode vector : Json.readFile(VECTORS.resolve("cases.json"), JsonNode.class)) {
      String file = vector.get("file").asText();
      boolean hasNoVerdict =
          Stream.of("duplicate-field", "trailing-value", "missing-transition")
              .anyMatch(file::contains);
      runCommand(
          vector.get("valid").asBoolean() ? 0 : hasNoVerdict ? 2 : 1,
          "verify",
          VECTORS.resolve(file));
    }
    JsonNode result = runCommand(0, "verify", VECTORS.resolve("valid/receipt-rejected.json"));
    assertEquals("rejected", result.get("outcome").asText());
    assertEquals(76, result.get("required_weight").asLong());
    runCommand(2, "verify", directory.resolve("absent.json"));
  }

  @Test
  void verifyChecksGivenAndTrustedHeads() throws IOException {
    Path laterHead = VECTORS.resolve("valid/receipt-later-head.json");
    Path headFile = directory.resolve("head.json");
    Path snapshotFile = directory.resolve("snapshot.json");
    Json.writeFile(headFile, Json.readFile(laterHead, Receipt.class).head());
    runCommand(
        0,
        "verify",
        laterHead,
        "--head",
        headFile,
        "--trusted-head",
        headFile,
        "--save-snapshot",
        snapshotFile);
    runCommand(2, "verify", VECTORS.resolve("valid/receipt-unanimous.json"), "--head", headFile);
    CommandResult.runCommand(
            "verify",
            VECTORS.resolve("valid/receipt-unanimous.json"),
            "--genesis",
            VECTORS.resolve("genesis.json"),
            "--trusted-head",
            headFile,
            "--snapshot",
            snapshotFile)
        .assertBadInput("the head rests on the keys of epoch 0");

    ObjectNode shortReceipt =
        Json.readFile(VECTORS.resolve("valid/receipt-epoch-2.json"), ObjectNode.class);
    shortReceipt.putArray("transitions");
    Path shortFile = directory.resolve("short.json");
    Json.writeFile(shortFile, shortReceipt);
    runCommand(2, "verify", shortFile);
    runCommand(0, "verify", shortFile, "--trusted-head", headFile, "--snapshot", snapshotFile);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void auditFindsAFlippedBitInAnySegment(long seed) throws IOException {
    assertEquals(2, runCommand(0, "audit", "--data-dir", data).get("epoch").asLong());
    Random random = new Random(seed);
    for (Path segment : segments) {
      long offset = random.nextLong(Files.size(segment));
      TestFiles.flipBit(segment, offset);
      runCommand(1, "audit", "--data-dir", data);
      TestFiles.flipBit(segment, offset);
    }
    Files.delete(segments.get(1));
    assertTrue(
        runCommand(1, "audit", "--data-dir", data).get("error").asText().contains("are missing"));
    runCommand(2, "audit", "--data-dir", directory);
    runCommand(2, "audit");
  }

  @Test
  void backupIsIncrementalAndRestoreKeepsTheJournal() throws IOException {
    JsonNode expected = runCommand(0, "audit", "--data-dir", data);
    Path backup = directory.resolve("backup");
    byte[] lastSegment = Files.readAllBytes(segments.getLast());
    Files.write(segments.getLast(), Arrays.copyOf(lastSegment, 100));
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
    Files.write(segments.getLast(), lastSegment);
    Path backupFile = backup.resolve(segments.getFirst().getFileName());
    // A killed backup leaves a torn copy of its last file.
    Files.write(
        Files.createDirectory(backup.resolve("staging.tmp")).resolve(backupFile.getFileName()),
        Arrays.copyOf(Files.readAllBytes(backupFile), 5_000));
    JsonNode result = runCommand(0, "backup", "--data-dir", data, "--output", backup);
    assertEquals(expected.get("block_count"), result.get("block_count"));
    assertEquals(
        0,
        runCommand(0, "backup", "--data-dir", data, "--output", backup)
            .get("copied_block_count")
            .asLong());

    Path restored = Files.createDirectory(directory.resolve("restored"));
    Path journal = Files.writeString(restored.resolve("journal"), "signing state");
    TestFiles.flipBit(backupFile, 6_000);
    runCommand(1, "restore", "--from", backup, "--data-dir", restored);
    assertFalse(Files.exists(restored.resolve("segments")));
    TestFiles.flipBit(backupFile, 6_000);
    runCommand(0, "restore", "--from", backup, "--data-dir", restored);
    assertEquals("signing state", Files.readString(journal));
    assertEquals(
        expected.get("ledger_root"),
        runCommand(0, "audit", "--data-dir", restored).get("ledger_root"));
    runCommand(2, "restore", "--from", backup, "--data-dir", restored);
    runCommand(2, "backup", "--data-dir", data, "--output", restored);
  }

  @Test
  void exportsAuditedEntries() throws IOException {
    Path csv = directory.resolve("entries.csv");
    JsonNode report =
        runCommand(0, "export", "--data-dir", data, "--format", "csv", "--output", csv);
    assertEquals(report.get("ledger_size").asInt() + 1, Files.readAllLines(csv).size());
    assertTrue(Files.readString(csv).contains(",\"'=SUM(A1)\",-1,"));
    assertTrue(Files.readString(csv).contains(",\"\"\"a,b\"\"\","));

    Path lines = directory.resolve("entries.jsonl");
    runCommand(
        0,
        "export",
        "--data-dir",
        data,
        "--format",
        "jsonl",
        "--outcome",
        "rejected",
        "--output",
        lines);
    assertEquals(
        List.of("peak"),
        Files.readAllLines(lines).stream()
            .map(line -> Json.parse(line, JsonNode.class).get("key").asText())
            .toList());

    Path archive = directory.resolve("archive");
    runCommand(0, "export", "--data-dir", data, "--format", "segments", "--output", archive);
    assertEquals(
        report.get("ledger_root"),
        runCommand(0, "audit", "--data-dir", archive).get("ledger_root"));

    TestFiles.flipBit(segments.getLast(), 50);
    runCommand(
        1,
        "export",
        "--data-dir",
        data,
        "--format",
        "csv",
        "--output",
        directory.resolve("damaged.csv"));
    assertFalse(Files.exists(directory.resolve("damaged.csv")));
  }

  /** Returns a complete backup of several files. */
  private Path createBackup() throws IOException {
    Path backup = Files.createDirectory(directory.resolve("backup"));
    for (Path segment : segments) {
      Files.copy(segment, backup.resolve(segment.getFileName()));
    }
    try (SegmentLog log = new SegmentLog(backup, LedgerStorage.MAX_SEGMENT_BYTES)) {
      log.recover(1, 0, Long.MAX_VALUE, Long.MAX_VALUE).seal();
    }
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
    return backup;
  }

  @Test
  void backupRefusesADamagedOrMissingOlderFile() throws IOException {
    Path backup = createBackup();
    Path file = backup.resolve(segments.get(1).getFileName());
    TestFiles.flipBit(file, 100);
    runCommand(1, "backup", "--data-dir", data, "--output", backup);
    Files.delete(file);
    runCommand(1, "backup", "--data-dir", data, "--output", backup);
  }

  @Test
  void backupNeverCutsItsLastFileBackToADamagedBlock() throws IOException {
    Path backup = createBackup();
    Path file = backup.resolve(segments.getLast().getFileName());
    TestFiles.flipBit(file, 20);
    byte[] damagedBytes = Files.readAllBytes(file);
    Files.delete(segments.getLast());

    runCommand(1, "backup", "--data-dir", data, "--output", backup);
    assertArrayEquals(damagedBytes, Files.readAllBytes(file));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupNeverSealsAFileThatHasLostItsEnd(boolean isTruncated) throws IOException {
    Path backup = directory.resolve("backup");
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
    Path file = backup.resolve(segments.getFirst().getFileName());
    byte[] bytes = Files.readAllBytes(file);
    byte[] prefix = Arrays.copyOf(bytes, 5_000);
    byte[] damagedBytes = isTruncated ? prefix : Arrays.copyOf(prefix, bytes.length);
    Files.write(file, damagedBytes);
    Files.delete(segments.getLast());

    runCommand(1, "backup", "--data-dir", data, "--output", backup);
    assertArrayEquals(damagedBytes, Files.readAllBytes(file));
  }

  @Test
  void backupResumesAfterItsOneRemedyForATruncatedFile() throws IOException {
    Path backup = directory.resolve("backup");
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
    Path file = backup.resolve(segments.getFirst().getFileName());
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, 5_000));

    String error =
        runCommand(1, "backup", "--data-dir", data, "--output", backup).get("error").asText();
    assertEquals(
        "; move the file away to copy its blocks again", error.substring(error.indexOf(';')));
    Files.move(file, directory.resolve("truncated"));
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
    assertArrayEquals(bytes, Files.readAllBytes(file));
  }

  /** An interrupted backup of an earlier release leaves such a file. */
  @Test
  void theAcceptedPrefixOfATruncatedBackupStartsANewOne() throws IOException {
    Path prefix = Files.createDirectories(directory.resolve("old/segments"));
    byte[] bytes = Files.readAllBytes(segments.getFirst());
    Files.write(
        prefix.resolve(segments.getFirst().getFileName()),
        Arrays.copyOf(bytes, bytes.length - 200));
    Path backup = directory.resolve("backup");
    JsonNode first = runCommand(0, "backup", "--data-dir", prefix.getParent(), "--output", backup);
    assertTrue(first.get("block_count").asLong() > 0);
    runCommand(0, "backup", "--data-dir", data, "--output", backup);
    assertEquals(
        runCommand(0, "audit", "--data-dir", data).get("ledger_root"),
        runCommand(0, "audit", "--data-dir", backup).get("ledger_root"));
  }

  @Test
  void aNewBackupRefusesASourceWithoutBlocks() throws IOException {
    for (Path segment : segments) {
      Files.delete(segment);
    }
    runCommand(1, "backup", "--data-dir", data, "--output", directory.resolve("backup"));
  }

  @Test
  void extractRefusesASourceThatEndsBeforeItsCache() throws IOException {
    List<Object> options =
        List.of("--data-dir", data, "--cache-dir", directory.resolve("cache"), "--output");
    runCommand(0, "extract", "head", options, directory.resolve("first.json"));
    Files.delete(segments.getLast());
    runCommand(1, "extract", "head", options, directory.resolve("second.json"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void auditAndRestoreRefuseADamagedTail(boolean isTruncated) throws IOException {
    Path backup = createBackup();
    Path file = backup.resolve(segments.getLast().getFileName());
    byte[] bytes = Files.readAllBytes(file);
    int lastFrameOffset = ByteBuffer.wrap(bytes).getInt(bytes.length - 12);
    if (isTruncated) {
      Files.write(file, Arrays.copyOf(bytes, lastFrameOffset));
    } else {
      TestFiles.flipBit(file, lastFrameOffset + 4);
    }
    runCommand(1, "audit", "--data-dir", backup);
    runCommand(1, "restore", "--from", backup, "--data-dir", directory.resolve("restored"));

    // A data directory may end in an unsealed file, but not in a damaged sealed one.
    Files.write(segments.getLast(), Files.readAllBytes(file));
    runCommand(isTruncated ? 0 : 1, "audit", "--data-dir", data);
  }

  /** A backfill leaves an unsealed file before the files that follow its checkpoint. */
  @Test
  void auditAndBackupReportABackfillAsMissingBlocks() throws IOException {
    byte[] content = Files.readAllBytes(segments.getFirst());
    Files.write(segments.getFirst(), Arrays.copyOf(content, content.length / 2));
    for (JsonNode result :
        List.of(
            runCommand(1, "audit", "--data-dir", data),
            runCommand(1, "backup", "--data-dir", data, "--output", directory.resolve("backup")))) {
      assertTrue(result.get("error").asText().contains("are missing"), result.toString());
    }
  }
}
