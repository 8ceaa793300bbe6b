package coop.cirrane.node.config;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.keys.SecretReader;
import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.Ed25519PrivateKey;
import java.io.IOException;
import java.nio.file.Path;

/** The private keys with which a node signs blocks, votes and ballots. */
public final class SigningKeys {
  private static final String KIND = "signing_keys";

  private final String ed25519Seed;
  private final String blsSeed;
  private final Ed25519PrivateKey ed25519Key;
  private final BlsPrivateKey blsKey;

  private SigningKeys(String ed25519Seed, String blsSeed) {
    this.ed25519Seed = ed25519Seed;
    this.blsSeed = blsSeed;
    ed25519Key = Ed25519PrivateKey.fromSeed(SecretReader.parseSecret("ed25519_seed", ed25519Seed));
    blsKey = BlsPrivateKey.fromSeed(SecretReader.parseSecret("bls_seed", blsSeed));
  }

  public static SigningKeys generate() {
    return new SigningKeys(SecretFiles.generateSecret(), SecretFiles.generateSecret());
  }

  public static SigningKeys read(Path file) throws IOException {
    return SecretReader.readKeyFile(
        file,
        KIND,
        fields -> new SigningKeys(fields.apply("ed25519_seed"), fields.apply("bls_seed")));
  }

  public void write(Path file) throws IOException {
    KeyFiles.write(file, KIND, ImmutableMap.of("ed25519_seed", ed25519Seed, "bls_seed", blsSeed));
  }

  public Ed25519PrivateKey toEd25519Key() {
    return ed25519Key;
  }

  public BlsPrivateKey toBlsKey() {
    return blsKey;
  }
}
