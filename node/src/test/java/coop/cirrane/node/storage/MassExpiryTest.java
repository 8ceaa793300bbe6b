package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.EngineChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One block can expire thousands of atomic proposals, whose size the rules do not charge. */
class MassExpiryTest {
  private static final String TYPE = ProposalType.DISPATCH_RULE;
  private static final int PROPOSAL_COUNT = 40;

  @Test
  void aBlockWritesBoundedPostingsAndEveryKeyIsStillFound(@TempDir Path directory)
      throws IOException {
    EngineChain chain = EngineChain.createFenced(25, 25, 25, 25);
    long deadlineMs = chain.getTimeMs() + 60_000;
    for (int table = 0; table < PROPOSAL_COUNT; table++) {
      String prefix = table + "/";
      List<KeyChange> changes =
          IntStream.range(0, 2_048)
              .mapToObj(row -> new KeyChange(TYPE, prefix + row, "1"))
              .toList();
      chain.openProposals(
          chain.network().createProposal(changes, "", OptionalLong.empty(), deadlineMs));
    }
    chain.advanceTime(61_000);
    assertEquals(PROPOSAL_COUNT, chain.commitEmptyBlock().decisions().size());

    try (LedgerStorage storage = RandomLedger.wrapChain(chain).openFilledStorage(directory)) {
      List<byte[]> postings = new ArrayList<>();
      storage
          .getStore()
          .getIndex()
          .scanState(
              IndexKeys.forPosting(0, 0),
              IndexKeys.forPosting(-1, -1),
              (key, _) -> postings.add(key));
      assertTrue(postings.size() < 33_000, "postingCount=" + postings.size());

      LedgerArchive archive = storage.getArchive();
      for (long table : List.of(0L, 15L, 16L, 39L)) {
        var filter = new EntryFilter(null, "member-0", TYPE, table + "/2047", Outcome.EXPIRED);
        assertEquals(List.of(table), listIndexes(archive.listEntries(filter, 0, 10)));
        assertEquals(
            List.of(table), listIndexes(archive.listLastEntries(filter, 0, PROPOSAL_COUNT, 10)));
      }
      var absent = new EntryFilter(null, null, TYPE, "40/0", null);
      assertEquals(List.of(), listIndexes(archive.listEntries(absent, 0, 10)));
    }
  }

  private static List<Long> listIndexes(EntryPage page) {
    return page.entries().stream().map(EntryDetails::entry).map(entry -> entry.index()).toList();
  }
}
