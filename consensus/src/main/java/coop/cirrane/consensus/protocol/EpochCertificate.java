package coop.cirrane.consensus.protocol;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.ledger.Ledger;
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
}
