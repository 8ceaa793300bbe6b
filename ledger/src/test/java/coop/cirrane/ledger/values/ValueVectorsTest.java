package coop.cirrane.ledger.values;

import static coop.cirrane.ledger.values.ValueModel.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.JsonFormatException;
import coop.cirrane.core.receipt.JsonMutations;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.RangePath;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueWitness;
import coop.cirrane.core.values.VersionEntry;
import coop.cirrane.ledger.TestNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Generates test-vectors/values, which pins the hashed format, and alters its valid proofs. */
class ValueVectorsTest {
  private static final Path DIRECTORY = Path.of("../test-vectors/values");
  private static final OptionalLong NONE = OptionalLong.empty();
  private static final TestNetwork NETWORK = TestNetwork.createNative(25, 25, 25, 25);
  private static final ValueKey SCHEDULED = new ValueKey("tariff", "scheduled");
  private static final ValueKey FUTURE = new ValueKey("tariff", "future");
  private static final ValueKey IMPORTED = new ValueKey("tariff", "imported");
  private static final List<Case> CASES = new ArrayList<>();

  private static ProvedLedger ledger;
  private static ReceiptVerifier verifier;

  /** {@code error} is part of the refusal's message, or empty for a valid proof. */
  private record Case(String description, ValueProof proof, String error) {}

  @BeforeAll
  static void createCases() {
    CASES.clear();
    ValueModel model = new ValueModel(1 << 20);
    ledger = new ProvedLedger(model, NETWORK);
    verifier = new ReceiptVerifier(NETWORK.scheme(), ledger.network.genesis());
    addValid("an absence in an empty map", queryValue(FUTURE));
    addValid("a list of an empty map", queryKeys("", 5));
    ValueWitness ofEmptyMap = ledger.prove(queryValue(FUTURE));
    List<Digest> hash = List.of(Digest.ZERO);
    for (RangePath path :
        List.of(
            new RangePath(".", List.of(), List.of()),
            new RangePath("", hash, List.of()),
            new RangePath("", List.of(), hash))) {
      addInvalid(
          "a path in an empty map",
          queryValue(FUTURE),
          new ValueWitness(path, List.of(), List.of()),
          "only an empty map");
    }

    model.importKey(IMPORTED, NONE, OptionalLong.of(3_000));
    for (int number = 0; number < 900; number++) {
      model.commitPut(getMeter(number * 7 % 900 * 2), NONE);
    }
    for (String key : List.of("\uffee", "😀")) {
      model.commitPut(new ValueKey("a.b", key), NONE);
    }
    model.commitPut(FUTURE, OptionalLong.of(2_000));
    model.commitPut(FUTURE, OptionalLong.of(3_000));
    model.commitPut(SCHEDULED, NONE);
    for (long timeMs : new long[] {2_000, 3_000, 5_000, 4_000}) {
      model.commitPut(SCHEDULED, OptionalLong.of(timeMs));
    }
    ledger = new ProvedLedger(model, NETWORK);
    addValidCases();
    addInvalid("no leaves", queryValue(FUTURE), ofEmptyMap, "only an empty map");
    addReplayedCases();
    addAlteredCases();
  }

  private static void addValidCases() {
    addValid("a value", queryValue(getMeter(100)));
    addValid("an absence between two keys", queryValue(getMeter(101)));
    addValid("an absence below all keys", queryValue(new ValueKey("A", "k")));
    addValid("an absence above all keys", queryValue(new ValueKey("z", "k")));
    addValid("an absence in the order of UTF-8", queryValue(new ValueKey("a.b", "\uffef")));
    for (long timeMs : new long[] {1_999, 2_000, 3_999, 4_000}) {
      addValid("a schedule at " + timeMs, queryValue(SCHEDULED, timeMs));
    }
    addValid("a key that is not yet in force", queryValue(FUTURE));
    addValid("a key with unknown versions", queryValue(IMPORTED));
    addValid("a complete list", queryKeys("meter/001", 10));
    addValid("the first page of a list", queryKeys("meter/001", 2));
    addValid("a list of exactly the limit", queryKeys("meter/001", 5));
    addValid("an empty list", queryKeys("meter/2", 10));
    addValid(
        "the last page of all keys",
        new ValueQuery.Keys(Optional.empty(), Optional.of(getMeter(1_798)), 10, NONE));
    addValid(
        "the first of all keys", new ValueQuery.Keys(Optional.empty(), Optional.empty(), 1, NONE));
    addValid("a list with schedules", querySchedules(1_999));
    addValid("a list with the rest of a schedule", querySchedules(2_000));
    addReplay(
        "a list without its schedules",
        querySchedules(1_999),
        new ValueQuery.Keys(
            Optional.of(new ValueKey("tariff", "")), Optional.empty(), 10, OptionalLong.of(1_999)),
        "scheduled versions");
    addValid("a whole history", queryHistory(SCHEDULED, 10));
    addValid("a history from earlier rules", queryHistory(IMPORTED, 10));
    addValid("a later page of a history", new ValueQuery.History(SCHEDULED, OptionalLong.of(4), 2));
    addValid("the history of an absent key", queryHistory(getMeter(101), 10));
    ValueQuery present = queryValue(getMeter(100));
    CASES.add(
        new Case(
            "a value of an incomplete map",
            ledger.createProof(present, ledger.prove(present), false),
            ""));
    for (ValueQuery query : List.of(queryValue(getMeter(101)), queryKeys("meter/001", 1))) {
      CASES.add(
          new Case(
              "an absence or list of an incomplete map",
              ledger.createProof(query, ledger.prove(query), false),
              "proves no absence"));
    }
  }

