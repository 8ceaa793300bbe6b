/**
 * Adds the highest version of a key to its schedule, and returns the scheduled versions that it keeps from ever being in
 * force. The value in force is the highest version whose time has come.
 *
 * @template {{effective_ms: number}} T
 * @param {T[]} schedule the result of the previous call for this key, or empty
 * @param {T} version without an effective time, its `effective_ms` is `passedMs`
 * @param {number} passedMs the time of its entry
 * @returns {{schedule: T[], cancelled: T[]}} both earliest first
 */
export function addScheduledVersion(schedule, version, passedMs) {
  /** @param {T} item */
  const isScheduled = (item) => item.effective_ms > passedMs;
  /** @param {T} item */
  const isCancelled = (item) => version.effective_ms <= item.effective_ms;
  return {
    schedule: [...schedule.filter((item) => !isCancelled(item)), version].filter(isScheduled),
    cancelled: schedule.filter(isScheduled).filter(isCancelled),
  };
}
