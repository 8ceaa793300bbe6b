import { FormatError, NodeReader, parseGenesis, VerificationError } from "../../verifier-js/src/index.js";
import { fetchBlob, fetchProofBytes } from "./api.js";
import { applyTrust } from "./worker-trust.js";

/** @import { Trust } from "./trust.js" */
/** @typedef {{method: keyof NodeReader, parameters: unknown[], trust: Trust}} ReadRequest */

/** @type {{key: string, reader: NodeReader} | undefined} */
let cached;

/** @param {Trust} trust */
export async function fetchTrustedGenesis(trust) {
  const genesis = parseGenesis(new Uint8Array(await (await fetchBlob("genesis")).arrayBuffer()));
  if (trust.ledgerId && genesis.ledgerId !== trust.ledgerId) {
    throw new Error("The node's genesis does not have the hash that you entered on the Trust page.");
  }
  return genesis;
}

/** @param {Trust} trust */
async function loadReader(trust) {
  const key = JSON.stringify(trust);
  if (cached?.key === key) return cached.reader;
  const genesis = await fetchTrustedGenesis(trust);
  if (cached?.key !== key) {
    cached = { key, reader: new NodeReader(applyTrust(genesis, trust), fetchProofBytes, 1000 * trust.maxAgeSeconds) };
  }
  return cached.reader;
}

/** @param {ReadRequest} request */
export async function handleRead({ method, parameters, trust }) {
  try {
    const reader = await loadReader(trust);
    return { result: await Reflect.apply(reader[method], reader, parameters) };
  } catch (error) {
    const isRefused = error instanceof VerificationError || error instanceof FormatError;
    return { error: `${isRefused ? "The node's answer is not proved: " : ""}${/** @type {Error} */ (error).message}` };
  }
}
