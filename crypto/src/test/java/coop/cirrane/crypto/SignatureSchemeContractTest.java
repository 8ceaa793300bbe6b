package coop.cirrane.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import supranational.blst.P1;

/** The behavior that simulations rely on being equal in the native and the modelled scheme. */
@ParameterizedClass(name = "{index}")
@MethodSource("listImplementations")
record SignatureSchemeContractTest(Implementation implementation) {
  private static final byte[] MESSAGE = "message".getBytes(UTF_8);
  private static final byte[] OTHER_MESSAGE = "other message".getBytes(UTF_8);

  record Implementation(
      SignatureScheme scheme,
      Function<byte[], Ed25519Signer> ed25519Factory,
      Function<byte[], BlsSigner> blsFactory,
      UnaryOperator<BlsSignature> increment,
      UnaryOperator<BlsSignature> decrement) {}

  static List<Implementation> listImplementations() {
    return List.of(
        new Implementation(
            NativeSignatureScheme.INSTANCE,
            Ed25519PrivateKey::fromSeed,
            BlsPrivateKey::fromSeed,
            signature -> addPoint(signature, P1.generator()),
            signature -> addPoint(signature, P1.generator().neg())),
        new Implementation(
            ModelledSignatureScheme.INSTANCE,
            ModelledSignatureScheme::createEd25519Signer,
            ModelledSignatureScheme::createBlsSigner,
            signature -> ModelledSignatureScheme.addOffset(signature, 1),
            signature -> ModelledSignatureScheme.addOffset(signature, -1)));
  }

  static BlsSignature addPoint(BlsSignature signature, P1 point) {
    return BlsSignature.fromBytes(new P1(signature.toBytes()).add(point).serialize());
  }

  static byte[] createSeed(int index) {
    return ByteBuffer.allocate(32).putInt(index).array();
  }

  private static byte[] flipBit(byte[] bytes, int bitIndex) {
    bytes[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
    return bytes;
  }

  private SignatureScheme getScheme() {
    return implementation.scheme();
  }

  private BlsSigner createBlsSigner(int index) {
    return implementation.blsFactory().apply(createSeed(index));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100_000})
  void ed25519SignatureBindsKeyAndMessage(int messageLength) {
    byte[] message = new byte[messageLength];
    Ed25519Signer signer = implementation.ed25519Factory().apply(createSeed(1));
    Ed25519PublicKey otherKey = implementation.ed25519Factory().apply(createSeed(2)).getPublicKey();
    Ed25519Signature signature = signer.sign(message);
    assertTrue(getScheme().isValidKey(signer.getPublicKey()));
    assertTrue(getScheme().verifyEd25519(signer.getPublicKey(), message, signature));
    assertFalse(getScheme().verifyEd25519(signer.getPublicKey(), MESSAGE, signature));
    assertFalse(getScheme().verifyEd25519(otherKey, message, signature));
  }

