package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.util.List;

/**
 * Reads the schedules of one request's keys, within a bound on their size and on the work. Not
 * thread-safe.
 */
public final class ScheduleReader {
  /** A search of a key's history costs 1, and so does each version that it reads. */
  private static final int MAX_COST = 500;

  private final LedgerArchive archive;
  private final PresentTime present;
  private int cost;
  private long valueLength;

  public ScheduleReader(LedgerArchive archive, PresentTime present) {
    this.present = present;
    this.archive = archive;
  }

  boolean hasCapacity() {
    return cost < MAX_COST && valueLength < ApiLimits.MAX_PAGE_VALUE_BYTES;
  }

  /** Past the bound, the result has only the highest version. */
  public KeySchedule readSchedule(String type, String key) {
    KeyValue latest = archive.findLatestValue(type, key).orElse(null);
    if (latest == null) {
      return KeySchedule.EMPTY;
    }
    long nowMs = present.getTimeMs(archive, type, key, latest);
    if (latest.effectiveMs().orElse(0) <= nowMs) {
      return KeySchedule.EMPTY;
    }
    if (latest.version() == 1 || !hasCapacity()) {
      valueLength += latest.value().length();
      return new KeySchedule(List.of(latest.toScheduledVersion()), latest.version() == 1);
    }
    KeySchedule schedule = archive.readSchedule(type, key, latest, nowMs);
    cost += 1 + schedule.versions().size();
    schedule.versions().forEach(version -> valueLength += version.value().length());
    return schedule;
  }
}
