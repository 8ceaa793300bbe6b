import {
  FormatError,
  MAX_DOCUMENT_BYTES,
  parseGenesis,
  VerificationError,
  verifyProof,
} from "../../verifier-js/src/index.js";

/**
 * @typedef {{ledgerId: string, genesisFile: Blob, proofFile: Blob}} Request
 * @typedef {{result: ReturnType<typeof verifyProof>} | {error: string}} Response
 */

/** @param {Blob} file */
async function readBytes(file) {
  if (file.size > MAX_DOCUMENT_BYTES) throw new FormatError(`the file exceeds ${MAX_DOCUMENT_BYTES} bytes`);
  return new Uint8Array(await file.arrayBuffer());
}

/**
 * @param {Request} request
 * @returns {Promise<Response>}
 */
async function handleRequest({ ledgerId, genesisFile, proofFile }) {
  let fileName = "genesis";
  try {
    const genesis = parseGenesis(await readBytes(genesisFile));
    // The message omits the genesis's own hash: copying it into the form would defeat the comparison.
    if (genesis.ledgerId !== ledgerId)
      return { error: "Not verified: the genesis does not have the hash that you entered." };
    fileName = "proof";
    return { result: verifyProof(genesis, await readBytes(proofFile)) };
  } catch (error) {
    const prefix = error instanceof VerificationError ? "Invalid" : `Not verified: cannot read the ${fileName}`;
    return { error: `${prefix}: ${/** @type {Error} */ (error).message}` };
  }
}

self.onmessage = async (event) => self.postMessage(await handleRequest(event.data));
