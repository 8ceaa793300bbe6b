package coop.cirrane.core.merkle;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Bytes;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.crypto.ConformanceVectors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MerkleTest {
  @Test
  void agreesWithInclusionVectors() throws IOException {
    assertVectors(
        "merkle-inclusion.jsonl",
        vector ->
            MerkleProofs.verifyInclusion(
                parseHash(vector.get("leafHash")),
                vector.get("leafIdx").asLong(),
                vector.get("treeSize").asLong(),
                parsePath(vector),
                parseHash(vector.get("root"))));
  }

  @Test
  void agreesWithConsistencyVectors() throws IOException {
    assertVectors(
        "merkle-consistency.jsonl",
        vector ->
            MerkleProofs.verifyConsistency(
                vector.get("size1").asLong(),
                parseHash(vector.get("root1")),
                vector.get("size2").asLong(),
                parseHash(vector.get("root2")),
                parsePath(vector)));
  }

  @Test
  void provesEveryLeafAndPrefixAgainstTheRecursiveDefinition() {
    var values = new RandomValues(new Random(1));
    List<Digest> leaves = values.nextList(70, 70, values::nextDigest);
    var tree = new MerkleTree(leaves);
    for (int size = 1; size <= leaves.size(); size++) {
      Digest root = computeReferenceRoot(leaves.subList(0, size));
      assertEquals(root, tree.computeRoot(size));
      for (int index = 0; index < size; index++) {
        Digest leafHash = MerkleHashes.hashLeaf(leaves.get(index));
        List<Digest> path = tree.proveInclusion(index, size);
        assertTrue(MerkleProofs.verifyInclusion(leafHash, index, size, path, root));
        assertFalse(MerkleProofs.verifyInclusion(leafHash, index ^ 1, size, path, root));
        int oldSize = index + 1;
        List<Digest> proof = tree.proveConsistency(oldSize, size);
        assertTrue(
            MerkleProofs.verifyConsistency(oldSize, tree.computeRoot(oldSize), size, root, proof));
        assertFalse(
            MerkleProofs.verifyConsistency(oldSize, tree.computeRoot(index), size, root, proof));
      }
    }
  }

  private static Digest computeReferenceRoot(List<Digest> leaves) {
    if (leaves.size() == 1) {
      return Digest.hash(Bytes.concat(new byte[] {0}, leaves.getFirst().toBytes()));
    }
    int split = 1;
    while (split * 2 < leaves.size()) {
      split *= 2;
    }
    return Digest.hash(
        Bytes.concat(
            new byte[] {1},
            computeReferenceRoot(leaves.subList(0, split)).toBytes(),
            computeReferenceRoot(leaves.subList(split, leaves.size())).toBytes()));
  }

  private static void assertVectors(String fileName, Predicate<JsonNode> verify)
      throws IOException {
    List<String> lines = Files.readAllLines(ConformanceVectors.resolveFile(fileName));
    assertFalse(lines.isEmpty());
    var mapper = new ObjectMapper();
    for (String line : lines) {
      JsonNode vector = mapper.readTree(line);
      assertEquals(!vector.get("wantErr").asBoolean(), isAccepted(vector, verify), line);
    }
  }

  private static boolean isAccepted(JsonNode vector, Predicate<JsonNode> verify) {
    try {
      return verify.test(vector);
    } catch (IllegalArgumentException e) {
      return false; // A hash has the wrong length.
    }
  }

  private static List<Digest> parsePath(JsonNode vector) {
    return vector.get("proof").valueStream().map(MerkleTest::parseHash).toList();
  }

  private static Digest parseHash(JsonNode base64) {
    byte[] bytes = Base64.getDecoder().decode(base64.asText());
    // The vectors use this text where any hash would do.
    boolean isPlaceholder = new String(bytes, StandardCharsets.ISO_8859_1).startsWith("don't care");
    return isPlaceholder ? Digest.hash(bytes) : Digest.fromBytes(bytes);
  }

  @Test
  void aCompactTreeHasTheRootAndPathsOfThePlainHashes() {
    for (int size = 0; size <= 40; size++) {
      List<Digest> leaves =
          IntStream.range(0, size).mapToObj(index -> new Digest(index, 1, 2, 3)).toList();
      MerkleTree tree =
          MerkleTree.createCompact(size, (index, writer) -> writer.write(leaves.get(index)));
      assertEquals(new MerkleTree(leaves).computeRoot(), tree.computeRoot());
      for (int index = 0; index < size; index++) {
        assertTrue(
            MerkleProofs.verifyInclusion(
                MerkleHashes.hashLeaf(leaves.get(index)),
                index,
                size,
                tree.proveInclusion(index),
                tree.computeRoot()));
      }
    }
  }
}
