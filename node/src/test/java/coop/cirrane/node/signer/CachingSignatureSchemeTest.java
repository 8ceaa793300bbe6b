package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import coop.cirrane.crypto.BlsCheck;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import org.junit.jupiter.api.Test;

class CachingSignatureSchemeTest {
  private final BlsSigner key = ModelledSignatureScheme.createBlsSigner(new byte[] {1});
  private final List<BlsPublicKey> keys = List.of(key.getPublicKey());
  private int pairingCount;

  private final SignatureScheme countingScheme =
      Reflection.newProxy(
          SignatureScheme.class,
          (_, method, arguments) -> {
            pairingCount +=
                method.getName().equals("verifyAllBls") ? ((List<?>) arguments[0]).size() : 1;
            return method.invoke(ModelledSignatureScheme.INSTANCE, arguments);
          });
  private final SignatureScheme scheme = new CachingSignatureScheme(countingScheme);

  private BlsCheck createCheck(int number) {
    byte[] message = Ints.toByteArray(number);
    return new BlsCheck(keys, message, key.sign(message));
  }

  private boolean verify(BlsCheck check) {
    return scheme.verifyBls(check.keys(), check.message(), check.signature());
  }

  @Test
  void repeatsNoRecentCheck() {
    assertTrue(verify(createCheck(0)));
    assertTrue(scheme.verifyAllBls(List.of(createCheck(0), createCheck(1))));
    assertTrue(verify(createCheck(0)) && verify(createCheck(1)));
    assertEquals(2, pairingCount);

    for (int number = 2; number <= CachingSignatureScheme.MAX_CHECK_COUNT; number++) {
      assertTrue(verify(createCheck(number)));
    }
    pairingCount = 0;
    assertTrue(verify(createCheck(1)) && verify(createCheck(0)));
    assertEquals(1, pairingCount);
  }

  @Test
  void acceptsNoOtherKeysMessageOrSignature() {
    BlsCheck valid = createCheck(0);
    BlsCheck other = createCheck(1);
    assertTrue(scheme.verifyAllBls(List.of(valid, other)));
    BlsPublicKey otherKey = ModelledSignatureScheme.createBlsSigner(new byte[] {2}).getPublicKey();
    for (BlsCheck forged :
        List.of(
            new BlsCheck(List.of(key.getPublicKey(), otherKey), valid.message(), valid.signature()),
            new BlsCheck(keys, other.message(), valid.signature()),
            new BlsCheck(keys, valid.message(), other.signature()))) {
      for (int count = 0; count < 2; count++) {
        assertFalse(verify(forged));
        assertFalse(scheme.verifyAllBls(List.of(valid, forged)));
      }
    }
  }
}
