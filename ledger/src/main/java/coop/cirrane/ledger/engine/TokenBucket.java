package coop.cirrane.ledger.engine;

import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.tally.SignerBudgets;

/**
 * The kinds of record for which each voter has a token bucket in block time. So neither its late
 * ballots nor its votes on old proposals can delay its votes on new ones.
 */
public enum TokenBucket {
  /** Records that add a ballot on an open proposal, and cost one token. */
  PROMPT,
  /** Those that cost more, because of their cold pages. */
  BACKLOG,
  LATE;

  /** The rate of all voters together, per bucket. Half is shared equally, and half by weight. */
  public static final int TOKENS_PER_SECOND = 20_000;

  /** A record costs one token, and one more for each such load of pages that are not hot. */
  public static final int COLD_LOAD_PER_TOKEN = 256 << 10;

  byte[] createKey() {
    return EngineKeys.TOKENS.createKey(ordinal());
  }

  SignerBudgets load(StateReader rows, Snapshot snapshot, long timestampMs) {
    return new SignerBudgets(snapshot, rows.getState(createKey()), timestampMs, TOKENS_PER_SECOND);
  }
}
