package coop.cirrane.consensus.evidence;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** One signer's held ballots of one priority, oldest first, and their limit in bytes. */
final class BallotBudget {
  private final long maxByteCount;
  private final SequencedSet<HeldBallots> items = new LinkedHashSet<>();
  private long byteCount;

  BallotBudget(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** The newest item may exceed the limit, so that every item can be held. */
  boolean isFull() {
    return byteCount >= maxByteCount;
  }

  boolean hasSpaceFor(HeldBallots held) {
    return byteCount + held.byteCount <= maxByteCount;
  }

  long getByteCount() {
    return byteCount;
  }

  SequencedSet<HeldBallots> getItems() {
    return items;
  }

  void add(HeldBallots held) {
    items.add(held);
    byteCount += held.byteCount;
  }

  void remove(HeldBallots held) {
    if (items.remove(held)) {
      byteCount -= held.byteCount;
    }
  }
}
