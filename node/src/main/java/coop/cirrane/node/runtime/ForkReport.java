package coop.cirrane.node.runtime;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of fork.json: two finalizations of one epoch that are not on one chain. While the
 * file exists, the node refuses to start.
 *
 * @param evidence if both are of one view, the proof against every node that signed both
 */
public record ForkReport(
    int version,
    Digest ledgerId,
    long epoch,
    Finalization first,
    Finalization second,
    @Nullable Evidence evidence) {
  /** A finalization, with its signers by ID. */
  public record Finalization(
      long view, Digest blockHash, List<String> signerIds, BlsSignature signature) {
    static Finalization create(Snapshot snapshot, Certificate certificate) {
      return new Finalization(
          certificate.statement().view(),
          certificate.statement().blockHash(),
          certificate.signers().stream()
              .mapToObj(index -> snapshot.getNode(index).nodeId())
              .toList(),
          certificate.signature());
    }
  }

  public static ForkReport create(Epoch epoch, Certificate first, Certificate second) {
    return new ForkReport(
        Json.FORMAT_VERSION,
        epoch.genesis().ledgerId(),
        epoch.number(),
        Finalization.create(epoch.snapshot(), first),
        Finalization.create(epoch.snapshot(), second),
        first.statement().conflictsWith(second.statement())
            ? Evidence.create(
                epoch.number(),
                SignedClaim.OfVote.fromCertificate(first),
                SignedClaim.OfVote.fromCertificate(second))
            : null);
  }
}
