package coop.cirrane.node.runtime;

import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of fork.json: two finalizations that are not on one chain. While the file exists, the
 * node refuses to start.
 *
 * @param evidence if both are of one view, the proof against every node that signed both
 */
public record ForkReport(
    int version,
    Digest ledgerId,
    Finalization first,
    Finalization second,
    @Nullable Evidence evidence) {
  /** A finalization, with its signers by ID. */
  public record Finalization(
      long epoch, long view, Digest blockHash, List<String> signerIds, BlsSignature signature) {
    static Finalization create(EpochCertificate finalization) {
      Snapshot snapshot = finalization.epoch().snapshot();
      Certificate certificate = finalization.certificate();
      return new Finalization(
          snapshot.epoch(),
          certificate.statement().view(),
          certificate.statement().blockHash(),
          certificate.signers().stream()
              .mapToObj(index -> snapshot.getNode(index).nodeId())
              .toList(),
          certificate.signature());
    }
  }

  public static ForkReport create(EpochCertificate first, EpochCertificate second) {
    return new ForkReport(
        Json.FORMAT_VERSION,
        first.epoch().genesis().ledgerId(),
        Finalization.create(first),
        Finalization.create(second),
        first.findEvidence(second).orElse(null));
  }
}
