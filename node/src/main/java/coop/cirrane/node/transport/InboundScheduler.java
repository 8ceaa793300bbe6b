package coop.cirrane.node.transport;

import coop.cirrane.node.runtime.ReplicaThread;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Shares the replica thread between peers. A peer within its time budget is served as its frames
 * arrive. The others take turns between polls of the sockets, and TCP stops them while their
 * backlog is full. Together, flooding peers thus get at most half of a busy thread. Nothing can
 * interrupt that thread, so another one decodes the large frames, one at a time and in turns of
 * their peers.
 */
final class InboundScheduler {
  private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_TURN_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A peer earns this fraction of the elapsed time as credit. */
  private static final int CREDIT_DIVISOR = 100;

  private static final int MAX_BACKLOG_BYTES = 32 << 10;
  private static final int FRAME_OVERHEAD_BYTES = 48;

  /** Above a message of proposals. The costliest content of this size decodes in about 10 ms. */
  static final int MAX_INLINE_FRAME_BYTES = 512 << 10;

  /** The budget and backlog of one peer. */
  static final class Account {
    private final Peer peer;
    private final Queue<FrameDecoder.Payload> backlog = new ArrayDeque<>(0);
    private int backlogByteCount;
    private long creditNs = MAX_CREDIT_NS;
    private long refillTimeNs = System.nanoTime();

    Account(Peer peer) {
      this.peer = peer;
    }

    private boolean isNextFrameSmall() {
      return !backlog.isEmpty() && !isLarge(backlog.element());
    }

    boolean isFull() {
      return backlogByteCount > MAX_BACKLOG_BYTES;
    }
  }

  private final ReplicaThread thread;
  private final BiFunction<Peer, FrameDecoder.Payload, Runnable> decodeFrame;

  /** The accounts whose next frame is small. */
  private final Queue<Account> backloggedAccounts = new ArrayDeque<>();

  /**
   * The accounts whose next frame is large. That frame stays in its backlog until it is decoded.
   */
  private final Queue<Account> decodingAccounts = new ArrayDeque<>();

  private boolean isDecoding;
  private long totalBacklogByteCount;
  private boolean isTurnScheduled;
  private long waitStartNs;

  /** {@code decodeFrame} runs on any thread, and returns the action that delivers the frame. */
  InboundScheduler(
      ReplicaThread thread, BiFunction<Peer, FrameDecoder.Payload, Runnable> decodeFrame) {
    this.thread = thread;
    this.decodeFrame = decodeFrame;
  }

  /**
   * Delivers the frame now or later, in order. Beyond the total limit, it drops this frame or a
   * larger backlog of another peer, and returns the peer that lost frames.
   */
  Optional<Peer> submit(Peer peer, FrameDecoder.Payload payload) {
    thread.runCompletions();
    Account account = peer.inboundAccount;
    if (account.backlog.isEmpty() && !isLarge(payload)) {
      long nowNs = System.nanoTime();
      account.creditNs =
          Math.min(
              MAX_CREDIT_NS, account.creditNs + (nowNs - account.refillTimeNs) / CREDIT_DIVISOR);
      account.refillTimeNs = nowNs;
      if (account.creditNs > 0) {
        deliverAndCharge(account, nowNs, decodeFrame.apply(account.peer, payload));
        return Optional.empty();
      }
    }
    Optional<Peer> droppedPeer = Optional.empty();
    if (totalBacklogByteCount > PeerTransport.MAX_BUFFERED_BYTES) {
      Account largest =
          Stream.concat(backloggedAccounts.stream(), decodingAccounts.stream())
              .max(Comparator.comparingInt(other -> other.backlogByteCount))
              .orElseThrow();
      if (largest.backlogByteCount <= account.backlogByteCount + getByteCount(payload)) {
        return Optional.of(peer);
      }
      backloggedAccounts.remove(largest);
      decodingAccounts.remove(largest);
      largest.backlog.clear();
      addBacklogBytes(largest, -largest.backlogByteCount);
      droppedPeer = Optional.of(largest.peer);
    }
    account.backlog.add(payload);
    addBacklogBytes(account, getByteCount(payload));
    if (account.backlog.size() == 1) {
      enqueueAccount(account);
    }
    return droppedPeer;
  }

