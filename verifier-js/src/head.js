import { Epoch, getTrustedEpochNumber, verifyEpochChain, verifyTransitions } from "./epoch.js";
import { checkEqual, checkFormat, checkProof, MissingProofError } from "./errors.js";
import { EPOCH_CHAIN } from "./formats.js";
import { checkConsistency } from "./merkle.js";
import { formatTime } from "./proposal.js";

/** @import { ValueOf } from "./codec.js" */
/** @import { Genesis } from "./genesis.js" */
/**
 * @typedef {ValueOf<typeof EPOCH_CHAIN>} EpochChain
 * @typedef {ValueOf<typeof import("./formats.js").CONSISTENCY_PROOF>} ConsistencyProof
 */

/** @param {Record<string, unknown>} document a head file, or a document with the field head */
export function parseChain({ transitions = [], ...fields }) {
  if (!("head" in fields)) return EPOCH_CHAIN.parse({ head: fields, transitions }, "chain");
  const chain = EPOCH_CHAIN.parse({ head: fields.head, transitions }, "chain");
  // A reader of the file may compare these fields, and not the nested ones, with the minutes.
  for (const [name, value] of Object.entries(/** @type {object} */ (fields.head))) {
    checkFormat(!(name in fields) || fields[name] === value, `${name} differs from head.${name}`);
  }
  return chain;
}

/**
 * Returns the transitions to `epochNumber` of the first list that reaches it from the trusted epoch or earlier, or none.
 *
 * @param {Genesis} genesis
 * @param {number} epochNumber
 * @param {(EpochChain["transitions"] | undefined)[]} transitionLists
 */
export function findTransitionsTo(genesis, epochNumber, transitionLists) {
  for (const list of transitionLists) {
    const firstNumber = list?.[0]?.closing_head.epoch ?? Infinity;
    const count = epochNumber - firstNumber;
    if (list && firstNumber <= getTrustedEpochNumber(genesis) && count > 0 && count <= list.length) {
      return list.slice(0, count);
    }
  }
  return [];
}

/**
 * Gives a head without transitions those of another file. Release 0.1.0 saved heads so.
 *
 * @param {Genesis} genesis
 * @param {EpochChain} chain
 * @param {(EpochChain["transitions"] | undefined)[]} transitionLists
 */
export function completeChain(genesis, { head, transitions }, transitionLists) {
  return {
    head,
    transitions:
      transitions.length > 0
        ? completeSuffix(genesis, { head, transitions }, head.epoch, transitionLists)
        : findTransitionsTo(genesis, head.epoch, transitionLists),
  };
}

/**
 * Prepends another file's transitions to those that a node has sent from a later epoch. Such a proof can be genuine,
 * so it gets no verdict without them.
 *
 * @param {Genesis} genesis
 * @param {EpochChain} chain
 * @param {number} provedNumber the earliest epoch whose snapshot the proof needs
 * @param {(EpochChain["transitions"] | undefined)[]} transitionLists
 */
export function completeSuffix(genesis, { head, transitions }, provedNumber, transitionLists) {
  const trustedNumber = getTrustedEpochNumber(genesis);
  const maxFirstNumber = provedNumber < trustedNumber ? 0 : trustedNumber;
  const firstNumber = head.epoch - transitions.length;
  if (
    firstNumber <= maxFirstNumber ||
    firstNumber === trustedNumber ||
    transitions.some(({ closing_head }, index) => closing_head.epoch !== firstNumber + index)
  ) {
    return transitions;
  }
  const usableLists = transitionLists.filter((list) => (list?.[0]?.closing_head.epoch ?? Infinity) <= maxFirstNumber);
  const prefix = findTransitionsTo(genesis, firstNumber, usableLists);
  if (prefix.length === 0) {
    throw new MissingProofError(
      `no verdict: the proof starts in epoch ${firstNumber}; pass the transitions to it, or a trusted head of that epoch`,
    );
  }
  return [...prefix, ...transitions];
}

/**
 * Returns a genesis with which every function of this verifier starts at the epoch of a trusted head.
 *
 * @param {Genesis} genesis
 * @param {EpochChain} chain the trusted head
 * @param {import("./formats.js").Snapshot} [snapshot] that of the head; if absent, the transitions must lead to it
 * @param {(EpochChain["transitions"] | undefined)[]} [transitionLists] for a head that lacks its own
 * @returns {Genesis}
 */
