import { fromHex } from "./bytes.js";
import { encodeSparseChoices } from "./codec.js";
import { checkEqual, checkProof, MissingProofError, UnsupportedRulesError } from "./errors.js";
import {
  encodeTag,
  hashTagged,
  HEADER,
  I32,
  I64,
  LATE_MESSAGE,
  RANGE_MESSAGE,
  SHEET,
  STATEMENT,
  ZERO_HASH,
} from "./formats.js";
import { computeRoot } from "./merkle.js";
import { decodeBlsKey, verifyBlsAggregate, verifyEd25519 } from "./primitives.js";
import {
  applyChanges,
  getVoterTable,
  hashSnapshot,
  RANGE_RULES_VERSION,
  sumWeights,
  validateSnapshot,
} from "./snapshot.js";

/** @import { Attestation, Head, Header, LateRecord, Leaf, Node, RangeRecord, Snapshot, Statement, Transition } from "./formats.js" */
/** @import { Genesis } from "./genesis.js" */

export const WINDOW_SIZE = 32;
const LATEST_RULES_VERSION = 5;

/**
 * Decompressing a key costs a square root, so the epochs of one chain share the results.
 *
 * @typedef {Map<string, ReturnType<typeof decodeBlsKey>>} BlsKeyCache
 */

/** @param {Header} header */
export function hashHeader(header) {
  const { view, parent_view } = header;
  const isValidParent = view % WINDOW_SIZE === 0 ? parent_view < view : parent_view === view - 1;
  checkProof(isValidParent, `a header of view ${view} cannot have parent_view ${parent_view}`);
  return hashTagged("header", HEADER.encode(header));
}

/** A verified snapshot, and the checks of what its nodes sign. */
export class Epoch {
  #genesis;
  #blsKeys;
  #scope;

  /**
   * @param {Genesis} genesis
   * @param {Snapshot} snapshot
   * @param {BlsKeyCache} blsKeys
   */
  constructor(genesis, snapshot = genesis.snapshot, blsKeys = new Map()) {
    this.#genesis = genesis;
    this.#blsKeys = blsKeys;
    this.snapshot = snapshot;
    this.snapshotHash = hashSnapshot(snapshot);
    this.rulesVersion = snapshot.rulesVersion;
    const types = snapshot.charter?.types ?? genesis.types;
    this.thresholdPercentByType = new Map(types.map((type) => [type.name, type.threshold_percent]));
    this.voterNumbers = getVoterTable(snapshot).numbers;
    this.totalWeight = sumWeights(snapshot.nodes);
    this.#scope = genesis.ledgerId + I64.encode(snapshot.epoch) + this.snapshotHash;
  }

  /** @param {number} percent */
  computeRequiredWeight(percent) {
    return Math.ceil((this.totalWeight * percent) / 100);
  }

  /**
   * @param {string} path
   * @param {Statement} statement
   * @param {Attestation} attestation
   */
  verifyVote(path, statement, attestation) {
    const isConsistent = (statement.kind === "nullify") === (statement.block_hash === ZERO_HASH);
    checkProof(isConsistent, `${path}: block_hash must be zero exactly for nullify`);
    return this.#verifyAttestation(path, encodeTag("vote") + this.#scope + STATEMENT.encode(statement), attestation);
  }

  /**
   * Verifies a sheet or a leaf of a ballot set, and returns its signers.
   *
   * @param {string} path
   * @param {string} openingHash
   * @param {Leaf | ({choices: string} & Attestation)} ballot
   */
  verifyBallot(path, openingHash, ballot) {
    checkProof(this.rulesVersion < RANGE_RULES_VERSION, `${path} is a sheet or a leaf, which rules version 4 lacks`);
    if (!("first_position" in ballot)) {
      const sheet = SHEET.encode({ opening_hash: openingHash, choices: ballot.choices });
      return this.#verifyAttestation(path, encodeTag("sheet") + this.#scope + sheet, ballot);
    }
    const leaf = openingHash + encodeSparseChoices(ballot.first_position, ballot.choices);
    const root = computeRoot(`${path}.set_path`, leaf, ballot.set_index, ballot.set_size, ballot.set_path);
    const message = encodeTag("ballot_set") + this.#scope + I32.encode(ballot.set_size) + root;
    return this.#verifyAttestation(path, message, ballot);
  }

  /**
   * Verifies a node's choices on proposals whose batches had closed, and returns that node.
   *
   * @param {string} path
   * @param {LateRecord} record
   */
  verifyLateRecord(path, record) {
    checkProof(this.rulesVersion < RANGE_RULES_VERSION, `${path} is a late record, which rules version 4 lacks`);
    return this.#verifyAttestation(path, encodeTag("late_ballots") + this.#scope + LATE_MESSAGE.encode(record), record);
  }

