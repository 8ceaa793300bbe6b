import { parseGenesis, parseHead, parseSnapshot, trustHead } from "../../verifier-js/src/index.js";

/** @import { Genesis } from "../../verifier-js/src/genesis.js" */

/** @type {{key: string, start: Genesis} | undefined} */
let cached;

/** @param {{bytes: string}} file */
const toBytes = ({ bytes }) => Uint8Array.from(bytes, (character) => character.charCodeAt(0));

/** @typedef {{checkedTrust: import("./trust.js").Trust, genesisBytes?: Uint8Array}} TrustRequest */

/**
 * Returns the trusted epoch for a genesis, or 0. Without the genesis of its ledger, it checks only the form of the files.
 *
 * @param {TrustRequest} request
 */
export function handleTrustRequest({ checkedTrust: trust, genesisBytes }) {
  try {
    if (trust.head) parseHead(toBytes(trust.head));
    if (trust.snapshot) parseSnapshot(toBytes(trust.snapshot));
    return { epoch: (genesisBytes && applyTrust(parseGenesis(genesisBytes), trust).trustedEpoch?.snapshot.epoch) ?? 0 };
  } catch (error) {
    return { error: /** @type {Error} */ (error).message };
  }
}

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
