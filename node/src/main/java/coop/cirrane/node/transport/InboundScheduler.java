package coop.cirrane.node.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.node.runtime.ReplicaThread;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Shares the replica thread between peers. A frame is served as it arrives while its peer, and all
 * peers together, are within their time budgets. Other frames wait in a {@link FairQueue}, which is
 * served between polls of the sockets, and TCP stops a peer while its backlog is full. Nothing can
 * interrupt that thread, so another one decodes the large frames, one at a time and from a second
 * such queue.
 */
final class InboundScheduler {
  private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_TURN_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A peer earns this fraction of the elapsed time as credit. */
  private static final int CREDIT_DIVISOR = 100;

  /** The same for all peers together. */
  private static final int TOTAL_CREDIT_DIVISOR = 2;

  private static final int MAX_BACKLOG_BYTES = 32 << 10;
  private static final int FRAME_OVERHEAD_BYTES = 48;

  /** Above a message of proposals. The costliest content of this size decodes in about 10 ms. */
  static final int MAX_INLINE_FRAME_BYTES = 512 << 10;

  /** A token bucket of thread time. */
  private static final class TimeBudget {
    private final long maxCreditNs;
    private final int divisor;
    private long creditNs;
    private long refillTimeNs;

    TimeBudget(long maxCreditNs, int divisor) {
      this.maxCreditNs = maxCreditNs;
      this.divisor = divisor;
      creditNs = maxCreditNs;
    }

    boolean hasCredit(long nowNs) {
      creditNs = Math.min(maxCreditNs, creditNs + (nowNs - refillTimeNs) / divisor);
      refillTimeNs = nowNs;
      return creditNs > 0;
    }

    /** The debt is capped, so that a past leader recovers soon. */
    void chargeTime(long durationNs) {
      creditNs = Math.max(-4 * MAX_CREDIT_NS, creditNs - durationNs);
    }
  }

  /** The budget and backlog of one peer. */
  static final class Account {
    private final Peer peer;
    private final Queue<FrameDecoder.Payload> backlog = new ArrayDeque<>(0);
    private final TimeBudget budget = new TimeBudget(MAX_CREDIT_NS, CREDIT_DIVISOR);
    private final FairQueue.Flow<Account> deliveryFlow = new FairQueue.Flow<>(this);
    private final FairQueue.Flow<Account> decodingFlow = new FairQueue.Flow<>(this);
    private int backlogByteCount;

    Account(Peer peer) {
      this.peer = peer;
    }

    private boolean isNextFrameSmall() {
      return !backlog.isEmpty() && !isLarge(backlog.element());
    }

    private int countExcessBytes() {
      return Math.max(0, backlogByteCount - PeerTransport.RESERVED_BYTES_PER_PEER);
    }

    boolean isFull() {
      return backlogByteCount > MAX_BACKLOG_BYTES;
    }
  }

  private final ReplicaThread thread;
  private final LongSupplier nanoClock;
  private final long originNs;
  private final BiFunction<Peer, FrameDecoder.Payload, Runnable> decodeFrame;

  /** The accounts whose next frame is small. */
  private final FairQueue<Account> backloggedAccounts = new FairQueue<>();

  /**
   * The accounts whose next frame is large. That frame stays in its backlog until it is decoded.
   */
  private final FairQueue<Account> decodingAccounts = new FairQueue<>();

  private final TimeBudget totalBudget = new TimeBudget(MAX_TURN_NS, TOTAL_CREDIT_DIVISOR);
  private boolean isDecoding;

  /** Beyond the reserves of the peers. */
  private long totalBacklogByteCount;

  private boolean isTurnScheduled;
  private long waitStartNs;

  /** {@code decodeFrame} runs on any thread, and returns the action that delivers the frame. */
  InboundScheduler(
      ReplicaThread thread,
      LongSupplier nanoClock,
      BiFunction<Peer, FrameDecoder.Payload, Runnable> decodeFrame) {
    this.thread = thread;
    this.nanoClock = nanoClock;
    this.decodeFrame = decodeFrame;
    originNs = nanoClock.getAsLong();
  }

  private long getTimeNs() {
    return nanoClock.getAsLong() - originNs;
  }

  /**
   * Delivers the frame now or later, in order. Beyond the total limit, it drops this frame or a
   * larger backlog of another peer, and returns the peer that lost frames.
   */
  Optional<Peer> submit(Peer peer, FrameDecoder.Payload payload) {
    thread.runCompletions();
    Account account = peer.inboundAccount;
    if (account.backlog.isEmpty() && !isLarge(payload)) {
      long nowNs = getTimeNs();
      if (account.budget.hasCredit(nowNs) && totalBudget.hasCredit(nowNs)) {
        totalBudget.chargeTime(
            deliverAndCharge(account, nowNs, decodeFrame.apply(account.peer, payload)));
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
      backloggedAccounts.remove(largest.deliveryFlow, 0);
      decodingAccounts.remove(largest.decodingFlow, largest.backlogByteCount);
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
      backloggedAccounts.add(account.deliveryFlow, account.peer.weight);
      scheduleTurn();
    } else if (!account.backlog.isEmpty()) {
      decodingAccounts.add(account.decodingFlow, account.peer.weight);
      startDecoding();
    }
  }

  private void startDecoding() {
    if (isDecoding || decodingAccounts.isEmpty()) {
      return;
    }
    isDecoding = true;
    Account account = decodingAccounts.selectNext();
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
      decodingAccounts.remove(account.decodingFlow, getByteCount(payload));
      addBacklogBytes(account, -getByteCount(account.backlog.remove()));
      deliverAndCharge(account, getTimeNs(), delivery);
      enqueueAccount(account);
    }
    startDecoding();
  }

  /** Serves the backlog for as long as the thread has just spent on other work. */
  private void serveBacklog() {
    long nowNs = getTimeNs();
    long deadlineNs = nowNs + Math.min(nowNs - waitStartNs, MAX_TURN_NS);
    while (!backloggedAccounts.isEmpty() && nowNs - deadlineNs <= 0) {
      nowNs = serveAccount(backloggedAccounts.selectNext(), nowNs);
    }
    isTurnScheduled = false;
    scheduleTurn();
  }

  private void scheduleTurn() {
    if (!isTurnScheduled && !backloggedAccounts.isEmpty()) {
      isTurnScheduled = true;
      waitStartNs = getTimeNs();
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
      nowNs = getTimeNs();
    }
    backloggedAccounts.remove(account.deliveryFlow, nowNs - startTimeNs);
    enqueueAccount(account);
    return nowNs;
  }

  /** Returns the nanoseconds since {@code startTimeNs}. */
  @CanIgnoreReturnValue
  private long deliverAndCharge(Account account, long startTimeNs, Runnable delivery) {
    delivery.run();
    long durationNs = getTimeNs() - startTimeNs;
    account.budget.chargeTime(durationNs);
    return durationNs;
  }

  private void addBacklogBytes(Account account, int delta) {
    boolean wasFull = account.isFull();
    totalBacklogByteCount -= account.countExcessBytes();
    account.backlogByteCount += delta;
    totalBacklogByteCount += account.countExcessBytes();
    if (wasFull != account.isFull()) {
      account.peer.updateReadInterest();
    }
  }
}
