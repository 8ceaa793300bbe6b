package coop.cirrane.faults.checker;

/** The promises of docs/auditors/promises.md that a client history can break. */
public enum Promise {
  /** Each commit has a valid certificate under its epoch's weights, and none conflict. */
  CERTIFIED_COMMITS,
  /** All answers come from one hash chain, and verify against later heads. */
  ONE_CHAIN,
  /** No answer lacks a commit that a client had seen before the request started. */
  NO_STALE_READS,
  /** Each offense is in the ledger once, with valid evidence. */
  OFFENSES_PROVEN,
  /** No outcome rests on less weight than its threshold, or on ballots that were not cast. */
  THRESHOLDS_MET,
  /** The chain records each ballot that an honest node had time to cast, also after the outcome. */
  NO_LOST_BALLOTS,
  DECIDED_ONCE,
  /** The chain holds one choice of an honest node on a proposal, over all epochs. */
  CHOSEN_ONCE,
  /** Weights change only as passed decisions say, at the next boundary. */
  WEIGHTS_BY_DECISION,
  NO_FALSE_ACCUSATION,
  /** After the faults end, each proposal has a receipt and each node serves the ledger. */
  RECOVERY
}
