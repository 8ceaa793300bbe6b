package coop.cirrane.core.api;

import java.util.concurrent.TimeUnit;

/**
 * Orders the receipts that queue in a node or a client. When missing weight returns, the proposals
 * of half a minute are decided at once, and their receipts would delay those of every new proposal.
 * So a receipt is due later the longer its proposal was open. It waits only while others are due.
 */
public final class ReceiptPriority {
  /** Covers the ballots that members ordinarily cast late. */
  private static final long MAX_ORDINARY_WAIT_MS = 6_000;

  private static final long MAX_DEFERRAL_MS = 10_000;

  private ReceiptPriority() {}

  /** Returns how much later than its arrival the receipt of such a proposal is due. */
  public static long getDeferralNs(long openTimeMs) {
    return openTimeMs <= MAX_ORDINARY_WAIT_MS
        ? 0
        : TimeUnit.MILLISECONDS.toNanos(Math.min(MAX_DEFERRAL_MS, openTimeMs / 3));
  }
}
