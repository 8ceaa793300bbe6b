package coop.cirrane.core.merkle;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartialMerkleTreeTest {
  @Test
  void givesTheRootAndEachPathOfRandomLeaves() {
    Random random = new Random(1);
    for (int size = 1; size < 200; size++) {
      MerkleTree tree =
          new MerkleTree(
              LongStream.range(0, size).mapToObj(id -> new Digest(id, 0, 0, 0)).toList());
      long[] indexes =
          random.longs(1 + random.nextInt(size), 0, size).distinct().sorted().toArray();
      List<Digest> leaves =
          Arrays.stream(indexes).mapToObj(index -> tree.getNode(0, index)).toList();
      List<Digest> siblings = tree.proveInclusion(indexes, size);

      PartialMerkleTree partial =
          PartialMerkleTree.create(indexes, leaves, size, siblings).orElseThrow();

      assertEquals(tree.computeRoot(), partial.root());
      for (long index : indexes) {
        assertEquals(tree.proveInclusion(index, size), partial.getPath(index));
        assertEquals(partial.getPath(index), tree.proveInclusion(new long[] {index}, size));
      }
      List<Digest> longer = new ArrayList<>(siblings);
      longer.add(Digest.ZERO);
      assertEquals(Optional.empty(), PartialMerkleTree.create(indexes, leaves, size, longer));
      if (!siblings.isEmpty()) {
        List<Digest> shorter = siblings.subList(1, siblings.size());
        assertEquals(Optional.empty(), PartialMerkleTree.create(indexes, leaves, size, shorter));
      }
    }
  }

  @Test
  void refusesIndexesThatRepeatOrLieOutsideTheTree() {
    List<Digest> hashes = List.of(Digest.ZERO, Digest.ZERO);
    for (long[] indexes : new long[][] {{0, 0}, {1, 0}, {0, 2}, {-1, 0}, {}}) {
      for (int count = 0; count <= 2; count++) {
        assertEquals(
            Optional.empty(),
            PartialMerkleTree.create(indexes, hashes, 2, hashes.subList(0, count)));
      }
    }
  }
}
