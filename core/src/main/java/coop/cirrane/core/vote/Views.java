package coop.cirrane.core.vote;

import static com.google.common.base.Preconditions.checkArgument;

/** View and window arithmetic. Views restart at 0 in each epoch. */
public final class Views {
  /** The number of consecutive views that one leader holds. */
  public static final int WINDOW_LENGTH = 32;

  /** The view of an epoch's base: genesis, or the previous epoch's boundary block. */
  public static final long BASE_VIEW = -1;

  /** Keeps view arithmetic far from overflow. */
  public static final long MAX_VIEW = 1L << 52;

  private Views() {}

  public static long getWindow(long view) {
    return Math.floorDiv(view, WINDOW_LENGTH);
  }

  public static long getFirstView(long window) {
    return window * WINDOW_LENGTH;
  }

  public static long getLastView(long window) {
    return getFirstView(window + 1) - 1;
  }

  public static boolean isWindowStart(long view) {
    return Math.floorMod(view, WINDOW_LENGTH) == 0;
  }

  public static void checkView(long view) {
    checkArgument(view >= 0 && view <= MAX_VIEW, "view must be in 0..%s, got %s", MAX_VIEW, view);
  }
}
