package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.Comparators;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.proposal.ValueSchedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks and compares the schedules of {@code keys}. */
record ScheduleRules(List<KeySchedule.Key> keys) implements ListRules<KeySchedule.Page> {
  @Override
  public void checkPage(KeySchedule.Page page) {
    check(
        !page.schedules().isEmpty() && page.schedules().size() <= keys.size(),
        "expected 1 to %s schedules",
        keys.size());
    for (KeySchedule schedule : page.schedules()) {
      check(
          (schedule.isComplete() || !schedule.versions().isEmpty())
              && Comparators.isInStrictOrder(
                  schedule.versions(), Comparator.comparingLong(KeySchedule.Version::version)),
          "a schedule is out of order, or lacks its highest version");
    }
  }

  @Override
  public boolean isShortened(KeySchedule.Page first, KeySchedule.Page second) {
    return first.schedules().size() < second.schedules().size();
  }

  @Override
  public Optional<KeySchedule.Page> mergePages(
      KeySchedule.Page first, KeySchedule.Page second, RecentChanges changes) {
    List<KeySchedule> schedules = new ArrayList<>();
    int count = Math.min(first.schedules().size(), second.schedules().size());
    for (int index = 0; index < count; index++) {
      KeySchedule firstSchedule = first.schedules().get(index);
      KeySchedule secondSchedule = second.schedules().get(index);
      if (isConfirmed(keys.get(index), secondSchedule, firstSchedule, changes)) {
        schedules.add(
            secondSchedule.equals(firstSchedule)
                ? secondSchedule
                : secondSchedule.withoutInForceVersion());
      } else if (isConfirmed(keys.get(index), firstSchedule, secondSchedule, changes)) {
        schedules.add(firstSchedule.withoutInForceVersion());
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(new KeySchedule.Page(schedules));
  }

  /**
   * A node that lacks old entries gives only the last versions, and says so. The first versions
   * leave a schedule when their effective times come.
   */
  private static boolean isConfirmed(
      KeySchedule.Key key, KeySchedule schedule, KeySchedule other, RecentChanges changes) {
    List<KeySchedule.Version> versions = listUnprovedVersions(key, schedule, changes);
    List<KeySchedule.Version> otherVersions =
        listUnprovedVersions(key, other, changes).stream()
            .dropWhile(
                version ->
                    changes.isDuringCall(version.effectiveMs()) && !versions.contains(version))
            .toList();
    int missingCount = otherVersions.size() - versions.size();
    return matchesDecisions(key, schedule, changes)
        && (schedule.isComplete() ? other.isComplete() && missingCount == 0 : missingCount >= 0)
        && otherVersions.subList(missingCount, otherVersions.size()).equals(versions);
  }

  /** Returns whether {@code schedule} reflects each decision up to its highest ledger index. */
  private static boolean matchesDecisions(
      KeySchedule.Key key, KeySchedule schedule, RecentChanges changes) {
    List<Long> indexes =
        schedule.versions().stream().map(KeySchedule.Version::ledgerIndex).toList();
    long maxIndex = indexes.isEmpty() ? -1 : indexes.getLast();
    long higherTimeMs = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> version :
        changes.getEffectiveTimes(key).headMap(maxIndex, true).descendingMap().entrySet()) {
      long timeMs = version.getValue();
      boolean isCancelled = ValueSchedule.isCancelled(timeMs, higherTimeMs);
      if (indexes.contains(version.getKey())
          ? isCancelled
          : !isCancelled && schedule.isComplete() && timeMs > System.currentTimeMillis()) {
        return false;
      }
      higherTimeMs = Math.min(higherTimeMs, timeMs);
    }
    return true;
  }

  private static List<KeySchedule.Version> listUnprovedVersions(
      KeySchedule.Key key, KeySchedule schedule, RecentChanges changes) {
    return schedule.versions().stream()
        .filter(
            version ->
                !changes.hasVersion(
                    key.type(),
                    key.key(),
                    new KeyList.Version(
                        version.value(),
                        version.version(),
                        version.ledgerIndex(),
                        null,
                        version.effectiveMs())))
        .toList();
  }
}
