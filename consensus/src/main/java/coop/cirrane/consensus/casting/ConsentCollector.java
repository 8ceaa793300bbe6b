package coop.cirrane.consensus.casting;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The consents to end one epoch of rules versions 1 to 3. A consenting node sends its own to the
 * leaders, and builds the upgrade when it leads and holds the required weight.
 */
public final class ConsentCollector {
  private final EpochContext context;
  private final OwnFence fence;

  private final Map<Integer, BlsSignature> signaturesByNode = new TreeMap<>();
  private long weight;
  private boolean isSigning;

  public ConsentCollector(EpochContext context, OwnFence fence) {
    this.context = context;
    this.fence = fence;
  }

  /** Returns whether this node waits for the upgrade, and so casts no ballot in this epoch. */
  public boolean isActive() {
    return context.epoch.rulesVersion() < RulesVersion.FOURTH;
  }

  /** Signs this node's consent, or repeats it. */
  public void runMaintenance() {
    if (!isActive() || context.selfIndex < 0) {
      return;
    }
    BlsSignature own = signaturesByNode.get(context.selfIndex);
    if (own != null) {
      context.send(
          context.getTargets().streamLeadersAfter(-1, context.schedule),
          new Message.Consent(context.getEpochNumber(), own));
    } else if (!isSigning && fence.chain.advanceEpoch()) {
      isSigning = true;
      context.replica.host().signBallot(new BallotRequest.SignUpgradeConsent(), this::onSigned);
    }
  }

  /** A signer that has restarted, or is ahead of the ledger, signs for another epoch. */
  private void onSigned(BallotResult result) {
    isSigning = false;
    if (context.isOpen()
        && !(result instanceof BallotResult.Consent(BlsSignature signature)
            && addIfValid(context.selfIndex, signature))) {
      fence.discard();
    }
  }

  /** A node costs one verification per epoch. */
  public void onConsent(int senderIndex, BlsSignature signature) {
    if (isActive()
        && !signaturesByNode.containsKey(senderIndex)
        && !addIfValid(senderIndex, signature)) {
      context.ignoreNode(senderIndex, "invalid consent to the upgrade");
    }
  }

  private boolean addIfValid(int nodeIndex, BlsSignature signature) {
    boolean isValid =
        aggregate(Map.of(nodeIndex, signature))
            .filter(consent -> consent.verify(context.replica.scheme(), context.epoch))
            .isPresent();
    if (isValid && signaturesByNode.putIfAbsent(nodeIndex, signature) == null) {
      weight += context.getWeight(nodeIndex);
      context.requestAdvance();
    }
    return isValid;
  }

  /** Returns empty until the consents have the weight that the upgrade needs. */
  public Optional<UpgradeConsent> findConsent() {
    return weight > 0 && weight >= UpgradeConsent.getRequiredWeight(context.epoch)
        ? aggregate(signaturesByNode)
        : Optional.empty();
  }

  private Optional<UpgradeConsent> aggregate(Map<Integer, BlsSignature> signatures) {
    NodeSet signers =
        NodeSet.of(context.getNodeCount(), signatures.keySet().stream().mapToInt(index -> index));
    return context
        .replica
        .scheme()
        .aggregate(List.copyOf(signatures.values()))
        .map(signature -> new UpgradeConsent(signers, signature));
  }
}
