import { parseHead, parseSnapshot, trustHead } from "../../verifier-js/src/index.js";

/** @import { Genesis } from "../../verifier-js/src/genesis.js" */

/** @type {{key: string, start: Genesis} | undefined} */
let cached;

/** @param {{bytes: string}} file */
const toBytes = ({ bytes }) => Uint8Array.from(bytes, (character) => character.charCodeAt(0));

/**
 * Returns `genesis`, at the user's trusted head if one is saved for this ledger.
 *
 * @param {Genesis} genesis
 * @param {import("./trust.js").Trust} trust
 */
export function applyTrust(genesis, { ledgerId, head, snapshot }) {
  if (!head || ledgerId !== genesis.ledgerId) return genesis;
  const key = JSON.stringify([ledgerId, head, snapshot]);
  try {
    if (cached?.key !== key) {
      cached = {
        key,
        start: trustHead(genesis, parseHead(toBytes(head)), snapshot && parseSnapshot(toBytes(snapshot))),
      };
    }
    return cached.start;
  } catch (cause) {
    throw new Error(`The Trust page's ${head.name} cannot be used: ${/** @type {Error} */ (cause).message}`, { cause });
  }
}
