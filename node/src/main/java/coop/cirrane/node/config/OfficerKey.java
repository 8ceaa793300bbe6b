package coop.cirrane.node.config;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.keys.SecretReader;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.io.IOException;
import java.nio.file.Path;

/** The private key with which an officer of a member signs vote instructions. */
public final class OfficerKey {
  private static final String KIND = "officer_key";

  private final String officerId;
  private final String seed;
  private final Ed25519PrivateKey privateKey;

  private OfficerKey(String officerId, String seed) {
    Limits.checkIdentifier("officer_id", officerId);
    this.officerId = officerId;
    this.seed = seed;
    privateKey = Ed25519PrivateKey.fromSeed(SecretReader.parseSecret("ed25519_seed", seed));
  }

  public static OfficerKey generate(String officerId) {
    return new OfficerKey(officerId, SecretFiles.generateSecret());
  }

  public static OfficerKey read(Path file) throws IOException {
    return SecretReader.readKeyFile(
        file,
        KIND,
        fields -> new OfficerKey(fields.apply("officer_id"), fields.apply("ed25519_seed")));
  }

  public void write(Path file) throws IOException {
    KeyFiles.write(file, KIND, ImmutableMap.of("officer_id", officerId, "ed25519_seed", seed));
  }

  public String officerId() {
    return officerId;
  }

  public Ed25519PublicKey getPublicKey() {
    return privateKey.getPublicKey();
  }

  public VoteInstruction signInstruction(
      Digest ledgerId, String memberId, Digest proposalId, Choice choice, String reason) {
    return VoteInstruction.sign(
        ledgerId, memberId, proposalId, choice, reason, officerId, privateKey);
  }
}
