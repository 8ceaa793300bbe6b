package coop.cirrane.core.api;

/**
 * Orders the receipts that queue in a node or a client. When missing weight returns, the proposals
 * of half a minute are decided at once, and their receipts would delay those of every new proposal.
 * So the receipt of a proposal that was open for long lets the others pass.
 */
public final class ReceiptPriority {
  /** Covers the ballots that members ordinarily cast late. */
  private static final long MAX_ORDINARY_WAIT_MS = 6_000;

  private ReceiptPriority() {}

  public static boolean isDeferred(long openTimeMs) {
    return openTimeMs > MAX_ORDINARY_WAIT_MS;
  }
}
