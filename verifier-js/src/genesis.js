import { FormatError, VerificationError } from "./errors.js";
import { GENESIS, HASHED_GENESIS, hashTagged } from "./formats.js";
import { parseStrictJson } from "./json.js";
import { hashSnapshot, sortById, validateSnapshot, validateTypes } from "./snapshot.js";

/**
 * @typedef {object} Genesis
 * @property {string} name
 * @property {string} ledgerId the genesis hash
 * @property {number} commitQuorumPercent 0 if absent
 * @property {import("./formats.js").Charter["types"]} types
 * @property {import("./formats.js").Snapshot} snapshot
 * @property {import("./epoch.js").Epoch} [trustedEpoch] set by `trustHead`; earlier keys then vouch for nothing
 */

/**
 * @param {Uint8Array} bytes the content of a genesis file
 * @returns {Genesis}
 * @throws {FormatError} if it is malformed or invalid
 */
export function parseGenesis(bytes) {
  const document = GENESIS.parse(parseStrictJson(bytes), "genesis");
  const types = sortById(document.types, "name");
  const snapshot = {
    rulesVersion: "rules_version" in document ? document.rules_version : 1,
    charter: "quotas" in document ? { types, quotas: document.quotas } : undefined,
    epoch: 0,
    members: sortById(document.members, "member_id"),
    nodes: sortById(document.nodes, "node_id"),
  };
  try {
    validateTypes(types, snapshot.rulesVersion);
    validateSnapshot(snapshot);
  } catch (cause) {
    throw cause instanceof VerificationError ? new FormatError(`invalid genesis: ${cause.message}`, { cause }) : cause;
  }
  const snapshotHash = hashSnapshot(snapshot);
  return {
    name: document.name,
    ledgerId: hashTagged("genesis", HASHED_GENESIS.encode({ ...document, types, snapshot_hash: snapshotHash })),
    commitQuorumPercent: document.commit_quorum_percent ?? 0,
    types,
    snapshot,
  };
}
