package coop.cirrane.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SuppressWarnings("ThreadPriorityCheck") // The priority is what one test checks.
class WarmUpTest {
  @TempDir Path directory;

  @Test
  void realWorkInterruptsTheLoadAndItsFilesAreDeleted() throws InterruptedException {
    Path scratchDirectory = directory.resolve("warm-up");
    var activity = new AtomicReference<>(WarmUp.Activity.IDLE);
    var childPriority = new CompletableFuture<Integer>();
    var hasStopped = new CountDownLatch(1);
    WarmUpLoad load =
        path -> {
          Files.createDirectories(path.resolve("data"));
          childPriority.complete(
              Thread.ofPlatform().priority(Thread.MAX_PRIORITY).unstarted(() -> {}).getPriority());
          try {
            new CountDownLatch(1).await();
          } finally {
            hasStopped.countDown();
          }
        };
    try (var warmUp = new WarmUp(scratchDirectory, load, activity::get, () -> {})) {
      warmUp.start();
      assertEquals(Thread.MIN_PRIORITY, childPriority.join());
      activity.set(WarmUp.Activity.BUSY);
      hasStopped.await();
    }
    assertFalse(Files.exists(scratchDirectory));
  }

  @Test
  void busyNodeRunsNoLoadAndDeletesEarlierFiles() throws IOException, InterruptedException {
    Path scratchDirectory = Files.createDirectories(directory.resolve("warm-up"));
    var hasRun = new CompletableFuture<Void>();
    var hasPolled = new CountDownLatch(1);
    try (var warmUp =
        new WarmUp(
            scratchDirectory,
            _ -> hasRun.complete(null),
            () -> {
              hasPolled.countDown();
              return WarmUp.Activity.BUSY;
            },
            () -> {})) {
      warmUp.start();
      hasPolled.await();
    }
    assertFalse(hasRun.isDone());
    assertFalse(Files.exists(scratchDirectory));
  }
}
