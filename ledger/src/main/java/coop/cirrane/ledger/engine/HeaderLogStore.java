package coop.cirrane.ledger.engine;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The complete subtrees of the header log, in a namespace that all states of a store share. After a
 * checkpoint it holds what proves each page of the state, and the backfill adds the rest.
 * Thread-safe.
 */
public record HeaderLogStore(StateReader store) implements MerkleNodeSource {
  /** Above those of {@link Namespaces}. */
  private static final byte NAMESPACE = 0x10;

  /** Throws {@link HistoryUnavailableException} if the store lacks the subtree. */
  @Override
  public Digest getNode(int level, long index) {
    byte[] row = store.getState(createKey(level, index));
    if (row == null) {
      throw new HistoryUnavailableException(
          "this node lacks subtree " + index + " at level " + level + " of the header log");
    }
    return Digest.fromBytes(row);
  }

  public static StateChange createPut(MerkleNode node) {
    return new StateChange.Put(createKey(node.level(), node.index()), node.hash().toBytes());
  }

  /** Returns the complete subtrees on the verified path of a leaf in a log of {@code size}. */
  public static List<MerkleNode> listPathNodes(long leafIndex, long size, List<Digest> path) {
    List<MerkleNode> nodes = new ArrayList<>();
    Iterator<Digest> siblings = path.iterator();
    for (int level = 0; siblings.hasNext(); level++) {
      long siblingIndex = (leafIndex >>> level) ^ 1;
      if (siblingIndex << level < size) {
        Digest hash = siblings.next();
        if ((siblingIndex + 1) << level <= size) {
          nodes.add(new MerkleNode(level, siblingIndex, hash));
        }
      }
    }
    return nodes;
  }

  private static byte[] createKey(int level, long index) {
    return ByteBuffer.allocate(2 + Long.BYTES)
        .put(NAMESPACE)
        .put((byte) level)
        .putLong(index)
        .array();
  }
}
