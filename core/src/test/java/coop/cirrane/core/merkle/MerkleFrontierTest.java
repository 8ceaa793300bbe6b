package coop.cirrane.core.merkle;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MerkleFrontierTest {
  @Test
  void hasTheRootOfTheWholeTreeAfterEachAppend() {
    List<Digest> leaves = new ArrayList<>();
    MerkleFrontier frontier = MerkleFrontier.EMPTY;
    assertEquals(MerkleHashes.EMPTY_ROOT, frontier.computeRoot());
    while (leaves.size() < 130) {
      leaves.add(new Digest(leaves.size(), 0, 0, 0));
      frontier = frontier.append(MerkleHashes.hashLeaf(leaves.getLast()));
      assertEquals(new MerkleTree(leaves).computeRoot(), frontier.computeRoot());
    }
  }

  @Test
  void refusesAPeakCountThatDoesNotFitTheSize() {
    assertThrows(IllegalArgumentException.class, () -> new MerkleFrontier(3, List.of(Digest.ZERO)));
  }
}