  /**
   * Verifies a range record, and returns its signers.
   *
   * @param {string} path
   * @param {RangeRecord} record
   */
  verifyRangeRecord(path, record) {
    checkProof(this.rulesVersion >= RANGE_RULES_VERSION, `${path}: epoch ${this.snapshot.epoch} has no range records`);
    const message = encodeTag("range_record") + this.#genesis.ledgerId + RANGE_MESSAGE.encode(record);
    if (!("voter_number" in record)) return this.#verifyAttestation(path, message, record);
    const signer_index = this.voterNumbers.indexOf(record.voter_number);
    checkProof(signer_index >= 0, `epoch ${this.snapshot.epoch} lacks ${path}.voter_number ${record.voter_number}`);
    return this.#verifyAttestation(path, message, { signer_index, signature: record.signature });
  }

  /**
   * Returns the index here of the voter that is `node` in the epoch `other`, or -1.
   *
   * @param {Epoch} other
   * @param {Node} node
   */
  findVoter(other, node) {
    const index = this.voterNumbers.indexOf(other.voterNumbers[other.snapshot.nodes.indexOf(node)]);
    return this.snapshot.nodes[index]?.node_id === node.node_id ? index : -1;
  }

  /**
   * Like `findVoter`, but also -1 if the voter has other signing keys here.
   *
   * @param {Epoch} other
   * @param {Node} node
   */
  findVoterWithSameKeys(other, node) {
    const index = this.findVoter(other, node);
    const found = this.snapshot.nodes[index];
    return found?.bls_key === node.bls_key && found.ed25519_key === node.ed25519_key ? index : -1;
  }

