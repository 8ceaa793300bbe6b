package coop.cirrane.ledger.tally;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TallyTest {
  private static final long HEIGHT = 1;

  private final InMemoryLedgerStore store = new InMemoryLedgerStore();
  private final TestChain chain = new TestChain(TestNetwork.createModelled(3, 3, 3, 4));
  private TallyCache cache = new TallyCache(store, 1 << 20);
  private Snapshot snapshot = chain.getState().epoch().snapshot();

  /** A tally with the choices that it must hold, and the row of its block. */
  private record Version(Tally tally, ChoiceVector[] expected, byte[] row) {}

  private Tally createChild(int size) {
    return cache.createTally(snapshot, HEIGHT, size, 0).createChild();
  }

  @Test
  void aVersion1RowRebuildsTheTallyFromItsRecords() {
    List<BallotRecord> records =
        List.of(chain.signSheet(Digest.ZERO, "y-", 0, 3), chain.signSheet(Digest.ZERO, "nn", 3));
    Tally tally = createChild(2);

    TallyRows.applyRow(tally, new ByteWriter().writeList(records).toBytes(), true);

    assertEquals("yn", tally.getChoices(3).toString());
    assertEquals(7, tally.getWeight(0, Choice.YES));
    assertEquals(4, tally.getWeight(1, Choice.NO));
  }

  @Test
  void aTallyOfAVersion1SnapshotLoadsVersion1Rows() {
    byte[] row =
        new ByteWriter().writeList(List.of(chain.signSheet(Digest.ZERO, "yn", 3))).toBytes();
    store.writeState(List.of(new StateChange.Put(StateKeys.forBallotRecords(HEIGHT, 0), row)));
    Snapshot version1 = Snapshot.createVersion1(0, snapshot.members(), snapshot.nodes());

    assertEquals("yn", cache.createTally(version1, HEIGHT, 2, 1).getChoices(3).toString());
  }

  @Test
  void aCompactedRowOmitsTheNodesWithoutABallot() {
    Tally tally = createChild(2);
    tally.addRecord(chain.signSheet(Digest.ZERO, "-a", 2));
    Tally reloaded = createChild(2);

    TallyRows.applyRow(reloaded, TallyRows.encodeTally(tally), false);

    assertEquals(List.of(2), IntStream.range(0, 4).filter(reloaded::hasSheet).boxed().toList());
    assertEquals(tally.getChoices(2), reloaded.getChoices(2));
  }

  @Test
  void theBallotsHashOfAPositionDoesNotDependOnTheOneBefore() {
    List<String> rows =
        List.of(
            "yyyyyyyyyyyyyyyynyya",
            "yyyyyyyyyyyyyyyynyya",
            "yyyyyyyy-yyyyyyyyyyy",
            "-yyy-yyy-yyyyyyyynyy");
    Tally tally = createChild(20);
    for (int nodeIndex = 0; nodeIndex < rows.size(); nodeIndex++) {
      tally.addRecord(chain.signSheet(Digest.ZERO, rows.get(nodeIndex), nodeIndex));
    }
    ChoiceVector[] vectors =
        rows.stream().map(TestNetwork::parseChoices).toArray(ChoiceVector[]::new);
    for (int previous = 0; previous < 20; previous++) {
      for (int position = 0; position < 20; position++) {
        IntFunction<Digest> hasher =
            tally.createBallotsHasher(BitSet.valueOf(new long[] {(1L << previous) - 1}));
        assertEquals(hashColumn(vectors, previous), hasher.apply(previous));
        assertEquals(hashColumn(vectors, position), hasher.apply(position));
      }
    }
  }

  @Test
  void aTallyWithoutBallotsCountsAsLoadedAndHashesABlankColumn() {
    Tally tally = cache.createTally(snapshot, HEIGHT, 1, 0);
    assertTrue(tally.isLoaded());
    assertEquals(
        Entry.Decision.hashBallots(ChoiceVector.createBlank(4)),
        tally.createBallotsHasher(new BitSet()).apply(0));
  }

  @Test
  void countsASparseLeafThatSpansTheLargestBatch() {
    ChoiceVector choices = TestNetwork.parseChoices("-------n".repeat(512));
    Tally tally = createChild(4_096);
    tally.addNewBallots(3, SparseChoices.of(choices));
    assertEquals(choices, tally.getChoices(3));
    assertEquals(4, tally.getWeight(4_095, Choice.NO));
  }

  @Test
  void evictsTheTablesBeyondTheLimitAndKeepsAUsedOne() {
    int size = 4_096;
    int tableByteCount = size * Choice.values().length * Integer.BYTES + 4 * (size / 4);
    cache = new TallyCache(store, 2L * tableByteCount);
    Tally[] tallies = new Tally[4];
    for (int index = 0; index < tallies.length; index++) {
      tallies[index] = createChild(size);
      tallies[index].addRecord(chain.signSheet(Digest.ZERO, "y".repeat(size), 0));
      tallies[index].makeFinal(1);
      if (index == 3) {
        assertTrue(tallies[1].hasSheet(0));
      }
      cache.evictTables();
    }
    assertEquals(2L * tableByteCount, cache.getByteCount());
    assertEquals(
        List.of(false, true, false, true), Arrays.stream(tallies).map(Tally::isLoaded).toList());
  }

  @Test
  void anUnloadedTallyKeepsNoLargeTableInMemory() {
    int size = 4_096;
    Tally tally = createChild(size);
    tally.addRecord(chain.signSheet(Digest.ZERO, "y".repeat(size), 0));
    tally.makeFinal(1);
    TallyTable table = tally.getCurrentTable();
    tally.unload();
    assertEquals(0, table.getByteCount());
  }

  /** The sizes cross word boundaries, and some blocks are discarded. */
  @ParameterizedTest(name = "size={0}")
  @ValueSource(ints = {1, 31, 32, 33, 64, 150, 200})
  void everyVersionEqualsAPlainCount(int size) {
    Random random = new Random(size);
    snapshot =
        TestNetwork.createModelled(random.ints(33 + random.nextInt(40), 1, 10_001).toArray())
            .genesis()
            .snapshot();
    ChoiceVector[] blank = new ChoiceVector[snapshot.nodeCount()];
    Arrays.fill(blank, ChoiceVector.createBlank(size));
    Version finalized = new Version(cache.createTally(snapshot, HEIGHT, size, 0), blank, null);
    Deque<Version> pending = new ArrayDeque<>();
    for (int blockCount = 0, rowCount = 0; blockCount < 30; blockCount++) {
      Version parent = pending.isEmpty() ? finalized : pending.getLast();
      checkVersion(addRandomBallots(parent, size, random), size);
      pending.add(addRandomBallots(parent, size, random));
      while (!pending.isEmpty() && random.nextBoolean()) {
        Version previous = finalized;
        finalized = pending.remove();
        store.writeState(
            List.of(
                new StateChange.Put(
                    StateKeys.forBallotRecords(HEIGHT, rowCount++), finalized.row)));
        finalized.tally.makeFinal(rowCount);
        if (random.nextInt(4) == 0) {
          finalized.tally.unload();
          assertFalse(finalized.tally.isLoaded());
          checkVersion(previous, size);
        }
      }
      pending.forEach(version -> checkVersion(version, size));
      checkVersion(finalized, size);
    }
  }

  private Version addRandomBallots(Version parent, int size, Random random) {
    Tally tally = parent.tally.createChild();
    ChoiceVector[] expected = parent.expected.clone();
    for (int count = 0; count < 4; count++) {
      String letters =
          List.of("-".repeat(30) + "yna", "y".repeat(16) + "na-", "aaaaaaaay", "-yna")
              .get(random.nextInt(4));
      int first = random.nextInt(size);
      ChoiceVector choices =
          TestNetwork.parseChoices(
              "-".repeat(first) + "y" + drawLetters(letters, size - first - 1, random));
      int[] signers =
          random.ints(1 + random.nextInt(4), 0, expected.length).distinct().sorted().toArray();
      SparseChoices sparse = SparseChoices.of(choices);
      for (int signer : signers) {
        ChoiceVector earlier = expected[signer];
        assertEquals(
            choices.subtract(parent.expected[signer]).countBallots(),
            parent.tally.countNewBallots(signer, sparse));
        assertEquals(
            choices.subtract(earlier).countBallots(), tally.countNewBallots(signer, sparse));

        expected[signer] = earlier.fillBlanks(choices);
        TallyRows.writeBallots(tally.getRowWriter(), signer, sparse);
      }
      if (tally.countNewBallots(signers[0], sparse) == sparse.countBallots()) {
        tally.addNewBallots(signers[0], sparse);
      }
      tally.addSheet(signers, choices);
    }
    AddedBallots added = new AddedBallots(Digest.ZERO, new BitSet(), new BitSet());
    for (int node = 0; node < expected.length; node++) {
      if (!expected[node].equals(parent.expected[node])) {
        added.signers().set(node);
        added
            .positions()
            .or(SparseChoices.of(expected[node].subtract(parent.expected[node])).listPositions());
      }
    }
    assertEquals(added, tally.listAddedBallots(Digest.ZERO));
    return new Version(tally, expected, tally.getRowWriter().copyBytes());
  }

  private static String drawLetters(String letters, int count, Random random) {
    StringBuilder text = new StringBuilder();
    random.ints(count, 0, letters.length()).forEach(index -> text.append(letters.charAt(index)));
    return text.toString();
  }

  private void checkVersion(Version version, int size) {
    long[] weights = new long[4 * size];
    for (int node = 0; node < version.expected.length; node++) {
      assertEquals(version.expected[node], version.tally.getChoices(node));
      assertEquals(version.expected[node].countBallots() > 0, version.tally.hasSheet(node));
      version.expected[node].addWeight(weights, snapshot.getWeight(node));
    }
    IntFunction<Digest> hasher =
        version.tally.createBallotsHasher(
            BitSet.valueOf(new long[] {0xffff_ffffL, -1L << 32, -1, 1}));
    for (int position = 0; position < size; position++) {
      assertEquals(hashColumn(version.expected, position), hasher.apply(position));
      for (Choice choice : List.of(Choice.YES, Choice.NO, Choice.ABSTAIN)) {
        assertEquals(
            ChoiceVector.getWeight(weights, position, choice),
            version.tally.getWeight(position, choice));
      }
    }
  }

  private static Digest hashColumn(ChoiceVector[] rows, int position) {
    return Entry.Decision.hashBallots(
        ChoiceVector.create(rows.length, nodeIndex -> rows[nodeIndex].get(position)));
  }
}
