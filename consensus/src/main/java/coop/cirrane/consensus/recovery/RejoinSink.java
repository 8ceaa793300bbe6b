package coop.cirrane.consensus.recovery;

import coop.cirrane.core.block.Rejoin;

/** Takes this node's rejoin records to a leader. */
@FunctionalInterface
public interface RejoinSink {
  /** {@code isRepeated} is whether an earlier record is overdue. */
  void submitRejoin(Rejoin rejoin, boolean isRepeated);
}
