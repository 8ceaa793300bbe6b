#!/usr/bin/env node
import { readFileSync, statSync } from "node:fs";
import { parseArgs } from "node:util";
import { escapeText, formatJson } from "../src/text.js";

const USAGE = `Usage: verify.js FILE --genesis FILE [--head FILE [--consistency FILE]] [OPTIONS]
Verifies a receipt, a head, a value, keys, a history, a page of entries, a consistency proof or evidence offline.
  --genesis FILE       The genesis file.
  --head FILE          Require that the ledger of this head holds what FILE proves.
  --consistency FILE   The proof that links the head of FILE to a later --head.
  --transitions FILE   For a head or a receipt that lacks transitions: any proof of its epoch or a later one.
  --trusted-head FILE  A head that you trust. What rests on keys that were retired before its epoch gets no verdict.
  --snapshot FILE      The snapshot of the trusted head. FILE may then omit the earlier transitions.
  --votes              For a receipt, also print each node's ballot.
  --json               Print the result as one JSON value.
Exit codes: 0 valid, whatever the outcome; 1 invalid; 2 bad or missing input; 3 the verifier could not run.`;
const EXIT_INVALID = 1;
const EXIT_BAD_INPUT = 2;
const EXIT_UNAVAILABLE = 3;

// Node.js exits with 1 if a static import fails, and 1 means an invalid proof.
const {
  FormatError,
  MAX_DOCUMENT_BYTES,
  parseConsistencyProof,
  parseGenesis,
  parseHead,
  parseSnapshot,
  parseTransitions,
  trustHead,
  VerificationError,
  verifyProof,
} = await import("../src/index.js").catch((error) => {
  console.error(`verify.js: cannot load its libraries; run "npm ci --omit=dev" in verifier-js: ${error.message}`);
  return process.exit(EXIT_UNAVAILABLE);
});

/**
 * @template T
 * @param {string} path
 * @param {(bytes: Uint8Array) => T} parse
 */
function parseFile(path, parse) {
  try {
    if (statSync(path).size > MAX_DOCUMENT_BYTES) throw new FormatError(`the file exceeds ${MAX_DOCUMENT_BYTES} bytes`);
    return parse(readFileSync(path));
  } catch (cause) {
    if (cause instanceof VerificationError) throw cause;
    throw new FormatError(`${path}: ${/** @type {Error} */ (cause).message}`, { cause });
  }
}

/**
 * @param {Record<string, unknown>} result
 * @param {boolean} isJson
 */
function printResult(result, isJson) {
  const lines = Object.entries(result).flatMap(([name, value]) =>
    Array.isArray(value) && typeof value[0] === "object"
      ? [`${name}:`, ...value.map((row) => `  ${escapeText(JSON.stringify(row))}`)]
      : [`${name}: ${escapeText(value ?? "-")}`],
  );
  console.log(isJson ? formatJson(result) : lines.join("\n"));
}

/**
 * A bare head has no transitions, and `verifyProof` reports malformed ones.
 *
 * @param {Uint8Array} bytes
 */
function findTransitions(bytes) {
  try {
    return parseTransitions(bytes);
  } catch (error) {
    if (error instanceof FormatError) return undefined;
    throw error;
  }
}

function runCommand() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      genesis: { type: "string" },
      head: { type: "string" },
      consistency: { type: "string" },
      transitions: { type: "string" },
      "trusted-head": { type: "string" },
      snapshot: { type: "string" },
      votes: { type: "boolean" },
      json: { type: "boolean" },
      help: { type: "boolean", short: "h" },
    },
  });
  if (values.help) return console.log(USAGE);
  if (positionals.length !== 1 || values.genesis === undefined) {
    throw new FormatError("expected one FILE and --genesis FILE; see --help");
  }
  const genesis = parseFile(values.genesis, parseGenesis);
  const head = values.head === undefined ? undefined : parseFile(values.head, parseHead);
  if (values.consistency !== undefined && !head) throw new FormatError("--consistency requires --head");
  const link = values.consistency === undefined ? undefined : parseFile(values.consistency, parseConsistencyProof);
  const transitions = values.transitions === undefined ? undefined : parseFile(values.transitions, parseTransitions);
  const trusted = values["trusted-head"] === undefined ? undefined : parseFile(values["trusted-head"], parseHead);
  if (values.snapshot !== undefined && !trusted) throw new FormatError("--snapshot requires --trusted-head");
  const snapshot = values.snapshot === undefined ? undefined : parseFile(values.snapshot, parseSnapshot);
  const result = parseFile(positionals[0], (bytes) => {
    const ownTransitions = trusted && !snapshot ? findTransitions(bytes) : undefined;
    const transitionLists = [ownTransitions, head?.transitions, link?.transitions, transitions];
    const start = trusted ? trustHead(genesis, trusted, snapshot, transitionLists) : genesis;
    return verifyProof(start, bytes, head, link, transitions);
  });
  /** @type {Record<string, unknown>} */
  const report = { valid: true, ledger_id: genesis.ledgerId, ledger_name: genesis.name, ...result };
  if (!values.votes) delete report.votes;
  printResult(report, Boolean(values.json));
}

// Without a listener, console.log ignores a failed write.
process.stdout.on("error", (error) => {
  console.error(`verify.js: a write to standard output failed: ${error.message}`);
  process.exit(EXIT_UNAVAILABLE);
});

try {
  runCommand();
} catch (error) {
  const isJson = process.argv.includes("--json");
  const { message } = /** @type {Error} */ (error);
  if (error instanceof VerificationError) {
    printResult({ valid: false, error: message }, isJson);
    process.exitCode = EXIT_INVALID;
  } else {
    console.error(`verify.js: ${escapeText(message)}`);
    if (isJson) printResult({ error: message, exit_code: EXIT_BAD_INPUT }, true);
    process.exitCode = EXIT_BAD_INPUT;
  }
}
