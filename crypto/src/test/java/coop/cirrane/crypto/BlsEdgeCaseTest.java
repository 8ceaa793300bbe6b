package coop.cirrane.crypto;

import static coop.cirrane.crypto.SignatureSchemeContractTest.addPoint;
import static coop.cirrane.crypto.SignatureSchemeContractTest.createSeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import supranational.blst.BLST_ERROR;
import supranational.blst.P1;
import supranational.blst.P1_Affine;
import supranational.blst.P2;
import supranational.blst.P2_Affine;

class BlsEdgeCaseTest {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;
  private static final byte[] MESSAGE = "message".getBytes(UTF_8);
  private static final BigInteger GROUP_ORDER =
      new BigInteger("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16);
  private static final BlsSignature IDENTITY_SIGNATURE =
      BlsSignature.fromHex("c0" + "00".repeat(47));
  private static final BlsPublicKey IDENTITY_KEY = BlsPublicKey.fromHex("c0" + "00".repeat(95));

  private final BlsSigner signer = BlsPrivateKey.fromSeed(createSeed(1));
  private final BlsPublicKey key = signer.getPublicKey();
  private final BlsSignature signature = signer.sign(MESSAGE);

  @Test
  void theHashOfASignedMessageServesNoOtherMessage() {
    // Both have the same hash code.
    byte[] signedMessage = "Aa".getBytes(UTF_8);
    byte[] otherMessage = "BB".getBytes(UTF_8);
    BlsSignature otherSignature = signer.sign(otherMessage);
    BlsSignature lastSignature = signer.sign(signedMessage);

    assertTrue(SCHEME.verifyBls(List.of(key), signedMessage, lastSignature));
    assertTrue(SCHEME.verifyBls(List.of(key), otherMessage, otherSignature));
    assertFalse(SCHEME.verifyBls(List.of(key), otherMessage, lastSignature));
  }

  @Test
  void hashesToG1AsInRfc9380() throws IOException {
    JsonNode suite =
        new ObjectMapper().readTree(ConformanceVectors.resolveFile("hash-to-g1.json").toFile());
    byte[] domain = suite.get("dst").asText().getBytes(UTF_8);
    byte[] scalarOne = new byte[32];
    scalarOne[0] = 1;
    assertFalse(suite.get("vectors").isEmpty());
    for (JsonNode vector : suite.get("vectors")) {
      String expected =
          vector.at("/P/x").asText().substring(2) + vector.at("/P/y").asText().substring(2);
      assertEquals(
          expected,
          Bls12381.sign(scalarOne, vector.get("msg").asText().getBytes(UTF_8), domain).toHex());
    }
  }

  @Test
  void signatureVerifiesUnderTheStandardCiphersuite() {
    assertEquals(
        BLST_ERROR.BLST_SUCCESS,
        new P1_Affine(signature.toBytes())
            .core_verify(
                new P2_Affine(key.toBytes()),
                true,
                MESSAGE,
                "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"));
  }

  @Test
  void rejectsIdentityKeyAndSignature() {
    assertFalse(SCHEME.verifyPossession(IDENTITY_KEY, IDENTITY_SIGNATURE));
    assertFalse(SCHEME.verifyBls(List.of(IDENTITY_KEY), MESSAGE, IDENTITY_SIGNATURE));
    assertFalse(SCHEME.verifyBls(List.of(key), MESSAGE, IDENTITY_SIGNATURE));
    assertFalse(SCHEME.verifyBls(List.of(key, IDENTITY_KEY), MESSAGE, signature));
  }

  @Test
  void rejectsKeysThatSumToTheIdentity() {
    var keys = List.of(key, BlsPublicKey.fromBytes(new P2(key.toBytes()).neg().compress()));
    assertFalse(SCHEME.verifyBls(keys, MESSAGE, IDENTITY_SIGNATURE));
    assertFalse(SCHEME.verifyBls(keys, MESSAGE, signature));
  }

  @Test
  void batchAdditionHandlesEqualOppositeAndIdentityPoints() {
    var negated = BlsSignature.fromBytes(new P1(signature.toBytes()).neg().serialize());
    List<BlsSignature> signatures = new ArrayList<>(Collections.nCopies(40, signature));
    for (int index = 0; index < 20; index++) {
      signatures.addAll(List.of(signature, negated, IDENTITY_SIGNATURE));
    }
    assertTrue(
        SCHEME.verifyBls(
            Collections.nCopies(40, key), MESSAGE, SCHEME.aggregate(signatures).orElseThrow()));
    assertEquals(IDENTITY_SIGNATURE, SCHEME.aggregate(List.of(signature, negated)).orElseThrow());
  }

  @Test
  void rejectsSignatureOutsideTheSubgroup() {
    // x = 4 is on the curve. Multiplying by the group order leaves only its cofactor component.
    P1 curvePoint = new P1(BlsSignature.fromHex("80" + "00".repeat(46) + "04").toBytes());
    P1 torsion = new P1();
    for (int bitIndex = GROUP_ORDER.bitLength() - 1; bitIndex >= 0; bitIndex--) {
      torsion.dbl();
      if (GROUP_ORDER.testBit(bitIndex)) {
        torsion.add(curvePoint);
      }
    }
    assertFalse(torsion.is_inf());
    BlsSignature altered = addPoint(signature, torsion);
    assertTrue(SCHEME.aggregate(List.of(altered)).isPresent());
    assertFalse(SCHEME.verifyBls(List.of(key), MESSAGE, altered));
  }

  @Test
  void rejectsKeyOutsideTheSubgroup() {
    var curveKey = BlsPublicKey.fromHex("80" + "00".repeat(94) + "02");
    assertNotNull(curveKey.getPoint());
    assertFalse(Bls12381.isInSubgroup(curveKey));
    assertFalse(SCHEME.verifyPossession(curveKey, signer.provePossession()));
  }

  @Test
  void rejectsCompressedEncodingPaddedToUncompressedLength() {
    String compressed = SCHEME.aggregate(List.of(signature)).orElseThrow().toHex();
    assertFalse(
        SCHEME.verifyBls(
            List.of(key), MESSAGE, BlsSignature.fromHex(compressed + "00".repeat(48))));
  }

  @Test
  void rogueKeyForgesAnAggregateButHasNoPossessionProof() {
    BlsPublicKey victimKey = BlsPrivateKey.fromSeed(createSeed(2)).getPublicKey();
    var rogueKey =
        BlsPublicKey.fromBytes(
            new P2(key.toBytes()).add(new P2(victimKey.toBytes()).neg()).compress());
    assertTrue(SCHEME.verifyBls(List.of(victimKey, rogueKey), MESSAGE, signature));
    BlsSignature attemptedProof =
        Bls12381.sign(
            Bls12381.deriveSecret(createSeed(1)), rogueKey.toBytes(), Bls12381.POSSESSION_DOMAIN);
    assertFalse(SCHEME.verifyPossession(rogueKey, attemptedProof));
  }

  /** blst sums at most 1,024 points and pairs at most 16 in one pass. */
  @Test
  void verifiesAcrossThePassesOfBlst() {
    BlsSignature sum = SCHEME.aggregate(Collections.nCopies(2_048, signature)).orElseThrow();
    assertTrue(SCHEME.verifyBls(Collections.nCopies(2_048, key), MESSAGE, sum));
    assertFalse(SCHEME.verifyBls(Collections.nCopies(2_047, key), MESSAGE, sum));
    for (int count : new int[] {15, 16, 17, 33}) {
      List<BlsCheck> checks =
          new ArrayList<>(
              Collections.nCopies(count, new BlsCheck(List.of(key), MESSAGE, signature)));
      assertTrue(SCHEME.verifyAllBls(checks));
      checks.set(count - 1, new BlsCheck(List.of(key), MESSAGE, sum));
      assertFalse(SCHEME.verifyAllBls(checks));
    }
  }
}
