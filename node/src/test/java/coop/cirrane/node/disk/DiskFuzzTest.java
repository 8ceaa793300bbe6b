package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Bytes;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.vote.EpochView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The formats of the releases up to 0.3.0. {@link AppendLogTest} fuzzes the current one. */
class DiskFuzzTest {
  private final Random random = new Random(1);

  @Test
  void aMutatedJournalYieldsOnlyWrittenRecords() {
    List<JournalRecord> records =
        List.of(new JournalRecord.Floor(EpochView.FIRST), VoteJournalTest.createVote(1));
    byte[] content =
        Bytes.concat(
            LegacyJournalWriter.encodeFile(records.subList(0, 1)),
            LegacyJournalWriter.encodeLine(records.subList(1, 2)),
            new byte[32]);
    Fuzzer.fuzzBinary(
        content,
        random,
        5_000,
        input -> assertTrue(records.containsAll(LegacyJournalWriter.decodeVotes(input))));
  }

  @Test
  void aMutatedBlockLogYieldsOnlyWrittenBlocks() throws IOException {
    byte[] content = LegacyLogTest.readFixture(LogType.BLOCKS).files().firstEntry().getValue();
    List<ByteBuffer> blocks = decodeSegment(content);
    assertFalse(blocks.isEmpty());
    Fuzzer.fuzzBinary(
        content,
        random,
        5_000,
        input -> assertTrue(blocks.containsAll(assertDoesNotThrow(() -> decodeSegment(input)))));
  }

  private static List<ByteBuffer> decodeSegment(byte[] content) {
    return LegacyBlockLog.decodeSegment(content).stream().map(ByteBuffer::wrap).toList();
  }
}
