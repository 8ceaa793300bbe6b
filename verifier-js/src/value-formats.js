// The layouts of docs/reference/value-proofs.md.
import { encodeUtf8, toHex } from "./bytes.js";
import {
  BOOLEAN,
  defineAbsent,
  defineCount,
  defineEnum,
  defineHex,
  defineI64,
  defineList,
  defineOptional,
  definePattern,
  defineRecord,
  defineString,
  defineUnion,
  encodeString,
  VERSION,
} from "./codec.js";
import { checkFormat } from "./errors.js";
import { ENTRY, HEAD, I64, IDENTIFIER, PROPOSAL, TRANSITIONS } from "./formats.js";
import { hashLeaf } from "./merkle.js";

/** @import { ValueOf } from "./codec.js" */
/**
 * @typedef {{type: string, key: string}} ValueKey
 * @typedef {ValueOf<typeof KEY_VERSION>} KeyVersion
 * @typedef {ValueOf<typeof SAVED_READ>} SavedRead
 * @typedef {ValueOf<typeof LEAF>} Leaf
 * @typedef {ValueOf<typeof VALUE_PROOF>} ValueProof
 */

export const PAGE_BYTES = 256 << 10;
export const MAX_SCHEDULED_COUNT = 99;
export const MAX_LIMIT = 1000;

const HASH = defineHex(32);
const PATH = defineList(HASH, 64);
const COUNT = defineCount();
const LIMIT = defineCount(1, MAX_LIMIT);
const VALUE = defineAbsent(defineString(0, 16384));
const KEY_FIELDS = { type: IDENTIFIER, key: defineString(0, 256) };
const VERSION_FIELDS = {
  version: defineI64(1),
  ledger_index: I64,
  changed_ms: I64,
  effective_ms: defineOptional(I64, -1),
  value_hash: HASH,
};
const KEY_VERSION = defineRecord(VERSION_FIELDS);
export const PERIOD = defineRecord({ ...VERSION_FIELDS, end_ms: I64 });

const EARLIER = defineRecord({ index: COUNT, ...VERSION_FIELDS, end_ms: I64, path: PATH, value: VALUE });

const LEAF = defineRecord({
  ...KEY_FIELDS,
  ...VERSION_FIELDS,
  has_unknown_versions: BOOLEAN,
  earlier_count: COUNT,
  earlier_root: defineAbsent(HASH),
  value: VALUE,
  earlier: defineAbsent(EARLIER),
  scheduled: defineAbsent(defineList(EARLIER, MAX_SCHEDULED_COUNT)),
});

const QUERY = defineUnion({
  value: defineRecord({ kind: defineEnum(["value"]), ...KEY_FIELDS, time_ms: defineAbsent(I64) }),
  keys: defineRecord({
    kind: defineEnum(["keys"]),
    prefix: defineAbsent(defineRecord(KEY_FIELDS)),
    from: defineAbsent(defineRecord(KEY_FIELDS)),
    limit: LIMIT,
    time_ms: defineAbsent(I64),
    schedules: defineAbsent(BOOLEAN),
  }),
  history: defineRecord({
    kind: defineEnum(["history"]),
    ...KEY_FIELDS,
    before_version: defineAbsent(defineI64(2)),
    limit: LIMIT,
  }),
});

export const VALUE_PROOF = defineRecord({
  version: VERSION,
  query: QUERY,
  shape: definePattern("at most 65536 parentheses and dots", /^[(.)]{0,65536}$/),
  before: PATH,
  leaves: defineList(LEAF, MAX_LIMIT + 2),
  after: PATH,
  history: defineList(defineRecord({ entry: ENTRY, proposal: PROPOSAL, inclusion_path: PATH }), MAX_LIMIT),
  head: HEAD,
  transitions: TRANSITIONS,
});

export const SAVED_READ = defineRecord({
  version: VERSION,
  request: defineRecord({
    kind: defineEnum(["value", "keys", "history"]),
    type: defineAbsent(IDENTIFIER),
    key: KEY_FIELDS.key,
    at_ms: defineAbsent(I64),
    min_time_ms: defineAbsent(I64),
  }),
  proofs: defineList(VALUE_PROOF, undefined, 1),
  transitions: TRANSITIONS,
});

/**
 * Returns the map key in hex, which compares as its bytes do.
 *
 * @param {ValueKey} valueKey
 */
export function encodeMapKey({ type, key }) {
  return toHex(encodeUtf8(`${type}\0${key}`));
}

/** @param {Leaf} leaf */
export function hashKeyLeaf(leaf) {
  checkFormat(
    leaf.earlier_count > 0 === (leaf.earlier_root !== undefined),
    "earlier_root must be present exactly if earlier_count is positive",
  );
  return hashLeaf(
    encodeString(`${leaf.type}\0${leaf.key}`) +
      KEY_VERSION.encode(leaf) +
      BOOLEAN.encode(leaf.has_unknown_versions) +
      COUNT.encode(leaf.earlier_count) +
      (leaf.earlier_root ?? ""),
  );
}
