import { fetchBlob, fetchReceipt } from "./api.js";
import { createTallyChart } from "./bars.js";
import {
  createAlert,
  createBadge,
  createCode,
  createElement,
  createErrorAlert,
  createFields,
  createGroup,
  createHeading,
  createNote,
  createSection,
} from "./dom.js";

/** @import { Request, Response } from "./verify-worker.js" */

/** The hash that the user last entered in this tab. It never comes from the node or from a link. */
let enteredHash = "";

/** @type {import("./main.js").Page} */
export async function createVerifyPage(query, signal) {
  const proposalId = query.get("id");
  const nodeReceipt = proposalId === null ? undefined : await fetchReceipt(proposalId);
  const hashInput = createElement("input", {
    className: "hash-input",
    value: enteredHash,
    spellcheck: false,
    placeholder: "64 hex digits",
  });
  const genesisInput = createElement("input", { type: "file" });
  const proofInput = createElement("input", { type: "file" });
  const output = createGroup();
  let currentRun = new AbortController();

  async function verifyInputs() {
    currentRun.abort();
    currentRun = new AbortController();
    const runSignal = AbortSignal.any([signal, currentRun.signal]);
    enteredHash = hashInput.value;
    const ledgerId = enteredHash.replace(/\s/g, "").toLowerCase();
    const proofFile = proofInput.files?.[0] ?? nodeReceipt;
    if (!/^[0-9a-f]{64}$/.test(ledgerId))
      return output.replaceChildren(createAlert("open", "Enter the genesis hash: 64 hex digits."));
    if (!proofFile) return output.replaceChildren(createAlert("open", "Choose or drop a proof file."));
    output.replaceChildren(createAlert("open", "Verifying…"));
    try {
      const genesisFile = genesisInput.files?.[0] ?? (await fetchBlob("genesis"));
      const response = await runWorker({ ledgerId, genesisFile, proofFile }, runSignal);
      output.replaceChildren(...createResult(response));
    } catch (error) {
      if (!runSignal.aborted) output.replaceChildren(createErrorAlert(error));
    }
  }

  hashInput.oninput = genesisInput.onchange = proofInput.onchange = verifyInputs;
  addEventListener("dragover", (event) => event.preventDefault(), { signal });
  addEventListener(
    "drop",
    (event) => {
      if (event.target === genesisInput || !event.dataTransfer?.files.length) return;
      event.preventDefault();
      proofInput.files = event.dataTransfer.files;
      verifyInputs();
    },
    { signal },
  );
  verifyInputs();
  const dropText = proposalId
    ? `Using the receipt of proposal ${proposalId.slice(0, 12)}, unless you drop another file`
    : "Drop a receipt, an evidence proof or an epoch chain";
  return [
    createHeading("Verify a proof"),
    createSection(
      "Inputs",
      createElement(
        "label",
        {},
        "Genesis hash (ledger ID), from the ceremony or another source that you trust",
        hashInput,
      ),
      createElement("label", { className: "drop-target" }, dropText, proofInput),
      createElement(
        "label",
        {},
        "Genesis file (optional; by default this node's, which must have the hash above)",
        genesisInput,
      ),
      createNote(
        "Files stay in this browser. This page's code comes from the node: if you do not trust its operator, use a command-line verifier.",
      ),
    ),
    output,
  ];
}

/**
 * @param {Request} request
 * @param {AbortSignal} signal
 * @returns {Promise<Response>}
 */
function runWorker(request, signal) {
  signal.throwIfAborted();
  const worker = new Worker(new URL("verify-worker.js", import.meta.url), { type: "module" });
  return new Promise((resolve, reject) => {
    signal.addEventListener("abort", () => reject(signal.reason));
    worker.onmessage = (event) => resolve(event.data);
    worker.onerror = () => reject(new Error("Not verified: the verifier's code could not be loaded from the node."));
    worker.postMessage(request);
  }).finally(() => worker.terminate());
}

/** @param {Response} response */
function createResult(response) {
  if ("error" in response) return [createAlert("invalid", response.error)];
  const { result } = response;
  switch (result.kind) {
    case "receipt":
      return [
        createAlert("valid", `Valid receipt. The outcome is: ${result.outcome}.`),
        createSection("Recounted ballots", createTallyChart(result)),
        createSection(
          "Proved facts",
          createFields({
            Outcome: createBadge(result.outcome),
            Reason: result.reason,
            "Proposal ID": createCode(result.proposal_id),
            Member: result.member_id,
            Type: result.type,
            Key: result.key,
            Value: createCode(result.value),
            "Ledger index": result.ledger_index,
            Epoch: result.epoch,
          }),
        ),
      ];
    case "evidence":
      return [
        createAlert("valid", "Valid evidence."),
        createSection(
          "Proved facts",
          createFields({
            Offense: result.offense_kind,
            Offenders: result.offenders.join(", "),
            Epoch: result.epoch,
            "Evidence hash": createCode(result.evidence_hash),
          }),
        ),
      ];
    case "epoch_chain":
      return [
        createAlert("valid", "Valid epoch chain."),
        createSection(
          "Proved facts",
          createFields({
            Epoch: result.epoch,
            "Ledger size": result.ledger_size,
            "Ledger root": createCode(result.ledger_root),
          }),
        ),
      ];
  }
}
