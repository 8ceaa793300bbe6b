package coop.cirrane.ledger.engine;

/** The work per block of each source of turns. These bounds decide which blocks are valid. */
record WorkLimits(int governanceWork, int queueWork, int expiryWork, int sweepWork) {
  static final WorkLimits RULES = new WorkLimits(4_096, 16_384, 8_192, 4_096);
}
