package coop.cirrane.cli.weights;

import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/**
 * A mixin that refuses a member with a third or more of the weight. The nodes of one member fail
 * together, so such a member alone exceeds the fault bound.
 */
public final class DominanceOptions {
  @Option(
      names = "--accept-dominant-member",
      paramLabel = "MEMBER_ID",
      description =
          "Accept that this member holds a third or more of the weight, so that the ledger's promises depend on it; repeatable.")
  private List<String> acceptedMemberIds = new ArrayList<>();

  /** Returns one message per dominant member of {@code snapshot} that is not accepted. */
  public List<String> listErrors(Snapshot snapshot) {
    return listErrors(snapshot, _ -> true);
  }

  /** Omits a member whose share in {@code next} is not above its share in {@code current}. */
  public List<String> listErrors(Snapshot current, Snapshot next) {
    return listErrors(
        next,
        member ->
            member.weight() * current.totalWeight()
                > next.totalWeight()
                    * listMembers(current).stream()
                        .filter(previous -> previous.id().equals(member.id()))
                        .mapToLong(WeightAnalysis.Holder::weight)
                        .sum());
  }

  private List<String> listErrors(Snapshot snapshot, Predicate<WeightAnalysis.Holder> isChecked) {
    return listMembers(snapshot).stream()
        .filter(member -> 3 * member.weight() >= snapshot.totalWeight())
        .filter(member -> !acceptedMemberIds.contains(member.id()) && isChecked.test(member))
        .map(
            member ->
                "member %s holds %d of the total weight %d, a third or more, so it alone can halt or fork the ledger; lower its share, or pass --accept-dominant-member %s"
                    .formatted(member.id(), member.weight(), snapshot.totalWeight(), member.id()))
        .toList();
  }

  private static List<WeightAnalysis.Holder> listMembers(Snapshot snapshot) {
    return new WeightAnalysis(WeightTable.fromSnapshot(snapshot))
        .getHolders(WeightAnalysis.Unit.MEMBER);
  }
}
