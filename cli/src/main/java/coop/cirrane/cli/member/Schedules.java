package coop.cirrane.cli.member;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.values.ValueMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reads and describes the scheduled values of keys. */
final class Schedules {
  private Schedules() {}

  /** {@code timeout} applies to each request. */
  static Map<KeySchedule.Key, KeySchedule> fetchSchedules(
      ClientSession session, List<KeySchedule.Key> keys, Duration timeout) {
    Map<KeySchedule.Key, KeySchedule> schedules = new HashMap<>();
    fetchSchedulesInto(schedules, session, keys, () -> timeout);
    return schedules;
  }

  /**
   * Like {@link #fetchSchedules}, for the keys of {@code proposals}. A schedule that they could
   * fill is completed from the key's history, since a page holds only part of it.
   */
  static Map<KeySchedule.Key, KeySchedule> fetchCountableSchedules(
      ClientSession session, List<Proposal> proposals, Duration timeout) {
    Multiset<KeySchedule.Key> scheduledKeys =
        proposals.stream()
            .filter(proposal -> proposal.effectiveMs().isPresent())
            .flatMap(proposal -> proposal.changes().stream().map(Schedules::toKey))
            .collect(ImmutableMultiset.toImmutableMultiset());
    Map<KeySchedule.Key, KeySchedule> schedules =
        fetchSchedules(session, listKeys(proposals), timeout);
    schedules.replaceAll(
        (key, schedule) ->
            !schedule.isComplete()
                    && scheduledKeys.contains(key)
                    && countSpannedVersions(schedule) + scheduledKeys.count(key)
                        > ValueMap.MAX_SCHEDULED_VERSIONS
                ? fetchWholeSchedule(session, key, schedule, timeout)
                : schedule);
    return schedules;
  }

  /** Counts the versions from the first scheduled one on, including the cancelled ones. */
  private static int countSpannedVersions(KeySchedule schedule) {
    return Math.toIntExact(
        schedule.versions().getLast().version() - schedule.versions().getFirst().version() + 1);
  }

  private static KeySchedule fetchWholeSchedule(
      ClientSession session, KeySchedule.Key key, KeySchedule part, Duration timeout) {
    KeyHistory history =
        ClientSession.await(
            session
                .getClient()
                .getHistory(
                    key.type(), key.key(), Long.MAX_VALUE, countSpannedVersions(part), timeout));
    return new KeySchedule(
        history.versions().reversed().stream()
            .filter(version -> version.status() == KeyHistory.Status.SCHEDULED)
            .map(
                version ->
                    new KeySchedule.Version(
                        version.value(),
                        version.version(),
                        version.ledgerIndex(),
                        version.startMs()))
            .toList(),
        true);
  }

  /** After a failure, {@code schedules} keeps the pages before it. */
  static void fetchSchedulesInto(
      Map<KeySchedule.Key, KeySchedule> schedules,
      ClientSession session,
      List<KeySchedule.Key> keys,
      Supplier<Duration> getTimeout) {
    for (int index = 0; index < keys.size(); ) {
      List<KeySchedule.Key> part =
          keys.subList(index, Math.min(keys.size(), index + ApiLimits.MAX_ITEMS_PER_REQUEST / 2));
      for (KeySchedule schedule :
          ClientSession.await(session.getClient().getSchedules(part, getTimeout.get()))
              .schedules()) {
        schedules.put(keys.get(index++), schedule);
      }
    }
  }

  static List<KeySchedule.Key> listKeys(List<Proposal> proposals) {
    return proposals.stream()
        .flatMap(proposal -> proposal.changes().stream())
        .filter(change -> !ProposalType.isGovernance(change.type(), RulesVersion.LATEST))
        .map(Schedules::toKey)
        .distinct()
        .toList();
  }

  static KeySchedule.Key toKey(KeyChange change) {
    return new KeySchedule.Key(change.type(), change.key());
  }
}
