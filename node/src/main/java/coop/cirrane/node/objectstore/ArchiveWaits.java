package coop.cirrane.node.objectstore;

import java.util.concurrent.ThreadFactory;

/**
 * Marks the threads that may wait for an archive. A read on any other thread fails at once and
 * starts a fetch for its retry, so no thread that a vote needs can wait, whatever it reads.
 */
public final class ArchiveWaits {
  private static final ScopedValue<Boolean> MAY_WAIT = ScopedValue.newInstance();

  private ArchiveWaits() {}

  public static ThreadFactory allowWaits(ThreadFactory factory) {
    return task -> factory.newThread(() -> runWithWaits(task));
  }

  public static void runWithWaits(Runnable task) {
    ScopedValue.where(MAY_WAIT, true).run(task);
  }

  public static boolean mayWait() {
    return MAY_WAIT.isBound();
  }
}
