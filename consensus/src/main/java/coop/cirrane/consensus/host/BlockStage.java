package coop.cirrane.consensus.host;

/** What a node has done with a block, or has learned about it. It serves only for metrics. */
public enum BlockStage {
  EXECUTED,
  /** The signatures in its body are valid. */
  VERIFIED,
  /** The block log has synced it. */
  STORED,
  NOTARIZED,
  FINALIZED
}
