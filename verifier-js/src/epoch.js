import { fromHex } from "./bytes.js";
import { encodeSparseChoices } from "./codec.js";
import { checkEqual, checkProof, UnsupportedRulesError } from "./errors.js";
import { encodeTag, hashTagged, HEADER, I32, I64, LATE_MESSAGE, SHEET, STATEMENT, ZERO_HASH } from "./formats.js";
import { computeRoot } from "./merkle.js";
import { decodeBlsKey, verifyBlsAggregate, verifyEd25519 } from "./primitives.js";
import { applyChanges, hashSnapshot, sumWeights, validateSnapshot } from "./snapshot.js";

/** @import { Attestation, Head, Header, LateRecord, Leaf, Node, Snapshot, Statement, Transition } from "./formats.js" */
/** @import { Genesis } from "./genesis.js" */

export const WINDOW_SIZE = 32;
const LATEST_RULES_VERSION = 3;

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
    return this.#verifyAttestation(path, encodeTag("late_ballots") + this.#scope + LATE_MESSAGE.encode(record), record);
  }

  /**
   * @param {string} path
   * @param {Head} head
   */
  verifyHead(path, head) {
    checkEqual(`${path}.epoch`, head.epoch, this.snapshot.epoch);
    checkEqual(`${path}.snapshot_hash`, head.snapshot_hash, this.snapshotHash);
    const signers = this.verifyVote(path, { kind: "finalize", view: head.view, block_hash: hashHeader(head) }, head);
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

/**
 * Verifies transitions from the genesis to `lastEpochNumber`. Retains only the requested epochs.
 *
 * @param {Genesis} genesis
 * @param {Transition[]} transitions
 * @param {number} lastEpochNumber
 * @param {(number | undefined)[]} otherEpochNumbers
 * @returns {(epochNumber: number) => Epoch} gets the last epoch or one of the others
 */
export function verifyTransitions(genesis, transitions, lastEpochNumber, otherEpochNumbers = []) {
  checkEqual(`the number of transitions to epoch ${lastEpochNumber}`, transitions.length, lastEpochNumber);
  /** @type {Map<number, Epoch>} */
  const retainedEpochs = new Map();
  let epoch = new Epoch(genesis);
  for (const transition of transitions) {
    if (otherEpochNumbers.includes(epoch.snapshot.epoch)) retainedEpochs.set(epoch.snapshot.epoch, epoch);
    epoch = epoch.verifyTransition(transition);
  }
  retainedEpochs.set(lastEpochNumber, epoch);
  return (epochNumber) => {
    const retainedEpoch = retainedEpochs.get(epochNumber);
    checkProof(retainedEpoch, `epoch ${epochNumber} is after the proof's last epoch ${lastEpochNumber}`);
    return retainedEpoch;
  };
}

/**
 * @param {Genesis} genesis
 * @param {{head: Head, transitions: Transition[]}} chain
 * @param {number[]} otherEpochNumbers the epochs that the returned function must also get
 */
export function verifyEpochChain(genesis, { head, transitions }, ...otherEpochNumbers) {
  const getEpoch = verifyTransitions(genesis, transitions, head.epoch, otherEpochNumbers);
  getEpoch(head.epoch).verifyHead("head", head);
  return getEpoch;
}
