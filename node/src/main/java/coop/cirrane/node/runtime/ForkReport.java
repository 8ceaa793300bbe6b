package coop.cirrane.node.runtime;

import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.VoteArchive;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of fork.json: two finalizations that are not on one chain. While the file exists, the
 * node refuses to start.
 *
 * @param evidence the proof against every node that signed both in one view, or that signed one and
 *     a nullification of its view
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

      Certificate certificate = finalization.certificate();
      return new Finalization(
          finalization.epoch().number(),
          certificate.statement().view(),
          certificate.statement().blockHash(),
          listSignerIds(finalization),
          certificate.signature());
    }
  }

  /** A nullification, which covers its view and the later ones of its window. */
  public record Nullification(
      long epoch, long view, List<String> signerIds, BlsSignature signature) {
    public static Nullification create(EpochCertificate nullification) {
      Certificate certificate = nullification.certificate();
      return new Nullification(
          nullification.epoch().number(),
          certificate.view(),
          listSignerIds(nullification),
          certificate.signature());
    }
  }

  private static List<String> listSignerIds(EpochCertificate signed) {
    return signed.certificate().signers().stream()
        .mapToObj(index -> signed.epoch().snapshot().getNode(index).nodeId())
        .toList();
  }

  public static ForkReport create(
      EpochCertificate first, EpochCertificate second, VoteArchive archive) {
    return new ForkReport(
        Json.FORMAT_VERSION,
        first.epoch().genesis().ledgerId(),
        Finalization.create(first),
        Finalization.create(second),
        first.findEvidence(second, archive).orElse(null));
  }
}
