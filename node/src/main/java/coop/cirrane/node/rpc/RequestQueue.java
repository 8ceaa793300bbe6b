package coop.cirrane.node.rpc;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a bounded number of requests per peer, and serves the peers in turns. Thread-safe. */
public final class RequestQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RequestQueue.class);

  private final ExecutorService serverThread;
  private final int maxRequestsPerPeer;

  /** Each key has one task in {@link #serverThread}. Guarded by this object. */
  private final Map<String, Queue<Runnable>> handlersByPeer = new HashMap<>();

  public RequestQueue(ExecutorService serverThread) {
    this(serverThread, 1);
  }

  public RequestQueue(ExecutorService serverThread, int maxRequestsPerPeer) {
    this.serverThread = serverThread;
    this.maxRequestsPerPeer = maxRequestsPerPeer;
  }

  /** Never blocks. Above the peer's limit, {@code handler} displaces its oldest queued one. */
  public synchronized void submitRequest(String peerId, Runnable handler) {
    boolean isScheduled = handlersByPeer.containsKey(peerId);
    handlersByPeer
        .computeIfAbsent(peerId, _ -> EvictingQueue.create(maxRequestsPerPeer))
        .add(handler);
    if (!isScheduled) {
      scheduleTurn(peerId);
    }
  }

  private void scheduleTurn(String peerId) {
    try {
      serverThread.execute(() -> serveRequest(peerId));
    } catch (RejectedExecutionException e) {
      checkState(serverThread.isShutdown(), "the server thread rejected a task: %s", e);
    }
  }

  private synchronized Runnable takeHandler(String peerId) {
    Queue<Runnable> handlers = requireNonNull(handlersByPeer.get(peerId));
    Runnable handler = handlers.remove();
    if (handlers.isEmpty()) {
      handlersByPeer.remove(peerId);
    } else {
      scheduleTurn(peerId);
    }
    return handler;
  }

  private void serveRequest(String peerId) {
    Runnable handler = takeHandler(peerId);
    try {
      if (!serverThread.isShutdown()) {
        handler.run();
      }
    } catch (RuntimeException e) {
      LOG.warn("cannot answer a request of peer {}", peerId, e);
    }
  }
}