  @Test
  void rejectsEverySingleBitChangeOfASignature() {
    Ed25519Signer ed25519Signer = implementation.ed25519Factory().apply(createSeed(1));
    Ed25519Signature ed25519Signature = ed25519Signer.sign(MESSAGE);
    for (int bitIndex = 0; bitIndex < 8 * Ed25519Signature.LENGTH; bitIndex++) {
      var altered = Ed25519Signature.fromBytes(flipBit(ed25519Signature.toBytes(), bitIndex));
      assertFalse(getScheme().verifyEd25519(ed25519Signer.getPublicKey(), MESSAGE, altered));
    }
    BlsSigner blsSigner = createBlsSigner(1);
    BlsSignature uncompressed = blsSigner.sign(MESSAGE);
    BlsSignature compressed = getScheme().aggregate(List.of(uncompressed)).orElseThrow();
    for (BlsSignature signature : List.of(uncompressed, compressed)) {
      assertTrue(getScheme().verifyBls(List.of(blsSigner.getPublicKey()), MESSAGE, signature));
      for (int bitIndex = 0; bitIndex < 8 * signature.toBytes().length; bitIndex++) {
        var altered = BlsSignature.fromBytes(flipBit(signature.toBytes(), bitIndex));
        assertFalse(
            getScheme().verifyBls(List.of(blsSigner.getPublicKey()), MESSAGE, altered),
            "bitIndex=" + bitIndex);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 15, 16, 17, 84, 600})
  void aggregateVerifiesOnlyForItsExactSigners(int signerCount) {
    List<BlsSigner> signers =
        IntStream.range(0, signerCount).mapToObj(this::createBlsSigner).toList();
    List<BlsPublicKey> keys = signers.stream().map(BlsSigner::getPublicKey).toList();
    BlsSignature aggregate =
        getScheme()
            .aggregate(signers.stream().map(signer -> signer.sign(MESSAGE)).toList())
            .orElseThrow();
    assertTrue(aggregate.isCompressed());
    assertTrue(getScheme().verifyBls(keys, MESSAGE, aggregate));
    assertFalse(getScheme().verifyBls(keys, OTHER_MESSAGE, aggregate));
    assertFalse(getScheme().verifyBls(keys.subList(1, signerCount), MESSAGE, aggregate));
  }

  @Test
  void invalidSignaturesCanCancelInAnAggregate() {
    BlsSigner first = createBlsSigner(1);
    BlsSigner second = createBlsSigner(2);
    BlsSignature firstSignature = implementation.increment().apply(first.sign(MESSAGE));
    BlsSignature secondSignature = implementation.decrement().apply(second.sign(MESSAGE));
    BlsSignature aggregate =
        getScheme().aggregate(List.of(firstSignature, secondSignature)).orElseThrow();
    assertFalse(getScheme().verifyBls(List.of(first.getPublicKey()), MESSAGE, firstSignature));
    assertFalse(getScheme().verifyBls(List.of(second.getPublicKey()), MESSAGE, secondSignature));
    assertTrue(
        getScheme()
            .verifyBls(List.of(first.getPublicKey(), second.getPublicKey()), MESSAGE, aggregate));
  }

  @Test
  void possessionProofIsBoundToItsKeyAndDomain() {
    BlsSigner signer = createBlsSigner(1);
    BlsPublicKey key = signer.getPublicKey();
    assertTrue(signer.provePossession().isCompressed());
    assertTrue(getScheme().verifyPossession(key, signer.provePossession()));
    assertFalse(getScheme().verifyPossession(key, createBlsSigner(2).provePossession()));
    assertFalse(getScheme().verifyPossession(key, signer.sign(key.toBytes())));
    assertFalse(getScheme().verifyBls(List.of(key), key.toBytes(), signer.provePossession()));
  }

  @Test
  void aListOfPossessionProofsIsValidOnlyIfEachOneIs() {
    List<Map.Entry<BlsPublicKey, BlsSignature>> proofs = new ArrayList<>();
    for (int seed = 1; seed <= 20; seed++) {
      assertTrue(getScheme().verifyAllPossessions(proofs));
      BlsSigner signer = createBlsSigner(seed);
      proofs.add(Map.entry(signer.getPublicKey(), signer.provePossession()));
    }
    for (int index = 1; index < proofs.size(); index++) {
      // Exchanged proofs have the same sum.
      var exchanged = new ArrayList<>(proofs);
      var first = proofs.get(index - 1);
      var second = proofs.get(index);
      exchanged.set(index - 1, Map.entry(first.getKey(), second.getValue()));
      exchanged.set(index, Map.entry(second.getKey(), first.getValue()));
      assertFalse(getScheme().verifyAllPossessions(exchanged));
    }
  }

  @Test
  void randomBytesProduceNegativeResults() {
    var random = new Random(1);
    BlsSigner signer = createBlsSigner(1);
    BlsSignature signature = signer.sign(MESSAGE);
    for (int iteration = 0; iteration < 500; iteration++) {
      byte[] bytes = new byte[96];
      random.nextBytes(bytes);
      BlsPublicKey key = BlsPublicKey.fromBytes(bytes);
      assertFalse(getScheme().verifyPossession(key, signer.provePossession()));
      assertFalse(getScheme().verifyBls(List.of(key), MESSAGE, signature));
      assertEquals(
          Optional.empty(),
          getScheme().aggregate(List.of(signature, BlsSignature.fromBytes(bytes))));
    }
    assertEquals(Optional.empty(), getScheme().aggregate(List.of()));
  }
}
