package coop.cirrane.ledger.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Lists;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Computes the root as docs/reference/value-proofs.md says, without the map's code. */
class ReferenceRootTest {
  private final ValueModel model = new ValueModel(100_000);

  /** A leaf has no children. {@code key} is the least key under the node, once it has split off. */
  private record Node(ValueKey key, List<Node> children) {}

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void eachRootIsTheSpecifiedOne(long seed) {
    Random random = new Random(seed);
    Set<ValueKey> knownKeys = new HashSet<>();
    Node root = new Node(null, new ArrayList<>());
    int level = 0;
    for (int height = 0; height < 70; height++) {
      model.commitRandomBlocks(random, 1, 5_000, 2 + height);
      for (ValueKey key : model.versionsByKey.keySet()) {
        if (knownKeys.add(key)) {
          insertKey(root, level, key);
          if (root.children.size() == 28) {
            root = new Node(null, new ArrayList<>(List.of(root, splitPage(root))));
            level++;
          }
        }
      }
      assertEquals(hashNode(root), model.store.load().root());
    }
    assertEquals(2, level);
  }

  private static void insertKey(Node page, int level, ValueKey key) {
    int index = level == 0 ? 0 : 1;
    while (index < page.children.size() && page.children.get(index).key.compareTo(key) < 0) {
      index++;
    }
    if (level == 0) {
      page.children.add(index, new Node(key, List.of()));
      return;
    }
    Node child = page.children.get(index - 1);
    insertKey(child, level - 1, key);
    if (child.children.size() == 28) {
      page.children.add(index, splitPage(child));
    }
  }

  private static Node splitPage(Node page) {
    List<Node> upper = new ArrayList<>(page.children.subList(14, 28));
    page.children.subList(14, 28).clear();
    return new Node(upper.getFirst().key, upper);
  }

  private Digest hashNode(Node node) {
    if (node.children.isEmpty()) {
      return hashLeaf(node.key);
    }
    List<Digest> hashes = node.children.stream().map(this::hashNode).toList();
    for (int round = 0; round < 3; round++) {
      hashes = Lists.partition(hashes, 3).stream().map(ReferenceRootTest::hashGroup).toList();
    }
    return hashes.getFirst();
  }

  private static Digest hashGroup(List<Digest> group) {
    ByteWriter input = new ByteWriter().writeByte(1);
    group.forEach(input::write);
    return input.toDigest();
  }

  /** A lower version stays if it is in force at some time from the key's last write on. */
  private Digest hashLeaf(ValueKey key) {
    List<KeyValue> versions = model.versionsByKey.get(key);
    KeyValue latest = versions.getLast();
    List<Encodable> periods = new ArrayList<>();
    long endMs = getStartMs(latest);
    for (KeyValue version : versions.reversed()) {
      if (getStartMs(version) < endMs && endMs > latest.changedMs()) {
        byte[] period = writeVersion(new ByteWriter(), version).writeLong(endMs).toBytes();
        periods.addFirst(writer -> writer.writeFixed(period));
        endMs = getStartMs(version);
      }
    }
    ByteWriter input = new ByteWriter().writeByte(0).writeString(key.type() + '\0' + key.key());
    writeVersion(input, latest).writeByte(0).writeCount(periods.size());
    if (!periods.isEmpty()) {
      input.write(new MerkleTree(periods).computeRoot());
    }
    return input.toDigest();
  }

  private static long getStartMs(KeyValue version) {
    return version.effectiveMs().orElse(version.changedMs());
  }

  private static ByteWriter writeVersion(ByteWriter writer, KeyValue version) {
    return writer
        .writeLong(version.version())
        .writeLong(version.ledgerIndex())
        .writeLong(version.changedMs())
        .writeLong(version.effectiveMs().orElse(-1))
        .write(Digest.hash(version.value().getBytes(UTF_8)));
  }
}
