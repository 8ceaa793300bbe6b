package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Adapts each durable log to {@link DurableLogTest}. A log holds the records 1 to n, whose contents
 * follow from their numbers.
 */
enum LogType {
  BLOCKS {
    @Override
    OpenLog openLog(Path directory) throws IOException {
      BlockLog log = new BlockLog(directory);
      List<SignedBlock> blocks = log.load();
      assertEquals(
          Lists.transform(listNumbers(0, blocks.size()), number -> createBlock(number).block()),
          Lists.transform(blocks, SignedBlock::block));
      log.prune(EpochView.FIRST);
      return new OpenLog(
          blocks.size(),
          numbers -> log.append(Lists.transform(numbers, LogType::createBlock)),
          log);
    }
  },
  CURRENT_CLAIMS {
    @Override
    OpenLog openLog(Path directory) throws IOException {
      return openClaims(directory);
    }
  },
  /** Differs only in the file of its released fixture. */
  PENDING_CLAIMS {
    @Override
    OpenLog openLog(Path directory) throws IOException {
      return openClaims(directory);
    }
  },
  JOURNAL {
    @Override
    OpenLog openLog(Path directory) throws IOException {
      Path file = directory.resolve("signing.journal");
      if (!Files.exists(file)) {
        SharedSigningJournal.create(file);
      }
      SharedSigningJournal journal = new SharedSigningJournal(file, _ -> fail("no choices"));
      journal.replay(_ -> {});
      List<JournalRecord> records = journal.getVoteJournal().load();
      int count = records.size() - JournalRecord.NEW_JOURNAL.size();
      assertEquals(
          VoteJournalTest.concat(JournalRecord.NEW_JOURNAL, createVotes(listNumbers(0, count))),
          records);
      journal.replace(List.of());
      return new OpenLog(
          count,
          numbers -> {
            journal.getVoteJournal().append(createVotes(numbers));
            journal.append(List.of(new BallotJournalRecord.Voter(numbers.size())));
            journal.sync();
          },
          journal);
    }
  },
  SEGMENTS {
    @Override
    OpenLog openLog(Path directory) throws IOException {
      SegmentLog log = new SegmentLog(directory, 1 << 20);
      log.restoreLastPage();
      SegmentLog.Appender appender =
          log.recover(1, 0, Long.MAX_VALUE, Long.MAX_VALUE, PageCopyFiles.TIP);
      // Like LedgerStorage, it appends the orphaned records that continue the log.
      for (byte[] record;
          (record = log.getOrphans().readRecord(appender.getNextHeight())) != null; ) {
        appender.append(appender.getNextHeight(), AppendLog.toRecord(record));
      }
      log.sync();
      int count = (int) appender.getNextHeight() - 1;
      for (int number : listNumbers(0, count)) {
        assertArrayEquals(createBytes(number), log.read(number));
      }
      return new OpenLog(
          count,
          numbers -> {
            for (int number : numbers) {
              appender.append(number, AppendLog.toRecord(createBytes(number)));
            }
            log.sync();
          },
          log);
    }
  };

  /** Loads the log, and checks the content of its records. */
  abstract OpenLog openLog(Path directory) throws IOException;

  interface Appender {
    /** Returns when the records are durable. */
    void appendRecords(List<Integer> numbers) throws IOException;
  }

  static final class OpenLog implements AutoCloseable {
    private final Appender appender;
    private final AutoCloseable log;
    private int recordCount;

    OpenLog(int recordCount, Appender appender, AutoCloseable log) {
      this.recordCount = recordCount;
      this.appender = appender;
      this.log = log;
    }

    int getRecordCount() {
      return recordCount;
    }

    void appendRecords(int count) throws IOException {
      appender.appendRecords(listNumbers(recordCount, count));
      recordCount += count;
    }

    @Override
    public void close() throws Exception {
      log.close();
    }
  }

  private static OpenLog openClaims(Path directory) throws IOException {
    SignatureFiles files = new SignatureFiles(directory);
    int count = 0;
    for (byte[] chunk : files.takeStoredChunks()) {
      // Both generations hold the chunk that starts the newer one.
      count += Arrays.equals(createBytes(count), chunk) ? 0 : 1;
      assertArrayEquals(createBytes(count), chunk);
    }
    return new OpenLog(
        count,
        numbers -> {
          for (int number : numbers) {
            files.append(createBytes(number), false);
          }
          files.sync();
        },
        files);
  }

  private static List<Integer> listNumbers(int previousNumber, int count) {
    return IntStream.rangeClosed(previousNumber + 1, previousNumber + count).boxed().toList();
  }

  static byte[] createBytes(int number) {
    byte[] bytes = new byte[500 + number % 7];
    new Random(number).nextBytes(bytes);
    return bytes;
  }

  private static SignedBlock createBlock(int number) {
    return new BlockLogTest().createBlock(number, 1);
  }

  private static List<JournalRecord> createVotes(List<Integer> numbers) {
    return Lists.transform(numbers, number -> VoteJournalTest.createVote(number));
  }
}
