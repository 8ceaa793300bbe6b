package coop.cirrane.simulation.invariant;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.SimulatedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the offenses of which honest nodes have received both signatures from the offender. A vote
 * counts if it is valid and concerns its receiver's current window, and a pair of records if it has
 * one anchor, which becomes final.
 */
final class OffenseObserver {
  /**
   * The retention that docs/auditors/promises.md states, less a margin for the first signature's
   * delivery.
   */
  private static final long RETENTION_MS = 25_000;

  private static final long ANCHOR_TIMEOUT_MS = 5_000;

  record Offense(String nodeId, long epoch, OffenseKind kind) {
    boolean isProvedBy(Entry.Offense entry) {
      return equals(new Offense(entry.nodeId(), entry.offenseEpoch(), entry.kind()));
    }
  }

  /** The process that read a signature, and its disk. */
  record Delivery(SimulatedNode node, SimulatedProcess process, SimulatedDisk disk, long timeMs) {
    @Override
    public String toString() {
      return node + " at " + timeMs + " ms";
    }
  }

  /** {@code subject} is a window number or an anchor. */
  private record Key(String nodeId, long epoch, Object subject) {}

  private final SignatureScheme scheme;
  private final Invariants invariants;
  private final Map<Key, Map<SignedClaim, Delivery>> voteDeliveries = new HashMap<>();
  private final Map<Key, Map<RangeRecord, Delivery>> recordDeliveries = new HashMap<>();
  private final Map<Offense, Anchor> anchorsByOffense = new HashMap<>();
  private final Map<Offense, List<Delivery>> deliveriesByOffense = new LinkedHashMap<>();

  OffenseObserver(SignatureScheme scheme, Invariants invariants) {
    this.scheme = scheme;
    this.invariants = invariants;
  }

  /** Returns the offenses that {@code message} newly completes. */
  List<Offense> observe(SimulatedNode node, SimulatedNode sender, Message message) {
    if (!(message instanceof Vote || message instanceof Message.Records)
        || message.epoch() != node.getStatus().epoch()) {
      return List.of();
    }
    Epoch epoch = invariants.getEpoch(message.epoch());
    int signerIndex = epoch.snapshot().indexOf(sender.getId());
    if (signerIndex < 0) {
      return List.of();
    }
    Delivery delivery =
        new Delivery(node, node.getProcess(), node.getDisk(), invariants.getTimeMs());
    List<Offense> offenses = new ArrayList<>();
    findVote(node, epoch, signerIndex, message)
        .filter(vote -> vote.verify(scheme, epoch))
        .ifPresent(
            vote ->
                offenses.addAll(
                    addDelivery(
                        voteDeliveries,
                        new Key(
                            sender.getId(), epoch.number(), ((Vote) message).statement().window()),
                        vote,
                        delivery,
                        vote::findOffense)));
    for (RangeRecord record : Messages.listRecords(message)) {
      if (Arrays.equals(
              record.attestation().listNodeIndexes(epoch.snapshot()), new int[] {signerIndex})
          && record.verify(scheme, epoch)) {
        for (Offense offense :
            addDelivery(
                recordDeliveries,
                new Key(sender.getId(), epoch.number(), record.anchor()),
                record,
                delivery,
                other ->
                    Optional.of(OffenseKind.CONFLICTING_BALLOTS)
                        .filter(_ -> other.choices().findConflict(record.choices()).isPresent()))) {
          anchorsByOffense.put(offense, record.anchor());
          offenses.add(offense);
        }
      }
    }
    return offenses;
  }

  private <T> List<Offense> addDelivery(
      Map<Key, Map<T, Delivery>> deliveries,
      Key key,
      T signed,
      Delivery delivery,
      Function<T, Optional<OffenseKind>> findOffense) {
    Map<T, Delivery> earlierDeliveries =
        deliveries.computeIfAbsent(key, _ -> new LinkedHashMap<>());
    List<Offense> offenses = new ArrayList<>();
    if (earlierDeliveries.putIfAbsent(signed, delivery) == null) {
      earlierDeliveries.forEach(
          (earlier, earlierDelivery) ->
              findOffense
                  .apply(earlier)
                  .filter(_ -> delivery.timeMs() - earlierDelivery.timeMs() < RETENTION_MS)
                  .map(kind -> new Offense(key.nodeId, key.epoch, kind))
                  .filter(
                      offense ->
                          deliveriesByOffense.putIfAbsent(
                                  offense, List.of(earlierDelivery, delivery))
                              == null)
                  .ifPresent(offenses::add));
    }
    return offenses;
  }

  /**
   * Returns whether the ledger has the entry, or needs none. An entry for records names the epoch
   * of its own block, and a record is void if its anchor is abandoned or its voter has gone.
   */
  boolean isSettled(Offense offense) {
    Anchor anchor = anchorsByOffense.get(offense);
    if (anchor == null) {
      return invariants.isProved(offense);
    }
    Optional<Block> block =
        invariants.getBlocks().stream()
            .filter(
                each ->
                    each.hash().equals(anchor.hash()) && each.header().height() == anchor.height())
            .findFirst();
    return block.isEmpty()
        ? anchor.height() <= invariants.getBlocks().size() || isStale(offense)
        : invariants.getEpoch().snapshot().indexOf(offense.nodeId) < 0
            || LongStream.rangeClosed(block.get().header().epoch(), invariants.getEpoch().number())
                .anyMatch(
                    epoch -> invariants.isProved(new Offense(offense.nodeId, epoch, offense.kind)));
  }

  /** An idle chain need not reach the height of an abandoned or invented anchor. */
  private boolean isStale(Offense offense) {
    return invariants.getTimeMs() - deliveriesByOffense.get(offense).getLast().timeMs()
        > ANCHOR_TIMEOUT_MS;
  }

  /** Returns each offense with the deliveries of the first two signatures that showed it. */
  Map<Offense, List<Delivery>> getDeliveriesByOffense() {
    return deliveriesByOffense;
  }

  private Optional<SignedClaim> findVote(
      SimulatedNode node, Epoch epoch, int signerIndex, Message message) {
    return switch (message) {
      case Vote vote
          when vote.statement().kind() != VoteKind.PROPOSE
              && vote.statement().window() == Views.getWindow(node.getStatus().view()) ->
          scheme
              .aggregate(List.of(vote.signature()))
              .map(
                  signature ->
                      new SignedClaim.OfVote(
                          vote.statement(),
                          new Attestation.Aggregate(
                              NodeSet.of(epoch.snapshot().nodeCount(), IntStream.of(signerIndex)),
                              signature)));
      default -> Optional.empty();
    };
  }
}
