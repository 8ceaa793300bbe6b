package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.SigningQuorum.SCHEME;
import static coop.cirrane.core.receipt.SigningQuorum.createFirstEpoch;
import static coop.cirrane.core.receipt.SigningQuorum.createNextEpoch;
import static coop.cirrane.core.receipt.SigningQuorum.createNode;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.epoch.SnapshotChange.PutNode;
import coop.cirrane.core.epoch.SnapshotChange.RemoveNode;
import coop.cirrane.core.epoch.SnapshotChange.SetRulesVersion;
import coop.cirrane.core.epoch.SnapshotDraft;
import coop.cirrane.core.epoch.VoterTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VoterNumberTest {
  private final Epoch first = createFirstEpoch(RulesVersion.FOURTH);

  @Test
  void numbersTheAdmissionsOfOneBoundaryInTheOrderOfTheirIds() {
    Snapshot next =
        createNextEpoch(
                first,
                new PutNode(createNode(5)),
                new PutNode(createNode(7)),
                new PutNode(createNode(10)),
                new RemoveNode("node-7"),
                new RemoveNode("node-0"),
                new PutNode(createNode(2).withWeight(26)))
            .snapshot();

    // The IDs are node-1, node-10, node-2, node-3 and node-5.
    assertEquals(new VoterTable(List.of(1, 4, 2, 3, 5), 6), next.voterTable());
    assertArrayEquals(
        new int[] {-1, -1, 0, 2, 3, 1, 4, -1, -1},
        IntStream.of(-1, 0, 1, 2, 3, 4, 5, 6, Integer.MAX_VALUE).map(next::indexOfVoter).toArray());
  }

  @Test
  void listsAReplacedNodeAsARemovalAndAnAdmission() {
    SnapshotChange[] changes = {new RemoveNode("node-1"), new PutNode(createNode(1))};
    Snapshot next = createNextEpoch(first, changes).snapshot();

    assertEquals(new VoterTable(List.of(0, 4, 2, 3), 5), next.voterTable());
    assertEquals(List.of(changes), SnapshotChange.computeDifference(first.snapshot(), next));
  }

  @Test
  void encodesNoTableInTheFirstEpochOfVersion4() {
    Epoch old = createFirstEpoch(RulesVersion.THIRD);
    var admission = new PutNode(createNode(10));
    byte[] expected = createNextEpoch(old, admission).snapshot().encode();
    expected[0]++;

    assertArrayEquals(
        expected, createNextEpoch(old, new SetRulesVersion(4), admission).snapshot().encode());
  }

  @Test
  void reproducesRandomHistoriesFromTheirDifferences() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      Snapshot current = createFirstEpoch(RulesVersion.THIRD).snapshot();
      SnapshotDraft replay = new SnapshotDraft(current);
      for (int epoch = 1; epoch < 10; epoch++) {
        List<SnapshotChange> edits = new ArrayList<>();
        if (epoch == 3) {
          edits.add(new SetRulesVersion(4));
        }
        for (int nodeNumber : random.ints(4, 16).distinct().limit(3).toArray()) {
          if (current.indexOf("node-" + nodeNumber) >= 0) {
            edits.add(new RemoveNode("node-" + nodeNumber));
          }
          if (random.nextBoolean()) {
            edits.add(new PutNode(createNode(nodeNumber)));
          }
        }
        Snapshot next = SnapshotChange.applyAll(current, epoch, edits);
        List<SnapshotChange> difference = SnapshotChange.computeDifference(current, next);
        assertEquals(next, SnapshotChange.applyAll(current, epoch, difference));
        difference.forEach(replay::applyChange);
        replay.closeEpoch();
        current = next;
      }
      assertEquals(current, replay.toSnapshot(current.epoch()), "seed " + seed);
    }
  }

  @Test
  void acceptsAHeadOnlyInTheFormOfItsRulesVersion() {
    var extension = Optional.of(new HeaderExtension(0, 0, Digest.ZERO, Digest.ZERO, true));
    Epoch old = createFirstEpoch(RulesVersion.THIRD);
    BlockHeader oldHeader = SigningQuorum.createHeader(0, old.snapshot().hash());
    BlockHeader header = SigningQuorum.createHeader(0, first.snapshot().hash());

    assertFalse(
        SigningQuorum.signHead(old, oldHeader.withExtension(extension)).verify(SCHEME, old));
    assertFalse(SigningQuorum.signHead(first, header).verify(SCHEME, first));
    assertTrue(
        SigningQuorum.signHead(first, header.withExtension(extension)).verify(SCHEME, first));
  }
}
