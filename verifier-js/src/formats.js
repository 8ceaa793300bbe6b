// The layouts of docs/reference/protocol.md and test-vectors/earlier-formats.md.
// Field order is the order of the binary encoding.
import { fromHex, toHex } from "./bytes.js";
import {
  BOOLEAN,
  CHOICES,
  defineAbsent,
  defineCount,
  defineDiscriminator,
  defineEnum,
  defineFlagged,
  defineHex,
  defineI32,
  defineI64,
  defineList,
  defineOptional,
  definePattern,
  defineRecord,
  defineSized,
  defineString,
  defineU8,
  defineUnion,
  encodeSparseChoices,
  encodeString,
  VERSION,
} from "./codec.js";
import { checkFormat } from "./errors.js";
import { sha256 } from "./primitives.js";
import { RANGE_CHOICES } from "./range-choices.js";

/** @import { ValueOf } from "./codec.js" */

export const ZERO_HASH = "00".repeat(32);
export const MAX_NODE_COUNT = 2048;
export const MAX_TYPE_COUNT = 64;
const MAX_BATCH_SIZE = 4096;
const MAX_EFFECTIVE_TIME_MS = Date.UTC(10000, 0) - 1;

export const I32 = defineI32();
export const I64 = defineI64();
const HASH = defineHex(32);
const ED25519_KEY = defineHex(32);
const ED25519_SIGNATURE = defineHex(64);
const PATH = defineList(HASH, 64);
const VIEW = defineI64(0, 2 ** 52);
const PERCENT = defineU8(67, 100);
export const IDENTIFIER = definePattern("an identifier", /^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/);

const MEMBER_FIELDS = { member_id: IDENTIFIER, key: ED25519_KEY };
const NODE_FIELDS = {
  node_id: IDENTIFIER,
  member_id: IDENTIFIER,
  weight: I32,
  region: IDENTIFIER,
  address: defineString(1, 261),
  bls_key: defineHex(96),
  proof_of_possession: defineHex(48),
  ed25519_key: ED25519_KEY,
  tls_key_hash: HASH,
};
const MEMBER = defineRecord(MEMBER_FIELDS);
export const NODE = defineRecord(NODE_FIELDS);
const MEMBERSHIP_FIELDS = { members: defineList(MEMBER, MAX_NODE_COUNT), nodes: defineList(NODE, MAX_NODE_COUNT) };
export const MEMBERSHIP = defineRecord({ epoch: I64, ...MEMBERSHIP_FIELDS });

const RULES_VERSION = defineU8(2, 127);
const TYPE_FIELDS = { name: IDENTIFIER, threshold_percent: PERCENT };
const TYPES = defineList(defineRecord(TYPE_FIELDS), MAX_TYPE_COUNT + 1);
const QUOTA_BYTES = defineI64(2 ** 20, 2 ** 50);
const QUOTA_FIELDS = { budget_bytes: QUOTA_BYTES, refill_bytes_per_day: QUOTA_BYTES };
export const QUOTAS = defineRecord(QUOTA_FIELDS);
export const CHARTER = defineRecord({ types: TYPES, quotas: QUOTAS });

const GENESIS_FIELDS = { name: IDENTIFIER, commit_quorum_percent: defineOptional(PERCENT, 0), types: TYPES };
export const HASHED_GENESIS = defineRecord({ ...GENESIS_FIELDS, snapshot_hash: HASH });
const GENESIS_FILE_FIELDS = { version: VERSION, ...GENESIS_FIELDS, ...MEMBERSHIP_FIELDS };
export const GENESIS = defineUnion(
  {
    version1: defineRecord(GENESIS_FILE_FIELDS),
    later: defineRecord({ ...GENESIS_FILE_FIELDS, rules_version: RULES_VERSION, quotas: QUOTAS }),
  },
  (object) => ("rules_version" in object ? "later" : "version1"),
);

const SNAPSHOT_FIELDS = { version: VERSION, epoch: I64, ...MEMBERSHIP_FIELDS };
const RULES_FIELDS = { rules_version: RULES_VERSION, types: TYPES, quotas: QUOTAS };
export const SNAPSHOT = defineUnion(
  {
    version1: defineRecord(SNAPSHOT_FIELDS),
    later: defineRecord({ ...SNAPSHOT_FIELDS, ...RULES_FIELDS }),
    numbered: defineRecord({
      ...SNAPSHOT_FIELDS,
      ...RULES_FIELDS,
      nodes: defineList(defineRecord({ ...NODE_FIELDS, voter_number: defineCount() }), MAX_NODE_COUNT),
      next_voter_number: defineCount(),
    }),
  },
  (object) => ("next_voter_number" in object ? "numbered" : "rules_version" in object ? "later" : "version1"),
);
export const VOTER_TABLE = defineRecord({ numbers: defineList(defineCount()), nextNumber: defineCount() });

