// The head of a proof of rules version 4, and the epochs that it authenticates.
import {
  checkHeadEpoch,
  dropUntrustedTransitions,
  Epoch,
  followTransitions,
  getTrustedEpochNumber,
  hashHeader,
  requireTrusted,
} from "./epoch.js";
import { checkProof, MissingProofError } from "./errors.js";
import { I64 } from "./formats.js";
import { findTransitionsTo } from "./head.js";
import { computeRoot } from "./merkle.js";
import { createSnapshot } from "./snapshot.js";

/** @import { ProofBase, Transition } from "./formats.js" */
/** @import { Genesis } from "./genesis.js" */

/** @param {ProofBase} base */
function getFirstEpochNumber({ head, transitions }) {
  return (transitions[0]?.closing_head ?? head).epoch;
}

/**
 * Makes the transitions start in the trusted epoch, if the lists allow that. Those from the genesis stay if
 * `provedEpochNumber` is earlier, whose snapshot only they can give.
 *
 * @template {ProofBase} T
 * @param {Genesis} genesis
 * @param {T} proof
 * @param {number} provedEpochNumber
 * @param {(Transition[] | undefined)[]} transitionLists
 * @returns {T}
 */
export function completeBase(genesis, proof, provedEpochNumber, transitionLists) {
  const firstNumber = getFirstEpochNumber(proof);
  if (firstNumber === 0 && provedEpochNumber < getTrustedEpochNumber(genesis)) return proof;
  const transitions = findTransitionsTo(genesis, firstNumber, transitionLists).concat(proof.transitions);
  return { ...proof, transitions: dropUntrustedTransitions(genesis, transitions) };
}

/**
 * Checks that the header log of `later` holds a header.
 *
 * @param {string} pathName
 * @param {{header_count: number, header_root: string}} later
 * @param {{firstProposalNumber: number, headerHash: string, index: number}} leaf
 * @param {string[]} path
 */
export function checkLogPath(pathName, later, { firstProposalNumber, headerHash, index }, path) {
  checkProof(
    index >= 0 &&
      computeRoot(pathName, I64.encode(firstProposalNumber) + headerHash, index, later.header_count, path) ===
        later.header_root,
    `${pathName} does not lead to header_root`,
  );
}

/**
 * Verifies the head, and returns a function that gets each of `neededNumbers`.
 *
 * @param {Genesis} genesis
 * @param {ProofBase} base
 * @param {Set<number>} neededNumbers
 * @param {string} [provedSnapshotHash] that of a header which the caller proves through the head's ledger
 * @returns {(epochNumber: number) => Epoch}
 */
export function verifyBase(genesis, base, neededNumbers, provedSnapshotHash) {
  const { head, transitions, snapshots = [] } = base;
  const trustedNumber = getTrustedEpochNumber(genesis);
  const firstNumber = getFirstEpochNumber(base);
  checkHeadEpoch(genesis, head);
  if (firstNumber !== 0 && firstNumber !== trustedNumber) {
    throw new MissingProofError(
      `no verdict: the proof starts in epoch ${firstNumber}; pass the transitions to it, or a trusted head of that epoch`,
    );
  }
  const chainEpochs = followTransitions(genesis, transitions, head.epoch, neededNumbers);
  /** @type {Epoch} */ (chainEpochs.get(head.epoch)).verifyHead("head", head);

  /** @type {Map<number, Epoch>} */
  const pinnedEpochs = new Map();
  snapshots.forEach(({ snapshot, header, path }, index) => {
    const name = `snapshots[${index}]`;
    const number = snapshot.epoch;
    checkProof(
      number > (snapshots[index - 1]?.snapshot.epoch ?? -1) && number < head.epoch && neededNumbers.has(number),
      `${name} is out of order or not needed`,
    );
    const epoch = new Epoch(genesis, createSnapshot(snapshot));
    checkProof(epoch.snapshotHash === header.snapshot_hash, `${name}.header names another snapshot`);
    const leaf = {
      firstProposalNumber: header.first_proposal_number,
      headerHash: hashHeader(header),
      index: header.header_count,
    };
    checkLogPath(`${name}.path`, head, leaf, path);
    checkProof(
      number < trustedNumber || (chainEpochs.get(number) ?? epoch).snapshotHash === epoch.snapshotHash,
      `the transitions lead to another snapshot than ${name}`,
    );
    pinnedEpochs.set(number, epoch);
  });
  for (const number of neededNumbers) {
    checkProof(number <= head.epoch, `epoch ${number} is after head.epoch ${head.epoch}`);
  }

  return (number) => {
    const epoch = pinnedEpochs.get(number) ?? chainEpochs.get(number);
    const isProved = pinnedEpochs.has(number) || (epoch && epoch.snapshotHash === provedSnapshotHash);
    if (!isProved) requireTrusted(genesis, number, "the proof");
    checkProof(epoch, `the transitions do not pass through epoch ${number}`);
    return epoch;
  };
}
