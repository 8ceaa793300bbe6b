package coop.cirrane.cli;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.receipt.Receipt;
import java.util.List;

/** Adapts a receipt to the epochs that its verifier knows. */
public final class Receipts {
  private Receipts() {}

  public static Receipt replaceTransitions(Receipt receipt, List<EpochTransition> transitions) {
    return new Receipt(
        receipt.proposal(),
        receipt.openingHeader(),
        receipt.batchPath(),
        receipt.ballots(),
        receipt.entry(),
        receipt.inclusionPath(),
        receipt.head(),
        transitions);
  }
}