const KEY_CHANGE_FIELDS = {
  type: IDENTIFIER,
  key: defineString(1, 256),
  value: defineString(1, 16384),
  expected_version: defineOptional(I64, -1),
};
const KEY_CHANGE = defineRecord(KEY_CHANGE_FIELDS);
const PROPOSER_FIELDS = { member_id: IDENTIFIER, member_key: ED25519_KEY };
const DEADLINE = defineI64(1);
const NONCE = defineHex(8);
export const BASIC_PROPOSAL = defineRecord({
  ...PROPOSER_FIELDS,
  type: KEY_CHANGE_FIELDS.type,
  key: KEY_CHANGE_FIELDS.key,
  value: KEY_CHANGE_FIELDS.value,
  deadline_ms: DEADLINE,
  expected_version: KEY_CHANGE_FIELDS.expected_version,
  nonce: NONCE,
});
const EXTENSION_FIELDS = {
  rationale: defineOptional(defineString(1, 4096), ""),
  effective_ms: defineOptional(defineI64(0, MAX_EFFECTIVE_TIME_MS), -1),
};
export const PROPOSAL_EXTENSION = defineRecord({ further_changes: defineList(KEY_CHANGE), ...EXTENSION_FIELDS });
// The JSON form only: proposal.js derives the encoding from the two layouts above.
const PROPOSAL_FIELDS = { ...PROPOSER_FIELDS, ...EXTENSION_FIELDS, deadline_ms: DEADLINE, nonce: NONCE };
const SIGNED_PROPOSAL_FIELDS = {
  ...PROPOSAL_FIELDS,
  set_index: defineCount(),
  set_size: defineCount(1, MAX_BATCH_SIZE),
  set_path: defineList(HASH, Math.log2(MAX_BATCH_SIZE)),
  signature: ED25519_SIGNATURE,
};

/**
 * @template {Record<string, import("./codec.js").Codec<any>>} F
 * @param {F} fields those besides the changes
 */
function defineProposal(fields) {
  return defineUnion(
    {
      single: defineRecord({ ...KEY_CHANGE_FIELDS, ...fields }),
      multiple: defineRecord({ changes: defineList(KEY_CHANGE, MAX_NODE_COUNT, 2), ...fields }),
    },
    (object) => ("changes" in object ? "multiple" : "single"),
  );
}
export const PROPOSAL = defineProposal(PROPOSAL_FIELDS);
const SIGNED_PROPOSAL = defineProposal(SIGNED_PROPOSAL_FIELDS);

const HEADER_FIELDS = {
  epoch: I64,
  snapshot_hash: HASH,
  view: VIEW,
  height: defineI64(1),
  parent_view: defineI64(-1),
  parent_hash: HASH,
  leader_index: I32,
  timestamp_ms: I64,
  body_hash: HASH,
  batch_size: defineI32(0, MAX_BATCH_SIZE),
  batch_root: HASH,
  ledger_size: I64,
  ledger_root: HASH,
  state_hash: HASH,
  next_snapshot_hash: HASH,
  boundary_hash: HASH,
};
const EXTENDED_HEADER_FIELDS = {
  header_code: defineDiscriminator(0x84),
  ...HEADER_FIELDS,
  first_proposal_number: I64,
  header_count: I64,
  header_root: HASH,
  value_root: HASH,
  value_map_complete: BOOLEAN,
};
const BASIC_HEADER = defineRecord(HEADER_FIELDS);
const EXTENDED_HEADER = defineRecord(EXTENDED_HEADER_FIELDS);
/** @param {Record<string, unknown>} object */
const selectHeaderForm = (object) => ("header_root" in object ? "extended" : "basic");
export const HEADER = defineUnion({ basic: BASIC_HEADER, extended: EXTENDED_HEADER }, selectHeaderForm);

