package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Tells whether a node's journal holds all of its choices on a batch. Not thread-safe. */
public final class JournalCoverage {
  private final String nodeId;
  private final LongFunction<Optional<Epoch>> findEpoch;

  /** By opening epoch, the first epoch from then on whose snapshot has {@link #nodeId}. */
  private final Map<Long, Long> firstVotingEpochs = new HashMap<>();

  public JournalCoverage(String nodeId, LongFunction<Optional<Epoch>> findEpoch) {
    this.nodeId = nodeId;
    this.findEpoch = findEpoch;
  }

  /** The journal need not cover the epochs before the node's admission, in which it had no vote. */
  public boolean coversBatch(SigningHistory history, BlockHeader opening, Digest openingHash) {
    if (history.coversAllEpochs(opening.epochView(), openingHash)) {
      return true;
    }
    Long firstEpoch =
        firstVotingEpochs.computeIfAbsent(opening.epoch(), this::findFirstVotingEpoch);
    return firstEpoch != null
        && history.coversAllEpochs(opening.getOpeningView(firstEpoch), openingHash);
  }

  private @Nullable Long findFirstVotingEpoch(long openingEpoch) {
    for (long number = openingEpoch; ; number++) {
      Epoch epoch = findEpoch.apply(number).orElse(null);
      if (epoch == null) {
        return null;
      }
      if (epoch.snapshot().indexOf(nodeId) >= 0) {
        return number;
      }
    }
  }
}
