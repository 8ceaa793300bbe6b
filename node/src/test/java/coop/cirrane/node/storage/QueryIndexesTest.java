package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.DecisionCounts;
import coop.cirrane.core.api.Participation;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.EntryPrefix;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.EngineChain;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares a mirror's indexes with reading every entry, while the chain grows and the store
 * restarts.
 */
class QueryIndexesTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  @TempDir private Path directory;

  private static DecisionCounts countParts(
      QueryIndexes indexes, List<QueryIndexes.Part> parts, long height) {
    Participation participation = new Participation();
    parts.forEach(part -> participation.addCounts(indexes.countPart(part, height)));
    return participation.toCounts();
  }

  private static DecisionCounts countEntries(
      LedgerArchive archive, long fromIndex, long endIndex, long height) {
    Participation participation = new Participation();
    for (long index = fromIndex; index < endIndex; index++) {
      EntryDetails details = archive.readEntryDetails(index, 1).getFirst();
      Entry entry = details.entry();
      if (entry.content() instanceof Entry.Decision decision) {
        participation.addDecision(
            details.proposal().orElseThrow().proposal().memberId(),
            decision.outcome(),
            archive.readBallots(List.of(entry), height).get(index),
            archive.findEpoch(entry.getWeightEpoch()).orElseThrow().snapshot());
      }
    }
    return participation.toCounts();
  }

  private static List<Long> listMatches(
      LedgerArchive archive, EntryFilter filter, long fromIndex, boolean isBackward) {
    List<Long> indexes = new ArrayList<>();
    for (OptionalLong next = OptionalLong.of(isBackward ? archive.getLedgerSize() : fromIndex);
        next.isPresent(); ) {
      EntryPage page =
          isBackward
              ? archive.listLastEntries(filter, fromIndex, next.getAsLong(), 7)
              : archive.listEntries(filter, next.getAsLong(), 7);
      indexes.addAll(
          isBackward ? 0 : indexes.size(),
          Lists.transform(page.entries(), details -> details.entry().index()));
      next = page.nextIndex();
    }
    return indexes;
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void answersAsAFullReadDoes(long seed) throws IOException {
    Random random = new Random(seed);
    RandomLedger ledger =
        seed == 3 ? RandomLedger.createUpgraded(seed, 30, 0) : RandomLedger.create(seed, 20);
    long storedCount = 0;
    long staleCount = 0;
    for (int round = 0; round < 4; round++) {
      ledger.getChain().advanceTime(round == 2 ? DAY_MS : 0);
      try (LedgerStorage storage = ledger.openFilledStorage(directory);
          QueryIndexes indexes = new QueryIndexes(storage, 8, 16)) {
        LedgerArchive archive = storage.getArchive();
        for (int step = 0; step < 12; step++) {
          ledger.addBlocks(step == 0 ? 45 : 3);
          ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
          if (random.nextBoolean()) {
            indexes.updateCounts(ledger.getChain().getTimeMs() + DAY_MS * (step + 1));
            indexes.updateKeys();
          }
          ReadPoint point =
              archive
                  .getTallies()
                  .getReadPoint(ledger.getHeight() - random.nextLong(2) * random.nextLong(6));
          long fromIndex = random.nextLong(point.ledgerSize() / 4 + 1);
          List<QueryIndexes.Part> parts =
              indexes.listParts(fromIndex, point.ledgerSize(), point.height());
          assertEquals(
              countEntries(archive, fromIndex, point.ledgerSize(), point.height()),
              countParts(indexes, parts, point.height()));
          storedCount += parts.stream().filter(QueryIndexes.Part::isStored).count();
          staleCount +=
              parts.stream()
                  .skip(1)
                  .filter(
                      part -> !part.isStored() && part.endIndex() <= indexes.getIndexedEntryCount())
                  .count();

          String prefix =
              List.of("key-1", "key-" + random.nextInt(90), "k", "node", "z")
                  .get(random.nextInt(5));
          Outcome outcome = random.nextBoolean() ? Outcome.PASSED : null;
          for (EntryFilter filter :
              List.of(
                  new EntryFilter(null, null, null, null, outcome, prefix),
                  new EntryFilter(null, null, null, prefix, outcome))) {
            List<Long> expected =
                LongStream.range(fromIndex, archive.getLedgerSize())
                    .filter(index -> filter.matches(archive.readEntryDetails(index, 1).getFirst()))
                    .boxed()
                    .toList();
            assertEquals(expected, listMatches(archive, filter, fromIndex, false), prefix);
            assertEquals(expected, listMatches(archive, filter, fromIndex, true), prefix);
          }
        }
      }
    }
    assertTrue(
        storedCount > 100 && staleCount > 0, storedCount + " stored and " + staleCount + " stale");
  }

  @Test
  void countsAgainAfterALateBallotAndReadsNoBallotForWholeDays() throws IOException {
    RandomLedger ledger = RandomLedger.create(1, 0);
    EngineChain chain = ledger.getChain();
    long number =
        chain.openProposals(
            chain.createPlainProposal(10 * DAY_MS),
            chain.createProposal(RandomLedger.TYPE, "other", "1"));
    chain.vote(number, "yy", 0, 1, 2, 3, 4);
    chain.advanceTime(DAY_MS);
    chain.commitEmptyBlock();
    try (LedgerStorage storage = ledger.openFilledStorage(directory);
        QueryIndexes indexes = new QueryIndexes(storage)) {
      indexes.updateCounts(0);
      assertEquals(
          List.of(new QueryIndexes.Part(0, 2, true)), indexes.listParts(0, 2, ledger.getHeight()));
    }
    chain.vote(number, "n", 5);
    long height = ledger.getHeight();

    try (LedgerStorage storage = ledger.openFilledStorage(directory);
        QueryIndexes indexes = new QueryIndexes(storage)) {
      assertEquals(List.of(new QueryIndexes.Part(0, 2, false)), indexes.listParts(0, 2, height));
      indexes.updateCounts(DAY_MS);
      indexes.updateKeys();
      long readCount = storage.getStore().getBallotBlockReadCount();
      assertEquals(List.of(new QueryIndexes.Part(0, 2, true)), indexes.listParts(0, 2, height));
      assertEquals(
          new DecisionCounts.Member(TestNetwork.getMemberId(5), 0, 1, 0, 1, 1, 0, 1, 0),
          countParts(indexes, indexes.listParts(0, 2, height), height).members().get(5));
      assertEquals(readCount, storage.getStore().getBallotBlockReadCount());

      KeyPrefixIndex.Search search =
          storage
              .getStore()
              .searchKeys(new EntryFilter(null, null, null, null, null, "o"), _ -> {});
      assertEquals(List.of(1L, 0L), List.of(search.skipForward(0), search.skipBackward(1)));
    }
  }

  @Test
  void readsTheSameEntriesFromABlockPrefixAsFromTheWholeBlock() throws IOException {
    RandomLedger ledger = RandomLedger.createUpgraded(1, 40, 150);
    EngineChain chain = ledger.getChain();
    SignedProposal[] proposals =
        IntStream.range(0, 100)
            .mapToObj(_ -> chain.createPlainProposal(60_000))
            .toArray(SignedProposal[]::new);
    chain.vote(chain.openProposals(proposals), "y".repeat(100), chain.listNodeIndexes());
    ledger.openFilledStorage(directory).close();

    try (LedgerStorage storage = ledger.openStorage(directory)) {
      DiskLedgerStore store = storage.getStore();
      long ledgerSize = storage.getArchive().getLedgerSize();
      Digest root = store.findLatestHead().orElseThrow().header().ledgerRoot();
      for (long index = 0; index < ledgerSize; index++) {
        ArchivedBlock block = new EntryReader(store).getBlockOfEntry(index);
        EntryPrefix prefix =
            ArchivedBlock.readEntryPrefix(
                requireNonNull(store.getBlocks().readRecord(block.height())), index + 1);
        assertEquals(
            new EntryPrefix(
                block.height(),
                block.entries().subList(0, (int) (index + 1 - block.getFirstIndex()))),
            prefix);

        EntryReader reader = new EntryReader(store);
        reader.loadEntryPrefix(index, block.height());
        assertEquals(new EntryReader(store).getDetails(index), reader.getDetails(index, true));
        reader.cacheLowSiblings(index);
        assertTrue(
            MerkleProofs.verifyInclusion(
                block.getEntry(index).computeHash(),
                index,
                ledgerSize,
                reader.proveInclusion(index, ledgerSize),
                root));
      }
    }
  }

  @Test
  void readsSingleProposalsForScatteredMatches() throws IOException {
    RandomLedger ledger = RandomLedger.createUpgraded(1, 0, 0);
    EngineChain chain = ledger.getChain();
    List<SignedProposal> expected = new ArrayList<>();
    for (int batch = 0; batch < 3; batch++) {
      SignedProposal[] proposals =
          IntStream.range(0, 100)
              .mapToObj(_ -> chain.createPlainProposal(60_000))
              .toArray(SignedProposal[]::new);
      proposals[40 * batch] = chain.createProposal(RandomLedger.TYPE, "rare", "1");
      expected.add(proposals[40 * batch]);
      chain.vote(chain.openProposals(proposals), "y".repeat(100), chain.listNodeIndexes());
    }
    ledger.openFilledStorage(directory).close();

    try (LedgerStorage storage = ledger.openStorage(directory)) {
      EntryPage page =
          storage
              .getArchive()
              .listEntries(EntryFilter.forKeyHistory(RandomLedger.TYPE, "rare"), 0, 10);
      assertEquals(
          expected, Lists.transform(page.entries(), details -> details.proposal().orElseThrow()));
    }
  }

  @Test
  void pagesConcurrentlyLoadedMatchesAsSequentialOnesWhenValuesFillAPage() throws IOException {
    RandomLedger ledger = RandomLedger.createUpgraded(1, 0, 0);
    EngineChain chain = ledger.getChain();
    for (int batch = 0; batch < 140; batch++) {
      SignedProposal[] proposals =
          IntStream.range(0, 66)
              .mapToObj(_ -> chain.createPlainProposal(60_000))
              .toArray(SignedProposal[]::new);
      proposals[0] =
          chain.createProposal(RandomLedger.TYPE, "rare", '"' + "x".repeat(16_000) + '"');
      chain.vote(chain.openProposals(proposals), "y".repeat(66), chain.listNodeIndexes());
    }
    ledger.openFilledStorage(directory).close();
    EntryFilter filter = EntryFilter.forKeyHistory(RandomLedger.TYPE, "rare");

    try (LedgerStorage storage = ledger.openStorage(directory);
        ScheduledExecutorService threads = Executors.newScheduledThreadPool(4)) {
      LedgerArchive archive = storage.getArchive();
      long ledgerSize = archive.getLedgerSize();
      Supplier<List<EntryPage>> listPages =
          () ->
              List.of(
                  archive.listEntries(filter, 0, 1_000),
                  archive.listLastEntries(filter, 0, ledgerSize, 1_000),
                  archive.listEntries(filter, 0, 7),
                  archive.listLastEntries(filter, 0, ledgerSize, 7));
      List<EntryPage> expected = listPages.get();
      // The delay keeps reads pending when the page becomes full.
      AtomicInteger readCount = new AtomicInteger();
      storage
          .getStore()
          .setParallelReads(
              new ParallelReads(
                  read -> {
                    readCount.incrementAndGet();
                    var _ = threads.schedule(read, 50, TimeUnit.MILLISECONDS);
                  }));

      List<EntryPage> pages = listPages.get();

      assertEquals(
          Lists.transform(expected, EntryPage::entries),
          Lists.transform(pages, EntryPage::entries));
      int pageSize = pages.getFirst().entries().size();
      assertTrue(pageSize < 140 && readCount.get() > 2 * pageSize, "read count " + readCount);
      assertEquals(
          List.of(140 - pageSize, 140 - pageSize),
          List.of(
              archive
                  .listEntries(filter, pages.get(0).nextIndex().orElseThrow(), 1_000)
                  .entries()
                  .size(),
              archive
                  .listLastEntries(filter, 0, pages.get(1).nextIndex().orElseThrow(), 1_000)
                  .entries()
                  .size()));
    }
  }

  @Test
  void readsANewBlockOnceForAllFollowers() throws IOException {
    RandomLedger ledger = RandomLedger.createUpgraded(1, 0, 40);
    ledger.openFilledStorage(directory).close();

    try (LedgerStorage storage = ledger.openStorage(directory)) {
      long height = ledger.getChain().getState().height() - 1;
      ChainSegment first = storage.getStore().readChain(height, 1 << 20).orElseThrow();
      ChainSegment second = storage.getStore().readChain(height, 1 << 20).orElseThrow();

      assertSame(first.blocks().getFirst(), second.blocks().getFirst());
      assertEquals(
          Unpooled.wrappedBuffer(first.encode()),
          Unpooled.wrappedBuffer(second.encodeToBuffers().toArray(ByteBuffer[]::new)));
    }
  }

  @Test
  void decodesOnlyValidCounts() {
    DecisionCounts counts =
        new DecisionCounts(
            Map.of("passed", 3L),
            List.of(new DecisionCounts.Member("member-0", 1, 2, 3, 4, 5, 6, 7, 300)));
    CodecAssertions.assertRoundTrip(counts, DecisionCounts::read, new Random(1));
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        counts, DecisionCounts::read, new Random(2), 2_000);
  }
}
