package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.FieldElement.LIMB_COUNT;

/** One affine point in each lane, as y + x, y - x and 2dxy. Tables hold points in this form. */
record Addend(FieldElement sum, FieldElement difference, FieldElement product) {
  /** The length of one point in a table. */
  static final int LENGTH = 3 * LIMB_COUNT;

  Addend() {
    this(new FieldElement(), new FieldElement(), new FieldElement());
  }

  /** Sets one lane to a table's point times {@code sign}, which is 1 or -1. */
  void loadLane(int lane, int[] table, int entryIndex, int sign) {
    // A negated point has y + x and y - x exchanged.
    int sumOffset = (1 - sign) / 2 * LIMB_COUNT;
    sum.loadLane(lane, table, entryIndex * LENGTH + sumOffset, 1);
    difference.loadLane(lane, table, entryIndex * LENGTH + LIMB_COUNT - sumOffset, 1);
    product.loadLane(lane, table, entryIndex * LENGTH + 2 * LIMB_COUNT, sign);
  }

  void storeFirstLane(int[] table, int entryIndex) {
    sum.storeFirstLane(table, entryIndex * LENGTH);
    difference.storeFirstLane(table, entryIndex * LENGTH + LIMB_COUNT);
    product.storeFirstLane(table, entryIndex * LENGTH + 2 * LIMB_COUNT);
  }
}
