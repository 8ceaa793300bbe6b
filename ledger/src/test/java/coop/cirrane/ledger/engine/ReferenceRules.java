package coop.cirrane.ledger.engine;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The ballot rules with one map per proposal, and without pages, caches, sums or laziness. It has
 * no bounds on work.
 */
final class ReferenceRules {
  /** The outcome passed also stands for superseded. */
  record Result(Outcome outcome, long weightEpoch, List<Long> weights, Digest ballotsHash) {}

  static final class Item {
    final SignedProposal signed;
    final Anchor opening;
    final Map<Integer, Choice> choicesByVoter = new HashMap<>();
    boolean isWithdrawn;
    boolean isDecided;

    Item(SignedProposal signed, Anchor opening) {
      this.signed = signed;
      this.opening = opening;
    }
  }

  final List<Item> items = new ArrayList<>();
  private final NavigableMap<Long, Epoch> epochsByStartMs = new TreeMap<>();
  private final Map<Integer, Long> fenceHeights = new HashMap<>();
  private final Set<Integer> signedVoters = new HashSet<>();
  private final Set<List<Long>> offenseKeys = new HashSet<>();

  ReferenceRules(Epoch epoch) {
    epochsByStartMs.put(0L, epoch);
  }

  private Snapshot getSnapshot() {
    return epochsByStartMs.lastEntry().getValue().snapshot();
  }

  /** Counts the record if it is valid. Requires an anchor that is usable apart from fences. */
  boolean addRecord(RangeRecord record, long timeMs, List<String> offenders) {
    Snapshot snapshot = getSnapshot();
    int[] nodeIndexes = record.attestation().listNodeIndexes(snapshot);
    for (int nodeIndex : nodeIndexes) {
      int voter = snapshot.getVoterNumber(nodeIndex);
      if (!signedVoters.contains(voter) || fenceHeights.get(voter) > record.anchor().height()) {
        return false;
      }
    }
    boolean isValid = false;
    for (int nodeIndex : nodeIndexes) {
      int voter = snapshot.getVoterNumber(nodeIndex);
      long conflictNumber = -1;
      for (Map.Entry<Long, Choice> ballot : record.choices().toMap().entrySet()) {
        Item item = items.get(ballot.getKey().intValue());
        if (item.signed.proposal().deadlineMs() >= timeMs) {
          Choice recorded = item.choicesByVoter.putIfAbsent(voter, ballot.getValue());
          isValid |= recorded == null;
          if (recorded != null && recorded != ballot.getValue()) {
            conflictNumber = ballot.getKey();
          }
        }
      }
      List<List<Long>> keys =
          List.of(
              List.of(0L, (long) voter, conflictNumber),
              List.of(1L, (long) voter, snapshot.epoch()));
      if (conflictNumber >= 0 && Collections.disjoint(offenseKeys, keys)) {
        offenseKeys.addAll(keys);
        offenders.add(snapshot.getNode(nodeIndex).nodeId());
        isValid = true;
      }
    }
    return isValid;
  }

  /** Returns what a turn would decide in a block whose inputs have been added, by number. */
  Map<Long, Result> listDecidable(long timeMs) {
    Map<Long, Result> results = new TreeMap<>();
    for (int number = 0; number < items.size(); number++) {
      Item item = items.get(number);
      if (item.isDecided) {
        continue;
      }
      long deadlineMs = item.signed.proposal().deadlineMs();
      Epoch epoch = epochsByStartMs.floorEntry(deadlineMs).getValue();
      Snapshot snapshot = epoch.snapshot();
      ChoiceVector column =
          ChoiceVector.create(
              snapshot.nodeCount(),
              index ->
                  item.choicesByVoter.getOrDefault(snapshot.getVoterNumber(index), Choice.BLANK));
      long[] weights = new long[4];
      for (int index = 0; index < column.size(); index++) {
        weights[column.get(index).ordinal()] += snapshot.getWeight(index);
      }
      long required = epoch.getRequiredWeight(item.signed.proposal());
      Outcome outcome = null;
      if (weights[1] >= required) {
        outcome = Outcome.PASSED;
      } else if (weights[0] + weights[1] < required) {
        outcome = Outcome.REJECTED;
      } else if (item.isWithdrawn) {
        outcome = Outcome.WITHDRAWN;
      } else if (deadlineMs < timeMs) {
        outcome = Outcome.EXPIRED;
      }
      if (outcome != null) {
        results.put(
            (long) number,
            new Result(
                outcome,
                epoch.number(),
                List.of(weights[1], weights[2], weights[3]),
                Entry.Decision.hashBallots(column)));
      }
    }
    return results;
  }

  /** Applies what takes effect after a block: its openings, fences and boundary. */
  void endBlock(BlockOutcome outcome) {
    BlockHeader header = outcome.block().header();
    for (BodyPart part : outcome.block().getParts()) {
      if (part instanceof BodyPart.Proposals(List<SignedProposal> proposals)) {
        Anchor opening = new Anchor(header.height(), outcome.block().hash());
        proposals.forEach(signed -> items.add(new Item(signed, opening)));
      } else if (part instanceof BodyPart.Fences(List<Fence> fences)) {
        for (Fence fence : fences) {
          signedVoters.add(fence.voterNumber());
          fenceHeights.put(fence.voterNumber(), header.height());
        }
      }
    }
    if (header.closesEpoch()) {
      Snapshot previous = getSnapshot();
      epochsByStartMs.put(header.timestampMs(), outcome.state().epoch());
      for (int index = 0; index < getSnapshot().nodeCount(); index++) {
        int voter = getSnapshot().getVoterNumber(index);
        int previousIndex = previous.indexOfVoter(voter);
        if (previousIndex >= 0
            && !previous
                .getNode(previousIndex)
                .blsKey()
                .equals(getSnapshot().getNode(index).blsKey())) {
          fenceHeights.put(voter, header.height());
          items.stream()
              .filter(item -> item.signed.proposal().deadlineMs() >= header.timestampMs())
              .forEach(item -> item.choicesByVoter.remove(voter));
        }
      }
    }
  }
}
