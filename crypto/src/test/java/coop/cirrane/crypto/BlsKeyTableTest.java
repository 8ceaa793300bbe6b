package coop.cirrane.crypto;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import supranational.blst.P1;
import supranational.blst.P2;

class BlsKeyTableTest {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;
  private static final byte[] MESSAGE = {1};
  private static final int KEY_COUNT = 130;

  /** The keys repeat and cancel, so that runs have equal sums and the identity as their sum. */
  @Test
  void aSelectionVerifiesLikeAPlainList() {
    SplittableRandom random = new SplittableRandom(1);
    List<BlsPublicKey> keys = new ArrayList<>();
    List<BlsSignature> signatures = new ArrayList<>();
    while (keys.size() < KEY_COUNT) {
      byte[] seed = new byte[BlsPrivateKey.SEED_LENGTH];
      seed[0] = (byte) random.nextInt(3);
      BlsSigner signer = BlsPrivateKey.fromSeed(seed);
      keys.add(signer.getPublicKey());
      signatures.add(signer.sign(MESSAGE));
      keys.add(BlsPublicKey.fromBytes(new P2(signer.getPublicKey().toBytes()).neg().compress()));
      signatures.add(
          BlsSignature.fromBytes(new P1(signatures.getLast().toBytes()).neg().serialize()));
    }
    BlsKeyTable table = new BlsKeyTable(keys);
    int validCount = 0;
    for (int round = 0; round < 80; round++) {
      BitSet indexes = new BitSet();
      indexes.set(0, round % 2 == 0 ? KEY_COUNT : 2 * random.nextInt(1, 8));
      random.ints(round / 2, 0, KEY_COUNT).forEach(indexes::flip);
      List<BlsPublicKey> expected = indexes.stream().mapToObj(keys::get).toList();
      BlsSignature sum =
          SCHEME.aggregate(indexes.stream().mapToObj(signatures::get).toList()).orElseThrow();

      assertEquals(expected, table.selectKeys(indexes));
      boolean isValid = SCHEME.verifyBls(expected, MESSAGE, sum);
      assertEquals(isValid, SCHEME.verifyBls(table.selectKeys(indexes), MESSAGE, sum));
      validCount += isValid ? 1 : 0;
      indexes.flip(random.nextInt(KEY_COUNT));
      assertFalse(SCHEME.verifyBls(table.selectKeys(indexes), MESSAGE, sum));
    }
    assertEquals(75, validCount, 4, "all but the few subsets that cancel are valid");
  }

  @Test
  void anInvalidKeyOrIndexIsRefused() {
    BlsSigner signer = BlsPrivateKey.fromSeed(new byte[BlsPrivateKey.SEED_LENGTH]);
    BlsKeyTable table =
        new BlsKeyTable(
            List.of(signer.getPublicKey(), BlsPublicKey.fromBytes(new byte[BlsPublicKey.LENGTH])));

    assertFalse(
        SCHEME.verifyBls(
            table.selectKeys(BitSet.valueOf(new long[] {3})), MESSAGE, signer.sign(MESSAGE)));
    assertThrows(
        IllegalArgumentException.class, () -> table.selectKeys(BitSet.valueOf(new long[] {4})));
  }
}
