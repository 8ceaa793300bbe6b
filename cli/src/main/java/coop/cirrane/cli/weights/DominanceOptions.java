package coop.cirrane.cli.weights;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.governance.PendingChanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/**
 * A mixin that refuses a member with a third or more of the weight. The nodes of one member fail
 * together, so such a member alone exceeds the fault bound.
 */
public final class DominanceOptions {
  /** That of 8 proposals of different keys. {@code propose} refuses a file with more selections. */
  public static final int MAX_SELECTION_COUNT = 256;

  @Option(
      names = "--accept-dominant-member",
      paramLabel = "MEMBER_ID",
      description =
          "Accept that this member holds a third or more of the weight, so that the ledger's promises depend on it; repeatable.")
  private List<String> acceptedMemberIds = new ArrayList<>();

  /** Returns one message per dominant member of {@code snapshot} that is not accepted. */
  public List<String> listErrors(Snapshot snapshot) {
    checkAcceptedMembers(List.of(snapshot));
    return listErrors(describeDominant(snapshot, _ -> true));
  }

  /** Returns the {@link #listWarnings} of the members that are not accepted. */
  public List<String> listErrors(Snapshot current, List<List<KeyChange>> changesByProposal) {
    checkAcceptedMembers(applyProposals(current, changesByProposal));
    return listErrors(describeGrowth(current, changesByProposal));
  }

  private void checkAcceptedMembers(List<Snapshot> snapshots) {
    for (String memberId : acceptedMemberIds) {
      checkArgument(
          snapshots.stream().anyMatch(snapshot -> snapshot.findMember(memberId).isPresent()),
          "--accept-dominant-member \"%s\" is no member",
          memberId);
    }
  }

  /**
   * Returns one message per member whose share would rise to a third or more, through all proposals
   * or through some of them: the others need not pass.
   */
  public static List<String> listWarnings(
      Snapshot current, List<List<KeyChange>> changesByProposal) {
    return List.copyOf(describeGrowth(current, changesByProposal).values());
  }

  private static Map<String, String> describeGrowth(
      Snapshot current, List<List<KeyChange>> changesByProposal) {
    Map<String, String> descriptions = new LinkedHashMap<>();
    List<Snapshot> singleResults =
        changesByProposal.stream()
            .map(each -> applyProposals(current, List.of(each)).getLast())
            .toList();
    List<Snapshot> results = new ArrayList<>(singleResults);
    List<Snapshot> steps = applyProposals(current, changesByProposal);
    results.addFirst(steps.getLast());
    for (WeightAnalysis.Holder member : listMembers(results.getFirst())) {
      // Selects the proposals that do not move the member away from a third, alone or after the
      // earlier
      // ones.
      long excess = computeExcess(current, member.id());
      long estimatedExcess = excess;
      List<List<KeyChange>> selected = new ArrayList<>();
      // Omits those that do nothing alone and lower the share in order, such as a readmission.
      List<List<KeyChange>> selectedWithoutLosses = new ArrayList<>();
      for (int index = 0; index < singleResults.size(); index++) {
        long singleGain = computeExcess(singleResults.get(index), member.id()) - excess;
        long orderedGain =
            computeExcess(steps.get(index + 1), member.id())
                - computeExcess(steps.get(index), member.id());
        long gain = Math.max(singleGain, orderedGain);
        if (gain >= 0) {
          estimatedExcess += gain;
          selected.add(changesByProposal.get(index));
          if (gain > 0 || orderedGain == 0) {
            selectedWithoutLosses.add(changesByProposal.get(index));
          }
        }
      }
      // The estimate counts a node twice if two proposals change it.
      if (estimatedExcess >= 0) {
        results.add(applyProposals(current, selected).getLast());
        if (selectedWithoutLosses.size() < selected.size()) {
          results.add(applyProposals(current, selectedWithoutLosses).getLast());
        }
      }
    }
    results.addAll(steps);
    results.addAll(listPartialResults(current, changesByProposal));
    for (Snapshot next : results) {
      describeDominant(next, member -> hasGrown(member, current, next))
          .forEach(descriptions::putIfAbsent);
    }
    return descriptions;
  }

