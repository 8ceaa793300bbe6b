package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import com.google.common.reflect.Reflection;
import com.sun.management.ThreadMXBean;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.KeyTable;
import coop.cirrane.core.reads.ReadRequest;
import coop.cirrane.core.reads.SavedRead;
import coop.cirrane.core.reads.ValueReader;
import coop.cirrane.core.reads.ValueResult;
import coop.cirrane.core.reads.VerifyingSource;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.values.ValueView;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.RandomLedger;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares verified reads from a node's store with the list of all decided versions. */
class ValueReaderTest {
  private static final ImmutableList<String> TYPES =
      ImmutableList.of(ProposalType.DISPATCH_RULE, ProposalType.TARIFF_PARAMETER);
  private static final ImmutableList<String> KEYS =
      ImmutableList.of("a", "ab", "abc", "b", "süd", "süd 2");
  private static final OptionalLong NONE = OptionalLong.empty();
  private static final long HOUR_MS = 3_600_000;

  @TempDir private Path directory;

  private final TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10);
  private final List<ValueProof> proofs = new ArrayList<>();

  private static void passProposal(
      EngineChain chain, List<KeyChange> changes, OptionalLong effectiveMs) {
    chain.vote(
        chain.openProposals(
            chain.network().createProposal(changes, "", effectiveMs, chain.getTimeMs() + 60_000)),
        "y",
        0,
        1,
        2,
        3);
  }

  private ValueReader openReader(LedgerArchive archive, ValueView view, OptionalLong minTimeMs) {
    ViewProver prover = new ViewProver(archive, view);
    ReceiptVerifier verifier = createVerifier(archive, view);
    VerifyingSource.ProofSupplier supplier =
        new VerifyingSource.ProofSupplier() {
          @Override
          public ValueProof fetchProof(
              ValueQuery query, OptionalLong height, OptionalLong beforeIndex) {
            return Json.parse(
                Json.toBytes(prover.proveQuery(query, beforeIndex)), ValueProof.class);
          }

          @Override
          public List<EpochTransition> fetchTransitions(long epochNumber) {
            return archive.readTransitions(0, epochNumber);
          }
        };
    proofs.clear();
    return new ValueReader(
        new VerifyingSource(verifier, view.head().header(), supplier, proofs::add), minTimeMs);
  }

  private ReceiptVerifier createVerifier(LedgerArchive archive, ValueView view) {
    ReceiptVerifier verifier =
        new ReceiptVerifier(network.scheme(), archive.findEpoch(0).orElseThrow());
    verifier.verifyTransitions(archive.readTransitions(0, view.head().header().epoch()));
    return verifier;
  }

  private static List<KeyChange> drawChanges(Random random) {
    return random
        .ints(1 + random.nextInt(2), 0, TYPES.size() * KEYS.size())
        .distinct()
        .mapToObj(
            index ->
                new KeyChange(
                    TYPES.get(index % 2), KEYS.get(index / 2), "" + random.nextInt(1_000)))
        .toList();
  }

  private static OptionalLong drawEffectiveTime(Random random, long nowMs) {
    return random.nextInt(4) == 0
        ? NONE
        : OptionalLong.of(nowMs + random.nextInt(30) * HOUR_MS - HOUR_MS);
  }

  /** Half of the versions have rules version 3, and most are scheduled. */
  private RandomLedger createLedger(Random random) {
    TestChain legacy = new TestChain(network);
    for (int count = 0; count < 30; count++) {
      SignedProposal proposal =
          network.createProposal(
              drawChanges(random),
              "",
              drawEffectiveTime(random, legacy.getTimeMs()),
              legacy.getTimeMs() + 60_000);
      legacy.vote(legacy.openBatch(proposal), "y", 0, 1, 2, 3);
    }
    EngineChain chain = RandomLedger.upgradeChain(legacy);
    chain.commitFences(chain.listNodeIndexes());
    for (int count = random.nextInt(30); count > 0; count--) {
      chain.advanceTime(random.nextLong(HOUR_MS));
      passProposal(chain, drawChanges(random), drawEffectiveTime(random, chain.getTimeMs()));
    }
    return RandomLedger.wrapChain(chain);
  }

  private static List<KeyValue> listVersions(LedgerArchive archive, ValueKey key) {
    return archive.readEntryDetails(0, 1_000).stream()
        .filter(EntryFilter.forKeyHistory(key.type(), key.key())::matches)
        .map(details -> details.toKeyValue(key.type(), key.key()))
        .toList();
  }

  private static long getStartMs(KeyValue value) {
    return value.effectiveMs().orElse(value.changedMs());
  }

  private static Optional<KeyValue> findInForce(List<KeyValue> versions, long timeMs) {
    return versions.reversed().stream().filter(value -> getStartMs(value) <= timeMs).findFirst();
  }

  private static List<KeyValue> listScheduled(List<KeyValue> versions, long timeMs) {
    return versions.stream()
        .filter(
            value ->
                getStartMs(value) > timeMs
                    && findInForce(versions, getStartMs(value)).orElseThrow().equals(value))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void valuesSchedulesAndHistoriesAreThoseOfTheEntries(long seed) throws IOException {
    Random random = new Random(seed);
    try (LedgerStorage storage = createLedger(random).openFilledStorage(directory);
        ValueView view = storage.getArchive().openValues()) {
      LedgerArchive archive = storage.getArchive();
      long headTimeMs = view.head().header().timestampMs();
      for (List<String> name : Lists.cartesianProduct(TYPES, KEYS)) {
        ValueKey key = new ValueKey(name.getFirst(), name.getLast());
        List<KeyValue> versions = listVersions(archive, key);
        long nowMs = headTimeMs + random.nextInt(3) * 5L * HOUR_MS;
        ValueReader reader = openReader(archive, view, OptionalLong.of(nowMs));
        for (long timeMs :
            versions.stream()
                .flatMap(value -> Stream.of(getStartMs(value) - 1, getStartMs(value)))
                .toList()) {
          assertEquals(
              findInForce(versions, timeMs).map(KeyValue::value),
              reader
                  .addDecision(reader.readValue(key, OptionalLong.of(timeMs)))
                  .decision()
                  .map(decision -> decision.value().value()));
        }
        KeySchedule schedule = reader.readSchedule(key);
        assertTrue(schedule.isComplete());
        assertEquals(
            Lists.transform(listScheduled(versions, nowMs), KeyValue::ledgerIndex),
            Lists.transform(schedule.versions(), KeySchedule.Version::ledgerIndex));
        List<KeyHistory.Version> history = new ArrayList<>();
        reader.readHistory(key, 1 + random.nextInt(3), item -> history.add(item.version()));
        assertEquals(
            archive.readHistory(key.type(), key.key(), Long.MAX_VALUE, 1_000, nowMs).versions(),
            history);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theCursorsOfAnySelectionListEachOfItsKeysOnce(long seed) throws IOException {
    Random random = new Random(seed);
    try (LedgerStorage storage = createLedger(random).openFilledStorage(directory);
        ValueView view = storage.getArchive().openValues()) {
      LedgerArchive archive = storage.getArchive();
      long timeMs = view.head().header().timestampMs();
      ValueReader reader = openReader(archive, view, NONE);
      for (String type : Arrays.asList(null, TYPES.getFirst(), TYPES.getLast())) {
        for (String prefix : List.of("", "a", "ab", "sü", "z")) {
          List<String> expected = new ArrayList<>();
          for (List<String> name :
              Lists.cartesianProduct(type == null ? TYPES : List.of(type), KEYS)) {
            List<KeyValue> versions =
                listVersions(archive, new ValueKey(name.getFirst(), name.getLast()));
            if (name.getLast().startsWith(prefix) && !versions.isEmpty()) {
              expected.add(
                  String.join(" ", name) + findInForce(versions, timeMs).map(KeyValue::value));
            }
          }
          List<String> actual = new ArrayList<>();
          for (String cursor = KeyList.CURSOR_SEPARATOR; cursor != null; ) {
            int limit = 1 + random.nextInt(4);
            KeyList page = reader.readKeys(KeySelection.parse(type, prefix, cursor), limit).list();
            page.keys()
                .forEach(
                    item ->
                        actual.add(
                            item.toCursor()
                                + Optional.ofNullable(item.inForce()).map(KeyList.Version::value)));
            cursor = page.nextCursor();
            assertEquals(actual.size() < expected.size(), cursor != null);
            assertTrue(page.keys().size() == limit || cursor == null);
          }
          assertEquals(expected, actual);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anAlteredFileIsRefusedOrHasTheSameAnswer(long seed) throws IOException {
    Random random = new Random(seed);
    try (LedgerStorage storage = createLedger(random).openFilledStorage(directory);
        ValueView view = storage.getArchive().openValues()) {
      LedgerArchive archive = storage.getArchive();
      Function<ValueReader, KeyTable> read =
          reader -> reader.readKeys(new KeySelection(null, "a", Optional.empty()), 100);
      KeyTable expected = read.apply(openReader(archive, view, NONE));
      SavedRead saved =
          new SavedRead(
              1, new ReadRequest(ReadRequest.Kind.KEYS, null, "a", null, null), proofs, List.of());
      ReceiptVerifier verifier = createVerifier(archive, view);
      assertEquals(
          expected, Json.parse(Json.toBytes(saved), SavedRead.class).replay(verifier, read));
      int refusedCount = 0;
      for (int trial = 0; trial < 400; trial++) {
        JsonNode document = Json.parse(Json.toBytes(saved), JsonNode.class);
        alterDocument(document, random);
        try {
          assertEquals(
              expected, Json.parse(Json.toBytes(document), SavedRead.class).replay(verifier, read));
        } catch (IllegalArgumentException | VerificationException _) {
          refusedCount++;
        }
      }
      assertTrue(refusedCount > 300, refusedCount + " were refused");
    }
  }

  /** Removes, repeats or replaces one element or field. */
  private static void alterDocument(JsonNode document, Random random) {
    List<JsonNode> nodes =
        ImmutableList.copyOf(Traverser.<JsonNode>forTree(node -> node).breadthFirst(document));
    List<JsonNode> parents = nodes.stream().filter(node -> !node.isEmpty()).toList();
    JsonNode parent = parents.get(random.nextInt(parents.size()));
    int index = random.nextInt(parent.size());
    JsonNode other = nodes.get(random.nextInt(nodes.size())).deepCopy();
    if (parent instanceof ArrayNode array) {
      var _ =
          random.nextBoolean()
              ? array.remove(index)
              : array.insert(random.nextInt(array.size()), array.get(index));
    } else {
      String name = Iterables.get(parent.properties(), index).getKey();
      JsonNode value =
          parent.get(name).isNumber() ? LongNode.valueOf(parent.get(name).longValue() + 1) : other;
      var _ =
          random.nextBoolean()
              ? ((ObjectNode) parent).remove(name)
              : ((ObjectNode) parent).set(name, value);
    }
  }

  @Test
  void aViewKeepsItsKeysAcrossCommitsAndFlushes() throws IOException {
    EngineChain chain = EngineChain.createFenced(network);
    RandomLedger ledger = RandomLedger.wrapChain(chain);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      Map<Integer, ValueView> viewsByValue = new HashMap<>();
      for (int value = 0; value < 12; value++) {
        String text = "" + value;
        passProposal(
            chain,
            IntStream.range(0, 60 + value)
                .mapToObj(index -> new KeyChange(TYPES.getFirst(), "key" + index, text))
                .toList(),
            NONE);
        ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
        viewsByValue.put(value, storage.getArchive().openValues());
        if (value % 3 == 1) {
          storage.sync();
        }
      }
      viewsByValue.forEach(
          (value, view) -> {
            try (view) {
              KeyList list =
                  openReader(storage.getArchive(), view, NONE)
                      .readKeys(KeySelection.parse(null, "", null), 100)
                      .list();
              assertEquals(
                  Collections.nCopies(60 + value, "" + value),
                  Lists.transform(list.keys(), item -> item.inForce().value()));
            }
          });
    }
  }

  @Test
  void anIncompleteMapProvesItsKeysAndNoAbsence() throws IOException {
    RandomLedger ledger = RandomLedger.createUpgraded(6, 9_000, 20);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      Set<Boolean> seenStates = new HashSet<>();
      for (long height = 1; height <= ledger.getHeight(); height++) {
        ledger.copyBlocks(storage.getLedger(), height);
        Optional<HeaderExtension> extension =
            archive.findLatestHead().orElseThrow().header().extension();
        if (extension.isEmpty()) {
          assertThrows(HistoryUnavailableException.class, archive::openValues);
          continue;
        }
        seenStates.add(extension.get().isValueMapComplete());
        try (ValueView view = archive.openValues()) {
          ValueReader reader = new ValueReader(new ViewProver(archive, view), NONE);
          Function<String, ValueResult.Status> getStatus =
              key -> reader.readValue(new ValueKey(TYPES.getFirst(), key), NONE).status();
          assertEquals(ValueResult.Status.IN_FORCE, getStatus.apply("key-0"));
          if (extension.get().isValueMapComplete()) {
            assertEquals(ValueResult.Status.ABSENT, getStatus.apply("key-x"));
            assertEquals(
                9_000,
                reader
                    .readKeys(KeySelection.parse(null, "key-", null), 10_000)
                    .list()
                    .keys()
                    .size());
          } else {
            assertEquals(
                ErrorCode.UNAVAILABLE,
                assertThrows(ApiException.class, () -> getStatus.apply("key-x")).getError().code());
            assertThrows(
                ApiException.class, () -> reader.readKeys(KeySelection.parse(null, "", null), 10));
          }
        }
      }
      assertEquals(Set.of(false, true), seenStates);
    }
  }

  @Test
  void keysAndSchedulesOfLargeTablesNeedNoEntry() throws IOException {
    EngineChain chain = EngineChain.createFenced(network);
    long startMs = chain.getTimeMs();
    for (int hour = 0; hour <= 20; hour++) {
      int firstValue = hour * 2_000;
      passProposal(
          chain,
          IntStream.range(0, 2_000)
              .mapToObj(
                  index ->
                      new KeyChange(TYPES.getFirst(), "zone" + index, "" + (firstValue + index)))
              .toList(),
          OptionalLong.of(startMs + hour * HOUR_MS));
    }
    try (LedgerStorage storage = RandomLedger.wrapChain(chain).openFilledStorage(directory);
        ValueView view = storage.getArchive().openValues()) {
      // As if the node had pruned every entry.
      LedgerArchive pruned =
          Reflection.newProxy(
              LedgerArchive.class,
              (_, method, _) -> {
                throw new HistoryUnavailableException(method.getName());
              });
      ValueReader reader =
          new ValueReader(new ViewProver(pruned, view), OptionalLong.of(startMs + 3 * HOUR_MS));
      KeyTable table = reader.readKeys(KeySelection.parse(TYPES.getFirst(), "zone199", null), 100);
      assertEquals(11, table.schedules().size());
      assertEquals("6199", table.list().keys().getFirst().inForce().value());

      ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
      long startByteCount = threads.getCurrentThreadAllocatedBytes();
      KeySchedule schedule = reader.readSchedule(new ValueKey(TYPES.getFirst(), "zone7"));
      long byteCount = threads.getCurrentThreadAllocatedBytes() - startByteCount;

      assertEquals(
          IntStream.rangeClosed(4, 20).mapToObj(hour -> "" + (hour * 2_000 + 7)).toList(),
          Lists.transform(schedule.versions(), KeySchedule.Version::value));
      // One object per change would take at least 16 bytes.
      assertTrue(byteCount < 16 * 2_000 * 20, byteCount + " bytes were allocated");
    }
  }

  @Test
  void aLongScheduleHasItsFirstVersionsAndItsLast() throws IOException {
    EngineChain chain = EngineChain.createFenced(network);
    long startMs = chain.getTimeMs();
    for (int hour = 1; hour <= 101; hour++) {
      passProposal(
          chain,
          List.of(new KeyChange(TYPES.getFirst(), "plan", "" + hour)),
          OptionalLong.of(startMs + hour * HOUR_MS));
    }
    try (LedgerStorage storage = RandomLedger.wrapChain(chain).openFilledStorage(directory);
        ValueView view = storage.getArchive().openValues()) {
      for (int hour = 0; hour <= 1; hour++) {
        KeySchedule schedule =
            openReader(storage.getArchive(), view, OptionalLong.of(startMs + hour * HOUR_MS))
                .readSchedule(new ValueKey(TYPES.getFirst(), "plan"));
        assertEquals(hour == 1, schedule.isComplete());
        assertEquals(
            IntStream.concat(IntStream.range(hour + 1, hour + 100), IntStream.of(101))
                .mapToObj(String::valueOf)
                .toList(),
            Lists.transform(schedule.versions(), KeySchedule.Version::value));
      }
    }
  }
}