export function trustHead(genesis, { head, transitions }, snapshot, transitionLists = []) {
  const known = findTransitionsTo(genesis, head.epoch, [...transitionLists, transitions]);
  if (!snapshot && known.length === 0 && head.epoch !== getTrustedEpochNumber(genesis)) {
    throw new MissingProofError(
      `the trusted head is of epoch ${head.epoch}, and no file holds the transitions to it; pass --snapshot`,
    );
  }
  const trustedEpoch = snapshot
    ? new Epoch(genesis, snapshot)
    : verifyTransitions(genesis, known, head.epoch)(head.epoch);
  trustedEpoch.verifyHead("the trusted head", head);
  return { ...genesis, trustedEpoch };
}

/**
 * Names a head whose ledger holds what a file proves.
 *
 * @param {EpochChain["head"]} head
 */
export function describeHead({ ledger_size, ledger_root, epoch, timestamp_ms }) {
  return {
    head_ledger_size: ledger_size,
    head_ledger_root: ledger_root,
    head_epoch: epoch,
    head_time: formatTime(timestamp_ms),
  };
}

/**
 * No signature shows that a head is the newest, so this bounds the age of an answer that a faulty node can replay.
 *
 * @param {{timestamp_ms: number}} head
 * @param {number} maxAgeMs the greatest distance from `nowMs`, in either direction
 * @param {number} nowMs
 */
export function checkHeadAge({ timestamp_ms }, maxAgeMs, nowMs = Date.now()) {
  const ageMs = nowMs - timestamp_ms;
  checkProof(
    Math.abs(ageMs) <= maxAgeMs,
    `the head's time ${formatTime(timestamp_ms)} is ${Math.abs(ageMs)} ms ${ageMs > 0 ? "before" : "after"} this client's time ${formatTime(nowMs)}, which exceeds the maximum age of ${maxAgeMs} ms`,
  );
}

/**
 * A head without any transitions may be genuine, so it gets no verdict in an unknown epoch.
 *
 * @param {Genesis} genesis
 * @param {EpochChain} chain
 */
export function requireTransitions(genesis, { head: { epoch }, transitions }) {
  if (epoch > 0 && epoch !== getTrustedEpochNumber(genesis) && transitions.length === 0) {
    throw new MissingProofError(
      `the head is of epoch ${epoch}, and no file holds the transitions to it; pass --transitions with a receipt or a newly saved head of that epoch or a later one`,
    );
  }
}

/**
 * @param {Genesis} genesis
 * @param {EpochChain} chain
 */
export function verifyHead(genesis, chain) {
  requireTransitions(genesis, chain);
  verifyEpochChain(genesis, chain);
  const { ledger_size, ledger_root, epoch } = chain.head;
  return { ledger_size, ledger_root, epoch };
}

/**
 * @param {Genesis} genesis
 * @param {ConsistencyProof} proof
 */
export function verifyConsistency(genesis, { old_head, new_head, path, transitions }) {
  verifyHead(genesis, { head: old_head, transitions: transitions.slice(0, old_head.epoch) });
  const newer = verifyHead(genesis, { head: new_head, transitions });
  checkConsistency(old_head, new_head, path);
  return { ...newer, old_ledger_size: old_head.ledger_size, old_ledger_root: old_head.ledger_root };
}

/**
 * Checks that the ledger of `required` is that of `proved`, or extends it through `link`.
 *
 * @param {Genesis} genesis
 * @param {EpochChain} proved already verified
 * @param {EpochChain} required
 * @param {ConsistencyProof} [link]
 */
export function checkRequiredHead(genesis, proved, { head, transitions }, link) {
  verifyHead(genesis, { head, transitions });
  const { ledger_size, ledger_root } = proved.head;
  if (head.ledger_size === ledger_size) return checkEqual("head.ledger_root", ledger_root, head.ledger_root);
  if (link?.old_head.ledger_size !== ledger_size || link.new_head.ledger_size !== head.ledger_size) {
    throw new MissingProofError(
      `the proof and the head are each valid, but nothing links their ledger sizes ${ledger_size} and ${head.ledger_size}; pass --consistency with a proof from \`cirrane consistency\``,
    );
  }
  checkConsistency(proved.head, head, link.path);
}