  /**
   * Returns the snapshot after every selection of proposals in which those of one key pass up to
   * some point, or none if there are over {@link #MAX_SELECTION_COUNT}.
   */
  private static List<Snapshot> listPartialResults(
      Snapshot current, List<List<KeyChange>> changesByProposal) {
    record Selection(Set<List<String>> endedKeys, List<List<KeyChange>> proposals) {}
    List<Selection> selections = List.of(new Selection(Set.of(), List.of()));
    for (List<KeyChange> changes : changesByProposal) {
      List<String> key = List.of(changes.getFirst().type(), changes.getFirst().key());
      List<Selection> extended = new ArrayList<>();
      for (Selection selection : selections) {
        extended.add(
            new Selection(
                Sets.union(selection.endedKeys, Set.of(key)).immutableCopy(), selection.proposals));
        if (!selection.endedKeys.contains(key)) {
          extended.add(
              new Selection(
                  selection.endedKeys,
                  Stream.concat(selection.proposals.stream(), Stream.of(changes)).toList()));
        }
      }
      if (extended.size() > MAX_SELECTION_COUNT) {
        return List.of();
      }
      selections = extended;
    }
    return selections.stream()
        .map(selection -> applyProposals(current, selection.proposals).getLast())
        .toList();
  }

  /** The result is negative if the member holds under a third of the weight. */
  private static long computeExcess(Snapshot snapshot, String memberId) {
    return 3 * sumWeight(snapshot, memberId) - snapshot.totalWeight();
  }

  private static long sumWeight(Snapshot snapshot, String memberId) {
    return snapshot.nodes().stream()
        .filter(node -> node.memberId().equals(memberId))
        .mapToLong(NodeInfo::weight)
        .sum();
  }

  private static String describeMember(String memberId, long weight, long totalWeight) {
    return "member %s holds %d of the total weight %d, a third or more, so it alone can halt or fork the ledger"
        .formatted(memberId, weight, totalWeight);
  }

  /** Returns {@code current}, and the snapshot after each proposal. */
  private static List<Snapshot> applyProposals(
      Snapshot current, List<List<KeyChange>> changesByProposal) {
    PendingChanges pending = new PendingChanges(current, List.of(), NativeSignatureScheme.INSTANCE);
    List<Snapshot> snapshots = new ArrayList<>(List.of(current));
    for (List<KeyChange> changes : changesByProposal) {
      // A proposal that does not apply leaves the snapshot as it is.
      var _ = pending.applyChanges(changes, index -> changes.get(index).expectedVersion());
      snapshots.add(pending.getSnapshot());
    }
    return snapshots;
  }

  private static boolean hasGrown(WeightAnalysis.Holder member, Snapshot current, Snapshot next) {
    return member.weight() * current.totalWeight()
        > next.totalWeight() * sumWeight(current, member.id());
  }

  private List<String> listErrors(Map<String, String> descriptionsByMemberId) {
    return Maps.filterKeys(descriptionsByMemberId, id -> !acceptedMemberIds.contains(id))
        .entrySet()
        .stream()
        .map(
            member ->
                member.getValue()
                    + "; lower its share, or pass --accept-dominant-member "
                    + member.getKey())
        .toList();
  }

  /** Returns a description by member ID. */
  private static ImmutableMap<String, String> describeDominant(
      Snapshot snapshot, Predicate<WeightAnalysis.Holder> isChecked) {
    return listMembers(snapshot).stream()
        .filter(member -> 3 * member.weight() >= snapshot.totalWeight() && isChecked.test(member))
        .collect(
            ImmutableMap.toImmutableMap(
                WeightAnalysis.Holder::id,
                member -> describeMember(member.id(), member.weight(), snapshot.totalWeight())));
  }

  private static List<WeightAnalysis.Holder> listMembers(Snapshot snapshot) {
    return new WeightAnalysis(WeightTable.fromSnapshot(snapshot))
        .getHolders(WeightAnalysis.Unit.MEMBER);
  }
}
