package coop.cirrane.node.storage;

import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads single keys of large atomic proposals with effective times. */
class ScheduledTablesTest {
  private static final int KEY_COUNT = 2_000;
  private static final int TABLE_COUNT = 20;

  @Test
  void readsAScheduleWithoutDecodingTheChangesOfOtherKeys(@TempDir Path directory)
      throws IOException {
    long byteCount = measureAllocatedBytes(directory, 1);

    // One object per change would take at least 16 bytes.
    assertTrue(byteCount < 16L * KEY_COUNT * TABLE_COUNT, byteCount + " bytes were allocated");
  }

  @Test
  void knownIssueEachKeyLoadsTheTablesThatExceedTheCache(@TempDir Path directory)
      throws IOException {
    long byteCount = measureAllocatedBytes(directory, 13);
    assertTrue(
        byteCount > 16 << 20,
        "once this bug is fixed, expect under 4 MiB; got " + byteCount + " bytes");
  }

  /** Measures the second key's schedule. {@code otherTableCount} tables follow each version. */
  private static long measureAllocatedBytes(Path directory, int otherTableCount)
      throws IOException {
    TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10);
    try (LedgerStorage storage =
        LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {})) {
      TestChain chain = new TestChain(network, storage.getStore());
      commitTable(chain, "zone", 0, OptionalLong.empty());
      for (int hour = 1; hour <= TABLE_COUNT; hour++) {
        commitTable(chain, "zone", hour, OptionalLong.of(chain.getTimeMs() + 3_600_000L * hour));
        for (int index = 0; index < otherTableCount; index++) {
          commitTable(chain, "unit", hour + index * TABLE_COUNT, OptionalLong.empty());
        }
      }
      checkSchedule(storage.getArchive(), 0, chain.getTimeMs());

      ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
      long startByteCount = threads.getCurrentThreadAllocatedBytes();
      checkSchedule(storage.getArchive(), KEY_COUNT - 1, chain.getTimeMs());
      return threads.getCurrentThreadAllocatedBytes() - startByteCount;
    }
  }

  private static void commitTable(
      TestChain chain, String prefix, int hour, OptionalLong effectiveMs) {
    List<KeyChange> changes =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                index -> new KeyChange(DISPATCH_RULE, prefix + index, formatValue(hour, index)))
            .toList();
    SignedProposal proposal =
        chain.network().createProposal(changes, "", effectiveMs, chain.getTimeMs() + 60_000);
    chain.vote(chain.openBatch(proposal), "y", 0, 1, 2, 3);
  }

  private static String formatValue(int hour, int keyIndex) {
    return String.valueOf(hour * KEY_COUNT + keyIndex);
  }

  private static void checkSchedule(LedgerArchive archive, int keyIndex, long nowMs) {
    String key = "zone" + keyIndex;
    KeyValue latest = archive.findLatestValue(DISPATCH_RULE, key).orElseThrow();
    assertEquals(
        IntStream.rangeClosed(1, TABLE_COUNT)
            .mapToObj(hour -> formatValue(hour, keyIndex))
            .toList(),
        archive.readSchedule(DISPATCH_RULE, key, latest, nowMs).versions().stream()
            .map(KeySchedule.Version::value)
            .toList());
  }
}
