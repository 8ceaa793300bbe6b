package coop.cirrane.ledger.values;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one version of the map. */
@FunctionalInterface
interface RowSource {
  byte @Nullable [] findRow(byte[] rowKey);

  default byte[] getRow(byte[] rowKey) {
    byte[] row = findRow(rowKey);
    if (row == null) {
      throw new IllegalStateException(
          "the map of values lacks its row " + HexFormat.of().formatHex(rowKey));
    }
    return row;
  }
}
