package coop.cirrane.node.api;

import coop.cirrane.ledger.values.ValueView;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the views under which lists of keys have started, so that their later pages have the same
 * header. A view holds old pages and write buffers in memory, so their number and lifetime are
 * bounded. Thread-safe.
 */
final class PinnedViews {
  static final int MAX_VIEW_COUNT = 4;
  static final long IDLE_TIMEOUT_MS = 5_000;
  static final long MAX_LIFETIME_MS = 60_000;

  /** Runs a task after {@link #IDLE_TIMEOUT_MS}. */
  private final Executor delayedExecutor;

  /** By height, oldest first. */
  private final Map<Long, Pin> pins = new LinkedHashMap<>();

  /** A view that is closed once it has no reference. */
  final class Pin implements AutoCloseable {
    final ValueView view;

    /** This node's time at the start of the latest list under the view. */
    volatile long requestTimeMs;

    private int referenceCount = 1;
    private int checkCount;
    private boolean isRecentlyUsed;
    private boolean isContinued;

    private Pin(ValueView view, long requestTimeMs) {
      this.requestTimeMs = requestTimeMs;
      this.view = view;
    }

    @Override
    public void close() {
      synchronized (PinnedViews.this) {
        if (--referenceCount == 0) {
          view.close();
        }
      }
    }
  }

  PinnedViews() {
    this(CompletableFuture.delayedExecutor(IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS));
  }

  PinnedViews(Executor delayedExecutor) {
    this.delayedExecutor = delayedExecutor;
  }

  /** Takes ownership of {@code view}. The caller must close the result. */
  Pin wrapView(ValueView view, long requestTimeMs) {
    return new Pin(view, requestTimeMs);
  }

  /** Keeps {@code pin} for later pages, unless each kept view serves a list that has continued. */
  synchronized void keepView(Pin pin) {
    long height = pin.view.head().header().height();
    Pin same = pins.get(height);
    if (same != null) {
      same.isRecentlyUsed = true;
      same.requestTimeMs = Math.max(same.requestTimeMs, pin.requestTimeMs);
      return;
    }
    if (pins.size() == MAX_VIEW_COUNT) {
      pins.values().stream()
          .filter(kept -> !kept.isContinued)
          .findFirst()
          .ifPresent(this::removePin);
    }
    if (pins.size() < MAX_VIEW_COUNT) {
      pin.referenceCount++;
      pins.put(height, pin);
      delayedExecutor.execute(() -> checkExpiry(pin));
    }
  }

  /** The caller must close the result. */
  synchronized Optional<Pin> findView(long height) {
    Pin pin = pins.get(height);
    if (pin != null) {
      pin.referenceCount++;
      pin.isRecentlyUsed = true;
      pin.isContinued = true;
    }
    return Optional.ofNullable(pin);
  }

  /** Lets a new list displace the view, because a list has ended under it. */
  synchronized void endList(Pin pin) {
    pin.isContinued = false;
  }

  private synchronized void checkExpiry(Pin pin) {
    if (!pins.containsValue(pin)) {
      return;
    }
    if (pin.isRecentlyUsed && ++pin.checkCount < MAX_LIFETIME_MS / IDLE_TIMEOUT_MS) {
      pin.isRecentlyUsed = false;
      delayedExecutor.execute(() -> checkExpiry(pin));
    } else {
      removePin(pin);
    }
  }

  private void removePin(Pin pin) {
    pins.values().remove(pin);
    pin.close();
  }
}
