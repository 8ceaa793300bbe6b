import { checkProof } from "./errors.js";
import {
  CHARTER,
  hashTagged,
  MAX_NODE_COUNT,
  MAX_TYPE_COUNT,
  MEMBERSHIP,
  NODE,
  QUOTAS,
  VOTER_TABLE,
} from "./formats.js";

/** @import { Change, Charter, Node, Snapshot, VoterTable } from "./formats.js" */

export const RANGE_RULES_VERSION = 4;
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
  const { rulesVersion, charter, voters } = snapshot;
  const table = voters ? "7f" + VOTER_TABLE.encode(voters) : "";
  const prefix = charter ? (0x80 + rulesVersion).toString(16) + table + CHARTER.encode(charter) : "";
  return prefix + MEMBERSHIP.encode(snapshot);
}

/**
 * @param {Snapshot} snapshot
 * @returns {VoterTable}
 */
export function getVoterTable({ voters, nodes }) {
  return voters ?? { numbers: nodes.map((_, index) => index), nextNumber: nodes.length };
}

/** @param {VoterTable} table */
function isDefaultTable({ numbers, nextNumber }) {
  return nextNumber === numbers.length && numbers.every((number, index) => number === index);
}

/**
 * Returns the valid snapshot of a parsed JSON form.
 *
 * @param {import("./codec.js").ValueOf<typeof import("./formats.js").SNAPSHOT>} form
 * @returns {Snapshot}
 */
export function createSnapshot(form) {
  /** @type {Snapshot} */
  const snapshot = {
    rulesVersion: "rules_version" in form ? form.rules_version : 1,
    charter: "quotas" in form ? { types: sortById(form.types, "name"), quotas: form.quotas } : undefined,
    epoch: form.epoch,
    members: sortById(form.members, "member_id"),
    nodes: sortById(form.nodes, "node_id"),
  };
  if ("next_voter_number" in form) {
    const numbers = sortById(form.nodes, "node_id").map((node) => node.voter_number);
    snapshot.voters = { numbers, nextNumber: form.next_voter_number };
    checkDistinct("voter_number", numbers.map(String));
    checkProof(
      form.rules_version >= RANGE_RULES_VERSION &&
        !isDefaultTable(snapshot.voters) &&
        numbers.every((number) => number < form.next_voter_number),
      "voter numbers need rules_version 4, must be below next_voter_number, and must be omitted if they are the default",
    );
  }
  validateSnapshot(snapshot);
  return snapshot;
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
  /** @type {Set<string>} */
  const removedIds = new Set();
  for (const change of changes) {
    const key = getSortKey(change);
    const subject = key.slice(2);
    // From version 4 on, an ID that passes to another voter is removed and then put.
    const isSuccessor =
      snapshot.rulesVersion >= RANGE_RULES_VERSION &&
      change.kind === "put_node" &&
      removedIds.has(change.node_id) &&
      key === previousKey;
    if (change.kind === "remove_node") removedIds.add(change.node_id);
    checkProof(key > previousKey || isSuccessor, `the change of ${subject} is repeated or out of order`);
    previousKey = isSuccessor ? `${key} successor` : key;
    checkProof(applyChange(draft, change), `${change.kind} of ${subject} is not the difference of the snapshots`);
  }
  const { rulesVersion, types, quotas, members, nodes } = draft;
  checkProof(!quotas === (types.size === 0), "a charter needs both types and quotas");
  const sortedNodes = sortById(nodes.values(), "node_id");
  return {
    rulesVersion,
    voters: snapshot.rulesVersion >= RANGE_RULES_VERSION ? numberVoters(snapshot, sortedNodes, removedIds) : undefined,
    charter: quotas && { types: sortById(types.values(), "name"), quotas },
    epoch: snapshot.epoch + 1,
    members: sortById(members.values(), "member_id"),
    nodes: sortedNodes,
  };
}

/**
 * Gives the nodes that a boundary admits the next voter numbers, in the order of their IDs.
 *
 * @param {Snapshot} closed
 * @param {Node[]} nodes those of the next epoch
 * @param {Set<string>} removedIds
 */
function numberVoters(closed, nodes, removedIds) {
  const table = getVoterTable(closed);
  const numberById = new Map(closed.nodes.map((node, index) => [node.node_id, table.numbers[index]]));
  for (const nodeId of removedIds) numberById.delete(nodeId);
  let { nextNumber } = table;
  const numbers = nodes.map((node) => numberById.get(node.node_id) ?? nextNumber++);
  return isDefaultTable({ numbers, nextNumber }) ? undefined : { numbers, nextNumber };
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
