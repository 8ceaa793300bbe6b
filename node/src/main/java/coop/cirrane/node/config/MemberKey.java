package coop.cirrane.node.config;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.keys.SecretReader;
import coop.cirrane.crypto.Ed25519PrivateKey;
import java.io.IOException;
import java.nio.file.Path;

/** The private key with which a member signs proposals. */
public final class MemberKey {
  private static final String KIND = SecretReader.MEMBER_KEY_KIND;

  private final String memberId;
  private final String seed;
  private final Ed25519PrivateKey privateKey;

  private MemberKey(String memberId, String seed) {
    Limits.checkIdentifier("member_id", memberId);
    this.memberId = memberId;
    this.seed = seed;
    privateKey = Ed25519PrivateKey.fromSeed(SecretReader.parseSecret("ed25519_seed", seed));
  }

  public static MemberKey generate(String memberId) {
    return new MemberKey(memberId, SecretFiles.generateSecret());
  }

  public static MemberKey read(Path file) throws IOException {
    return SecretReader.readKeyFile(
        file,
        KIND,
        fields -> new MemberKey(fields.apply("member_id"), fields.apply("ed25519_seed")));
  }

  public void write(Path file) throws IOException {
    KeyFiles.write(file, KIND, ImmutableMap.of("member_id", memberId, "ed25519_seed", seed));
  }

  public String memberId() {
    return memberId;
  }

  public Ed25519PrivateKey toPrivateKey() {
    return privateKey;
  }

  public MemberInfo toMemberInfo() {
    return new MemberInfo(memberId, privateKey.getPublicKey());
  }
}
