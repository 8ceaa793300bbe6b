package coop.cirrane.core.epoch;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.BlsCheck;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A snapshot together with the genesis rules, which is all that checking a node signature needs.
 */
public record Epoch(Genesis genesis, Snapshot snapshot) {
  public static Epoch createFirst(Genesis genesis) {
    return new Epoch(genesis, genesis.snapshot());
  }

  public long number() {
    return snapshot.epoch();
  }

  public EpochId id() {
    return new EpochId(genesis.ledgerId(), snapshot.epoch(), snapshot.hash());
  }

  public int rulesVersion() {
    return snapshot.rulesVersion();
  }

  public boolean isVersion1() {
    return rulesVersion() == RulesVersion.FIRST;
  }

  /** Returns the proposal types in force, sorted by name. */
  public List<ProposalType> types() {
    return snapshot.charter().map(Charter::types).orElse(genesis.types());
  }

  public Optional<ProposalType> findType(String typeName) {
    for (ProposalType type : types()) {
      if (type.name().equals(typeName)) {
        return Optional.of(type);
      }
    }
    return Optional.empty();
  }

  /** Throws {@link IllegalArgumentException}, which lists the types, if there is no such type. */
  @CanIgnoreReturnValue
  public ProposalType getType(String typeName) {
    return findType(typeName)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "type must be one of %s, got \"%s\""
                        .formatted(Lists.transform(types(), ProposalType::name), typeName)));
  }

  public long getCommitQuorum() {
    return Quorums.computeCommitQuorum(snapshot.totalWeight(), genesis.commitQuorumPercent());
  }

  public long getRequiredWeight(ProposalType type) {
    return Quorums.computeRequiredWeight(snapshot.totalWeight(), type.thresholdPercent());
  }

  /** Returns the type with the highest threshold among those that {@code proposal} changes. */
  public ProposalType getStrictestType(Proposal proposal) {
    return proposal.changeCount() == 1
        ? getType(proposal.firstType())
        : Collections.max(
            Lists.transform(proposal.types(), this::getType),
            Comparator.comparingInt(ProposalType::thresholdPercent));
  }

  /** Throws {@link IllegalArgumentException} if {@code proposal} has an unknown type. */
  public long getRequiredWeight(Proposal proposal) {
    return getRequiredWeight(getStrictestType(proposal));
  }

  /** Returns whether {@code signature} aggregates one signature of each of {@code signers}. */
  public boolean verifyAggregate(
      SignatureScheme scheme, NodeSet signers, byte[] message, BlsSignature signature) {
    return createCheck(signers, message, signature)
        .filter(check -> scheme.verifyBls(check.keys(), message, signature))
        .isPresent();
  }

  /**
   * Returns the check of an aggregate, or empty if {@code signers} is not a non-empty set of this
   * epoch.
   */
  public Optional<BlsCheck> createCheck(NodeSet signers, byte[] message, BlsSignature signature) {
    return signers.nodeCount() == snapshot.nodeCount() && signers.size() > 0
        ? Optional.of(new BlsCheck(snapshot.selectBlsKeys(signers), message, signature))
        : Optional.empty();
  }

  public boolean verifySingle(
      SignatureScheme scheme, int signerIndex, byte[] message, Ed25519Signature signature) {
    return signerIndex >= 0
        && signerIndex < snapshot.nodeCount()
        && scheme.verifyEd25519(snapshot.getNode(signerIndex).ed25519Key(), message, signature);
  }
}
