package coop.cirrane.node.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointImport;
import coop.cirrane.ledger.checkpoint.CheckpointOffer;
import coop.cirrane.ledger.execution.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether the node is far behind, and if so imports a peer's checkpoint. */
record CheckpointFetcher(
    StateMachine ledger,
    SyncClient client,
    PeerChooser peers,
    long maxReplayCost,
    TrustedHead trusted) {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFetcher.class);
  private static final int PEERS_PER_ROUND = 6;
  private static final int MAX_ROUND_COUNT = 6;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);

  private static final int SUFFICIENT_ANSWER_COUNT = 3;

  /** How long the other peers get after enough have answered. */
  private static final Duration ANSWER_GRACE = Duration.ofMillis(200);

  /** Replaying a block costs about as much as replaying this many entries. */
  private static final int BLOCK_COST = 20;

  private record PeerOffer(String peerId, CheckpointOffer offer) {}

  /**
   * Returns whether it imported a checkpoint. If not, the node catches up block by block. The wait
   * for a first answer outlasts {@code probeTimeout} while {@code isAnswerExpected}.
   */
  boolean fetchIfBehind(Duration probeTimeout, BooleanSupplier isAnswerExpected) {
    Set<String> failedPeerIds = new HashSet<>();
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      Map<String, SyncMessage.Status> statuses =
          requestStatuses(
              ledger.getFinalizedState().height(),
              probeTimeout,
              round == 0 ? isAnswerExpected : () -> false,
              failedPeerIds);
      boolean isHistoryPruned =
          statuses.values().stream().noneMatch(SyncMessage.Status::hasNextBlock);
      Set<String> peerIds = findPeersFarAhead(statuses, isHistoryPruned);
      if (peerIds.isEmpty()) {
        return false;
      }
      List<String> askedPeerIds = List.copyOf(peerIds);
      for (PeerOffer offer : requestOffers(peerIds)) {
        if (peerIds.contains(offer.peerId) && importOffer(offer, peerIds)) {
          return true;
        }
      }
      askedPeerIds.stream().filter(peerId -> !peerIds.contains(peerId)).forEach(failedPeerIds::add);
    }
    LOG.warn("no peer delivered a checkpoint");
    return false;
  }

  private Set<String> findPeersFarAhead(
      Map<String, SyncMessage.Status> statuses, boolean isHistoryPruned) {
    LedgerState state = ledger.getFinalizedState();
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().height() > state.height())
        .filter(
            entry -> isHistoryPruned || estimateReplayCost(state, entry.getValue()) > maxReplayCost)
        .map(Map.Entry::getKey)
        .limit(PEERS_PER_ROUND)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static long estimateReplayCost(LedgerState state, SyncMessage.Status status) {
    return status.ledgerSize()
        - state.ledgerSize()
        + BLOCK_COST * (status.height() - state.height());
  }

  /** Asks further peers until one answers, since connections are still being established. */
  private Map<String, SyncMessage.Status> requestStatuses(
      long height, Duration timeout, BooleanSupplier isAnswerExpected, Set<String> failedPeerIds) {
    Map<String, SyncMessage.Status> statuses = new ConcurrentHashMap<>();
    Set<String> askedPeerIds = new HashSet<>();
    long requestTimeNs = System.nanoTime();
    long deadlineNs = requestTimeNs + timeout.toNanos();
    long nowNs;
    do {
      nowNs = System.nanoTime();
      // The first peers to answer may be behind themselves.
      Duration grace =
          statuses.size() < SUFFICIENT_ANSWER_COUNT ? timeout.dividedBy(8) : ANSWER_GRACE;
      if (statuses.isEmpty() && isAnswerExpected.getAsBoolean()) {
        deadlineNs = nowNs + Math.max(deadlineNs - nowNs, grace.toNanos());
      }
      if (!statuses.isEmpty()) {
        deadlineNs = nowNs + Math.min(deadlineNs - nowNs, grace.toNanos());
      } else if (nowNs - requestTimeNs >= 0) {
        requestTimeNs = nowNs + STATUS_INTERVAL.toNanos();
        for (String peerId : peers.drawPeerIds(PEERS_PER_ROUND, failedPeerIds)) {
          askedPeerIds.add(peerId);
          client
              .sendRequest(peerId, new SyncMessage.StatusRequest(height), SyncMessage.Status.class)
              .thenAccept(status -> status.ifPresent(answer -> statuses.put(peerId, answer)));
        }
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    } while (statuses.size() < askedPeerIds.size() && nowNs - deadlineNs < 0);
    return Map.copyOf(statuses);
  }

  /** Returns the offers, highest first. Removes from {@code peerIds} the peers that are silent. */
  private List<PeerOffer> requestOffers(Set<String> peerIds) {
    Map<String, CompletableFuture<Optional<SyncMessage.Offer>>> responses = new LinkedHashMap<>();
    peerIds.forEach(
        peerId ->
            responses.put(
                peerId,
                client.sendRequest(
                    peerId, new SyncMessage.OfferRequest(), SyncMessage.Offer.class)));
    peerIds.removeIf(peerId -> requireNonNull(responses.get(peerId)).join().isEmpty());
    List<PeerOffer> offers = new ArrayList<>();
    responses.forEach(
        (peerId, response) ->
            response
                .join()
                .flatMap(SyncMessage.Offer::offer)
                .ifPresent(offer -> offers.add(new PeerOffer(peerId, offer))));
    offers.sort(Comparator.comparingLong((PeerOffer offer) -> offer.offer.height()).reversed());
    return offers;
  }

  /** A node on another branch must keep its own, so that the replica finds the fork and halts. */
  private void checkExtendsLocalLedger(PeerOffer offer) throws CheckpointException {
    BlockHeader local = ledger.findLatestHead().map(Head::header).orElse(null);
    if (local == null || local.ledgerSize() == 0) {
      return;
    }
    BlockHeader offered = offer.offer.head().header();
    List<Digest> path =
        client
            .sendRequest(
                offer.peerId,
                new SyncMessage.ConsistencyRequest(local.ledgerSize(), offered.ledgerSize()),
                SyncMessage.Consistency.class)
            .join()
            .flatMap(SyncMessage.Consistency::path)
            .orElseThrow(
                () ->
                    new CheckpointException(
                        "it sent no consistency proof from the local ledger size "
                            + local.ledgerSize()
                            + "; if it has pruned that entry, add a node without retention_days to bootstrap_peers"));
    if (!MerkleProofs.verifyConsistency(
        local.ledgerSize(), local.ledgerRoot(), offered.ledgerSize(), offered.ledgerRoot(), path)) {
      throw new CheckpointException(
          "it did not prove that the checkpoint extends the local ledger of size "
              + local.ledgerSize());
    }
  }

  private boolean importOffer(PeerOffer offer, Set<String> peerIds) {
    long height = offer.offer.height();
    LOG.info(
        "fetching the checkpoint at height {} from peer {}; the local height is {}",
        height,
        offer.peerId,
        ledger.getFinalizedState().height());
    RowPeers rowPeers = new RowPeers(offer.peerId, peerIds, peers.shufflePeerIds());
    PeerCheckpointSource source = new PeerCheckpointSource(client, rowPeers, height);
    long startTimeNs = System.nanoTime();
    try {
      if (offer.offer.head().header().epoch() < trusted.getEpochNumber()) {
        throw new CheckpointException("it is before the trusted epoch " + trusted.getEpochNumber());
      }
      checkExtendsLocalLedger(offer);
      CheckpointImport.importCheckpoint(ledger, offer.offer, trusted.overrideTransitions(source));
    } catch (CheckpointException e) {
      LOG.warn("bypassing peer {} and its checkpoint: {}", offer.peerId, e.getMessage());
      peerIds.remove(offer.peerId);
      return false;
    }
    LOG.info(
        "installed the checkpoint at height {} with ledger size {}: {} bytes in {} ms",
        height,
        ledger.getFinalizedState().ledgerSize(),
        source.getByteCount(),
        Duration.ofNanos(System.nanoTime() - startTimeNs).toMillis());
    return true;
  }
}