const SINGLE_FIELDS = {
  attestation_code: defineDiscriminator(0),
  signer_index: defineCount(),
  signature: ED25519_SIGNATURE,
};
const FINALIZATION_FIELDS = {
  node_count: defineCount(1, MAX_NODE_COUNT),
  signers: defineHex(1, MAX_NODE_COUNT / 8),
  signature: defineHex(48),
};
const AGGREGATE_FIELDS = { attestation_code: defineDiscriminator(1), ...FINALIZATION_FIELDS };
const EXTENDED_HEAD = defineRecord({ version: VERSION, ...EXTENDED_HEADER_FIELDS, ...FINALIZATION_FIELDS });
export const HEAD = defineUnion(
  { basic: defineRecord({ version: VERSION, ...HEADER_FIELDS, ...FINALIZATION_FIELDS }), extended: EXTENDED_HEAD },
  selectHeaderForm,
);

/**
 * @template {Record<string, import("./codec.js").Codec<any>>} F
 * @param {F} fields followed by the fields of either attestation
 */
function defineAttested(fields) {
  return defineUnion(
    {
      single: defineRecord({ ...fields, ...SINGLE_FIELDS }),
      aggregate: defineRecord({ ...fields, ...AGGREGATE_FIELDS }),
    },
    (object) => ("signer_index" in object ? "single" : "aggregate"),
  );
}

const LEAF_PATH_FIELDS = {
  set_index: defineCount(),
  set_size: defineCount(1, 256),
  set_path: PATH,
  signer_index: defineCount(),
  signature: ED25519_SIGNATURE,
};
const LEAF_FIELDS = { first_position: defineCount(), choices: CHOICES, ...LEAF_PATH_FIELDS };

/**
 * A leaf of a ballot set with its path. Its two fields for the choices share one encoding.
 *
 * @template {Record<string, import("./codec.js").Codec<any>>} F
 * @param {F} fields followed by the fields of the leaf
 */
function defineLeaf(fields) {
  const record = defineRecord({ ...fields, ...LEAF_FIELDS });
  /** @type {typeof record} */
  const codec = {
    parse(value, path) {
      const leaf = record.parse(value, path);
      const { first_position, choices } = /** @type {Leaf} */ (leaf);
      checkFormat(
        !/^-|-$/.test(choices) && first_position + choices.length <= MAX_BATCH_SIZE,
        `${path}.choices must start and end with a ballot, at positions below ${MAX_BATCH_SIZE}`,
      );
      return leaf;
    },
    encode: (/** @type {any} */ leaf) =>
      defineRecord(fields).encode(leaf) +
      "00" +
      encodeSparseChoices(leaf.first_position, leaf.choices) +
      defineRecord(LEAF_PATH_FIELDS).encode(leaf),
  };
  return codec;
}

const BALLOT = defineUnion({ sheet: defineAttested({ choices: CHOICES }), leaf: defineLeaf({}) }, (object) =>
  "first_position" in object ? "leaf" : "sheet",
);

const ENTRY_FIELDS = { index: I64, previous_hash: HASH, epoch: I64, timestamp_ms: I64 };
const DECISION_FIELDS = {
  proposal_id: HASH,
  outcome: defineEnum(["passed", "rejected", "expired", "withdrawn", "superseded"]),
  reason: defineString(0, 512),
  opening_hash: HASH,
  position: I32,
  ballots_hash: HASH,
  yes_weight: I64,
  no_weight: I64,
  abstain_weight: I64,
  key_version: I64,
};
export const DECISION_ENTRY = defineUnion(
  {
    single: defineRecord({ ...ENTRY_FIELDS, kind: defineEnum(["decision"]), ...DECISION_FIELDS }),
    multiple: defineRecord({
      ...ENTRY_FIELDS,
      kind: defineEnum(["decision"], 3),
      ...DECISION_FIELDS,
      further_key_versions: defineList(defineI64(1), MAX_NODE_COUNT - 1, 1),
    }),
  },
  (object) => ("further_key_versions" in object ? "multiple" : "single"),
);

const COUNTED_ENTRY = defineRecord({
  ...ENTRY_FIELDS,
  kind: defineEnum(["decision"], 4),
  ...DECISION_FIELDS,
  further_key_versions: defineOptional(defineList(defineI64(1), MAX_NODE_COUNT - 1, 1), []),
  proposal_number: I64,
  weight_epoch: I64,
  counted_ms: I64,
  previous_indexes: defineList(defineI64(-1), MAX_NODE_COUNT),
});
const OFFENSE_KIND = defineEnum([
  "double_propose",
  "double_notarize",
  "double_finalize",
  "finalize_and_nullify",
  "conflicting_ballots",
]);