  /**
   * @param {string} path
   * @param {Head} head
   */
  verifyHead(path, head) {
    checkEqual(`${path}.epoch`, head.epoch, this.snapshot.epoch);
    checkEqual(`${path}.snapshot_hash`, head.snapshot_hash, this.snapshotHash);
    const signers = this.verifyVote(path, { kind: "finalize", view: head.view, block_hash: hashHeader(head) }, head);
    checkProof(
      "header_root" in head === this.rulesVersion >= RANGE_RULES_VERSION,
      `${path} does not have the fields of rules version ${this.rulesVersion}`,
    );
    const weight = sumWeights(signers);
    const commitQuorum = Math.max(
      Math.floor((2 * this.totalWeight) / 3) + 1,
      this.computeRequiredWeight(this.#genesis.commitQuorumPercent),
    );
    checkProof(
      weight >= commitQuorum,
      `${path} is signed by weight ${weight}, below the commit quorum ${commitQuorum}`,
    );
  }

  /**
   * @param {Transition} transition
   * @returns {Epoch} the next epoch
   */
  verifyTransition({ closing_head, changes }) {
    const path = `transitions[${this.snapshot.epoch}].closing_head`;
    this.verifyHead(path, closing_head);
    checkProof(closing_head.next_snapshot_hash !== ZERO_HASH, `${path} does not close its epoch`);
    const snapshot = applyChanges(this.snapshot, changes);
    validateSnapshot(snapshot);
    const nextEpoch = new Epoch(this.#genesis, snapshot, this.#blsKeys);
    checkEqual(`${path}.next_snapshot_hash`, closing_head.next_snapshot_hash, nextEpoch.snapshotHash);
    return nextEpoch;
  }

  /**
   * @param {string} path
   * @param {string} messageHex
   * @param {Attestation} attestation
   * @returns {Node[]} the signers
   */
  #verifyAttestation(path, messageHex, attestation) {
    const { epoch, nodes } = this.snapshot;
    if (this.rulesVersion > LATEST_RULES_VERSION) throw new UnsupportedRulesError(epoch, this.rulesVersion);
    const message = fromHex(messageHex);
    const signature = fromHex(attestation.signature);
    if ("signer_index" in attestation) {
      const signer = nodes[attestation.signer_index];
      checkProof(
        signer,
        `${path}.signer_index is ${attestation.signer_index}, and the epoch has ${nodes.length} nodes`,
      );
      const isValid = verifyEd25519(fromHex(signer.ed25519_key), message, signature);
      checkProof(isValid, `${path}.signature is not a signature of node ${signer.node_id}`);
      return [signer];
    }
    checkEqual(`${path}.node_count`, attestation.node_count, nodes.length);
    const bitmap = fromHex(attestation.signers);
    checkEqual(`the byte count of ${path}.signers`, bitmap.length, Math.ceil(nodes.length / 8));
    checkProof(
      bitmap[bitmap.length - 1] >> (((nodes.length - 1) % 8) + 1) === 0,
      `${path}.signers has a padding bit set`,
    );
    const signers = nodes.filter((_, index) => (bitmap[index >> 3] >> (index & 7)) & 1);
    checkProof(signers.length > 0, `${path}.signers is empty`);
    const keys = signers.map((signer) => this.#getBlsKey(signer));
    checkProof(verifyBlsAggregate(keys, message, signature), `${path}.signature is not the aggregate of its signers`);
    return signers;
  }

  /** @param {Node} node */
  #getBlsKey(node) {
    const key = this.#blsKeys.get(node.bls_key) ?? decodeBlsKey(fromHex(node.bls_key));
    checkProof(key, `the bls_key of node ${node.node_id} is not a curve point`);
    this.#blsKeys.set(node.bls_key, key);
    return key;
  }
}

/** @param {Genesis} genesis */
export function getTrustedEpochNumber(genesis) {
  return genesis.trustedEpoch?.snapshot.epoch ?? 0;
}

/**
 * Gives no verdict on what only keys from before the trusted epoch vouch for.
 *
 * @param {Genesis} genesis
 * @param {number} epochNumber
 * @param {string} subject
 */
export function requireTrusted(genesis, epochNumber, subject) {
  const trustedNumber = getTrustedEpochNumber(genesis);
  if (epochNumber >= trustedNumber) return;
  throw new MissingProofError(
    `no verdict: ${subject} rests on the keys of epoch ${epochNumber}, before the trusted epoch ${trustedNumber}; verify it from the genesis`,
  );
}

/**
 * Verifies transitions that start in epoch 0 or in the trusted epoch. Retains only the requested epochs and those two.
 *
 * @param {Genesis} genesis
 * @param {Transition[]} transitions
 * @param {number} lastEpochNumber
 * @param {Iterable<number>} otherEpochNumbers
 */
export function followTransitions(genesis, transitions, lastEpochNumber, otherEpochNumbers) {
  const { trustedEpoch } = genesis;
  const trustedNumber = getTrustedEpochNumber(genesis);
  const retainedNumbers = new Set(otherEpochNumbers).add(lastEpochNumber);
  const firstEpoch = new Epoch(genesis);
  const epochByNumber = new Map([[0, firstEpoch]]).set(trustedNumber, trustedEpoch ?? firstEpoch);
  let epoch = epochByNumber.get(transitions[0]?.closing_head.epoch ?? lastEpochNumber) ?? firstEpoch;
  checkEqual(
    `the number of transitions to epoch ${lastEpochNumber}`,
    transitions.length,
    lastEpochNumber - epoch.snapshot.epoch,
  );
  for (const transition of transitions) {
    epoch = epoch.verifyTransition(transition);
    const number = epoch.snapshot.epoch;
    if (trustedEpoch && number === trustedNumber) {
      checkEqual(`the snapshot hash of the trusted epoch ${number}`, epoch.snapshotHash, trustedEpoch.snapshotHash);
    }
    if (retainedNumbers.has(number)) epochByNumber.set(number, epoch);
  }
  return epochByNumber;
}

/**
 * Verifies transitions to `lastEpochNumber`. It skips those before the trusted epoch, unless a requested epoch is earlier.
 *
 * @param {Genesis} genesis
 * @param {Transition[]} transitions
 * @param {number} lastEpochNumber
 * @param {number[]} otherEpochNumbers
 * @returns {(epochNumber: number) => Epoch} gets the last epoch or one of the others
 */
export function verifyTransitions(genesis, transitions, lastEpochNumber, otherEpochNumbers = []) {
  const isOlder = Math.min(lastEpochNumber, ...otherEpochNumbers) < getTrustedEpochNumber(genesis);
  const needed = isOlder ? transitions : dropUntrustedTransitions(genesis, transitions);
  const epochByNumber = followTransitions(genesis, needed, lastEpochNumber, otherEpochNumbers);
  return (epochNumber) => {
    const epoch = epochByNumber.get(epochNumber);
    checkProof(epoch, `the transitions to epoch ${lastEpochNumber} do not pass through epoch ${epochNumber}`);
    return epoch;
  };
}

/**
 * @param {Genesis} genesis
 * @param {Transition[]} transitions
 */
export function dropUntrustedTransitions(genesis, transitions) {
  const index = transitions.findIndex(({ closing_head }) => closing_head.epoch >= getTrustedEpochNumber(genesis));
  return index < 0 ? [] : transitions.slice(index);
}

/**
 * Retired keys cannot vouch for a head.
 *
 * @param {Genesis} genesis
 * @param {Head} head
 */
export function checkHeadEpoch(genesis, head) {
  requireTrusted(genesis, head.epoch, "the head");
}

/**
 * @param {Genesis} genesis
 * @param {{head: Head, transitions: Transition[]}} chain
 * @param {number[]} otherEpochNumbers the epochs that the returned function must also get
 */
export function verifyEpochChain(genesis, { head, transitions }, ...otherEpochNumbers) {
  checkHeadEpoch(genesis, head);
  const getEpoch = verifyTransitions(genesis, transitions, head.epoch, otherEpochNumbers);
  getEpoch(head.epoch).verifyHead("head", head);
  return getEpoch;
}
