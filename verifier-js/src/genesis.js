import { checkProof, FormatError, VerificationError } from "./errors.js";
import { GENESIS, HASHED_GENESIS, hashTagged, SNAPSHOT } from "./formats.js";
import { parseStrictJson } from "./json.js";
import { checkDistinct, sortById, validateSnapshot } from "./snapshot.js";

/**
 * @typedef {object} Genesis
 * @property {string} name
 * @property {string} ledgerId the genesis hash
 * @property {number} commitQuorumPercent 0 if absent
 * @property {Map<string, number>} thresholdPercentByType
 * @property {import("./formats.js").Snapshot} snapshot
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
    epoch: 0,
    members: sortById(document.members, "member_id"),
    nodes: sortById(document.nodes, "node_id"),
  };
  try {
    checkProof(types.length > 0, "types is empty");
    checkDistinct(
      "type",
      types.map((type) => type.name),
    );
    validateSnapshot(snapshot);
  } catch (cause) {
    throw cause instanceof VerificationError ? new FormatError(`invalid genesis: ${cause.message}`, { cause }) : cause;
  }
  const snapshotHash = hashTagged("snapshot", SNAPSHOT.encode(snapshot));
  return {
    name: document.name,
    ledgerId: hashTagged("genesis", HASHED_GENESIS.encode({ ...document, types, snapshot_hash: snapshotHash })),
    commitQuorumPercent: document.commit_quorum_percent ?? 0,
    thresholdPercentByType: new Map(types.map((type) => [type.name, type.threshold_percent])),
    snapshot,
  };
}
