package coop.cirrane.core.epoch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.RandomValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotDraftTest {
  /** A change that puts a member again makes the draft rebuild the whole snapshot. */
  @Test
  void weightChangesShareTheBaseAndGiveWhatARebuildGives() {
    Random random = new Random(1);
    RandomValues values = new RandomValues(random);
    int refusedCount = 0;
    for (int run = 0; run < 300; run++) {
      Snapshot base = run % 2 == 0 ? values.nextSnapshot() : values.nextNumberedSnapshot();
      List<SnapshotChange> changes = new ArrayList<>();
      for (int count = random.nextInt(2 * base.nodeCount()); count > 0; count--) {
        changes.add(
            new SnapshotChange.SetWeight(
                base.getNode(random.nextInt(base.nodeCount())).nodeId(),
                random.nextInt(1, random.nextBoolean() ? 10 : Limits.MAX_WEIGHT)));
      }
      Object shared = applyChanges(base, changes);
      changes.add(new SnapshotChange.PutMember(base.members().getFirst()));

      assertEquals(applyChanges(base, changes), shared);
      if (shared instanceof Snapshot snapshot) {
        assertSame(base.members(), snapshot.members());
      } else {
        refusedCount++;
      }
    }
    assertTrue(refusedCount > 10 && refusedCount < 290, refusedCount + " refusals");
  }

  /** Returns the snapshot, or the reason for its refusal, which an entry would hold. */
  private static Object applyChanges(Snapshot base, List<SnapshotChange> changes) {
    try {
      return SnapshotChange.applyAll(base, 7, changes);
    } catch (IllegalArgumentException e) {
      return e.getMessage();
    }
  }
}
