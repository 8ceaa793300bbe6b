package coop.cirrane.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of keys, by type and then by the bytes of the key, after a read barrier. It has no
 * proof.
 *
 * @param nextCursor the {@code from} of the next page; null at the end
 */
public record KeyList(List<Item> keys, @Nullable String nextCursor) {
  /** Separates the type, which holds no space, from the key in a cursor. */
  public static final String CURSOR_SEPARATOR = " ";

  /**
   * One key.
   *
   * @param inForce null if each version has an effective time that is still to come, or if a
   *     decision under another key has overridden a weight or a threshold
   * @param latest the highest version, if it is not the one in force
   */
  public record Item(String type, String key, @Nullable Version inForce, @Nullable Version latest) {
    /** Returns the cursor of a page that starts with this key. */
    public String toCursor() {
      return type + CURSOR_SEPARATOR + key;
    }
  }

  /**
   * One version of a key.
   *
   * @param changedMs the time of its entry; null if the node would have to load the entry for it
   */
  public record Version(
      String value,
      long version,
      long ledgerIndex,
      @Nullable Long changedMs,
      @Nullable Long effectiveMs) {}
}
