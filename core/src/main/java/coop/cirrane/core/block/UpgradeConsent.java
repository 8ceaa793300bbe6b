package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;

/**
 * The consent of nodes to end an epoch of an earlier version and continue under rules version 4. A
 * certificate cannot stand for it, because older software finalizes any notarized block.
 */
public record UpgradeConsent(NodeSet signers, BlsSignature signature) implements Encodable {
  public UpgradeConsent {
    checkArgument(signature.isCompressed(), "the signature of a consent must be compressed");
  }

  public static byte[] toSignedBytes(EpochId epochId) {
    return epochId.startMessage(Domain.UPGRADE_CONSENT).writeByte(RulesVersion.FOURTH).toBytes();
  }

  /** Returns the weight of the highest threshold, which is that of {@code charter_change}. */
  public static long getRequiredWeight(Epoch epoch) {
    long weight = epoch.getCommitQuorum();
    for (ProposalType type : epoch.types()) {
      weight = Math.max(weight, epoch.getRequiredWeight(type));
    }
    return weight;
  }

  public boolean hasRequiredWeight(Epoch epoch) {
    return signers.nodeCount() == epoch.snapshot().nodeCount()
        && epoch.snapshot().sumWeight(signers) >= getRequiredWeight(epoch);
  }

  /** Checks the signature, and not the weight. */
  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return epoch.verifyAggregate(scheme, signers, toSignedBytes(epoch.id()), signature);
  }

  public static UpgradeConsent read(ByteReader reader) {
    return new UpgradeConsent(NodeSet.read(reader), reader.readCompressedBlsSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(signers).writeFixed(signature.toBytes());
  }
}
