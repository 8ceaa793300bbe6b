package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.proposal.ValueSchedule;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Reads the schedules that the keys of a page had at the time of that page. */
final class PageSchedules {
  private static final int MAX_CONCURRENT_REQUESTS = 8;

  private PageSchedules() {}

  /** Returns one schedule per key of {@code page}, in order. */
  static List<KeySchedule> fetchSchedules(ClientSession session, KeyList page, Output output) {
    Map<KeySchedule.Key, KeySchedule> laterSchedules =
        Schedules.fetchSchedules(
            session,
            page.keys().stream()
                .filter(item -> item.latest() != null)
                .map(PageSchedules::toKey)
                .toList(),
            session.getRemainingTime(),
            output);
    return page.keys().stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_REQUESTS,
                item -> alignSchedule(session, item, laterSchedules.get(toKey(item)))))
        .toList();
  }

  private static KeySchedule.Key toKey(KeyList.Item item) {
    return new KeySchedule.Key(item.type(), item.key());
  }

  /**
   * {@code later} lacks the versions that have come into force or been cancelled since {@code item}
   * was read. The history has their values and times, which never change.
   */
  private static KeySchedule alignSchedule(
      ClientSession session, KeyList.Item item, @Nullable KeySchedule later) {
    KeyList.Version latest = item.latest();
    if (later == null || latest == null || latest.effectiveMs() == null) {
      return KeySchedule.EMPTY;
    }
    long inForceVersion = item.inForce() == null ? 0 : item.inForce().version();
    Deque<KeySchedule.Version> versions = new ArrayDeque<>();
    if (!later.versions().isEmpty() && later.versions().getLast().version() == latest.version()) {
      later.versions().stream()
          .filter(each -> each.version() > inForceVersion)
          .forEach(versions::add);
      if (!later.isComplete() || versions.isEmpty()) {
        return new KeySchedule(List.copyOf(versions), false);
      }
      if (Objects.equals(later.inForceVersion(), inForceVersion)) {
        return new KeySchedule(List.copyOf(versions), true);
      }
    } else {
      versions.add(
          new KeySchedule.Version(
              latest.value(), latest.version(), latest.ledgerIndex(), latest.effectiveMs()));
    }
    KeySchedule.Version first = versions.getFirst();
    long missingCount = first.version() - inForceVersion - 1;
    if (missingCount <= 0) {
      return new KeySchedule(List.copyOf(versions), true);
    }
    int pageSize = (int) Math.min(missingCount, KeySchedule.MAX_VERSION_COUNT);
    KeyHistory history =
        session.call(
            (client, timeout) ->
                client.getHistory(item.type(), item.key(), first.ledgerIndex(), pageSize, timeout));
    for (KeyHistory.Version each : history.versions()) {
      if (!ValueSchedule.isCancelled(each.startMs(), versions.getFirst().effectiveMs())) {
        versions.addFirst(
            new KeySchedule.Version(
                each.value(), each.version(), each.ledgerIndex(), each.startMs()));
      }
    }
    return new KeySchedule(List.copyOf(versions), history.versions().size() == missingCount);
  }
}
