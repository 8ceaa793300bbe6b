package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.SetLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;

/**
 * Verifies sheets and leaves through a {@link SignatureCache}. The leaves of a set share a check.
 */
final class BallotSignatureCache {
  private final SignatureScheme scheme;
  private final SignatureCache signatures;

  BallotSignatureCache(SignatureScheme scheme, SignatureCache signatures) {
    this.scheme = scheme;
    this.signatures = signatures;
  }

  boolean verifyAll(Epoch epoch, Digest openingHash, List<BallotProof> proofs) {
    EpochId epochId = epoch.id();
    // The ID of the epoch names the signers' keys.
    Digest epochKey = epochId.startMessage(Domain.BALLOT_SET).toDigest();
    List<BallotProof> unmarkedProofs =
        proofs.stream()
            .filter(
                proof -> !(proof instanceof SetLeaf leaf && leaf.isVerified(epochId, openingHash)))
            .toList();
    if (!signatures.verifyAll(
        unmarkedProofs,
        (proof, writer) -> {
          proof.writeSignedContent(openingHash, writer.write(epochKey));
          writer.write(proof.attestation());
        },
        chunk -> chunk.stream().allMatch(proof -> proof.verify(scheme, epoch, openingHash)))) {
      return false;
    }
    for (BallotProof proof : unmarkedProofs) {
      if (proof instanceof SetLeaf leaf) {
        leaf.markVerified(epochId, openingHash);
      }
    }
    return true;
  }
}
