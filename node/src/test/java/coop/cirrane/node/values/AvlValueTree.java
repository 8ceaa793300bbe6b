package coop.cirrane.node.values;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.values.ValueHashes;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.node.values.ValueWorkload.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The alternative to the map's B+ tree: a persistent Merkle AVL tree with one row per inner node
 * (journal/value-map.md). It has the same leaves, value rows, log and memory limit. At the limit it
 * writes all changed nodes and drops them from memory. It has no recovery and no proofs.
 */
final class AvlValueTree {
  /** A node, its hash and its key take about 130 bytes, so this is 24 MiB. */
  private static final int MAX_RESIDENT_NODE_COUNT = 190_000;

  private static final int MAX_LOGGED_KEY_COUNT = 131_072;

  private final StateTable table;
  private final ValueHashes hasher = new ValueHashes();
  private Node root = new Node(new byte[0], 0, Digest.ZERO, 0);
  private int residentNodeCount;
  private int loggedKeyCount;
  private long firstLogSequence;
  private long nextLogSequence;

  /** An inner node's key is the least of its right subtree, and names its row. */
  private static final class Node {
    final byte[] key;
    final long version;
    int height;

    /** Null while the current block changes the node. */
    Digest hash;

    /** Null for a leaf, and for a node whose row is not loaded. */
    Node left;

    Node right;
    boolean isDirty;

    Node(byte[] key, int height, Digest hash, long version) {
      this.key = key;
      this.height = height;
      this.hash = hash;
      this.version = version;
    }
  }

  private record Pending(ValueVersion version, byte[] value) {}

  AvlValueTree(StateTable table) {
    this.table = table;
  }

  List<StateChange> putAll(List<Write> writes, long firstIndex, long timestampMs) {
    TreeMap<byte[], Pending> pendingByKey = new TreeMap<>(Arrays::compareUnsigned);
    long ledgerIndex = firstIndex;
    for (Write write : writes) {
      byte[] key = ValueKey.toBytes(ValueWorkload.TYPE, write.key());
      Pending previous = pendingByKey.get(key);
      long version = previous == null ? findVersion(key) : previous.version.version();
      checkState(version == write.previousVersion());
      byte[] value = new byte[write.value().remaining()];
      write.value().get(write.value().position(), value);
      pendingByKey.put(
          key,
          new Pending(
              new ValueVersion(
                  version + 1,
                  ledgerIndex++,
                  timestampMs,
                  OptionalLong.empty(),
                  Digest.hash(value)),
              value));
    }
    List<StateChange> changes = new ArrayList<>();
    ByteWriter log = new ByteWriter(100 * pendingByKey.size());
    pendingByKey.forEach(
        (key, pending) -> {
          Digest hash = hasher.hashLeaf(key, pending.version, false, 0, Digest.ZERO);
          root = putLeaf(root, new Node(key, 0, hash, pending.version.version()));
          log.writeBytes(key).write(hash).writeLong(pending.version.version());
          ByteWriter row = new ByteWriter(ValueVersion.BYTE_COUNT + pending.value.length);
          changes.add(
              table.createPut(
                  createRowKey(0x33, key),
                  row.write(pending.version).writeFixed(pending.value).toBytes()));
        });
    computeHash(root);
    changes.add(table.createPut(createLogKey(nextLogSequence++), log.toBytes()));
    loggedKeyCount += pendingByKey.size();
    if (residentNodeCount > MAX_RESIDENT_NODE_COUNT || loggedKeyCount > MAX_LOGGED_KEY_COUNT) {
      writeNodes(root, changes);
      if (residentNodeCount > MAX_RESIDENT_NODE_COUNT) {
        root = new Node(root.key, root.height, root.hash, 0);
        residentNodeCount = 0;
      }
      loggedKeyCount = 0;
      while (firstLogSequence < nextLogSequence) {
        changes.add(table.createDelete(createLogKey(firstLogSequence++)));
      }
    }
    return changes;
  }

