package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the indexed queries with a scan of a random ledger that spans three index chunks. */
class ArchiveQueryTest {
  private static final ImmutableList<String> TYPES =
      ImmutableList.of(ProposalType.DISPATCH_RULE, ProposalType.TARIFF_PARAMETER);
  private static final ImmutableList<String> KEYS =
      ImmutableList.of("a", "ab", "abc", "b", "süd", "süd 2", "rare");
  private static final int BLOCK_COUNT = 160;

  private static LedgerStorage storage;
  private static LedgerArchive archive;
  private static final List<EntryDetails> ENTRIES = new ArrayList<>();

  private final Random random = new Random(2);

  @BeforeAll
  static void createLedger(@TempDir Path directory) throws IOException {
    TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10);
    storage = LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {});
    archive = storage.getArchive();
    TestChain chain = new TestChain(network, storage.getStore());
    Random random = new Random(1);
    for (int round = 0; round < BLOCK_COUNT; round++) {
      List<SignedProposal> proposals = new ArrayList<>();
      for (int count = round % 16 == 7 ? 3_500 : 0; count > 0; count--) {
        proposals.add(
            chain.createProposal(
                ProposalType.DISPATCH_RULE, "filler-" + count, String.valueOf(round)));
      }
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        proposals.add(createRandomProposal(chain, random, round));
      }
      Digest batch = chain.openBatch(proposals.toArray(SignedProposal[]::new));
      chain.vote(batch, (random.nextInt(5) == 0 ? "n" : "y").repeat(proposals.size()), 0, 1, 2, 3);
      chain.advanceTime(10L * random.nextInt(3));
    }
    while (ENTRIES.size() < archive.getLedgerSize()) {
      ENTRIES.addAll(archive.readEntryDetails(ENTRIES.size(), LedgerArchive.MAX_PAGE_SIZE));
    }
    assertTrue(ENTRIES.size() > 2 * EntryTags.CHUNK_ENTRY_COUNT);
  }

  private static SignedProposal createRandomProposal(TestChain chain, Random random, int round) {
    Map<List<String>, KeyChange> changes = new LinkedHashMap<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      String type = TYPES.get(random.nextInt(TYPES.size()));
      String key = round == 3 ? KEYS.getLast() : KEYS.get(random.nextInt(KEYS.size() - 1));
      changes.put(List.of(type, key), new KeyChange(type, key, String.valueOf(random.nextInt())));
    }
    OptionalLong effectiveMs =
        random.nextBoolean()
            ? OptionalLong.of(chain.getTimeMs() + 10L * random.nextInt(-20, 40))
            : OptionalLong.empty();
    return chain
        .network()
        .createProposal(List.copyOf(changes.values()), "", effectiveMs, chain.getTimeMs() + 60_000);
  }

  @AfterAll
  static void closeLedger() throws IOException {
    storage.close();
  }

  private long nextTimeMs() {
    return TestChain.START_TIME_MS + 5L * random.nextInt(-50, 2 * BLOCK_COUNT + 100);
  }

  private <T> T nextOrNull(List<T> values) {
    return random.nextInt(3) == 0 ? null : values.get(random.nextInt(values.size()));
  }

  @Test
  void pagesInBothDirectionsGiveEachMatchOnce() {
    for (int trial = 0; trial < 60; trial++) {
      EntryFilter filter =
          new EntryFilter(
              nextOrNull(
                  List.of(
                      EntryFilter.Kind.DECISION,
                      EntryFilter.Kind.DECISION,
                      EntryFilter.Kind.EPOCH_CHANGE)),
              null,
              nextOrNull(TYPES),
              nextOrNull(KEYS),
              nextOrNull(List.of(Outcome.PASSED, Outcome.REJECTED)));
      int fromIndex = random.nextBoolean() ? 0 : random.nextInt(ENTRIES.size());
      int endIndex =
          random.nextBoolean() ? ENTRIES.size() : random.nextInt(fromIndex, ENTRIES.size());
      int pageSize = filter.key() == null ? random.nextInt(500, 1_000) : random.nextInt(1, 9);
      List<EntryDetails> expected =
          ENTRIES.subList(fromIndex, endIndex).stream().filter(filter::matches).toList();

      List<EntryDetails> forward = new ArrayList<>();
      for (OptionalLong next = OptionalLong.of(fromIndex); next.isPresent(); ) {
        EntryPage page = archive.listEntries(filter, next.getAsLong(), endIndex, pageSize);
        forward.addAll(page.entries());
        next = page.nextIndex();
      }
      List<EntryDetails> backward = new ArrayList<>();
      for (OptionalLong next = OptionalLong.of(endIndex); next.isPresent(); ) {
        EntryPage page = archive.listLastEntries(filter, fromIndex, next.getAsLong(), pageSize);
        backward.addAll(page.entries().reversed());
        next = page.nextIndex();
      }

      assertTrue(expected.equals(forward), filter + " forward");
      assertTrue(expected.equals(backward.reversed()), filter + " backward");
    }
  }

  @Test
  void findsTheFirstEntryOfATime() {
    for (int trial = 0; trial < 100; trial++) {
      long timeMs = nextTimeMs();
      assertEquals(
          ENTRIES.stream().filter(details -> details.entry().timestampMs() < timeMs).count(),
          archive.findFirstIndexAt(timeMs));
    }
  }

  @Test
  void findsTheHighestVersionWhoseTimeHasCome() {
    for (String type : TYPES) {
      for (String key : KEYS) {
        List<KeyValue> versions = listVersions(type, key);
        assertEquals(
            versions.stream().reduce((_, last) -> last), archive.findLatestValue(type, key));
        for (int trial = 0; trial < 60 && !versions.isEmpty(); trial++) {
          long timeMs = nextTimeMs();
          long maxEntryTimeMs = trial % 4 == 0 ? Long.MAX_VALUE : timeMs;
          assertEquals(
              versions.reversed().stream()
                  .filter(
                      value ->
                          value.effectiveMs().isPresent()
                              ? value.effectiveMs().getAsLong() <= timeMs
                              : value.changedMs() <= maxEntryTimeMs)
                  .findFirst(),
              archive.findValueInForce(type, key, versions.getLast(), maxEntryTimeMs, timeMs));
        }
      }
    }
  }

  @Test
  void historiesAgreeWithTheValueInForce() {
    for (String type : TYPES) {
      for (String key : KEYS) {
        List<KeyValue> versions = listVersions(type, key);
        for (int trial = 0; trial < 5 && !versions.isEmpty(); trial++) {
          checkHistory(
              type,
              key,
              versions,
              Math.max(nextTimeMs(), versions.getLast().changedMs()),
              1 + 3 * trial);
        }
      }
    }
  }

  private void checkHistory(
      String type, String key, List<KeyValue> versions, long nowMs, int pageSize) {
    LongFunction<Optional<KeyValue>> findAt =
        timeMs -> archive.findValueInForce(type, key, versions.getLast(), timeMs, timeMs);
    List<KeyHistory.Status> expected = new ArrayList<>();
    for (KeyValue value : versions) {
      long startMs = value.effectiveMs().orElse(value.changedMs());
      if (!findAt.apply(startMs).equals(Optional.of(value))) {
        expected.add(KeyHistory.Status.CANCELLED);
      } else if (startMs > nowMs) {
        expected.add(KeyHistory.Status.SCHEDULED);
      } else {
        expected.add(
            findAt.apply(nowMs).equals(Optional.of(value))
                ? KeyHistory.Status.IN_FORCE
                : KeyHistory.Status.REPLACED);
      }
    }
    List<KeyHistory.Status> actual = new ArrayList<>();
    for (Long endIndex = Long.MAX_VALUE; endIndex != null; ) {
      KeyHistory page = archive.readHistory(type, key, endIndex, pageSize, nowMs);
      page.versions().forEach(version -> actual.add(version.status()));
      endIndex = page.nextIndex();
    }
    assertEquals(expected, actual.reversed());
  }

  private static List<KeyValue> listVersions(String type, String key) {
    List<KeyValue> versions = new ArrayList<>();
    for (EntryDetails details : ENTRIES) {
      if (EntryFilter.forKeyHistory(type, key).matches(details)) {
        Proposal proposal = details.proposal().orElseThrow().proposal();
        versions.add(
            new KeyValue(
                proposal.findChange(type, key).orElseThrow().value(),
                versions.size() + 1,
                details.entry().index(),
                details.entry().timestampMs(),
                proposal.effectiveMs()));
      }
    }
    return versions;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 64})
  void findsDecisionsByThePrefixOfTheirId(int digitCount) {
    String prefix = ENTRIES.get(5).proposal().orElseThrow().id().toHex().substring(0, digitCount);
    assertEquals(
        ENTRIES.stream()
            .filter(details -> details.proposal().orElseThrow().id().toHex().startsWith(prefix))
            .toList(),
        archive.findDecisions(prefix, 100));
  }
}
