package coop.cirrane.ledger.values;

import static coop.cirrane.ledger.values.ValueModel.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueAnswer.KeyState;
import coop.cirrane.core.values.ValueAnswer.Status;
import coop.cirrane.core.values.ValueAnswer.VersionedValue;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVerifier;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.core.values.ValueWitness;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueProofTest {
  private static final ValueKey KEY = new ValueKey("tariff", "north");
  private static final OptionalLong NONE = OptionalLong.empty();

  @ParameterizedTest(name = "seed={0}, keyCount={1}, memory={2}")
  @CsvSource({"1, 1, 0", "2, 30, 1000000", "3, 400, 0", "4, 4000, 60000", "5, 4000, 24000000"})
  void everyProvedAnswerIsTheModels(long seed, int keyCount, int memoryByteCount) {
    Random random = new Random(seed);
    ValueModel model = new ValueModel(memoryByteCount);
    for (int round = 0; round < 3; round++) {
      ProvedLedger ledger = new ProvedLedger(model);
      for (int count = 0; count < 40; count++) {
        ValueKey key = ValueModel.drawKey(random, count % 2 == 0 ? 20 : keyCount + 20);
        long timeMs = model.timestampMs + random.nextLong(2) * random.nextInt(40);
        Optional<KeyState> state = readKey(ledger, key, timeMs);
        assertEquals(model.versionsByKey.containsKey(key), state.isPresent());
        state.ifPresent(present -> checkState(model, present, timeMs));
        checkHistory(model, ledger, key, 1 + random.nextInt(50));
        String start = key.key().substring(0, key.key().offsetByCodePoints(0, count % 3));
        Optional<ValueKey> prefix =
            count == 0 ? Optional.empty() : Optional.of(new ValueKey(key.type(), start));
        checkList(model, ledger, prefix, 1 + random.nextInt(100), timeMs);
      }
      model.commitRandomBlocks(random, 40, keyCount, 40);
    }
  }

  private static Optional<KeyState> readKey(ProvedLedger ledger, ValueKey key, long timeMs) {
    return ((ValueAnswer.Value) ledger.read(new ValueQuery.Value(key, OptionalLong.of(timeMs))))
        .key();
  }

  private static KeyValue toKeyValue(VersionedValue value) {
    ValueVersion version = value.version();
    return new KeyValue(
        value.value(),
        version.version(),
        version.ledgerIndex(),
        version.changedMs(),
        version.effectiveMs());
  }

  private static void checkState(ValueModel model, KeyState state, long timeMs) {
    Optional<KeyValue> expected = model.findInForce(state.key(), timeMs);
    assertEquals(expected, state.inForce().map(ValueProofTest::toKeyValue));
    assertEquals(expected.isPresent() ? Status.IN_FORCE : Status.NOT_YET_IN_FORCE, state.status());
    assertEquals(model.versionsByKey.get(state.key()).size(), state.latest().version());
  }

  private static void checkHistory(ValueModel model, ProvedLedger ledger, ValueKey key, int limit) {
    List<KeyValue> versions = new ArrayList<>();
    OptionalLong beforeVersion = NONE;
    do {
      ValueAnswer.History page =
          (ValueAnswer.History) ledger.read(new ValueQuery.History(key, beforeVersion, limit));
      page.versions().forEach(version -> versions.add(toKeyValue(version.value())));
      beforeVersion = page.findNextVersion();
    } while (beforeVersion.isPresent());
    assertEquals(model.versionsByKey.getOrDefault(key, List.of()), versions.reversed());
  }

  private static void checkList(
      ValueModel model, ProvedLedger ledger, Optional<ValueKey> prefix, int limit, long timeMs) {
    List<ValueKey> keys = new ArrayList<>();
    Optional<ValueKey> from = Optional.empty();
    do {
      ValueAnswer.Keys page =
          (ValueAnswer.Keys)
              ledger.read(new ValueQuery.Keys(prefix, from, limit, OptionalLong.of(timeMs)));
      for (KeyState state : page.keys()) {
        checkState(model, state, timeMs);
        assertEquals(
            Optional.of(model.versionsByKey.get(state.key()).getLast().value()),
            state.latestValue());
        keys.add(state.key());
      }
      from = page.nextKey();
    } while (from.isPresent());
    assertEquals(
        model.versionsByKey.keySet().stream()
            .filter(
                key ->
                    prefix.isEmpty()
                        || (key.type().equals(prefix.get().type())
                            && key.key().startsWith(prefix.get().key())))
            .toList(),
        keys);
  }

  @Test
  void theWitnessOfAnyOtherQueryGivesTheRightAnswerOrNone() {
    Random random = new Random(6);
    ValueModel model = new ValueModel(1 << 20);
    model.commitRandomBlocks(random, 10, 45, 8);
    ProvedLedger ledger = new ProvedLedger(model);
    List<ValueQuery> queries = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      ValueKey key = ValueModel.drawKey(random, 60);
      OptionalLong timeMs = OptionalLong.of(model.timestampMs + 10L * random.nextInt(4));
      queries.add(new ValueQuery.Value(key, timeMs));
      queries.add(new ValueQuery.History(key, NONE, 1 + random.nextInt(3)));
      queries.add(
          new ValueQuery.Keys(
              Optional.of(new ValueKey(key.type(), count % 2 == 0 ? key.key() : "")),
              Optional.of(key).filter(_ -> random.nextBoolean()),
              1 + random.nextInt(3),
              timeMs));
    }
    List<ValueWitness> witnesses = queries.stream().map(ledger::prove).toList();
    for (ValueQuery query : queries) {
      ValueAnswer expected = ledger.read(query);
      for (ValueWitness witness : witnesses) {
        try {
          assertEquals(expected, ledger.verify(query, witness));
        } catch (VerificationException e) {
          assertTrue(!witness.equals(ledger.prove(query)));
        }
      }
    }
  }

  @Test
  void anIncompleteMapProvesValuesButNoAbsenceOrList() {
    ValueModel model = new ValueModel(1 << 20);
    model.commitRandomBlocks(new Random(7), 3, 30, 10);
    ProvedLedger ledger = new ProvedLedger(model);
    ValueQuery present = new ValueQuery.Value(model.versionsByKey.firstKey(), NONE);
    assertEquals(
        ledger.read(present),
        ValueVerifier.verifyAnswer(ledger.createHeader(false), present, ledger.prove(present)));
    for (ValueQuery query :
        List.of(
            new ValueQuery.Value(KEY, NONE),
            new ValueQuery.History(KEY, NONE, 1),
            new ValueQuery.Keys(Optional.empty(), Optional.empty(), 5, NONE))) {
      ValueWitness witness = ledger.prove(query);
      assertRefused(
          "proves no absence",
          () -> ValueVerifier.verifyAnswer(ledger.createHeader(false), query, witness));
    }
  }

  @Test
  void theVersionsBelowAnImportedScheduledOneAreUnknownUntilAKnownOneStarts() {
    ValueModel model = new ValueModel(1 << 20);
    model.importKey(KEY, NONE, OptionalLong.of(1_100));
    assertEquals(Status.UNKNOWN, readStatus(model, 1_099));
    assertEquals(Status.IN_FORCE, readStatus(model, 1_100));
    model.commitPut(KEY, OptionalLong.of(1_200));
    assertEquals(Status.UNKNOWN, readStatus(model, 1_099));
    model.commitPut(KEY, OptionalLong.of(1_050));
    assertEquals(Status.UNKNOWN, readStatus(model, 1_049));
    checkHistory(model, new ProvedLedger(model), KEY, 10);
    model.timestampMs = 1_050;
    model.commitPut(KEY, OptionalLong.of(1_300));
    ProvedLedger ledger = new ProvedLedger(model);
    checkState(model, readKey(ledger, KEY, 1_050).orElseThrow(), 1_050);
    assertFalse(
        ledger.prove(new ValueQuery.Value(KEY, NONE)).leaves().getFirst().hasUnknownVersions());

    ValueModel started = new ValueModel(1 << 20);
    started.importKey(KEY, NONE, OptionalLong.of(started.timestampMs));
    assertFalse(
        new ProvedLedger(started)
            .prove(new ValueQuery.Value(KEY, NONE))
            .leaves()
            .getFirst()
            .hasUnknownVersions());

    ValueModel firstVersion = new ValueModel(1 << 20);
    firstVersion.importKey(KEY, OptionalLong.of(1_100));
    assertEquals(Status.NOT_YET_IN_FORCE, readStatus(firstVersion, 1_099));
  }

  private static Status readStatus(ValueModel model, long timeMs) {
    return readKey(new ProvedLedger(model), KEY, timeMs).orElseThrow().status();
  }

  @Test
  void aHistoryFollowsThePreviousIndexesOfItsEntries() {
    ValueModel model = new ValueModel(1 << 20);
    for (int count = 0; count < 30; count++) {
      model.commitPut(KEY, NONE);
    }
    ProvedLedger ledger = new ProvedLedger(model);
    checkHistory(model, ledger, KEY, 30);
    assertEquals(9, ledger.lookupCount);
  }

  @Test
  void aPageOfLargeValuesEndsAtItsSize() {
    ValueModel model = new ValueModel(1 << 20);
    model.valuePadding = "x".repeat(16_000);
    for (int count = 0; count < 40; count++) {
      model.commitPut(count % 2 == 0 ? KEY : new ValueKey("a", "k" + count), NONE);
    }
    ProvedLedger ledger = new ProvedLedger(model);
    ValueQuery list = new ValueQuery.Keys(Optional.empty(), Optional.empty(), 100, NONE);
    assertEquals(17, ((ValueAnswer.Keys) ledger.read(list)).keys().size());
    ValueQuery history = new ValueQuery.History(KEY, NONE, 100);
    assertEquals(17, ((ValueAnswer.History) ledger.read(history)).versions().size());
    checkList(model, ledger, Optional.empty(), 100, model.timestampMs);
    checkHistory(model, ledger, KEY, 100);
  }

  @Test
  void chosenKeysDoNotDeepenTheTree() {
    ValueModel model = new ValueModel(1 << 20);
    for (int length = 1; length < 250; length++) {
      Editor editor = model.store.load().edit(model.timestampMs);
      for (char last = 'b'; last < 'v'; last++) {
        model.put(editor, new ValueKey("a", "a".repeat(length) + last), NONE);
      }
      model.commit(editor.build());
    }
    // Each page but the root has at least 14 slots, so a fourth level needs 2 * 14^3 keys.
    assertEquals(2, model.store.load().tree.root().level);
    ProvedLedger ledger = new ProvedLedger(model);
    for (int length = 1; length < 250; length++) {
      ValueQuery query = new ValueQuery.Value(new ValueKey("a", "a".repeat(length) + 'z'), NONE);
      ValueWitness witness = ledger.prove(query);
      assertTrue(witness.path().before().size() + witness.path().after().size() <= 2 * 6 * 3);
      assertTrue(Json.toBytes(ledger.createProof(query, witness, true)).length < 5_000);
    }
  }

  @Test
  void aProverKeepsItsSnapshotWhileAnotherThreadCommits() {
    ValueModel model = new ValueModel(30_000);
    Random random = new Random(8);
    model.commitRandomBlocks(random, 20, 2_000, 40);
    ProvedLedger ledger = new ProvedLedger(model);
    StateSnapshot snapshot = model.rows.openSnapshot();
    ValueQuery.Keys query = new ValueQuery.Keys(Optional.empty(), Optional.empty(), 1_000, NONE);
    long timeMs = model.timestampMs;
    ValueWitness expected = ledger.prove(query);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> model.commitRandomBlocks(random, 100, 2_000, 40),
            task -> new Thread(task).start());
    do {
      assertEquals(expected, ledger.prover.proveKeys(query, timeMs));
    } while (!writer.isDone());
    writer.join();
    assertEquals(expected, ledger.prover.proveKeys(query, timeMs));
    assertEquals(Optional.empty(), model.store.findProver(snapshot));
    assertEquals(
        expected, ValueProver.load(StateTable.openActive(snapshot)).proveKeys(query, timeMs));
  }

  @Test
  void noTimeBeforeTheHeadIsProved() {
    ValueModel model = new ValueModel(1 << 20);
    model.commitPut(KEY, NONE);
    ProvedLedger ledger = new ProvedLedger(model);
    ValueQuery past = new ValueQuery.Value(KEY, OptionalLong.of(model.timestampMs - 1));
    assertThrows(IllegalArgumentException.class, () -> ledger.prove(past));
    assertRefused(
        "before the head's time",
        () -> ledger.verify(past, ledger.prove(new ValueQuery.Value(KEY, NONE))));
  }
}