  private long findVersion(byte[] key) {
    Node node = root;
    while (node.height > 0) {
      loadChildren(node);
      node = Arrays.compareUnsigned(key, node.key) < 0 ? node.left : node.right;
    }
    return Arrays.equals(key, node.key) ? node.version : 0;
  }

  private Node putLeaf(Node node, Node leaf) {
    int order = Arrays.compareUnsigned(leaf.key, node.key);
    if (node.height == 0) {
      if (order == 0) {
        return leaf;
      }
      Node parent = new Node(order < 0 ? node.key : leaf.key, 1, null, 0);
      parent.left = order < 0 ? leaf : node;
      parent.right = order < 0 ? node : leaf;
      parent.isDirty = true;
      residentNodeCount += 2;
      return parent;
    }
    Node copy = openNode(node);
    if (order < 0) {
      copy.left = putLeaf(copy.left, leaf);
    } else {
      copy.right = putLeaf(copy.right, leaf);
    }
    int balance = copy.left.height - copy.right.height;
    if (balance > 1) {
      if (copy.left.right.height > copy.left.left.height) {
        copy.left = rotateLeft(copy.left);
      }
      return rotateRight(copy);
    }
    if (balance < -1) {
      if (copy.right.left.height > copy.right.right.height) {
        copy.right = rotateRight(copy.right);
      }
      return rotateLeft(copy);
    }
    return updateHeight(copy);
  }

  private Node openNode(Node node) {
    if (node.hash == null) {
      return node;
    }
    loadChildren(node);
    Node copy = new Node(node.key, node.height, null, 0);
    copy.left = node.left;
    copy.right = node.right;
    copy.isDirty = true;
    return copy;
  }

  private Node rotateLeft(Node node) {
    Node pivot = openNode(node.right);
    node.right = pivot.left;
    pivot.left = updateHeight(node);
    return updateHeight(pivot);
  }

  private Node rotateRight(Node node) {
    Node pivot = openNode(node.left);
    node.left = pivot.right;
    pivot.right = updateHeight(node);
    return updateHeight(pivot);
  }

  private static Node updateHeight(Node node) {
    node.height = 1 + Math.max(node.left.height, node.right.height);
    return node;
  }

  private static Digest computeHash(Node node) {
    if (node.hash == null) {
      node.hash = MerkleHashes.hashChildren(computeHash(node.left), computeHash(node.right));
    }
    return node.hash;
  }

  private void loadChildren(Node node) {
    if (node.left == null) {
      ByteReader row = new ByteReader(table.getState(createRowKey(0x32, node.key)));
      node.left = readChild(row);
      node.right = readChild(row);
      checkState(MerkleHashes.hashChildren(node.left.hash, node.right.hash).equals(node.hash));
      residentNodeCount += 2;
    }
  }

  private static Node readChild(ByteReader row) {
    return new Node(
        row.readBytes(ValueKey.MAX_BYTES), row.readByte(), Digest.read(row), row.readLong());
  }

  private void writeNodes(Node node, List<StateChange> changes) {
    if (node.isDirty) {
      node.isDirty = false;
      ByteWriter row = new ByteWriter();
      for (Node child : List.of(node.left, node.right)) {
        row.writeBytes(child.key)
            .writeByte(child.height)
            .write(child.hash)
            .writeLong(child.version);
      }
      writeNodes(node.left, changes);
      changes.add(table.createPut(createRowKey(0x32, node.key), row.toBytes()));
      writeNodes(node.right, changes);
    }
  }

  private static byte[] createRowKey(int prefix, byte[] key) {
    return new ByteWriter(1 + key.length).writeByte(prefix).writeFixed(key).toBytes();
  }

  private static byte[] createLogKey(long sequence) {
    return new ByteWriter(9).writeByte(0x31).writeLong(sequence).toBytes();
  }
}
