package coop.cirrane.ledger;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Derives the decisions from block bodies in the most direct way, with one ballot per map entry.
 */
final class ReferenceLedger {
  private final Map<Digest, Poll> openPolls = new LinkedHashMap<>();
  private final Set<Digest> openedIds = new HashSet<>();
  private final Map<List<String>, Long> versions = new HashMap<>();

  private record Poll(
      Proposal proposal,
      SignedProposal signed,
      Block opening,
      int position,
      Map<Integer, Choice> ballots) {}

  /** Returns the expected decisions of the next block, with empty reasons. */
  List<Entry.Decision> applyBlock(Block block, Epoch epoch) {
    BlockBody body = block.getBody();
    List<Entry.Decision> decisions = new ArrayList<>();
    for (Poll poll : List.copyOf(openPolls.values())) {
      countBallots(poll, body);
      findOutcome(poll, body, epoch, block.header().timestampMs())
          .ifPresent(outcome -> decisions.add(decide(poll, outcome, epoch.snapshot())));
    }
    for (int position = 0; position < block.header().batchSize(); position++) {
      SignedProposal signed = body.proposals().get(position);
      checkState(openedIds.add(signed.id()), "%s was opened twice", signed);
      openPolls.put(
          signed.id(), new Poll(signed.proposal(), signed, block, position, new HashMap<>()));
    }
    if (block.header().closesEpoch()) {
      openPolls.values().forEach(poll -> poll.ballots.clear());
    }
    return decisions;
  }

  /** Counts the member's open proposals, and the batches that hold them, by type. */
  Set<QuotaStatus.Open> countOpenProposals(String memberId) {
    Map<String, List<Digest>> batchesByType = new HashMap<>();
    for (Poll poll : openPolls.values()) {
      List<String> types = poll.proposal.types();
      if (poll.proposal.memberId().equals(memberId)) {
        batchesByType
            .computeIfAbsent(
                types.size() == 1 ? types.getFirst() : "(mixed)", _ -> new ArrayList<>())
            .add(poll.opening.hash());
      }
    }
    Set<QuotaStatus.Open> counts = new HashSet<>();
    batchesByType.forEach(
        (type, hashes) ->
            counts.add(new QuotaStatus.Open(type, hashes.size(), Set.copyOf(hashes).size())));
    return counts;
  }

  Set<Digest> getOpenedIds() {
    return openedIds;
  }

  Optional<OpenPosition> findOpenPosition(Digest proposalId) {
    return Optional.ofNullable(openPolls.get(proposalId))
        .map(
            poll ->
                new OpenPosition(
                    poll.opening.hash(), poll.opening.header().height(), poll.position));
  }

  int getOpenProposalCount() {
    return openPolls.size();
  }

  private static void countBallots(Poll poll, BlockBody body) {
    for (BatchBallots batch : body.ballots()) {
      for (BallotRecord record : batch.records()) {
        if (batch.openingHash().equals(poll.opening.hash())
            && record.choices().get(poll.position) != Choice.BLANK) {
          record
              .attestation()
              .streamSigners()
              .forEach(node -> poll.ballots.putIfAbsent(node, record.choices().get(poll.position)));
        }
      }
    }
    for (BallotSet set : body.ballotSets()) {
      for (BallotLeaf leaf : set.leaves()) {
        if (leaf.openingHash().equals(poll.opening.hash())
            && leaf.choices().getEndPosition() <= poll.opening.header().batchSize()
            && leaf.choices().get(poll.position) != Choice.BLANK) {
          poll.ballots.putIfAbsent(set.signerIndex(), leaf.choices().get(poll.position));
        }
      }
    }
  }

  private Optional<Outcome> findOutcome(Poll poll, BlockBody body, Epoch epoch, long timestampMs) {
    if (timestampMs > poll.proposal.deadlineMs()) {
      return Optional.of(Outcome.EXPIRED);
    }
    Snapshot snapshot = epoch.snapshot();
    long scaledThreshold =
        poll.proposal.changes().stream()
                .mapToLong(change -> epoch.getType(change.type()).thresholdPercent())
                .max()
                .orElseThrow()
            * snapshot.totalWeight();
    long reachableWeight =
        snapshot.totalWeight()
            - sumWeight(poll, Choice.NO, snapshot)
            - sumWeight(poll, Choice.ABSTAIN, snapshot);
    if (100 * sumWeight(poll, Choice.YES, snapshot) >= scaledThreshold) {
      boolean isCurrent =
          poll.proposal.changes().stream()
              .allMatch(
                  change ->
                      change.expectedVersion() < 0
                          || change.expectedVersion() == versions.getOrDefault(getKey(change), 0L));
      return Optional.of(isCurrent ? Outcome.PASSED : Outcome.SUPERSEDED);
    }
    if (100 * reachableWeight < scaledThreshold) {
      return Optional.of(Outcome.REJECTED);
    }
    if (body.withdrawals().stream()
        .anyMatch(withdrawal -> withdrawal.proposalId().equals(poll.signed.id()))) {
      return Optional.of(Outcome.WITHDRAWN);
    }
    return Optional.empty();
  }

  private Entry.Decision decide(Poll poll, Outcome outcome, Snapshot snapshot) {
    openPolls.remove(poll.signed.id());
    List<Long> keyVersions =
        outcome == Outcome.PASSED
            ? poll.proposal.changes().stream()
                .map(change -> versions.merge(getKey(change), 1L, Long::sum))
                .toList()
            : List.of(0L);
    return new Entry.Decision(
        poll.signed.id(),
        outcome,
        "",
        poll.opening.hash(),
        poll.position,
        Entry.Decision.hashBallots(
            ChoiceVector.create(
                snapshot.nodeCount(), node -> poll.ballots.getOrDefault(node, Choice.BLANK))),
        sumWeight(poll, Choice.YES, snapshot),
        sumWeight(poll, Choice.NO, snapshot),
        sumWeight(poll, Choice.ABSTAIN, snapshot),
        keyVersions.getFirst(),
        keyVersions.subList(1, keyVersions.size()));
  }

  private static List<String> getKey(KeyChange change) {
    return List.of(change.type(), change.key());
  }

  private static long sumWeight(Poll poll, Choice choice, Snapshot snapshot) {
    return poll.ballots.keySet().stream()
        .filter(node -> poll.ballots.get(node) == choice)
        .mapToLong(snapshot::getWeight)
        .sum();
  }
}