  /** All hashes of these proofs are right, but for another query. */
  private static void addReplayedCases() {
    ValueQuery gap = queryValue(getMeter(101));
    addReplay("a gap above the key", queryValue(getMeter(98)), gap, "omit a lower key");
    addReplay("a gap below the key", queryValue(getMeter(104)), gap, "ends below");
    addReplay("the lower neighbor as absent", queryValue(getMeter(100)), gap, "not need");
    addReplay("the upper neighbor as absent", queryValue(getMeter(102)), gap, "not need");
    ValueQuery list = queryKeys("meter/001", 10);
    ValueQuery twoLeaves =
        new ValueQuery.Keys(Optional.empty(), Optional.of(getMeter(100)), 1, NONE);
    addReplay("a lower neighbor with its value", gap, twoLeaves, "has values");
    addReplay(
        "an upper neighbor with its value",
        queryValue(new ValueKey("A", "k")),
        queryValue(getMeter(0)),
        "has values");
    addReplay(
        "a history with a value", queryHistory(SCHEDULED, 1), queryValue(SCHEDULED), "has values");
    addReplay("a list with too many leaves", queryKeys("meter/001", 2), list, "has leaves");
    addReplay("a short page", list, queryKeys("meter/001", 2), "omit a higher key");
    addReplay(
        "a value with entries",
        queryValue(getMeter(100)),
        queryHistory(getMeter(100), 1),
        "only the proof of a history");
    addReplay(
        "a list without its first key",
        list,
        new ValueQuery.Keys(
            Optional.of(new ValueKey("a", "meter/001")), Optional.of(getMeter(12)), 10, NONE),
        "omit a lower key");
    addReplay(
        "a list without its end",
        new ValueQuery.Keys(Optional.empty(), Optional.of(getMeter(10)), 10, NONE),
        queryValue(getMeter(10)),
        "omit a higher key");
    addReplay(
        "a replaced version", queryValue(SCHEDULED, 2_000), queryValue(SCHEDULED), "not the one");
    addReplay(
        "a later version", queryValue(SCHEDULED), queryValue(SCHEDULED, 2_000), "not the one");
    addReplay(
        "the latest version too early",
        queryValue(SCHEDULED),
        queryValue(SCHEDULED, 4_000),
        "not needed");
    addReplay("a time before the head", queryValue(FUTURE, 999), queryValue(FUTURE), "before the");
    addReplay(
        "a short history", queryHistory(SCHEDULED, 10), queryHistory(SCHEDULED, 2), "is missing");
    addReplay(
        "a history without its latest version",
        queryHistory(SCHEDULED, 1),
        new ValueQuery.History(SCHEDULED, OptionalLong.of(5), 1),
        "do not set version 5");
    addReplay(
        "a later page under an older head",
        new ValueQuery.History(SCHEDULED, OptionalLong.of(7), 1),
        queryHistory(SCHEDULED, 1),
        "fewer than before_version");
  }

