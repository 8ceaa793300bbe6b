package coop.cirrane.core.api;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Counts, per member, one choice for each decision that its nodes could vote on: the choice with
 * the most weight among their counted ballots, or else among their late ones. A tie goes to no,
 * then to abstain. Not thread-safe.
 */
public final class Participation {
  // The columns of DecisionCounts.Member.
  private static final int YES = 0;
  private static final int NO = 1;
  private static final int ABSTAIN = 2;
  private static final int ABSENT = 3;
  private static final int LATE = 4;
  private static final int SPLIT = 5;
  private static final int DISSENT = 6;
  private static final int PROPOSED = 7;

  private final Map<String, Long> countsByOutcome = new TreeMap<>();
  private final Map<String, long[]> countsByMember = new TreeMap<>();
  private List<Voter> voters = List.of();
  private long indexedEpoch = -1;

  /** A member with nodes in the indexed epoch. */
  private record Voter(String memberId, long[] counts, int[] nodeIndexes, int[] weights) {}

  /** Lists the members of {@code snapshot} even if they took part in no decision. */
  public void addMembers(Snapshot snapshot) {
    snapshot.members().forEach(member -> getCounts(member.memberId()));
  }

  /** Returns the members with a ballot against the outcome. */
  @CanIgnoreReturnValue
  public List<String> addDecision(
      String proposerId, Outcome outcome, EntryBallots ballots, Snapshot snapshot) {
    indexMembers(snapshot);
    getCounts(proposerId)[PROPOSED]++;
    countsByOutcome.merge(Json.toName(outcome), 1L, Long::sum);
    int dissentColumn =
        switch (outcome) {
          case PASSED, SUPERSEDED -> NO;
          case REJECTED -> YES;
          case EXPIRED, WITHDRAWN -> ABSENT;
        };
    List<String> dissenterIds = new ArrayList<>();
    long[] counted = new long[ABSENT + 1];
    long[] late = new long[ABSENT + 1];
    for (Voter voter : voters) {
      int countedColumns = sumWeights(ballots.counted(), voter, counted);
      int lateColumns = sumWeights(ballots.late(), voter, late);
      int columns = countedColumns == 0 ? lateColumns : countedColumns;
      if (columns == 0) {
        voter.counts[ABSENT]++;
        continue;
      }
      long[] weights = countedColumns == 0 ? late : counted;
      int heaviest = weights[NO] >= weights[ABSTAIN] ? NO : ABSTAIN;
      voter.counts[weights[heaviest] >= weights[YES] ? heaviest : YES]++;
      voter.counts[LATE] += countedColumns == 0 ? 1 : 0;
      voter.counts[SPLIT] += Integer.bitCount(countedColumns | lateColumns) > 1 ? 1 : 0;
      if ((columns & 1 << dissentColumn) != 0) {
        voter.counts[DISSENT]++;
        dissenterIds.add(voter.memberId);
      }
    }
    return dissenterIds;
  }

  /** Sets {@code weights} by column, and returns a bit for each choice that the member made. */
  private static int sumWeights(String choices, Voter voter, long[] weights) {
    weights[YES] = 0;
    weights[NO] = 0;
    weights[ABSTAIN] = 0;
    int columns = 0;
    for (int index = 0; index < voter.nodeIndexes.length; index++) {
      char choice = choices.charAt(voter.nodeIndexes[index]);
      if (choice != '-') {
        int column = choice == 'y' ? YES : choice == 'n' ? NO : ABSTAIN;
        weights[column] += voter.weights[index];
        columns |= 1 << column;
      }
    }
    return columns;
  }

  private void indexMembers(Snapshot snapshot) {
    if (snapshot.epoch() != indexedEpoch) {
      indexedEpoch = snapshot.epoch();
      addMembers(snapshot);
      voters =
          IntStream.range(0, snapshot.nodeCount())
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      index -> snapshot.getNode(index).memberId(),
                      TreeMap::new,
                      Collectors.toList()))
              .entrySet()
              .stream()
              .map(
                  member ->
                      new Voter(
                          member.getKey(),
                          getCounts(member.getKey()),
                          Ints.toArray(member.getValue()),
                          member.getValue().stream().mapToInt(snapshot::getWeight).toArray()))
              .toList();
    }
  }

  /** Adds the counts of other decisions. */
  public void addCounts(DecisionCounts other) {
    other.outcomes().forEach((name, count) -> countsByOutcome.merge(name, count, Long::sum));
    for (DecisionCounts.Member member : other.members()) {
      long[] counts = getCounts(member.memberId());
      long[] added = member.listCounts();
      Arrays.setAll(counts, column -> counts[column] + added[column]);
    }
  }

  @CanIgnoreReturnValue
  private long[] getCounts(String memberId) {
    return countsByMember.computeIfAbsent(
        memberId, _ -> new long[DecisionCounts.Member.COLUMN_COUNT]);
  }

  public DecisionCounts toCounts() {
    return new DecisionCounts(
        countsByOutcome,
        countsByMember.entrySet().stream()
            .map(member -> DecisionCounts.Member.create(member.getKey(), member.getValue()))
            .toList());
  }
}
