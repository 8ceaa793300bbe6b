package coop.cirrane.crypto;

import static coop.cirrane.crypto.Microbenchmark.printCost;
import static coop.cirrane.crypto.SignatureSchemeContractTest.createSeed;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.Test;
import supranational.blst.BLST_ERROR;
import supranational.blst.P1;
import supranational.blst.P1_Affine;
import supranational.blst.P2;
import supranational.blst.P2_Affine;

/** Runs only on request: {@code bin/test -pl crypto -Dtest=CryptoBenchmark}. */
class CryptoBenchmark {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;
  private static final byte[] MESSAGE = new byte[128];

  @Test
  void measureEd25519() {
    var signer = Ed25519PrivateKey.fromSeed(createSeed(1));
    byte[] key = signer.getPublicKey().toBytes();
    Ed25519Signature signature = signer.sign(MESSAGE);
    printCost("Ed25519 sign", 5000, () -> signer.sign(MESSAGE).equals(signature));
    printCost(
        "Ed25519 verify, newly decoded key",
        5000,
        () -> SCHEME.verifyEd25519(Ed25519PublicKey.fromBytes(key), MESSAGE, signature));
    printCost(
        "Ed25519 prime-order check, uncached", 1000, () -> Ed25519.validatePublicKeyFull(key, 0));
    printCost(
        "Baseline: Bouncy Castle verify",
        1000,
        () -> Ed25519.verify(signature.toBytes(), 0, key, 0, MESSAGE, 0, MESSAGE.length));
  }

  @Test
  void measureBls() {
    var signers =
        IntStream.range(0, 600)
            .mapToObj(index -> BlsPrivateKey.fromSeed(createSeed(index)))
            .toList();
    BlsSigner first = signers.getFirst();
    BlsSignature proof = first.provePossession();
    printCost("BLS sign", 300, () -> !first.sign(MESSAGE).isCompressed());
    printCost(
        "BLS possession check", 100, () -> SCHEME.verifyPossession(first.getPublicKey(), proof));
    for (int count : new int[] {1, 84, 600}) {
      var keys = signers.stream().limit(count).map(BlsSigner::getPublicKey).toList();
      var signatures = signers.stream().limit(count).map(signer -> signer.sign(MESSAGE)).toList();
      BlsSignature sum = SCHEME.aggregate(signatures).orElseThrow();
      var points = keys.stream().map(key -> new P2_Affine(key.toBytes())).toList();
      printCost(
          "BLS aggregate " + count,
          100,
          () -> SCHEME.aggregate(signatures).orElseThrow().equals(sum));
      printCost(
          "Baseline: jblst aggregate " + count,
          100,
          () -> aggregateWithJblst(signatures).equals(sum));
      // As for a certificate, the hash of the message is cached.
      printCost("BLS verify " + count, 100, () -> SCHEME.verifyBls(keys, MESSAGE, sum));
      printCost("Baseline: jblst verify " + count, 100, () -> verifyWithJblst(points, sum));
    }
  }

  private static BlsSignature aggregateWithJblst(List<BlsSignature> signatures) {
    var sum = new P1();
    signatures.forEach(signature -> sum.add(new P1_Affine(signature.toBytes())));
    return BlsSignature.fromBytes(sum.compress());
  }

  private static boolean verifyWithJblst(List<P2_Affine> keys, BlsSignature signature) {
    var sum = new P2();
    keys.forEach(sum::add);
    return new P1_Affine(signature.toBytes())
            .core_verify(
                sum.to_affine(), true, MESSAGE, new String(Bls12381.SIGNATURE_DOMAIN, US_ASCII))
        == BLST_ERROR.BLST_SUCCESS;
  }
}