  private static void addAlteredCases() {
    ValueQuery history = queryHistory(SCHEDULED, 1);
    ValueWitness witness = ledger.prove(history);
    List<VersionEntry> otherKey = ledger.prove(queryHistory(FUTURE, 1)).history();
    ValueWitness ofImported = ledger.prove(queryHistory(IMPORTED, 1));
    addInvalid(
        "the entry of another key",
        queryHistory(IMPORTED, 1),
        new ValueWitness(ofImported.path(), ofImported.leaves(), otherKey),
        "do not set version 2");

    ValueQuery gap = queryValue(getMeter(102));
    ValueWitness three =
        ledger.prove(new ValueQuery.Keys(Optional.empty(), Optional.of(getMeter(101)), 1, NONE));
    addInvalid(
        "a leaf left out between two",
        gap,
        new ValueWitness(
            three.path(), List.of(three.leaves().getFirst(), three.leaves().getLast()), List.of()),
        "shape");
    RangePath path = witness.path();
    addInvalid(
        "a second root",
        history,
        new ValueWitness(
            new RangePath(path.shape() + "(.)", path.before(), List.of(Digest.ZERO)),
            witness.leaves(),
            witness.history()),
        "shape");
    for (String shape :
        List.of(
            ")" + path.shape(),
            "(" + path.shape(),
            "(()" + path.shape() + ")",
            "(".repeat(24) + path.shape() + ")".repeat(24))) {
      addInvalid(
          "a malformed or too deep shape",
          history,
          new ValueWitness(
              new RangePath(shape, path.before(), path.after()),
              witness.leaves(),
              witness.history()),
          "shape");
    }
    addInvalid(
        "a key without its value",
        queryValue(SCHEDULED, 4_000),
        new ValueWitness(path, witness.leaves(), List.of()),
        "is missing");
    ValueWitness value = ledger.prove(queryValue(getMeter(100)));
    KeyLeaf leaf = value.leaves().getFirst();
    KeyLeaf replaced =
        new KeyLeaf(
            leaf.key(),
            leaf.latest(),
            false,
            0,
            Digest.ZERO,
            Optional.of("0"),
            Optional.empty(),
            List.of());
    addInvalid(
        "another value",
        queryValue(getMeter(100)),
        new ValueWitness(value.path(), List.of(replaced), List.of()),
        "value_hash");
  }

  private static ValueKey getMeter(int number) {
    return new ValueKey("a", "meter/" + String.valueOf(10_000 + number).substring(1));
  }

  private static ValueQuery queryValue(ValueKey key) {
    return new ValueQuery.Value(key, NONE);
  }

  private static ValueQuery queryValue(ValueKey key, long timeMs) {
    return new ValueQuery.Value(key, OptionalLong.of(timeMs));
  }

  private static ValueQuery queryKeys(String prefix, int limit) {
    return new ValueQuery.Keys(
        Optional.of(new ValueKey("a", prefix)), Optional.empty(), limit, NONE);
  }

  private static ValueQuery querySchedules(long timeMs) {
    return new ValueQuery.Keys(
        Optional.of(new ValueKey("tariff", "")),
        Optional.empty(),
        10,
        OptionalLong.of(timeMs),
        true);
  }

  private static ValueQuery queryHistory(ValueKey key, int limit) {
    return new ValueQuery.History(key, NONE, limit);
  }

  private static void addValid(String description, ValueQuery query) {
    CASES.add(new Case(description, ledger.createProof(query, ledger.prove(query), true), ""));
  }

  private static void addReplay(
      String description, ValueQuery query, ValueQuery provedQuery, String error) {
    addInvalid(description, query, ledger.prove(provedQuery), error);
  }

  private static void addInvalid(
      String description, ValueQuery query, ValueWitness witness, String error) {
    CASES.add(new Case(description, ledger.createProof(query, witness, true), error));
  }

  private static ValueAnswer verify(byte[] json, ValueQuery query) {
    return Json.parse(json, ValueProof.class).verify(verifier, query);
  }

  /** Returns one line for each key or version, and one for the start of the next page. */
  private static List<String> describeAnswer(ValueAnswer answer) {
    return switch (answer) {
      case ValueAnswer.Value value ->
          value.key().stream().map(ValueVectorsTest::describeKey).toList();
      case ValueAnswer.Keys keys ->
          Stream.concat(
                  keys.keys().stream().map(ValueVectorsTest::describeKey),
                  keys.nextKey().stream().map(key -> "next " + key.type() + " " + key.key()))
              .toList();
      case ValueAnswer.History history ->
          Stream.concat(
                  history.versions().stream().map(version -> describeValue(version.value())),
                  history.findNextVersion().stream().mapToObj(version -> "next " + version))
              .toList();
    };
  }

