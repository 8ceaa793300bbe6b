package coop.cirrane.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlsBatchTest {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;

  private static BlsCheck createCheck(int index) {
    byte[] seed = new byte[BlsPrivateKey.SEED_LENGTH];
    seed[0] = (byte) index;
    BlsSigner signer = BlsPrivateKey.fromSeed(seed);
    byte[] message = ("message " + index).getBytes(UTF_8);
    return new BlsCheck(List.of(signer.getPublicKey()), message, signer.sign(message));
  }

  private static BlsCheck replaceSignature(BlsCheck check, BlsSignature signature) {
    return new BlsCheck(check.keys(), check.message(), signature);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 9, 40})
  void acceptsValidChecksAndRefusesOneInvalidAtAnyIndex(int count) {
    List<BlsCheck> checks = IntStream.range(0, count).mapToObj(BlsBatchTest::createCheck).toList();
    assertTrue(SCHEME.verifyAllBls(checks));
    for (int index = 0; index < count; index++) {
      List<BlsCheck> altered = new ArrayList<>(checks);
      altered.set(index, replaceSignature(checks.get(index), createCheck(100).signature()));
      assertFalse(SCHEME.verifyAllBls(altered));
    }
  }

  /** Their sum is unchanged, so only the random coefficients expose this. */
  @Test
  void refusesSwappedSignatures() {
    BlsCheck first = createCheck(1);
    BlsCheck second = createCheck(2);
    List<BlsCheck> swapped =
        List.of(
            replaceSignature(first, second.signature()),
            replaceSignature(second, first.signature()));
    assertFalse(SCHEME.verifyAllBls(swapped));
    assertFalse(SCHEME.verifyAllBls(List.of(createCheck(3), swapped.get(0), swapped.get(1))));
  }
}
