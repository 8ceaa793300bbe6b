package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.collect.PeerByteQuota;
import coop.cirrane.consensus.protocol.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes claims to the exchange of their epoch, which may be closed or may not have started. */
public final class ClaimRouter {
  private static final int RECENT_EPOCH_COUNT = 8;

  /** The exchanges of earlier epochs, which have unfinished claims or have received a late one. */
  private static final int MAX_OLD_EPOCH_COUNT = 4;

  private static final int MAX_ROUTED_COUNT_PER_STEP = 64;

  private record ClosedEpoch(ClaimExchange exchange, long retentionStartMs) {}

  private record LaterClaim(ClaimRecord.Arrival arrival, long retentionStartMs) {
    private static final int OVERHEAD_BYTES = 512;

    int getByteCount() {
      return OVERHEAD_BYTES + arrival.getByteCount();
    }
  }

  private final RetentionClock clock;
  private final ClaimLog log;

  private final VoteResends voteResends = new VoteResends();
  private final LongFunction<Optional<ClaimExchange>> createClosedExchange;
  private final NavigableMap<Long, ClosedEpoch> closedEpochs = new TreeMap<>();
  private final List<LaterClaim> laterClaims = new ArrayList<>();
  private final PeerByteQuota laterQuota = new PeerByteQuota(16 << 10, 1 << 20, 8 << 20);
  private @Nullable ClaimExchange currentExchange;

  /** The claims of later epochs wait for the end of a replay. */
  private long lastReplayMs;

  public ClaimRouter(
      RetentionClock clock,
      ClaimLog log,
      LongFunction<Optional<ClaimExchange>> createClosedExchange) {
    this.clock = clock;
    this.log = log;

    this.createClosedExchange = createClosedExchange;
    log.setOldRecordSource(() -> streamExchanges().flatMap(ClaimExchange::streamOldRecords));
  }

  /** Restores the stored claims of the epochs up to that of {@code exchange}. */
  public void onEpochStarted(ClaimExchange exchange) {
    ClaimExchange closed = currentExchange;
    currentExchange = exchange;
    if (closed != null) {
      addClosedEpoch(closed);
    }
    for (long epochNumber : log.listStoredEpochs()) {
      if (epochNumber < getEpochNumber()) {
        reopenEpoch(epochNumber);
      }
    }
    exchange.restoreClaims();
    log.drainStoredArrivals(this::routeClaims);
    routeDueClaims();
  }

  private void routeDueClaims() {
    List<LaterClaim> due =
        takeLaterClaims(held -> !mustWait(held.arrival.epoch()), MAX_ROUTED_COUNT_PER_STEP);
    due.forEach(claim -> routeClaims(claim.arrival.senderId(), claim.arrival.decodeMessage()));
    if (due.size() == MAX_ROUTED_COUNT_PER_STEP) {
      getCurrentExchange().context.runLater(1, this::routeDueClaims);
    }
  }

  /** Holds the claims of a message that no other component gets. Ignores any other message. */
  public void routeClaims(String peerId, Message message) {
    if (!ClaimExchange.hasClaims(message) || message.epoch() < 0) {
      return;
    }
    // The chain keeps ballots for comparison, but no votes.
    if (message instanceof Message.Vote && isDroppedEpoch(message.epoch())) {
      return;
    }
    if (mustWait(message.epoch())) {
      // A waiting vote would replace an exchange, whose own votes would then be new again.
      if (!(message instanceof Message.Claims && isDroppedEpoch(message.epoch()))) {
        addLaterClaim(peerId, message);
      }
    } else if (message.epoch() == getEpochNumber()) {
      getCurrentExchange().holdClaims(peerId, message);
    } else {
      if (!closedEpochs.containsKey(message.epoch())) {
        reopenEpoch(message.epoch());
      }
      ClosedEpoch closed = closedEpochs.get(message.epoch());
      if (closed != null) {
        closed.exchange.holdClaims(peerId, message);
      }
    }
  }

  private void addLaterClaim(String peerId, Message message) {
    LaterClaim claim = new LaterClaim(new ClaimRecord.Arrival(peerId, message), clock.getTimeMs());
    if (laterQuota.tryAcquire(peerId, claim.getByteCount())) {
      laterClaims.add(claim);
      log.addArrival(claim.arrival);
    }
  }

  private boolean isDroppedEpoch(long epochNumber) {
    return epochNumber < getEpochNumber() - RECENT_EPOCH_COUNT
        && !closedEpochs.containsKey(epochNumber);
  }

