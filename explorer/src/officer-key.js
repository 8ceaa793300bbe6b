// An officer's key. The browser stores it as a CryptoKey that no script can export.

/** @typedef {{officerId: string, publicKey: string, privateKey: CryptoKey}} OfficerKey */

const ALGORITHM = "Ed25519";
/** Precedes the seed in a PKCS #8 private key. */
const PKCS8_PREFIX = "302e020100300506032b657004220420";
const MAX_FILE_BYTES = 4096;
const STORE_NAME = "keys";

/** @param {ArrayBuffer | Uint8Array} bytes */
export function formatHex(bytes) {
  return Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function getSubtleCrypto() {
  if (!isSecureContext) throw new Error("A browser signs only on a page that is served over HTTPS or from localhost.");
  return crypto.subtle;
}

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
function awaitResult(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/**
 * Returns once the transaction is on disk. A proxy can serve several ledgers under one origin, so the key is the path.
 *
 * @template T
 * @param {(store: IDBObjectStore, key: string) => IDBRequest<T>} startRequest
 */
async function runTransaction(startRequest) {
  const opening = indexedDB.open("officer");
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
  const database = await awaitResult(opening);
  try {
    const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
    const request = startRequest(transaction.objectStore(STORE_NAME), location.pathname);
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    return request.result;
  } finally {
    database.close();
  }
}

/** @returns {Promise<OfficerKey | undefined>} */
export const loadKey = () => runTransaction((store, key) => store.get(key));
export const deleteKey = () => runTransaction((store, key) => store.delete(key));

/**
 * Fails if a key is stored, also by another tab.
 *
 * @param {OfficerKey} officerKey
 */
async function storeKey(officerKey) {
  if (!/^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/.test(officerKey.officerId))
    throw new Error("An officer ID has 1 to 64 letters, digits, periods, hyphens and underscores.");
  await runTransaction((store, key) => store.add(officerKey, key));
  // Asks the browser not to evict the key. The answer can wait for the user.
  navigator.storage.persist();
}

/** @param {string} officerId */
export async function generateKey(officerId) {
  const subtle = getSubtleCrypto();
  const { privateKey, publicKey } = /** @type {CryptoKeyPair} */ (
    await subtle.generateKey(ALGORITHM, false, ["sign", "verify"])
  );
  await storeKey({ officerId, privateKey, publicKey: formatHex(await subtle.exportKey("raw", publicKey)) });
}

/** @param {File} file the output of `cirrane ceremony officer` */
export async function importKeyFile(file) {
  const subtle = getSubtleCrypto();
  // The parser's message could quote the secret.
  const content = await new Response(file.slice(0, MAX_FILE_BYTES)).json().catch(() => undefined);
  if (content?.kind !== "officer_key" || !/^[0-9a-f]{64}$/.test(content.ed25519_seed))
    throw new Error(`${file.name} is not a key file of cirrane ceremony officer.`);
  const bytes = Uint8Array.from((PKCS8_PREFIX + content.ed25519_seed).match(/../g) ?? [], (pair) => parseInt(pair, 16));
  // Only an exportable key yields its public key.
  const { x = "" } = await subtle.exportKey("jwk", await subtle.importKey("pkcs8", bytes, ALGORITHM, true, ["sign"]));
  const publicKey = await subtle.importKey("jwk", { kty: "OKP", crv: ALGORITHM, x }, ALGORITHM, true, ["verify"]);
  await storeKey({
    officerId: String(content.officer_id ?? ""),
    publicKey: formatHex(await subtle.exportKey("raw", publicKey)),
    privateKey: await subtle.importKey("pkcs8", bytes, ALGORITHM, false, ["sign"]),
  });
}

/**
 * @param {OfficerKey} officerKey
 * @param {Uint8Array<ArrayBuffer>} message
 */
export async function signMessage({ privateKey }, message) {
  return formatHex(await getSubtleCrypto().sign(ALGORITHM, privateKey, message));
}
