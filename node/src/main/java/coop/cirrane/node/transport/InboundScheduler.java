package coop.cirrane.node.transport;

import coop.cirrane.node.runtime.ReplicaThread;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Shares the replica thread between peers. A peer within its time budget is served as its frames
 * arrive. The others take turns between polls of the sockets, and TCP stops them while their
 * backlog is full. Together, flooding peers thus get at most half of a busy thread.
 */
final class InboundScheduler {
  private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_TURN_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A peer earns this fraction of the elapsed time as credit. */
  private static final int CREDIT_DIVISOR = 100;

  private static final int MAX_BACKLOG_BYTES = 32 << 10;
  private static final int FRAME_OVERHEAD_BYTES = 48;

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

    boolean isFull() {
      return backlogByteCount > MAX_BACKLOG_BYTES;
    }
  }

  private final ReplicaThread thread;
  private final BiConsumer<Peer, FrameDecoder.Payload> deliver;
  private final Queue<Account> backloggedAccounts = new ArrayDeque<>();
  private long totalBacklogByteCount;
  private boolean isTurnScheduled;
  private long waitStartNs;

  InboundScheduler(ReplicaThread thread, BiConsumer<Peer, FrameDecoder.Payload> deliver) {
    this.thread = thread;
    this.deliver = deliver;
  }

  /** Delivers the frame now or later, in order. Returns false if it was dropped instead. */
  boolean submit(Peer peer, FrameDecoder.Payload payload) {
    thread.runCompletions();
    Account account = peer.inboundAccount;
    if (account.backlog.isEmpty()) {
      long nowNs = System.nanoTime();
      account.creditNs =
          Math.min(
              MAX_CREDIT_NS, account.creditNs + (nowNs - account.refillTimeNs) / CREDIT_DIVISOR);
      account.refillTimeNs = nowNs;
      if (account.creditNs > 0) {
        deliverAndCharge(account, payload, nowNs);
        return true;
      }
    }
    if (totalBacklogByteCount > PeerTransport.MAX_BUFFERED_BYTES) {
      return false;
    }
    if (account.backlog.isEmpty()) {
      backloggedAccounts.add(account);
      scheduleTurn();
    }
    account.backlog.add(payload);
    addBacklogBytes(account, payload.bytes().length + FRAME_OVERHEAD_BYTES);
    return true;
  }

  /** Serves the backlog for as long as the thread has just spent on other work. */
  private void serveBacklog() {
    long nowNs = System.nanoTime();
    long deadlineNs = nowNs + Math.min(nowNs - waitStartNs, MAX_TURN_NS);
    do {
      nowNs = serveAccount(backloggedAccounts.remove(), nowNs);
    } while (!backloggedAccounts.isEmpty() && nowNs - deadlineNs < 0);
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
    while (!account.backlog.isEmpty() && nowNs - deadlineNs < 0) {
      FrameDecoder.Payload payload = account.backlog.remove();
      addBacklogBytes(account, -payload.bytes().length - FRAME_OVERHEAD_BYTES);
      deliverAndCharge(account, payload, nowNs);
      thread.runCompletions();
      nowNs = System.nanoTime();
    }
    if (!account.backlog.isEmpty()) {
      backloggedAccounts.add(account);
    }
    return nowNs;
  }

  /** The debt is capped, so that a past leader recovers soon. */
  private void deliverAndCharge(Account account, FrameDecoder.Payload payload, long startTimeNs) {
    deliver.accept(account.peer, payload);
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
