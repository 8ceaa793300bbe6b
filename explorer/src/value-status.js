import { fetchHistory, fetchSchedules } from "./api.js";

/** @typedef {{type: string, key: string, index: number}} PassedValue `index` is that of its entry. */
/** @typedef {"scheduled" | "cancelled" | "started" | "unchecked"} ValueStatus */

/** Each costs the node a request. */
const MAX_HISTORY_COUNT = 20;

/**
 * Asks the node for the status of each value. One that has been in force is "started".
 *
 * @param {PassedValue[]} values
 * @returns {Promise<ValueStatus[]>}
 */
export async function fetchValueStatuses(values) {
  // A node that lacks the later entries refuses both requests.
  const schedules = await fetchSchedules(values).catch(() => []);
  let historyCount = 0;
  return Promise.all(
    values.map(async ({ type, key, index }, position) => {
      if (schedules[position]?.versions.some(({ ledger_index }) => ledger_index === index)) return "scheduled";
      if (historyCount++ >= MAX_HISTORY_COUNT) return "unchecked";
      const history = await fetchHistory({ type, key, before: index + 1, limit: 1 }).catch(() => undefined);
      const status = history?.versions[0]?.status ?? "unchecked";
      return status === "in_force" || status === "replaced" ? "started" : status;
    }),
  );
}
