package coop.cirrane.client;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.keys.SecretReader;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.Ed25519Signer;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Signs one member's proposals and withdrawals for one ledger. Thread-safe. */
public final class MemberSigner {
  private static final SecureRandom NONCES = new SecureRandom();

  private final Digest ledgerId;
  private final String memberId;
  private final Ed25519Signer signer;

  /** {@code signer} can be a key in memory or the adapter of a hardware key. */
  public MemberSigner(Genesis genesis, String memberId, Ed25519Signer signer) {
    Limits.checkIdentifier("member_id", memberId);
    ledgerId = genesis.ledgerId();
    this.memberId = memberId;
    this.signer = signer;
  }

  /**
   * Loads the file that {@code cirrane ceremony member} wrote. Throws {@link
   * IllegalArgumentException} if it is another kind of file, or if other users can access it.
   */
  public static MemberSigner load(Genesis genesis, Path keyFile) throws IOException {
    return SecretReader.readKeyFile(
        keyFile,
        SecretReader.MEMBER_KEY_KIND,
        fields ->
            new MemberSigner(
                genesis,
                fields.apply("member_id"),
                Ed25519PrivateKey.fromSeed(
                    SecretReader.parseSecret("ed25519_seed", fields.apply("ed25519_seed")))));
  }

  public String getMemberId() {
    return memberId;
  }

  /** Signs a new proposal of one change, on which nodes may vote for {@code deadline}. */
  public SignedProposal signProposal(KeyChange change, Duration deadline) {
    return signProposal(List.of(change), "", null, deadline);
  }

  /**
   * Signs a new proposal whose changes apply together or not at all. Each call gives another
   * proposal ID, so retry with the result and not with another call.
   *
   * @param rationale free text, or empty
   * @param effectiveTime from when the values are in force, or null for the time of passing
   */
  public SignedProposal signProposal(
      List<KeyChange> changes,
      String rationale,
      @Nullable Instant effectiveTime,
      Duration deadline) {
    return SignedProposal.sign(
        ledgerId,
        new Proposal(
            memberId,
            signer.getPublicKey(),
            changes,
            rationale,
            effectiveTime == null
                ? OptionalLong.empty()
                : OptionalLong.of(effectiveTime.toEpochMilli()),
            System.currentTimeMillis() + deadline.toMillis(),
            NONCES.nextLong()),
        signer);
  }

  public Withdrawal signWithdrawal(Digest proposalId) {
    return Withdrawal.sign(ledgerId, proposalId, signer);
  }
}
