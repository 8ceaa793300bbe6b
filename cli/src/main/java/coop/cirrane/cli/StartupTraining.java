package coop.cirrane.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.reflect.ClassPath;
import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.io.IOException;

/** The run that the launcher records in the JVM's AOT cache, so that commands start faster. */
public final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    var _ =
        ClassPath.from(StartupTraining.class.getClassLoader())
            .getTopLevelClassesRecursive("coop.cirrane")
            .stream()
            .map(ClassPath.ClassInfo::load)
            .toList();
    exerciseSignatures();
  }

  private static void exerciseSignatures() {
    SignatureScheme scheme = NativeSignatureScheme.INSTANCE;
    byte[] seed = new byte[BlsPrivateKey.SEED_LENGTH];
    var blsKey = BlsPrivateKey.fromSeed(seed);
    checkState(scheme.verifyPossession(blsKey.getPublicKey(), blsKey.provePossession()));
    var ed25519Key = Ed25519PrivateKey.fromSeed(seed);
    checkState(scheme.verifyEd25519(ed25519Key.getPublicKey(), seed, ed25519Key.sign(seed)));
  }
}
