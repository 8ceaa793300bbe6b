package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.quota.OpenLimits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public final class LargeJournalTest {
  /** Writes a sheet per epoch for as many batches as the quotas allow, each of the largest size. */
  public static List<JournalRecord> writeFullSheets(Path file, int epochCount) throws IOException {
    int batchCount = OpenLimits.BATCHES.total() + OpenLimits.BATCHES.reservedTotal();
    List<JournalRecord> records = new ArrayList<>(JournalRecord.NEW_JOURNAL);
    for (int epoch = 0; epoch < epochCount; epoch++) {
      for (int view = 1; view <= batchCount; view++) {
        Sheet sheet =
            new Sheet(new Digest(view, 0, 0, 0), ChoiceVector.createBlank(Limits.MAX_BATCH_SIZE));
        records.add(new JournalRecord.SignedSheet(new EpochView(epoch, view), sheet));
      }
    }
    try (FileSigningJournal journal = new FileSigningJournal(file)) {
      journal.replace(records);
    }
    return records;
  }

  /** Runs in a JVM with the launcher's heap limit. */
  public static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[0]);
    List<JournalRecord> records = writeFullSheets(file, 2);
    try (FileSigningJournal journal = new FileSigningJournal(file)) {
      assertTrue(records.equals(journal.load()));
    }
  }

  @Test
  void theLargestJournalOfTwoEpochsFitsTheDefaultHeap(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                LargeJournalTest.class.getName(),
                directory.resolve("signing.journal").toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
  }
}
