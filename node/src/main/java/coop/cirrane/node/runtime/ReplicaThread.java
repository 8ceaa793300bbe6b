package coop.cirrane.node.runtime;

import static com.google.common.base.Preconditions.checkState;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The thread that owns the replica. It is also the event loop of the peer connections, so a message
 * needs no thread handoff; see journal/peer-transport.md. After a task has thrown, no other runs.
 */
public final class ReplicaThread implements Executor, AutoCloseable {
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("replica"), EpollIoHandler.newFactory());
  private final EventLoop eventLoop = group.next();
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> deferredActions = new ArrayDeque<>();
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  public ReplicaThread(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public boolean isCurrent() {
    return eventLoop.inEventLoop();
  }

  /** Queues {@code task}, or drops it if the node has stopped. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      checkState(isStopped, "the replica thread rejected a task: %s", e);
    }
  }

  /** Runs {@code task} after the delay, and never before the next poll of the sockets. */
  public void schedule(long delayMs, Runnable task) {
    if (!isStopped) {
      eventLoop.schedule(() -> runTask(task), delayMs, TimeUnit.MILLISECONDS);
    }
  }

  /** Runs {@code task} now. For I/O handlers, which are on this thread and outside any task. */
  public void runTask(Runnable task) {
    if (isStopped) {
      return;
    }
    try {
      task.run();
      runDeferredActions();
    } catch (Throwable failure) {
      stop();
      onFailure.accept(failure);
    }
  }

  /**
   * Like {@link #execute}, for the result of signing, syncing or verifying. A block or a vote waits
   * for it, so it goes before the frames that are ready. Completions keep their order.
   */
  public void executeCompletion(Runnable completion) {
    completions.add(completion);
    execute(this::runCompletions);
  }

  /** Runs the deferred actions and the completions. For a task that is between two frames. */
  public void runCompletions() {
    runDeferredActions();
    while (!isStopped && !completions.isEmpty()) {
      completions.remove().run();
      runDeferredActions();
    }
  }

  private void runDeferredActions() {
    while (!deferredActions.isEmpty()) {
      deferredActions.remove().run();
    }
  }

  /** Runs {@code action} when the current task ends, or before its next frame. */
  public void defer(Runnable action) {
    deferredActions.add(action);
  }

  /** Drops every task that has not started. */
  public void stop() {
    isStopped = true;
  }

  /** Closes all channels and waits for the thread to end. */
  @Override
  public void close() {
    stop();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
