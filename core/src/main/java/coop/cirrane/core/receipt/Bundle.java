package coop.cirrane.core.receipt;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import java.util.List;

/** Many receipts against one head, as {@link BundleReader} returns them. */
public sealed interface Bundle permits ReceiptBundle, RangeBundle {
  Head head();

  /**
   * Returns the transitions that the sender assumes to be new to the reader. Later bundles of the
   * connection can rest on them, and must be verified after this one.
   */
  List<EpochTransition> transitions();

  Bundle withTransitions(List<EpochTransition> replacement);

  /** Returns the unverified time from the newest opening header to the head. */
  long getOpenTimeMs();
}
