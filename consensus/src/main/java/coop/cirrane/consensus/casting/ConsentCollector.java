package coop.cirrane.consensus.casting;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.crypto.BlsSignature;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The consents to end one epoch of rules versions 1 to 3. Every node collects them: a leader to
 * build the upgrade, and the others to replace a leader that does not. A node consents also while
 * it recovers, since a consent contradicts no signature.
 */
public final class ConsentCollector {
  /** The peers, apart from the leaders, that get this node's consent in one maintenance. */
  private static final int PEER_COUNT_PER_ROUND = 32;

  private final EpochContext context;
  private final OwnFence fence;

  private final Map<Integer, BlsSignature> signaturesByNode = new TreeMap<>();

  /** The senders of an invalid consent since the last maintenance. */
  private final BitSet invalidSenders = new BitSet();

  private long weight;
  private boolean isSigning;
  private int nextPeerIndex;

  public ConsentCollector(EpochContext context, OwnFence fence) {
    this.context = context;
    this.fence = fence;
  }

  /** Returns whether the epoch awaits the upgrade. */
  public boolean isActive() {
    return context.epoch.rulesVersion() < RulesVersion.FOURTH;
  }

  /** Signs this node's consent, or repeats it. */
  public void runMaintenance() {
    invalidSenders.clear();
    if (!isActive() || context.selfIndex < 0) {
      return;
    }
    BlsSignature own = signaturesByNode.get(context.selfIndex);
    if (own != null) {
      IntStream peers =
          IntStream.range(nextPeerIndex, nextPeerIndex + PEER_COUNT_PER_ROUND)
              .map(index -> index % context.getNodeCount());
      nextPeerIndex = (nextPeerIndex + PEER_COUNT_PER_ROUND) % context.getNodeCount();
      context.send(
          IntStream.concat(context.getTargets().streamLeadersAfter(-1, context.schedule), peers),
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

  /** A node costs at most one verification per maintenance, and can correct an invalid consent. */
  public void onConsent(int senderIndex, BlsSignature signature) {
    if (isActive()
        && !signaturesByNode.containsKey(senderIndex)
        && !invalidSenders.get(senderIndex)
        && !addIfValid(senderIndex, signature)) {
      invalidSenders.set(senderIndex);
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

  public boolean hasRequiredWeight() {
    return weight > 0 && weight >= UpgradeConsent.getRequiredWeight(context.epoch);
  }

  /** Returns empty from rules version 4 on. */
  public Optional<ClusterStatus.Upgrade> findStatus() {
    if (!isActive()) {
      return Optional.empty();
    }
    List<String> missingNodeIds =
        context
            .schedule
            .streamNodesByWeight()
            .filter(index -> !signaturesByNode.containsKey(index))
            .mapToObj(context::getNodeId)
            .toList();
    return Optional.of(
        new ClusterStatus.Upgrade(
            weight, UpgradeConsent.getRequiredWeight(context.epoch), missingNodeIds));
  }

  /** Returns empty until the consents have the weight that the upgrade needs. */
  public Optional<UpgradeConsent> findConsent() {
    return hasRequiredWeight() ? aggregate(signaturesByNode) : Optional.empty();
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
