package coop.cirrane.core.reads;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueQuery;
import java.util.OptionalLong;

/** Gives true answers to the queries of one read, or throws. */
public interface AnswerSource {
  /** Returns the header at which the read holds. */
  BlockHeader getHeader();

  /** Answers a query at {@link #getHeader}, with the header's time in place of an earlier one. */
  ValueAnswer fetchAnswer(ValueQuery query);

  /**
   * Answers a query at that header or a later one.
   *
   * @param beforeIndex for a history with {@code before_version}, the ledger index of that version
   */
  ValueAnswer fetchLaterAnswer(ValueQuery query, OptionalLong beforeIndex);

  Epoch getEpoch(long number);

  /** Requires an epoch from {@link #getTrustedEpochNumber} on. */
  BlockHeader getClosingHeader(long epochNumber);

  /** Returns the first epoch whose keys are trusted. */
  default long getTrustedEpochNumber() {
    return 0;
  }
}
