package coop.cirrane.consensus.protocol;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.VoteArchive;
import java.util.Optional;

/** A certificate with the epoch whose nodes signed it. */
public record EpochCertificate(Epoch epoch, Certificate certificate) {
  public static EpochCertificate fromStoredHead(Ledger ledger, Head head) {
    return new EpochCertificate(
        ledger.findEpoch(head.header().epoch()).orElseThrow(), head.toCertificate());
  }

  /** Returns the proof against the nodes that signed both, if the signing rules forbid that. */
  public Optional<Evidence> findEvidence(EpochCertificate other) {
    return epoch.id().equals(other.epoch.id())
            && certificate.statement().conflictsWith(other.certificate.statement())
        ? Optional.of(
            Evidence.create(
                epoch.number(),
                SignedClaim.OfVote.fromCertificate(certificate),
                SignedClaim.OfVote.fromCertificate(other.certificate)))
        : Optional.empty();
  }

  /**
   * Like {@link #findEvidence(EpochCertificate)}, for finalizations of different branches. If their
   * views differ, a stored nullification may have skipped one of them.
   */
  public Optional<Evidence> findEvidence(EpochCertificate other, VoteArchive archive) {
    return findEvidence(other)
        .or(() -> other.findNullifiedEvidence(archive))
        .or(() -> findNullifiedEvidence(archive));
  }

  private Optional<Evidence> findNullifiedEvidence(VoteArchive archive) {
    return archive
        .findNullification(new EpochView(epoch.number(), certificate.view()))
        .flatMap(nullification -> findEvidence(new EpochCertificate(epoch, nullification)));
  }
}
