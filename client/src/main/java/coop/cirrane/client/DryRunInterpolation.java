package coop.cirrane.client;

import coop.cirrane.core.api.DryRunResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Confirms a dry run whose keys change too often for two nodes to give equal answers. */
final class DryRunInterpolation {
  private static final String UNCONFIRMED_REASON =
      "the nodes give different reasons, because a key changed during the dry run";

  private DryRunInterpolation() {}

  /**
   * Requires each version of {@code answer} to lie between those of {@code earlier} and {@code
   * later}, and removes each value that neither of them has.
   */
  static Optional<DryRunResult> confirmResult(
      DryRunResult answer, DryRunResult earlier, DryRunResult later) {
    if (earlier.equals(later)
        || !listKeyNames(earlier).equals(listKeyNames(answer))
        || !listKeyNames(later).equals(listKeyNames(answer))
        || Stream.of(earlier, later).noneMatch(other -> hasSameVerdict(answer, other))) {
      return Optional.empty();
    }
    List<DryRunResult.Key> keys = new ArrayList<>();
    for (DryRunResult.Key key : listKeys(answer)) {
      DryRunResult.Key first = listKeys(earlier).get(keys.size());
      DryRunResult.Key last = listKeys(later).get(keys.size());
      long version = key.currentVersion();
      if (key.equals(first) || key.equals(last)) {
        keys.add(key);
      } else if (first.currentVersion() < version && version < last.currentVersion()) {
        keys.add(new DryRunResult.Key(key.type(), key.key(), version, null));
      } else {
        return Optional.empty();
      }
    }
    String reason = answer.supersededReason();
    boolean isReasonConfirmed =
        Stream.of(earlier, later)
            .anyMatch(other -> Objects.equals(reason, other.supersededReason()));
    return Optional.of(
        new DryRunResult(
            answer.epoch(),
            answer.requiredWeight(),
            answer.totalWeight(),
            keys.getFirst().currentVersion(),
            keys.getFirst().currentValue(),
            isReasonConfirmed ? reason : UNCONFIRMED_REASON,
            keys.size() == 1 ? null : keys));
  }

  private static boolean hasSameVerdict(DryRunResult first, DryRunResult second) {
    return first.epoch() == second.epoch()
        && first.requiredWeight() == second.requiredWeight()
        && first.totalWeight() == second.totalWeight()
        && (first.supersededReason() == null) == (second.supersededReason() == null);
  }

  private static List<DryRunResult.Key> listKeyNames(DryRunResult result) {
    return listKeys(result).stream()
        .map(key -> new DryRunResult.Key(key.type(), key.key(), 0, null))
        .toList();
  }

  private static List<DryRunResult.Key> listKeys(DryRunResult result) {
    List<DryRunResult.Key> keys = result.keys();
    return keys == null || keys.isEmpty()
        ? List.of(new DryRunResult.Key("", "", result.currentVersion(), result.currentValue()))
        : keys;
  }
}
