package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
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