  /** Returns whether the epoch can get an exchange only later. */
  private boolean mustWait(long epochNumber) {
    return epochNumber > getEpochNumber()
        || (isDroppedEpoch(epochNumber) && getOldEpochs().size() >= MAX_OLD_EPOCH_COUNT);
  }

  /** Replaces the finished exchanges of old epochs with those whose claims have waited longest. */
  private void replaceOldEpochs() {
    List<Long> waitingEpochs =
        laterClaims.stream()
            .map(claim -> claim.arrival.epoch())
            .filter(this::isDroppedEpoch)
            .distinct()
            .limit(MAX_OLD_EPOCH_COUNT)
            .toList();
    for (ClosedEpoch closed : List.copyOf(getOldEpochs().values())) {
      if ((!waitingEpochs.isEmpty() || clock.hasExpired(closed.retentionStartMs))) {
        removeClosedEpoch(closed.exchange.context.getEpochNumber());
      }
    }
    if (!waitingEpochs.isEmpty()) {
      waitingEpochs.stream()
          .limit(Math.max(0, MAX_OLD_EPOCH_COUNT - getOldEpochs().size()))
          .forEach(this::reopenEpoch);
      routeDueClaims();
    }
  }

  /** Follows a peer's start, or the loss of its connection or of messages to it. */
  public void scheduleResend(String peerId) {
    voteResends.addPeer(getCurrentExchange().context, peerId);
  }

  private void reopenEpoch(long epochNumber) {
    createClosedExchange
        .apply(epochNumber)
        .ifPresent(
            exchange -> {
              exchange.wasDropped = isDroppedEpoch(epochNumber);
              exchange.restoreClaims();
              addClosedEpoch(exchange);
            });
  }

  private void addClosedEpoch(ClaimExchange exchange) {
    closedEpochs.put(
        exchange.context.getEpochNumber(), new ClosedEpoch(exchange, clock.getTimeMs()));
    NavigableMap<Long, ClosedEpoch> oldEpochs = getOldEpochs();
    if (oldEpochs.size() > MAX_OLD_EPOCH_COUNT) {
      removeClosedEpoch(oldEpochs.firstKey());
    }
  }

  private void removeClosedEpoch(long epochNumber) {
    requireNonNull(closedEpochs.remove(epochNumber)).exchange.close();
  }

  private NavigableMap<Long, ClosedEpoch> getOldEpochs() {
    return closedEpochs.headMap(getEpochNumber() - RECENT_EPOCH_COUNT, false);
  }

  private List<LaterClaim> takeLaterClaims(Predicate<LaterClaim> condition, int maxCount) {
    List<LaterClaim> taken = new ArrayList<>();
    laterClaims.removeIf(
        claim -> taken.size() < maxCount && condition.test(claim) && taken.add(claim));
    taken.forEach(claim -> laterQuota.releaseBytes(claim.arrival.senderId(), claim.getByteCount()));
    return taken;
  }

  /** Follows the maintenance of the current epoch's exchange. */
  public void runMaintenance() {
    if (getCurrentExchange().context.isReplaying()) {
      lastReplayMs = clock.getTimeMs();
    }
    var _ =
        takeLaterClaims(
            claim ->
                claim.arrival.epoch() > getEpochNumber() + 1
                    && clock.hasExpired(Math.max(claim.retentionStartMs, lastReplayMs)),
            Integer.MAX_VALUE);
    replaceOldEpochs();
    closedEpochs.values().forEach(closed -> closed.exchange.runMaintenance());

    if (!getCurrentExchange().context.isReplaying()) {
      voteResends.runMaintenance(getCurrentExchange().context, streamExchanges().toList());
    }
    if (log.isCheckpointDue()) {
      writeCheckpoint();
    }
  }

  /** Writes every claim that this node holds and that the log may lack. */
  public void writeCheckpoint() {
    List<ClaimRecord.Arrival> pending = new ArrayList<>();
    streamExchanges()
        .forEach(
            exchange -> {
              exchange.streamPendingClaims().forEach(pending::add);
            });

    laterClaims.forEach(claim -> pending.add(claim.arrival));
    log.writeCheckpoint(pending, false);
  }

  private Stream<ClaimExchange> streamExchanges() {
    return Stream.concat(
        Stream.ofNullable(currentExchange),
        closedEpochs.values().stream().map(ClosedEpoch::exchange));
  }

  private ClaimExchange getCurrentExchange() {
    return requireNonNull(currentExchange, "no epoch has started");
  }

  private long getEpochNumber() {
    return getCurrentExchange().context.getEpochNumber();
  }
}
