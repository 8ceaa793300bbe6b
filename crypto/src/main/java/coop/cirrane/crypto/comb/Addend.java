package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.FieldElement.LIMB_COUNT;

/**
 * One affine point in each lane, as (y + x) / 2, (y - x) / 2 and dxy. Tables hold points in this
 * form. The halves save an addition the doubling of z.
 */
record Addend(FieldElement sum, FieldElement difference, FieldElement product) {
  /** The length of one point in a table. */
  static final int LENGTH = 3 * LIMB_COUNT;

  Addend() {
    this(new FieldElement(), new FieldElement(), new FieldElement());
  }

  /**
   * Sets one lane to a table's point. {@code selection} is twice its index, plus 1 to negate it.
   */
  void loadLane(int lane, long[] table, int selection) {
    int offset = (selection >> 1) * LENGTH;
    // A negated point has y + x and y - x exchanged.
    int sumOffset = (selection & 1) * LIMB_COUNT;
    sum.loadLane(lane, table, offset + sumOffset, 1);
    difference.loadLane(lane, table, offset + LIMB_COUNT - sumOffset, 1);
    product.loadLane(lane, table, offset + 2 * LIMB_COUNT, 1 - 2 * (selection & 1));
  }

  void storeFirstLane(long[] table, int entryIndex) {
    sum.storeFirstLane(table, entryIndex * LENGTH);
    difference.storeFirstLane(table, entryIndex * LENGTH + LIMB_COUNT);
    product.storeFirstLane(table, entryIndex * LENGTH + 2 * LIMB_COUNT);
  }
}
