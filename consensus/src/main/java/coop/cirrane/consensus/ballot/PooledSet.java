package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import java.util.List;

/** A set on its way to a block. Its sender, the signer or a relay, answers for its signature. */
final class PooledSet {
  /** Sets move only downward in this list. */
  enum State {
    /** It waits until one of its batches is due, and may then be recorded through aggregates. */
    WAITING,
    /** The next block records it as it is. */
    WHOLE,
    /** It is recorded, redundant or invalid. */
    DONE
  }

  /**
   * A signature in a list of this size costs a third of a single one. One forgery voids the list.
   */
  static final int VERIFICATION_CHUNK_SIZE = 128;

  final SharedSet shared;
  final int signerIndex;
  final int byteCount;
  final long receivedMs;
  final int senderIndex;
  State state;

  /** The leaves that the newest {@link BallotPlan} found unrecorded, and no aggregate has taken. */
  int unrecordedLeafCount;

  /** The results of the newest {@link SetJudge#judgeSet}. */
  boolean isUseful;

  int backlogBallotCount;

  /** The latest first deadline of its batches that were expiring when it was judged. */
  long expiringDeadlineMs;

  boolean isJudged;

  private final int signatureHash;
  private boolean isVerified;

  PooledSet(SharedSet shared, int senderIndex, long receivedMs) {
    this.shared = shared;
    this.senderIndex = senderIndex;
    this.receivedMs = receivedMs;
    signerIndex = shared.set().signerIndex();
    signatureHash = shared.set().signature().hashCode();
    byteCount = shared.estimateByteCount();
    state = shared.set().getLeafCount() > SharedSet.MAX_SHARE_COUNT ? State.WHOLE : State.WAITING;
  }

  BallotSet getSet() {
    return shared.set();
  }

  /** Returns whether both hold the same signed set, whatever their shares. */
  boolean hasSameSet(PooledSet other) {
    return signatureHash == other.signatureHash && getSet().equals(other.getSet());
  }

  boolean isRelayed() {
    return senderIndex != signerIndex;
  }

  /** Has the next block record the set without an aggregate. */
  void stopWaiting() {
    if (state == State.WAITING) {
      state = State.WHOLE;
    }
  }

  /** Takes over from {@code copy}, which holds the same set. */
  void replaceCopy(PooledSet copy) {
    copy.state = State.DONE;
    isVerified = copy.isVerified;
  }

  boolean verifySignature(EpochContext context) {
    return isVerified || !verifySignatures(context, List.of(this)).isEmpty();
  }

  /**
   * Checks each signature once, and returns the sets that are not done. An invalid set is done, and
   * its sender is ignored.
   */
  @CanIgnoreReturnValue
  static List<PooledSet> verifySignatures(EpochContext context, List<PooledSet> sets) {
    List<PooledSet> unverifiedSets =
        sets.stream().filter(pooled -> !pooled.isVerified && pooled.state != State.DONE).toList();
    for (List<PooledSet> chunk : Lists.partition(unverifiedSets, VERIFICATION_CHUNK_SIZE)) {
      boolean isAllValid =
          chunk.size() > 1
              && chunk.stream().noneMatch(pooled -> context.isIgnored(pooled.senderIndex))
              && BallotSet.verifyAll(
                  context.replica.scheme(),
                  context.epoch,
                  Lists.transform(chunk, PooledSet::getSet));
      for (PooledSet pooled : chunk) {
        pooled.isVerified =
            isAllValid
                || (!context.isIgnored(pooled.senderIndex)
                    && pooled.getSet().verify(context.replica.scheme(), context.epoch));
        if (!pooled.isVerified) {
          pooled.state = State.DONE;
          context.ignoreNode(pooled.senderIndex, "invalid signature on a ballot set");
        }
      }
    }
    return sets.stream().filter(pooled -> pooled.state != State.DONE).toList();
  }
}