  private static String describeKey(ValueAnswer.KeyState state) {
    return String.join(
        " ",
        state.key().type(),
        state.key().key(),
        state.inForce().map(ValueVectorsTest::describeValue).orElse(Json.toName(state.status())));
  }

  private static String describeValue(ValueAnswer.VersionedValue value) {
    return value.version().version() + " " + value.value();
  }

  @Test
  void eachCaseHasItsResultAndEqualsItsVector() throws IOException {
    StringBuilder lines = new StringBuilder();
    for (Case item : CASES) {
      ObjectNode line = Json.MAPPER.createObjectNode().put("description", item.description);
      byte[] json = Json.toBytes(item.proof);
      assertEquals(item.proof, Json.parse(json, ValueProof.class));
      if (item.error.isEmpty()) {
        line.putPOJO("answer", describeAnswer(verify(json, item.proof.query())));
      } else {
        assertRefused(item.error, () -> verify(json, item.proof.query()));
        line.put("error", item.error);
      }
      lines.append(new String(Json.toBytes(line.putPOJO("proof", item.proof)), UTF_8)).append('\n');
    }
    checkFile("genesis.json", new String(Json.toBytes(verifier.genesis()), UTF_8) + "\n");
    checkFile("cases.jsonl", lines.toString());
  }

  private static void checkFile(String name, String expected) throws IOException {
    if (Boolean.getBoolean("cirrane.updateVectors")) {
      Files.writeString(Files.createDirectories(DIRECTORY).resolve(name), expected);
    }
    assertTrue(expected.equals(Files.readString(DIRECTORY.resolve(name))), name + " differs");
  }

  @Test
  void refusesEverySingleEditOfAValidProof() {
    for (Case item : CASES.stream().filter(valid -> valid.error.isEmpty()).toList()) {
      JsonNode tree = Json.MAPPER.valueToTree(item.proof);
      JsonNode head = ((ObjectNode) tree).remove("head");
      List<String> acceptedEdits = new ArrayList<>();
      JsonMutations.forEachMutation(
          tree,
          edit -> {
            ObjectNode document = Json.MAPPER.createObjectNode().setAll((ObjectNode) tree);
            if (isAccepted(Json.toBytes(document.set("head", head)), item.proof.query())) {
              acceptedEdits.add(edit);
            }
          });
      assertEquals(List.of(), acceptedEdits, item.description);
    }
  }

  private static boolean isAccepted(byte[] json, ValueQuery query) {
    try {
      verify(json, query);
      return true;
    } catch (JsonFormatException | VerificationException e) {
      return false;
    }
  }

  @Test
  void refusesAnotherRootUnderTheSameFinalization() {
    ValueProof proof = CASES.getFirst().proof;
    String json = new String(Json.toBytes(proof), UTF_8);
    String root = proof.head().header().extension().orElseThrow().valueRoot().toHex();
    byte[] altered =
        json.replace("\"value_root\":\"" + root, "\"value_root\":\"" + Digest.ZERO).getBytes(UTF_8);
    assertRefused("finalization", () -> verify(altered, proof.query()));
  }

  @Test
  void refusesKeysAndQueriesBeyondTheirLimits() {
    assertRefused("type must be", () -> new ValueKey("a\0b", "c"));
    assertRefused("at most 256 bytes", () -> new ValueKey("a", "é".repeat(129)));
    assertRefused("limit must be", () -> queryKeys("", 0));
    assertRefused("limit must be", () -> queryHistory(FUTURE, 1_001));
    assertRefused("before_version", () -> new ValueQuery.History(FUTURE, OptionalLong.of(1), 1));
    assertRefused(
        "from must have",
        () -> new ValueQuery.Keys(Optional.of(FUTURE), Optional.of(SCHEDULED), 1, NONE));
  }

  @Test
  void aFuzzedProofGivesTheSameAnswerOrNone() {
    Random random = new Random(1);
    for (Case item : CASES.stream().filter(valid -> valid.error.isEmpty()).toList()) {
      byte[] json = Json.toBytes(item.proof);
      ValueAnswer expected = verify(json, item.proof.query());
      Fuzzer.fuzzDocument(
          json,
          random,
          60,
          input -> {
            try {
              assertEquals(expected, verify(input, item.proof.query()));
            } catch (VerificationException e) {
              throw new IllegalArgumentException(e);
            }
          });
    }
  }
}
