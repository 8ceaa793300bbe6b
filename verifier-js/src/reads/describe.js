// The answers of saved reads, with the fields that `cirrane verify --json` prints.
import { formatTime } from "../proposal.js";
import { getStartMs } from "../values.js";

/** @import { ValueKey } from "../value-formats.js" */
/** @import { KeyState, Version } from "../values.js" */

/** @param {Version} version */
function describeEffectiveTime({ effective_ms }) {
  return effective_ms === null ? {} : { effective: formatTime(effective_ms) };
}

/** @param {Version} version */
export function describeVersion(version) {
  return {
    ledger_index: version.ledger_index,
    time: version.changed_ms === 0 ? null : formatTime(version.changed_ms),
    version: version.version,
    ...describeEffectiveTime(version),
    value: version.value,
  };
}

/** @param {KeyState} state */
export function describeKey({ type, key, in_force, latest, scheduled, is_schedule_complete }) {
  const schedule = scheduled.map((item) => {
    const { version, ledger_index, value } = item;
    return { version, ledger_index, effective: formatTime(getStartMs(item)), value };
  });
  return {
    type,
    key,
    version: in_force?.version ?? null,
    ledger_index: in_force?.ledger_index ?? null,
    value: in_force?.value ?? null,
    ...(schedule.length > 0 ? { scheduled: schedule } : {}),
    ...(is_schedule_complete ? {} : { may_have_others: true }),
    ...(in_force?.version === latest.version
      ? {}
      : {
          latest_version: latest.version,
          latest_effective: describeEffectiveTime(latest).effective ?? null,
          latest_value: latest.value,
        }),
  };
}

/**
 * @param {ValueKey} valueKey
 * @param {import("./reader.js").HistoryVersion} row
 */
export function describeHistoryVersion({ type, key }, row) {
  return {
    ledger_index: row.ledger_index,
    time: formatTime(row.changed_ms),
    epoch: row.epoch,
    kind: "decision",
    outcome: "passed",
    version: row.version,
    proposal_id: row.proposal_id,
    member_id: row.member_id,
    ...(row.change_count > 1 ? { change_count: row.change_count } : {}),
    ...describeEffectiveTime(row),
    status: row.status,
    until: row.status === "cancelled" || row.end_ms === null ? null : formatTime(row.end_ms),
    type,
    key,
    value: row.value,
    ...(row.rationale ? { rationale: row.rationale } : {}),
  };
}
