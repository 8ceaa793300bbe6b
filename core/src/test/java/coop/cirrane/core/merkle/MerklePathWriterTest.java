package coop.cirrane.core.merkle;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import coop.cirrane.core.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class MerklePathWriterTest {
  private static final int MAX_SIZE = 256;

  @Test
  void writesThePathsOfTheTree() {
    MerklePathWriter paths = new MerklePathWriter(MAX_SIZE);
    MerkleTree.LeafSource leaves = (index, writer) -> writer.writeCount(1_000 * index);
    for (int size = 1; size <= MAX_SIZE; size += size < 70 ? 1 : 31) {
      MerkleTree tree = MerkleTree.createCompact(size, leaves);
      paths.setTree(leaves, size);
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
