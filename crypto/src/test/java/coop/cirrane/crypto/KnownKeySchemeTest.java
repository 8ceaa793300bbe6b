package coop.cirrane.crypto;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the tables' own verdicts with the library's, before the library confirms them. */
class KnownKeySchemeTest {
  /** A run with {@code -Dcirrane.signatureCount=N -Dcirrane.seed=S} compares N signatures. */
  private static final long SIGNATURE_COUNT = Long.getLong("cirrane.signatureCount", 8_000);

  private static final int CHECKS_PER_KEY = 400;

  @Test
  void agreesOnRandomAndMutatedSignatures() {
    long firstSeed = Long.getLong("cirrane.seed", 0);
    long validCount =
        LongStream.range(0, SIGNATURE_COUNT / CHECKS_PER_KEY)
            .parallel()
            .map(index -> countValid(drawChecks(new SplittableRandom(firstSeed + index))))
            .sum();
    System.out.printf("%d signatures, %d of them valid%n", SIGNATURE_COUNT, validCount);
    assertEquals(SIGNATURE_COUNT / 2, validCount);
  }

  @Test
  void agreesOnTheEdgeCases() {
    for (Ed25519EdgeCases.Case edge : Ed25519EdgeCases.createCases()) {
      assertEquals(
          edge.valid() ? 1 : 0,
          countValid(List.of(parseCheck(edge.publicKey(), edge.message(), edge.signature()))),
          edge.description());
    }
  }

  @Test
  void agreesOnWycheproof() throws IOException {
    Path file = ConformanceVectors.resolveFile("ed25519_test.json");
    assumeTrue(Files.exists(file), file + " is missing");
    int count = 0;
    for (JsonNode group : new ObjectMapper().readTree(file.toFile()).get("testGroups")) {
      for (JsonNode test : group.get("tests")) {
        if (test.get("sig").asText().length() == 2 * Ed25519Signature.LENGTH) {
          Ed25519Check check =
              parseCheck(
                  group.at("/publicKey/pk").asText(),
                  test.get("msg").asText(),
                  test.get("sig").asText());
          assertEquals(
              test.get("result").asText().equals("valid") ? 1 : 0,
              countValid(List.of(check)),
              test.toString());
          count++;
        }
      }
    }
    assertTrue(count > 100, count + " cases");
  }

  @Test
  void givesTheLibrarysAnswerForKnownAndUnknownKeysBeforeAndAfterTheTrial()
      throws InterruptedException {
    List<Ed25519Check> known = drawChecks(new SplittableRandom(1));
    List<Ed25519Check> unknown = drawChecks(new SplittableRandom(2));
    KnownKeyScheme scheme = new KnownKeyScheme();
    scheme.setKnownKeys(List.of(known.getFirst().key()));
    for (int round = 0; round < 2; round++) {
      List<Ed25519Check> valid = new ArrayList<>(Collections.nCopies(270, known.getFirst()));
      valid.add(unknown.getFirst());
      assertTrue(scheme.verifyAllEd25519(valid));
      for (Ed25519Check invalid : List.of(known.get(1), unknown.get(1))) {
        assertFalse(
            scheme.verifyAllEd25519(Stream.concat(valid.stream(), Stream.of(invalid)).toList()));
      }
      scheme.enableTablesIfFaster(Duration.ofMinutes(1));
      scheme.enableTables();
    }
  }

  /** Asserts that the tables accept exactly what the library does. The checks share a key. */
  private static long countValid(List<Ed25519Check> checks) {
    KnownKeyScheme scheme = new KnownKeyScheme();
    scheme.enableTables();
    scheme.setKnownKeys(List.of(checks.getFirst().key()));
    List<Ed25519Check> expected =
        checks.stream()
            .filter(check -> !NativeSignatureScheme.INSTANCE.verifyAllEd25519(List.of(check)))
            .toList();
    assertEquals(expected, scheme.listUnaccepted(checks));
    return (long) checks.size() - expected.size();
  }

  /** Returns valid and mutated signatures in turn. */
  static List<Ed25519Check> drawChecks(SplittableRandom random) {
    Ed25519PrivateKey signer = Ed25519PrivateKey.fromSeed(drawBytes(random, 32));
    List<Ed25519Check> checks = new ArrayList<>();
    while (checks.size() < CHECKS_PER_KEY) {
      byte[] message = drawBytes(random, 1 + random.nextInt(200));
      Ed25519Signature signature = signer.sign(message);
      checks.add(new Ed25519Check(signer.getPublicKey(), message.clone(), signature));
      byte[] bytes = signature.toBytes();
      switch (random.nextInt(5)) {
        case 0 -> message[random.nextInt(message.length)] ^= 1;
        case 1 -> bytes = Ed25519EdgeCases.addGroupOrder(signature).toBytes();
        case 2 -> bytes[31] ^= (byte) 0x80;
        case 3 ->
            System.arraycopy(drawBytes(random, 31), 0, bytes, random.nextBoolean() ? 0 : 32, 31);
        default -> bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      }
      checks.add(
          new Ed25519Check(signer.getPublicKey(), message, Ed25519Signature.fromBytes(bytes)));
    }
    return checks;
  }

  private static byte[] drawBytes(SplittableRandom random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static Ed25519Check parseCheck(String key, String message, String signature) {
    return new Ed25519Check(
        Ed25519PublicKey.fromHex(key),
        HexFormat.of().parseHex(message),
        Ed25519Signature.fromBytes(HexFormat.of().parseHex(signature)));
  }
}