export const ENTRY = defineUnion({
  decision: defineUnion({ earlier: DECISION_ENTRY, counted: COUNTED_ENTRY }, (object) =>
    "proposal_number" in object ? "counted" : "earlier",
  ),
  conflict: defineRecord({
    ...ENTRY_FIELDS,
    kind: defineEnum(["conflict"], 5),
    node_id: IDENTIFIER,
    conflict_epoch: I64,
    conflict_kind: OFFENSE_KIND,
    cause: defineEnum(["fence", "retired_key"]),
    cause_height: I64,
    evidence_hash: HASH,
  }),
  offense: defineRecord({
    ...ENTRY_FIELDS,
    kind: defineEnum(["offense"], 1),
    node_id: IDENTIFIER,
    offense_epoch: I64,
    offense_kind: OFFENSE_KIND,
    evidence_hash: HASH,
  }),
  epoch_change: defineRecord({ ...ENTRY_FIELDS, kind: defineEnum(["epoch_change"], 2), next_snapshot_hash: HASH }),
});

const CHANGE = defineUnion({
  set_weight: defineRecord({ kind: defineEnum(["set_weight"], 0), node_id: IDENTIFIER, weight: I32 }),
  put_node: defineRecord({ kind: defineEnum(["put_node"], 1), ...NODE_FIELDS }),
  remove_node: defineRecord({ kind: defineEnum(["remove_node"], 2), node_id: IDENTIFIER }),
  put_member: defineRecord({ kind: defineEnum(["put_member"], 3), ...MEMBER_FIELDS }),
  remove_member: defineRecord({ kind: defineEnum(["remove_member"], 4), member_id: IDENTIFIER }),
  set_rules_version: defineRecord({ kind: defineEnum(["set_rules_version"], 5), rules_version: RULES_VERSION }),
  put_type: defineRecord({ kind: defineEnum(["put_type"], 6), ...TYPE_FIELDS }),
  set_quotas: defineRecord({ kind: defineEnum(["set_quotas"], 7), ...QUOTA_FIELDS }),
});
const TRANSITION = defineRecord({ closing_head: HEAD, changes: defineList(CHANGE, 4 * MAX_NODE_COUNT) });
export const TRANSITIONS = defineList(TRANSITION);

const STATEMENT_FIELDS = {
  kind: defineEnum(["propose", "notarize", "finalize", "nullify"]),
  view: VIEW,
  block_hash: HASH,
};
const SHEET_FIELDS = { opening_hash: HASH, choices: CHOICES };
export const STATEMENT = defineRecord(STATEMENT_FIELDS);
export const SHEET = defineRecord(SHEET_FIELDS);
export const CLAIM = defineUnion(
  {
    statement: defineAttested({ claim_code: defineDiscriminator(0), ...STATEMENT_FIELDS }),
    sheet: defineAttested({ claim_code: defineDiscriminator(1), ...SHEET_FIELDS }),
    leaf: defineLeaf({ claim_code: defineDiscriminator(2), opening_hash: HASH }),
  },
  (object) => ("first_position" in object ? "leaf" : "opening_hash" in object ? "sheet" : "statement"),
);

const LATE_MESSAGE_FIELDS = {
  sequence: defineCount(),
  items: defineList(defineRecord({ proposal_id: HASH, choice: defineEnum(["yes", "no", "abstain"], 1) }), 256, 1),
};
export const LATE_MESSAGE = defineRecord(LATE_MESSAGE_FIELDS);
const LATE_RECORD = defineRecord({ signer_index: defineCount(), ...LATE_MESSAGE_FIELDS, signature: ED25519_SIGNATURE });
const LATE_BALLOT = defineUnion(
  {
    ballot: defineRecord({ epoch: I64, form_code: defineDiscriminator(0), ballot: BALLOT }),
    record: defineRecord({ epoch: I64, form_code: defineDiscriminator(1), record: LATE_RECORD }),
  },
  (object) => ("record" in object ? "record" : "ballot"),
);