  private static int getByteCount(FrameDecoder.Payload payload) {
    return payload.bytes().length + FRAME_OVERHEAD_BYTES;
  }

  private static boolean isLarge(FrameDecoder.Payload payload) {
    return payload.bytes().length > MAX_INLINE_FRAME_BYTES;
  }

  private void enqueueAccount(Account account) {
    if (account.isNextFrameSmall()) {
      backloggedAccounts.add(account);
      scheduleTurn();
    } else if (!account.backlog.isEmpty()) {
      decodingAccounts.add(account);
      startDecoding();
    }
  }

  private void startDecoding() {
    if (isDecoding || decodingAccounts.isEmpty()) {
      return;
    }
    isDecoding = true;
    Account account = decodingAccounts.element();
    FrameDecoder.Payload payload = account.backlog.element();
    CompletableFuture<Runnable> delivery =
        CompletableFuture.supplyAsync(
            () -> decodeFrame.apply(account.peer, payload),
            Thread.ofPlatform().name("frame-decoder").daemon()::start);
    var _ =
        delivery.whenComplete(
            (_, _) -> thread.execute(() -> onDecoded(account, payload, delivery.join())));
  }

  private void onDecoded(Account account, FrameDecoder.Payload payload, Runnable delivery) {
    isDecoding = false;
    // The backlog may have been dropped meanwhile.
    if (payload.equals(account.backlog.peek())) {
      decodingAccounts.remove(account);
      addBacklogBytes(account, -getByteCount(account.backlog.remove()));
      deliverAndCharge(account, System.nanoTime(), delivery);
      enqueueAccount(account);
    }
    startDecoding();
  }

  /** Serves the backlog for as long as the thread has just spent on other work. */
  private void serveBacklog() {
    long nowNs = System.nanoTime();
    long deadlineNs = nowNs + Math.min(nowNs - waitStartNs, MAX_TURN_NS);
    while (!backloggedAccounts.isEmpty() && nowNs - deadlineNs <= 0) {
      nowNs = serveAccount(backloggedAccounts.remove(), nowNs);
    }
    isTurnScheduled = false;
    scheduleTurn();
  }

  private void scheduleTurn() {
    if (!isTurnScheduled && !backloggedAccounts.isEmpty()) {
      isTurnScheduled = true;
      waitStartNs = System.nanoTime();
      thread.schedule(0, this::serveBacklog);
    }
  }

  /** Returns the time after one time slice. */
  private long serveAccount(Account account, long startTimeNs) {
    long nowNs = startTimeNs;
    long deadlineNs = nowNs + TIME_SLICE_NS;
    while (account.isNextFrameSmall() && nowNs - deadlineNs < 0) {
      FrameDecoder.Payload payload = account.backlog.remove();
      addBacklogBytes(account, -getByteCount(payload));
      deliverAndCharge(account, nowNs, decodeFrame.apply(account.peer, payload));
      thread.runCompletions();
      nowNs = System.nanoTime();
    }
    enqueueAccount(account);
    return nowNs;
  }

  /** The debt is capped, so that a past leader recovers soon. */
  private void deliverAndCharge(Account account, long startTimeNs, Runnable delivery) {
    delivery.run();
    long endTimeNs = System.nanoTime();
    account.creditNs = Math.max(-4 * MAX_CREDIT_NS, account.creditNs - (endTimeNs - startTimeNs));
  }

  private void addBacklogBytes(Account account, int delta) {
    boolean wasFull = account.isFull();
    account.backlogByteCount += delta;
    totalBacklogByteCount += delta;
    if (wasFull != account.isFull()) {
      account.peer.updateReadInterest();
    }
  }
}
