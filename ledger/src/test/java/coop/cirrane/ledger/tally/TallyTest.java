package coop.cirrane.ledger.tally;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Range;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TallyTest {
  @Test
  void aVersion1RowRebuildsTheTallyFromItsRecords() {
    TestChain chain = new TestChain(TestNetwork.createModelled(3, 3, 3, 4));
    List<BallotRecord> records =
        List.of(chain.signSheet(Digest.ZERO, "y-", 0, 3), chain.signSheet(Digest.ZERO, "nn", 3));
    Tally tally = new Tally(chain.getState().epoch().snapshot(), 2);

    TallyRows.applyRow(tally, new ByteWriter().writeList(records).toBytes(), true);

    assertEquals("yn", tally.getChoices(3).toString());
    assertEquals(7, tally.getWeight(0, Choice.YES));
    assertEquals(4, tally.getWeight(1, Choice.NO));
  }

  @Test
  void aCompactedRowOmitsTheNodesWithoutABallot() {
    TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));
    Snapshot snapshot = chain.getState().epoch().snapshot();
    Tally tally = new Tally(snapshot, 2);
    tally.addRecord(chain.signSheet(Digest.ZERO, "-a", 2));
    Tally reloaded = new Tally(snapshot, 2);

    TallyRows.applyRow(reloaded, TallyRows.encodeTally(tally), false);

    assertEquals(List.of(2), IntStream.range(0, 4).filter(reloaded::hasSheet).boxed().toList());
    assertEquals(tally.getChoices(2), reloaded.getChoices(2));
  }

  @Test
  void theBallotsHashOfAPositionDoesNotDependOnTheOneBefore() {
    TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));
    List<String> rows =
        List.of(
            "yyyyyyyyyyyyyyyynyya",
            "yyyyyyyyyyyyyyyynyya",
            "yyyyyyyy-yyyyyyyyyyy",
            "-yyy-yyy-yyyyyyyynyy");
    Tally tally = new Tally(chain.getState().epoch().snapshot(), 20);
    for (int nodeIndex = 0; nodeIndex < rows.size(); nodeIndex++) {
      tally.addRecord(chain.signSheet(Digest.ZERO, rows.get(nodeIndex), nodeIndex));
    }

    for (int previous = 0; previous < 20; previous++) {
      for (int position = 0; position < 20; position++) {
        IntFunction<Digest> hasher = tally.createBallotsHasher();
        assertEquals(hashColumn(tally, previous), hasher.apply(previous));
        assertEquals(hashColumn(tally, position), hasher.apply(position));
      }
    }
  }

  @Test
  void theMemoryEstimateCoversTheWeightsAndTheChoices() {
    TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));
    int size = 4_000;
    Tally tally = new Tally(chain.getState().epoch().snapshot(), size);
    IntStream.range(0, 4)
        .forEach(index -> tally.addRecord(chain.signSheet(Digest.ZERO, "y".repeat(size), index)));
    int payloadByteCount = size * Choice.values().length * Long.BYTES + 4 * (size / 4);

    assertTrue(
        Range.closed(payloadByteCount, payloadByteCount + 1_024)
            .contains(tally.estimateByteCount()));
  }

  private static Digest hashColumn(Tally tally, int position) {
    return Entry.Decision.hashBallots(
        ChoiceVector.create(4, nodeIndex -> tally.getChoices(nodeIndex).get(position)));
  }
}