const CONFLICT_FIELDS = {
  opening_header: BASIC_HEADER,
  position: defineCount(0, MAX_BATCH_SIZE - 1),
  first: LATE_BALLOT,
  second: LATE_BALLOT,
};
const DECISION_PROOF = defineRecord({ entry: DECISION_ENTRY, inclusion_path: PATH, head: HEAD });
const CONFLICT = defineUnion(
  {
    ballots: defineRecord({ ...CONFLICT_FIELDS, decision_code: defineDiscriminator(0) }),
    record: defineRecord({ ...CONFLICT_FIELDS, decision_code: defineDiscriminator(1), decision: DECISION_PROOF }),
  },
  (object) => ("decision" in object ? "record" : "ballots"),
);

const RANGE_MESSAGE_FIELDS = { anchor_height: defineI64(1), anchor_hash: HASH, choices: RANGE_CHOICES };
export const RANGE_MESSAGE = defineRecord(RANGE_MESSAGE_FIELDS);

/**
 * @template {Record<string, import("./codec.js").Codec<any>>} F
 * @param {F} fields followed by the fields of a range record
 */
function defineRangeRecord(fields) {
  const single = {
    attestation_code: defineDiscriminator(0),
    voter_number: defineCount(),
    signature: ED25519_SIGNATURE,
  };
  return defineUnion(
    {
      single: defineRecord({ ...fields, ...RANGE_MESSAGE_FIELDS, ...single }),
      aggregate: defineRecord({ ...fields, ...RANGE_MESSAGE_FIELDS, ...AGGREGATE_FIELDS }),
    },
    (object) => ("voter_number" in object ? "single" : "aggregate"),
  );
}

const RANGE_RECORD = defineRangeRecord({});
const EPOCH_RECORD = defineRangeRecord({ epoch: I64 });
const ANCESTRY = defineRecord({ later_header: defineSized(HEADER), first_proposal_number: I64, path: PATH });
const OFFENDER_FIELDS = { epoch: I64, offender_index: defineCount(0, MAX_NODE_COUNT - 1) };
export const EVIDENCE = defineUnion(
  {
    claims: defineRecord({ version: VERSION, epoch: I64, first: CLAIM, second: CLAIM }),
    choices: defineRecord({
      version: VERSION,
      evidence_code: defineDiscriminator(0xff),
      ...OFFENDER_FIELDS,
      conflict: defineSized(CONFLICT),
    }),
    records: defineRecord({
      version: VERSION,
      evidence_code: defineDiscriminator(0xfe),
      ...OFFENDER_FIELDS,
      proposal_number: I64,
      first: EPOCH_RECORD,
      second: EPOCH_RECORD,
      ancestry: defineFlagged(ANCESTRY),
    }),
    contradiction: defineRecord({
      version: VERSION,
      evidence_code: defineDiscriminator(0xfd),
      ...OFFENDER_FIELDS,
      proposal_number: I64,
      record: RANGE_RECORD,
    }),
  },
  (object) => {
    if ("proposal_number" in object) return "record" in object ? "contradiction" : "records";
    return "conflict" in object ? "choices" : "claims";
  },
);

export const RECEIPT = defineRecord({
  version: VERSION,
  proposal: SIGNED_PROPOSAL,
  entry: DECISION_ENTRY,
  opening_header: BASIC_HEADER,
  batch_path: PATH,
  ballots: defineList(BALLOT, MAX_NODE_COUNT),
  inclusion_path: PATH,
  head: HEAD,
  transitions: TRANSITIONS,
  late_ballots: defineAbsent(defineList(LATE_BALLOT, MAX_NODE_COUNT)),
});
const PROOF_BASE_FIELDS = {
  head: EXTENDED_HEAD,
  transitions: TRANSITIONS,
  snapshots: defineAbsent(defineList(defineRecord({ snapshot: SNAPSHOT, header: EXTENDED_HEADER, path: PATH }), 256)),
};
const ANCHOR_LINK = defineUnion(
  {
    parent: defineRecord({ header: EXTENDED_HEADER }),
    log: defineRecord({ header: EXTENDED_HEADER, leaf_index: I64, path: PATH }),
  },
  (object) => ("path" in object ? "log" : "parent"),
);
export const RANGE_RECEIPT = defineRecord({
  version: VERSION,
  proposal: SIGNED_PROPOSAL,
  entry: COUNTED_ENTRY,
  opening_header: HEADER,
  batch_path: PATH,
  column: CHOICES,
  anchors: defineList(ANCHOR_LINK, 2 ** 19),
  records: defineList(EPOCH_RECORD, MAX_NODE_COUNT),
  late_records: defineAbsent(defineList(EPOCH_RECORD, MAX_NODE_COUNT)),
  inclusion_path: PATH,
  ...PROOF_BASE_FIELDS,
});
export const CONFLICT_PROOF = defineRecord({
  version: VERSION,
  entry: ENTRY,
  evidence: EVIDENCE,
  recorded: defineAbsent(EPOCH_RECORD),
  ancestry: defineAbsent(ANCESTRY),
  inclusion_path: PATH,
  ...PROOF_BASE_FIELDS,
});
export const EVIDENCE_PROOF = defineRecord({ evidence: EVIDENCE, transitions: TRANSITIONS });
export const EPOCH_CHAIN = defineRecord({ head: HEAD, transitions: TRANSITIONS });
export const CONSISTENCY_PROOF = defineRecord({
  version: VERSION,
  old_head: HEAD,
  new_head: HEAD,
  path: PATH,
  transitions: TRANSITIONS,
});
export const ENTRY_PAGE = defineRecord({
  entries: defineList(
    defineRecord({
      entry: ENTRY,
      proposal: defineAbsent(SIGNED_PROPOSAL),
      evidence: defineAbsent(EVIDENCE),
      inclusion_path: defineAbsent(PATH),
      ballots: defineAbsent(defineRecord({ counted: CHOICES, late: CHOICES })),
    }),
  ),
  proof: EPOCH_CHAIN,
});

