package coop.cirrane.core.api;

import org.jspecify.annotations.Nullable;

/**
 * The state of the archive tier of a node or a mirror.
 *
 * @param lastHeight that of the newest archived block, or 0
 * @param fault why the archive is unusable or incomplete, or null
 */
public record ArchiveStatus(
    int segmentCount,
    long byteCount,
    long lastHeight,
    int damagedSegmentCount,
    @Nullable String fault) {
  /** Returns a sentence and a space if there is a fault, or else "". */
  public String explainFault() {
    return fault == null ? "" : "The archive tier fails, which delays no vote: " + fault + ". ";
  }
}
