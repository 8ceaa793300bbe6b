package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.ledger.LedgerState;
import java.util.Collection;
import java.util.List;

/** A set that waits for a block. Its sender, the signer or a relay, answers for its signature. */
final class PooledSet {
  final SharedSet shared;
  final int signerIndex;
  final int senderIndex;
  final long receivedMs;

  /** The leaves that wait in a {@link PooledBatch}. */
  int waitingLeafCount;

  long retryMs = ReplicaContext.NEVER_MS;
  private boolean isVerified;

  PooledSet(SharedSet shared, int senderIndex, long receivedMs) {
    this.shared = shared;
    this.senderIndex = senderIndex;
    this.receivedMs = receivedMs;
    signerIndex = shared.set().signerIndex();
  }

  BallotSet getSet() {
    return shared.set();
  }

  boolean isRelayed() {
    return senderIndex != signerIndex;
  }

  /**
   * Returns whether {@code state} lacks some of the ballots, or one of the batches if that counts.
   */
  boolean addsBallots(LedgerState state, boolean countsUnknownBatch) {
    for (BallotLeaf leaf : getSet().leaves()) {
      if (state
          .findBatch(leaf.openingHash())
          .map(batch -> batch.lacksBallots(signerIndex, leaf))
          .orElse(countsUnknownBatch)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Checks the signatures as one list. After a failure, {@link #verifySignature} finds the cause.
   */
  static void verifySignatures(EpochContext context, Collection<PooledSet> sets) {
    List<PooledSet> unverifiedSets =
        sets.stream()
            .filter(pooled -> !pooled.isVerified && !context.isIgnored(pooled.senderIndex))
            .toList();
    if (unverifiedSets.size() > 1
        && BallotSet.verifyAll(
            context.replica.scheme(),
            context.epoch,
            unverifiedSets.stream().map(PooledSet::getSet).toList())) {
      unverifiedSets.forEach(pooled -> pooled.isVerified = true);
    }
  }

  /** Checks the Ed25519 signature once, and ignores the sender of an invalid one. */
  boolean verifySignature(EpochContext context) {
    if (!isVerified && !context.isIgnored(senderIndex)) {
      isVerified = getSet().verify(context.replica.scheme(), context.epoch);
      if (!isVerified) {
        context.ignoreNode(senderIndex, "invalid signature on a ballot set");
      }
    }
    return isVerified;
  }
}