/**
 * @typedef {ValueOf<typeof MEMBER>} Member
 * @typedef {ValueOf<typeof NODE>} Node
 * @typedef {ValueOf<typeof CHARTER>} Charter
 * @typedef {ValueOf<typeof MEMBERSHIP> & {rulesVersion: number, charter?: Charter, voters?: VoterTable}} Snapshot
 * @typedef {ValueOf<typeof VOTER_TABLE>} VoterTable absent from a snapshot whose voter numbers are its node indexes
 * @typedef {ValueOf<typeof HEADER>} Header
 * @typedef {ValueOf<typeof HEAD>} Head
 * @typedef {ValueOf<typeof CHANGE>} Change
 * @typedef {ValueOf<typeof TRANSITION>} Transition
 * @typedef {ValueOf<typeof STATEMENT>} Statement
 * @typedef {ValueOf<typeof SHEET>} Sheet
 * @typedef {{[K in keyof typeof LEAF_FIELDS]: ValueOf<(typeof LEAF_FIELDS)[K]>}} Leaf
 * @typedef {ValueOf<typeof BALLOT>} Ballot
 * @typedef {ValueOf<typeof LATE_RECORD>} LateRecord
 * @typedef {ValueOf<typeof CLAIM>} Claim
 * @typedef {ValueOf<typeof KEY_CHANGE>} KeyChange
 * @typedef {ValueOf<typeof PROPOSAL>} Proposal
 * @typedef {ValueOf<typeof RECEIPT>} Receipt
 * @typedef {ValueOf<typeof RANGE_RECEIPT>} RangeReceipt
 * @typedef {ValueOf<typeof RANGE_RECORD>} RangeRecord
 * @typedef {ValueOf<typeof EPOCH_RECORD>} EpochRecord
 * @typedef {ValueOf<typeof CONFLICT_PROOF>} ConflictProof
 * @typedef {Pick<RangeReceipt, "head" | "transitions" | "snapshots">} ProofBase
 * @typedef {ValueOf<typeof ENTRY>} Entry
 * @typedef {ValueOf<typeof EVIDENCE_PROOF>} EvidenceProof
 * @typedef {{signer_index: number, signature: string} | {node_count: number, signers: string, signature: string}} Attestation
 */

/**
 * Returns the choices of a sheet, or those of a leaf from position 0 to its last ballot.
 *
 * @param {{choices: string, first_position?: number}} ballot
 */
export function expandChoices({ choices, first_position = 0 }) {
  return "-".repeat(first_position) + choices;
}

/** @param {string} name */
export function encodeTag(name) {
  return encodeString(`cirrane/${name}`) + "01";
}

/** @param {string} hex */
export function hashHex(hex) {
  return toHex(sha256(fromHex(hex)));
}

/**
 * H(name, x) of the protocol.
 *
 * @param {string} name
 * @param {string} hex
 */
export function hashTagged(name, hex) {
  return hashHex(encodeTag(name) + hex);
}
