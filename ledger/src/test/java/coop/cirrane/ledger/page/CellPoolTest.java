package coop.cirrane.ledger.page;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.List;
import org.junit.jupiter.api.Test;

class CellPoolTest {
  @Test
  void aFullPoolDropsOnlyTheLengthThatWasUsedLeastRecently() {
    CellPool pool = new CellPool(5 * Long.BYTES);
    long[] obsolete = new long[1];
    long[] first = new long[2];
    long[] second = new long[3];
    List.of(obsolete, first, second).forEach(pool::addArray);

    assertSame(first, pool.copyArray(new long[] {1, 2}));
    assertArrayEquals(new long[] {1, 2}, first);
    assertSame(second, pool.copyArray(new long[3]));
    assertNotEquals(obsolete, pool.copyArray(new long[1]));
  }
}
