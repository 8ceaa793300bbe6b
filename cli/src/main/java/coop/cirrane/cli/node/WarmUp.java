package coop.cirrane.cli.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.node.runtime.LogConfigurator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile a started node's paths while the node is idle, by running a {@link
 * WarmUpLoad} on threads of the lowest priority. The first real load ends it for good. See
 * journal/cold-start.md.
 */
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A node that returns to a loaded network sees that load within this many polls. */
  private static final int IDLE_POLL_COUNT = 10;

  /** What the real node is doing. */
  enum Activity {
    STARTING,
    IDLE,
    BUSY
  }

  private final Path scratchDirectory;
  private final WarmUpLoad load;
  private final Supplier<Activity> getActivity;
  private final Runnable onComplete;
  private final Thread supervisor =
      Thread.ofPlatform().daemon().name("warm-up-supervisor").unstarted(this::superviseLoad);

  /**
   * {@code getActivity} is called once per {@link #POLL_INTERVAL}, and {@code onComplete} if the
   * load ends while the node is idle.
   */
  WarmUp(
      Path scratchDirectory, WarmUpLoad load, Supplier<Activity> getActivity, Runnable onComplete) {
    this.onComplete = onComplete;
    this.scratchDirectory = scratchDirectory;
    this.load = load;
    this.getActivity = getActivity;
  }

  void start() {
    supervisor.start();
  }

  private void superviseLoad() {
    Thread worker =
        Thread.ofPlatform().group(createThreadGroup()).daemon().unstarted(this::runLoad);
    try {
      deleteScratchDirectory(); // A kill during an earlier warm-up leaves it.
      if (awaitIdleNode()) {
        worker.start();
        boolean isComplete = false;
        while (!isComplete && getActivity.get() != Activity.BUSY) {
          isComplete = worker.join(POLL_INTERVAL);
        }
        LOG.info("the warm-up {}", isComplete ? "has ended" : "stops, because the node has work");
        if (isComplete) {
          onComplete.run();
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("the warm-up stops with the node");
    } finally {
      worker.interrupt();
      Uninterruptibles.joinUninterruptibly(worker);
      deleteScratchDirectory();
    }
  }

  /** Returns false if the node had work first. */
  private boolean awaitIdleNode() throws InterruptedException {
    for (int idleCount = 0; idleCount < IDLE_POLL_COUNT; ) {
      Thread.sleep(POLL_INTERVAL);
      Activity activity = getActivity.get();
      if (activity == Activity.BUSY) {
        return false;
      }
      idleCount = activity == Activity.IDLE ? idleCount + 1 : 0;
    }
    return true;
  }

  /** The load's threads inherit the group, so that none can fail the node, delay it or log. */
  private static ThreadGroup createThreadGroup() {
    ThreadGroup group =
        new ThreadGroup(LogConfigurator.SILENT_THREAD_GROUP_NAME) {
          @Override
          public void uncaughtException(Thread thread, Throwable failure) {
            LOG.debug("thread {} of the warm-up failed", thread.getName(), failure);
          }
        };
    group.setMaxPriority(Thread.MIN_PRIORITY);
    return group;
  }

  private void runLoad() {
    try {
      load.run(scratchDirectory);
    } catch (IOException | InterruptedException | ExecutionException e) {
      LOG.debug("the warm-up ended early", e);
    }
  }

  private void deleteScratchDirectory() {
    try {
      if (Files.exists(scratchDirectory)) {
        MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      LOG.warn("cannot delete the scratch directory {}", scratchDirectory, e);
    }
  }

  /** Returns when the load has stopped and its files are deleted. */
  @Override
  public void close() {
    supervisor.interrupt();
    Uninterruptibles.joinUninterruptibly(supervisor);
  }
}
