package coop.cirrane.ledger.engine;

/** The work per block of each source of turns. These bounds decide which blocks are valid. */
record WorkLimits(int governanceWork, int queueWork, int expiryWork, int sweepWork) {
  static final WorkLimits RULES = new WorkLimits(4_096, 16_384, 8_192, 4_096);

  /** Returns what one member's passed proposals may use of a block before the members' queues. */
  int getMemberShareWork() {
    return queueWork / 4;
  }

  /** Together with its share, a member that is alone gets the work of the main queue. */
  int getMemberQueueWork() {
    return queueWork - getMemberShareWork();
  }
}
