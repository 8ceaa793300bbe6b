import { checkProof } from "./errors.js";
import { CHARTER, hashTagged, MAX_NODE_COUNT, MAX_TYPE_COUNT, MEMBERSHIP, NODE, QUOTAS } from "./formats.js";

/** @import { Change, Charter, Node, Snapshot } from "./formats.js" */

const MAX_WEIGHT = 10_000;
const ADDRESS = /^(?:[A-Za-z0-9._-]+|\[[0-9A-Fa-f]*:[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4})$/;

/**
 * Identifiers are ASCII, so the order of their UTF-16 code units is the order of their bytes.
 *
 * @template {string} K
 * @template {Record<K, string>} T
 * @param {Iterable<T>} values
 * @param {K} idField
 */
export function sortById(values, idField) {
  return [...values].sort((a, b) => Number(a[idField] > b[idField]) - Number(a[idField] < b[idField]));
}

/**
 * @param {string} fieldName
 * @param {string[]} values
 */
export function checkDistinct(fieldName, values) {
  const seenValues = new Set();
  for (const value of values) {
    if (seenValues.has(value)) checkProof(false, `${fieldName} ${value} occurs twice`);
    seenValues.add(value);
  }
}

/** @param {Node[]} nodes */
export function sumWeights(nodes) {
  return nodes.reduce((sum, node) => sum + node.weight, 0);
}

/** @param {Snapshot} snapshot */
export function encodeSnapshot(snapshot) {
  const prefix = snapshot.charter ? (0x80 + snapshot.rulesVersion).toString(16) + CHARTER.encode(snapshot.charter) : "";
  return prefix + MEMBERSHIP.encode(snapshot);
}

/** @param {Snapshot} snapshot */
export function hashSnapshot(snapshot) {
  return hashTagged("snapshot", encodeSnapshot(snapshot));
}

/**
 * @param {Charter["types"]} types
 * @param {number} rulesVersion
 */
export function validateTypes(types, rulesVersion) {
  const maxCount = rulesVersion === 1 ? MAX_TYPE_COUNT : MAX_TYPE_COUNT + 1;
  checkProof(types.length > 0 && types.length <= maxCount, `there are ${types.length} types, expected 1..${maxCount}`);
  checkDistinct(
    "type",
    types.map((type) => type.name),
  );
  const highestPercent = Math.max(...types.map((type) => type.threshold_percent));
  checkProof(
    rulesVersion === 1 ||
      types.some((type) => type.name === "charter_change" && type.threshold_percent === highestPercent),
    "types must hold charter_change at the highest threshold_percent",
  );
}

/** @param {Snapshot} snapshot */
export function validateSnapshot({ rulesVersion, charter, members, nodes }) {
  checkProof(!charter === (rulesVersion === 1), "a snapshot has a charter exactly if its rules_version is above 1");
  if (charter) validateTypes(charter.types, rulesVersion);
  checkProof(
    nodes.length >= 4 && nodes.length <= MAX_NODE_COUNT,
    `a snapshot has ${nodes.length} nodes, expected 4..${MAX_NODE_COUNT}`,
  );
  checkProof(
    members.length <= MAX_NODE_COUNT,
    `a snapshot has ${members.length} members, the limit is ${MAX_NODE_COUNT}`,
  );
  const memberIds = members.map((member) => member.member_id);
  checkDistinct("member_id", memberIds);
  checkDistinct("Ed25519 key", [...members.map((member) => member.key), ...nodes.map((node) => node.ed25519_key)]);
  for (const field of /** @type {const} */ (["node_id", "bls_key", "tls_key_hash"])) {
    checkDistinct(
      field,
      nodes.map((node) => node[field]),
    );
  }
  const memberIdSet = new Set(memberIds);
  const totalWeight = sumWeights(nodes);
  for (const { node_id, member_id, weight, address } of nodes) {
    checkProof(memberIdSet.has(member_id), `node ${node_id} belongs to the unknown member ${member_id}`);
    checkProof(weight >= 1 && weight <= MAX_WEIGHT, `node ${node_id} has weight ${weight}, expected 1..${MAX_WEIGHT}`);
    checkProof(3 * weight < totalWeight, `node ${node_id} has weight ${weight}, at least a third of ${totalWeight}`);
    const port = Number(ADDRESS.exec(address)?.[1]);
    checkProof(port <= 65535, `the address of node ${node_id} is not host:port`);
  }
}

/** @param {Snapshot} snapshot */
function createDraft({ rulesVersion, charter, members, nodes }) {
  return {
    rulesVersion,
    types: new Map(charter?.types.map((type) => [type.name, type])),
    quotas: charter?.quotas,
    members: new Map(members.map((member) => [member.member_id, member])),
    nodes: new Map(nodes.map((node) => [node.node_id, node])),
  };
}

/**
 * @param {Change} change
 * @returns {string} the section number and the subject, which sort in the order of a difference
 */
function getSortKey(change) {
  if (change.kind === "set_rules_version") return "0 rules_version";
  if (change.kind === "put_type") return `1 type ${change.name}`;
  if (change.kind === "set_quotas") return "2 quotas";
  return "node_id" in change ? `4 node ${change.node_id}` : `3 member ${change.member_id}`;
}

/**
 * Returns the snapshot of the next epoch. Requires that `changes` is exactly the difference of the two snapshots.
 *
 * @param {Snapshot} snapshot
 * @param {Change[]} changes
 * @returns {Snapshot}
 */
export function applyChanges(snapshot, changes) {
  const draft = createDraft(snapshot);
  // A list is the difference if each change has an effect, and its (section, ID) keys strictly increase.
  let previousKey = "";
  for (const change of changes) {
    const key = getSortKey(change);
    const subject = key.slice(2);
    checkProof(key > previousKey, `the change of ${subject} is repeated or out of order`);
    previousKey = key;
    checkProof(applyChange(draft, change), `${change.kind} of ${subject} is not the difference of the snapshots`);
  }
  const { rulesVersion, types, quotas, members, nodes } = draft;
  checkProof(!quotas === (types.size === 0), "a charter needs both types and quotas");
  return {
    rulesVersion,
    charter: quotas && { types: sortById(types.values(), "name"), quotas },
    epoch: snapshot.epoch + 1,
    members: sortById(members.values(), "member_id"),
    nodes: sortById(nodes.values(), "node_id"),
  };
}

/**
 * @param {ReturnType<typeof createDraft>} draft
 * @param {Change} change
 * @returns {boolean} whether the change has an effect and is of the kind that the difference requires
 */
function applyChange(draft, change) {
  const { rulesVersion, types, quotas, members, nodes } = draft;
  switch (change.kind) {
    case "set_rules_version":
      draft.rulesVersion = change.rules_version;
      return change.rules_version > rulesVersion;
    case "put_type": {
      const previousPercent = types.get(change.name)?.threshold_percent;
      types.set(change.name, change);
      return previousPercent !== change.threshold_percent;
    }
    case "set_quotas":
      draft.quotas = change;
      return !quotas || QUOTAS.encode(quotas) !== QUOTAS.encode(change);
    case "remove_member":
      return members.delete(change.member_id);
    case "remove_node":
      return nodes.delete(change.node_id);
    case "put_member": {
      const previousKey = members.get(change.member_id)?.key;
      members.set(change.member_id, change);
      return previousKey !== change.key;
    }
    case "put_node": {
      const previous = nodes.get(change.node_id);
      nodes.set(change.node_id, change);
      return !previous || NODE.encode({ ...previous, weight: change.weight }) !== NODE.encode(change);
    }
    case "set_weight": {
      const previous = nodes.get(change.node_id);
      if (!previous) return false;
      nodes.set(change.node_id, { ...previous, weight: change.weight });
      return previous.weight !== change.weight;
    }
  }
}
