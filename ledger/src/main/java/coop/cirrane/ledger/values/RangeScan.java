package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.RangePath;
import coop.cirrane.core.values.ValueHashes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Visits adjacent leaves, and collects their path to the root. */
final class RangeScan {
  private final RowSource rows;
  private final byte[] fromKey;
  private final BiPredicate<byte[], LeafSummary> visitor;
  private final ValueHashes hasher = new ValueHashes();
  private final StringBuilder shape = new StringBuilder();
  private final List<Digest> before = new ArrayList<>();
  private final List<Digest> after = new ArrayList<>();
  private boolean hasStarted;
  private boolean hasEnded;

  private RangeScan(RowSource rows, byte[] fromKey, BiPredicate<byte[], LeafSummary> visitor) {
    this.rows = rows;
    this.fromKey = fromKey;
    this.visitor = visitor;
  }

  /**
   * Starts at the greatest key that is at most {@code fromKey}, or else at the least key. Ends with
   * the leaf for which {@code visitor} returns false.
   */
  static RangePath scanLeaves(
      Page root, RowSource rows, byte[] fromKey, BiPredicate<byte[], LeafSummary> visitor) {
    RangeScan scan = new RangeScan(rows, fromKey, visitor);
    if (root.size() > 0) {
      scan.visitPage(root);
    }
    return new RangePath(scan.shape.toString(), scan.before, scan.after);
  }

  private void visitPage(Page page) {
    int startSlot = hasStarted || fromKey.length == 0 ? 0 : page.keys.searchFloor(fromKey);
    visitNode(page, 0, 0, Page.MAX_SLOT_COUNT, startSlot);
  }

  /** The node covers up to {@code slotCount} slots from {@code firstSlot} on. */
  private void visitNode(Page page, int nodeNumber, int firstSlot, int slotCount, int startSlot) {
    if (hasEnded || firstSlot + slotCount <= startSlot) {
      shape.append('.');
      (hasEnded ? after : before).add(page.getNodeHash(nodeNumber));
    } else if (slotCount > 1) {
      shape.append('(');
      int childSlotCount = slotCount / Page.ARITY;
      for (int index = 0; index < Page.ARITY; index++) {
        int childSlot = firstSlot + index * childSlotCount;
        if (childSlot < page.size()) {
          visitNode(
              page, Page.ARITY * nodeNumber + 1 + index, childSlot, childSlotCount, startSlot);
        }
      }
      shape.append(')');
    } else if (page.level > 0) {
      visitPage(page.getChild(firstSlot, rows, hasher));
    } else {
      shape.append('.');
      hasStarted = true;
      hasEnded = !visitor.test(page.keys.getKey(firstSlot), page.getLeaf(firstSlot));
    }
  }
}
