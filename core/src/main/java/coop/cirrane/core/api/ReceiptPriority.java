package coop.cirrane.core.api;

/**
 * Orders the receipts that queue in a node or a client. When missing weight returns, the proposals
 * of half a minute are decided at once, and their receipts would delay those of every new proposal.
 * So the receipt of a proposal that was open for long lets the others pass.
 */
public final class ReceiptPriority {
  /** How long a client waits for a deferred receipt after its standby has reported the decision. */
  public static final long DEFERRED_RECEIPT_TIMEOUT_MS = 3_000;

  /**
   * Covers the ballots that members ordinarily cast late. While weight is missing, a decision needs
   * the latest of them.
   */
  private static final long MAX_ORDINARY_WAIT_MS = 8_000;

  private ReceiptPriority() {}

  public static boolean isDeferred(long openTimeMs) {
    return openTimeMs > MAX_ORDINARY_WAIT_MS;
  }
}
