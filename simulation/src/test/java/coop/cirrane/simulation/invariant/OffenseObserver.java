package coop.cirrane.simulation.invariant;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the offenses of which honest nodes have received both claims from the offender. A claim
 * counts if it is valid and concerns its receiver's current window, or a batch that a block opened.
 */
final class OffenseObserver {
  /**
   * The retention that docs/auditors/promises.md states, less a margin for the first claim's
   * delivery.
   */
  private static final long RETENTION_MS = 25_000;

  record Offense(String nodeId, long epoch, OffenseKind kind) {
    boolean isProvedBy(Entry.Offense entry) {
      return equals(new Offense(entry.nodeId(), entry.offenseEpoch(), entry.kind()));
    }
  }

  /** The process that read a claim, and its disk. */
  record Delivery(SimulatedNode node, SimulatedProcess process, SimulatedDisk disk, long timeMs) {
    @Override
    public String toString() {
      return node + " at " + timeMs + " ms";
    }
  }

  /** {@code subject} is a window number or an opening hash. */
  private record ClaimKey(String nodeId, long epoch, Object subject) {}

  private final SignatureScheme scheme;
  private final Invariants invariants;
  private final Map<ClaimKey, Map<SignedClaim, Delivery>> deliveries = new HashMap<>();
  private final Map<Offense, List<Delivery>> deliveriesByOffense = new LinkedHashMap<>();

  OffenseObserver(SignatureScheme scheme, Invariants invariants) {
    this.scheme = scheme;
    this.invariants = invariants;
  }

  /** Returns the offenses that {@code message} newly completes. */
  List<Offense> observe(SimulatedNode node, SimulatedNode sender, Message message) {
    if (!(message instanceof Vote) || message.epoch() != node.getStatus().epoch()) {
      return List.of();
    }
    Epoch epoch = invariants.getEpoch(message.epoch());
    int signerIndex = epoch.snapshot().indexOf(sender.getId());
    Optional<SignedClaim> found =
        signerIndex < 0 ? Optional.empty() : findClaim(node, epoch, signerIndex, message);
    if (found.isEmpty() || !found.get().verify(scheme, epoch)) {
      return List.of();
    }
    SignedClaim claim = found.get();
    Object subject =
        claim instanceof SignedClaim.OfBallots ballots
            ? ballots.sheet().openingHash()
            : (Object) ((Vote) message).statement().window();
    Map<SignedClaim, Delivery> earlierClaims =
        deliveries.computeIfAbsent(
            new ClaimKey(sender.getId(), epoch.number(), subject), _ -> new LinkedHashMap<>());
    Delivery delivery =
        new Delivery(node, node.getProcess(), node.getDisk(), invariants.getTimeMs());
    if (earlierClaims.putIfAbsent(claim, delivery) != null) {
      return List.of();
    }
    List<Offense> newOffenses = new ArrayList<>();
    earlierClaims.forEach(
        (earlier, earlierDelivery) ->
            earlier
                .findOffense(claim)
                .filter(_ -> delivery.timeMs() - earlierDelivery.timeMs() < RETENTION_MS)
                .map(kind -> new Offense(sender.getId(), epoch.number(), kind))
                .filter(
                    offense ->
                        deliveriesByOffense.putIfAbsent(offense, List.of(earlierDelivery, delivery))
                            == null)
                .ifPresent(newOffenses::add));
    return newOffenses;
  }

  /** Returns each offense with the deliveries of the first two claims that showed it. */
  Map<Offense, List<Delivery>> getDeliveriesByOffense() {
    return deliveriesByOffense;
  }

  private Optional<SignedClaim> findClaim(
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
