package coop.cirrane.cli.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Counts, per member, one choice for each decision that its nodes could vote on: the choice with
 * the most weight among their counted ballots, or else among their late ones. A tie goes to no,
 * then to abstain.
 */
final class Participation {
  static final ImmutableList<String> COLUMNS =
      ImmutableList.of(
          "member_id",
          "yes_count",
          "no_count",
          "abstain_count",
          "absent_count",
          "late_count",
          "split_count",
          "dissent_count",
          "proposed_count");

  private static final ImmutableList<Choice> TIE_ORDER =
      ImmutableList.of(Choice.NO, Choice.ABSTAIN, Choice.YES);

  private final Map<String, Counts> countsByMember = new TreeMap<>();
  private final Map<Counts, int[]> nodeIndexesByMember = new LinkedHashMap<>();
  private long indexedEpoch = -1;

  /** One member's counts of decisions. */
  private static final class Counts {
    final Multiset<Choice> choices = EnumMultiset.create(Choice.class);
    long lateCount;
    long splitCount;
    long dissentCount;
    long proposedCount;
  }

  /** Lists the members of {@code snapshot} even if they took part in no decision. */
  void addMembers(Snapshot snapshot) {
    snapshot.members().forEach(member -> getCounts(member.memberId()));
  }

  /** Returns the members with a ballot against the outcome. */
  List<String> addDecision(
      String proposerId, Outcome outcome, EntryBallots ballots, Snapshot snapshot) {
    indexMembers(snapshot);
    getCounts(proposerId).proposedCount++;
    List<String> dissenterIds = new ArrayList<>();
    nodeIndexesByMember.forEach(
        (counts, nodeIndexes) -> {
          Multiset<Choice> countedWeights = EnumMultiset.create(Choice.class);
          Multiset<Choice> allWeights = EnumMultiset.create(Choice.class);
          for (int nodeIndex : nodeIndexes) {
            Choice choice = ballots.getChoice(nodeIndex);
            if (choice != Choice.BLANK) {
              allWeights.add(choice, snapshot.getWeight(nodeIndex));
              if (!ballots.isLate(nodeIndex)) {
                countedWeights.add(choice, snapshot.getWeight(nodeIndex));
              }
            }
          }
          boolean isLate = countedWeights.isEmpty();
          Multiset<Choice> weights = isLate ? allWeights : countedWeights;
          if (weights.isEmpty()) {
            counts.choices.add(Choice.BLANK);
            return;
          }
          counts.choices.add(Collections.max(TIE_ORDER, Comparator.comparingInt(weights::count)));
          counts.lateCount += isLate ? 1 : 0;
          counts.splitCount += allWeights.elementSet().size() > 1 ? 1 : 0;
          if (isDissent(outcome, weights)) {
            counts.dissentCount++;
            dissenterIds.add(snapshot.getNode(nodeIndexes[0]).memberId());
          }
        });
    return dissenterIds;
  }

  private static boolean isDissent(Outcome outcome, Multiset<Choice> weights) {
    return switch (outcome) {
      case PASSED, SUPERSEDED -> weights.contains(Choice.NO);
      case REJECTED -> weights.contains(Choice.YES);
      case EXPIRED, WITHDRAWN -> false;
    };
  }

  private void indexMembers(Snapshot snapshot) {
    if (snapshot.epoch() != indexedEpoch) {
      indexedEpoch = snapshot.epoch();
      addMembers(snapshot);
      nodeIndexesByMember.clear();
      IntStream.range(0, snapshot.nodeCount())
          .boxed()
          .collect(
              Collectors.groupingBy(
                  index -> snapshot.getNode(index).memberId(), TreeMap::new, Collectors.toList()))
          .forEach(
              (memberId, indexes) ->
                  nodeIndexesByMember.put(getCounts(memberId), Ints.toArray(indexes)));
    }
  }

  @CanIgnoreReturnValue
  private Counts getCounts(String memberId) {
    return countsByMember.computeIfAbsent(memberId, _ -> new Counts());
  }

  ArrayNode listRows() {
    ArrayNode rows = Output.createArray();
    countsByMember.forEach(
        (memberId, counts) ->
            rows.addObject()
                .put("member_id", memberId)
                .put("yes_count", counts.choices.count(Choice.YES))
                .put("no_count", counts.choices.count(Choice.NO))
                .put("abstain_count", counts.choices.count(Choice.ABSTAIN))
                .put("absent_count", counts.choices.count(Choice.BLANK))
                .put("late_count", counts.lateCount)
                .put("split_count", counts.splitCount)
                .put("dissent_count", counts.dissentCount)
                .put("proposed_count", counts.proposedCount));
    return rows;
  }
}
