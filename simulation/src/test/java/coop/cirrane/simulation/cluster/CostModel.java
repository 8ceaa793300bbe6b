package coop.cirrane.simulation.cluster;

/**
 * Processor time in nanoseconds for one core per node, and disk latency.
 * journal/simulation-cost-model.md gives the source of each value of {@link #ONE_CORE}.
 *
 * @param ballotRecordNs the cost of applying one ballot record to one proposal
 * @param proposalNs the cost of decoding, executing and storing one proposal
 */
public record CostModel(
    long sendNs,
    long receiveNs,
    long byteNs,
    long blsSignNs,
    long blsVerifyNs,
    long blsFurtherMessageNs,
    long blsKeyAdditionNs,
    long blsSignatureAdditionNs,
    long ed25519SignNs,
    long ed25519VerifyNs,
    long proposalNs,
    long ballotRecordNs,
    long syncLatencyUs) {
  /** Computation takes no time. */
  public static final CostModel FREE = new CostModel(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2_000);

  public static final CostModel ONE_CORE =
      new CostModel(
          35_000, 20_000, 5, 210_000, 1_400_000, 600_000, 2_000, 1_400, 11_000, 43_000, 30_000, 10,
          2_000);
}
