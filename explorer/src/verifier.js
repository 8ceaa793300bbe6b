/** @import { Request, Response } from "./verify-worker.js" */
/** @import { ReadRequest } from "./worker-reads.js" */

// The worker loads with the explorer, so that verifying local files needs no further answer from the node.
let current = startWorker();

function startWorker() {
  const worker = new Worker(new URL("verify-worker.js", import.meta.url), { type: "module" });
  /** @type {Promise<undefined>} */
  const loadFailure = new Promise((resolve) => (worker.onerror = () => resolve(undefined)));
  return { worker, loadFailure };
}

/** @type {(request: Request) => Promise<Response>} */
export const verifyInWorker = callWorker;

/**
 * Rejects if the worker's code could not be loaded. The next call then uses a new worker.
 *
 * @param {Request | ReadRequest | import("./worker-instructions.js").InstructionRequest | import("./worker-trust.js").TrustRequest} request
 * @returns {Promise<any>}
 */
export async function callWorker(request) {
  const { worker, loadFailure } = current;
  const { port1, port2 } = new MessageChannel();
  worker.postMessage(request, [port2]);
  const response = await Promise.race([
    loadFailure,
    new Promise((resolve) => (port1.onmessage = (event) => resolve(event.data))),
  ]);
  port1.close();
  if (response) return response;
  worker.terminate();
  if (current.worker === worker) current = startWorker();
  throw new Error("Not verified: the verifier's code could not be loaded from the node.");
}
