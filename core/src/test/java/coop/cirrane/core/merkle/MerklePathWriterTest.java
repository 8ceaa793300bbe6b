package coop.cirrane.core.merkle;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import coop.cirrane.core.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class MerklePathWriterTest {
  private static final int MAX_SIZE = 256;

  @Test
  void writesThePathsOfTheTreeWithAndWithoutStoredNodes() {
    MerklePathWriter paths = new MerklePathWriter(MAX_SIZE);
    MerkleTree.LeafSource leaves = (index, writer) -> writer.writeCount(1_000 * index);
    for (int size = 1; size <= MAX_SIZE; size += size < 70 ? 1 : 31) {
      MerkleTree tree = MerkleTree.createCompact(size, leaves);
      ByteWriter nodes = new ByteWriter().writeByte(7);
      tree.writeCompactNodes(nodes);
      for (int nodesOffset : new int[] {1, MerklePathWriter.NO_NODES}) {
        paths.setTree(leaves, size, nodes.copyBytes(), nodesOffset);
        for (int index = 0; index < size; index++) {
          ByteWriter path = new ByteWriter();
          paths.writePath(index, path);
          assertArrayEquals(
              new ByteWriter().writeList(tree.proveInclusion(index)).toBytes(),
              path.toBytes(),
              "leaf " + index + " of " + size);
        }
      }
    }
  }
}
