/** @import { Request, Response } from "./verify-worker.js" */

// The worker loads with the explorer, so that verifying local files needs no further answer from the node.
const worker = new Worker(new URL("verify-worker.js", import.meta.url), { type: "module" });
/** @type {Promise<Response>} */
const loadFailure = new Promise((resolve) => {
  worker.onerror = () =>
    resolve({ status: "unverified", summary: "Not verified: the verifier's code could not be loaded from the node." });
});

/**
 * @param {Request} request
 * @returns {Promise<Response>}
 */
export function verifyInWorker(request) {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage(request, [port2]);
  return Promise.race([loadFailure, new Promise((resolve) => (port1.onmessage = (event) => resolve(event.data)))]);
}
