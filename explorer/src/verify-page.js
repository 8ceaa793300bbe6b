import { MAX_DOCUMENT_BYTES } from "../../verifier-js/src/json.js";
import { fetchBlob, fetchReceipt } from "./api.js";
import {
  createAlert,
  createControls,
  createElement,
  createErrorAlert,
  createGroup,
  createHeading,
  createNote,
  createSection,
} from "./dom.js";
import { describeProof } from "./proof-facts.js";
import { findHashProblem, loadTrust, normalizeHash } from "./trust.js";
import { callWorker, verifyInWorker } from "./verifier.js";
import { POLL_INTERVAL_MS } from "./view.js";

/** @import { Response } from "./verify-worker.js" */
/** @typedef {{name: string, bytes: Promise<Uint8Array>}} LoadedFile */

const MAX_FILE_COUNT = 200;

/**
 * The hash that the user last typed in this tab, until the Trust page saves another. It never comes from the node or from a link.
 *
 * @type {{text: string, savedId: string} | undefined}
 */
let enteredHash;
/** @type {{historyId: number, proofs?: LoadedFile[], genesis?: LoadedFile} | undefined} the last chosen files, for Back */
let lastFiles;

/**
 * Copies a file's content at once, so that a verdict is about the bytes that the user chose.
 *
 * @param {string} name
 * @param {Blob | Promise<Blob>} content
 * @returns {LoadedFile}
 */
function loadFile(name, content) {
  const bytes = Promise.resolve(content).then(async (blob) => {
    if (blob.size > MAX_DOCUMENT_BYTES) throw new Error(`${name} exceeds ${MAX_DOCUMENT_BYTES} bytes`);
    return new Uint8Array(await blob.arrayBuffer());
  });
  bytes.catch(() => {}); // The verification reports the failure.
  return { name, bytes };
}

/**
 * @param {boolean} multiple
 * @param {(files: File[]) => void} onChosen
 */
function createFileInput(multiple, onChosen) {
  const input = createElement("input", { type: "file", multiple });
  input.onchange = () => {
    onChosen([...(input.files ?? [])]);
    // A browser reports no change when the user chooses the selected path again, even if the file has changed.
    input.value = "";
  };
  return input;
}

/** @type {import("./main.js").Page} */
export function createVerifyPage(query, signal) {
  const proposalId = query.get("id");
  const historyId = history.state.id;
  /** @type {{proofs?: LoadedFile[], genesis?: LoadedFile}} the user's proofs replace the receipt of `proposalId` */
  let { proofs: chosenProofs, genesis } = (lastFiles?.historyId === historyId && lastFiles) || {};
  const trust = loadTrust();
  let runCount = 0;
  let retryTimer = 0;
  const output = createElement("div", { ariaLive: "polite" });
  const hashInput = createElement("input", {
    className: "hash-input",
    value: (enteredHash?.savedId === trust.ledgerId && enteredHash.text) || trust.ledgerId,
    spellcheck: false,
    placeholder: "64 hex digits",
  });
  const removeButton = createElement("button", { hidden: true });

  /** @param {File[]} files */
  function setProofs(files) {
    chosenProofs = files.map((file) => loadFile(file.name, file));
    verifyInputs();
  }

  /** @param {File[]} files */
  function setGenesis([file]) {
    genesis = file && loadFile(file.name, file);
    verifyInputs();
  }

  /**
   * @param {Uint8Array} genesisBytes
   * @returns {Promise<LoadedFile[]>}
   */
  async function loadProofs(genesisBytes) {
    if (chosenProofs || !proposalId) return chosenProofs ?? [];
    // The verification reports a trusted head that cannot be used.
    const { epoch } = await callWorker({ checkedTrust: trust, genesisBytes });
    return [loadFile(`Receipt of proposal ${proposalId.slice(0, 12)}`, await fetchReceipt(proposalId, epoch))];
  }

  function verifyInputs() {
    const runNumber = ++runCount;
    clearTimeout(retryTimer);
    if (chosenProofs || genesis || lastFiles?.historyId === historyId)
      lastFiles = { historyId, proofs: chosenProofs, genesis };
    removeButton.hidden = !genesis;
    removeButton.replaceChildren(createElement("span", {}, `Remove ${genesis?.name}`));
    const ledgerId = normalizeHash(hashInput.value);
    const problem = findInputProblem(ledgerId, chosenProofs?.length ?? (proposalId ? 1 : 0));
    output.replaceChildren(createAlert("open", problem ?? "Verifying…"));
    if (!problem) showVerdicts(ledgerId, runNumber);
  }

  /**
   * Repeats itself while the node fails to supply the genesis, the receipt or the verifier's code.
   *
   * @param {string} ledgerId
   * @param {number} runNumber
   */
  async function showVerdicts(ledgerId, runNumber) {
    if (signal.aborted) return;
    try {
      const genesisBytes = await (genesis ?? loadFile("genesis", fetchBlob("genesis"))).bytes;
      const proofs = await loadProofs(genesisBytes);
      const results = [];
      for (const { name, bytes } of proofs) {
        const response = await bytes.then(
          (proofBytes) => verifyInWorker({ ledgerId, genesisBytes, trust, proofBytes }),
          describeReadFailure,
        );
        if (runNumber !== runCount) return;
        results.push({ name, bytes, response });
      }
      // A head without transitions uses those of the valid files.
      const otherFiles = await Promise.all(
        results.filter(({ response }) => response.status === "valid").map(({ bytes }) => bytes),
      );
      for (const result of results.filter(({ response }) => response.status === "incomplete")) {
        result.response = await verifyInWorker({
          ledgerId,
          genesisBytes,
          trust,
          proofBytes: await result.bytes,
          otherFiles,
        });
      }
      if (runNumber !== runCount) return;
      if (!chosenProofs && proposalId) results[0].response = requireProposal(results[0].response, proposalId);
      output.replaceChildren(createResults(results));
      output.querySelector(".alert")?.scrollIntoView({ block: "nearest" });
    } catch (error) {
      if (runNumber !== runCount) return;
      const alert = createErrorAlert(error);
      // A screen reader announces each replacement.
      if (output.textContent !== alert.textContent) output.replaceChildren(alert);
      retryTimer = window.setTimeout(showVerdicts, POLL_INTERVAL_MS, ledgerId, runNumber);
    }
  }

  const genesisInput = createFileInput(false, setGenesis);
  hashInput.oninput = () => {
    enteredHash = { text: hashInput.value, savedId: trust.ledgerId };
    verifyInputs();
  };
  removeButton.onclick = () => setGenesis([]);
  addEventListener("dragover", (event) => event.preventDefault(), { signal });
  addEventListener(
    "drop",
    (event) => {
      if (!event.dataTransfer?.files.length) return;
      event.preventDefault();
      (event.target === genesisInput ? setGenesis : setProofs)([...event.dataTransfer.files]);
    },
    { signal },
  );
  verifyInputs();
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
      createElement(
        "label",
        { className: "drop-target" },
        "Drop a receipt or another proof, or several",
        createFileInput(true, setProofs),
      ),
      createControls(
        createElement(
          "label",
          {},
          "Genesis file (optional; by default this node's, which must have the hash above)",
          genesisInput,
        ),
        removeButton,
      ),
      createNote(
        trust.head
          ? `Proofs of the Trust page's ledger start at the trusted head ${trust.head.name}.`
          : "Proofs start at the genesis. The Trust page takes a trusted head.",
      ),
      createNote(
        "Files stay in this browser. This page's code comes from the node: if you do not trust its operator, use a command-line verifier.",
      ),
    ),
    output,
  ];
}

/**
 * @param {string} ledgerId
 * @param {number} fileCount
 */
function findInputProblem(ledgerId, fileCount) {
  const hashProblem = findHashProblem(ledgerId);
  if (hashProblem) return hashProblem;
  if (fileCount > MAX_FILE_COUNT) return `Choose at most ${MAX_FILE_COUNT} files at once.`;
  return fileCount === 0 ? "Choose or drop a proof file." : undefined;
}

/**
 * A node can answer with the valid proof of something else.
 *
 * @param {Response} response
 * @param {string} proposalId
 * @returns {Response}
 */
function requireProposal(response, proposalId) {
  return response.status !== "valid" ||
    (response.result.kind === "receipt" && response.result.proposal_id === proposalId)
    ? response
    : { status: "invalid", summary: "Invalid: the node sent another proof than this proposal's receipt." };
}

/**
 * @param {Error} error
 * @returns {Response}
 */
function describeReadFailure(error) {
  return { status: "unverified", summary: "Not verified: the proof could not be read.", detail: error.message };
}

/** @param {{name: string, response: Response}[]} results */
function createResults(results) {
  const failures = results.filter(({ response }) => response.status !== "valid");
  const overview =
    failures.length > 0
      ? createAlert("invalid", `${failures.length} of ${results.length} files are invalid or not verified.`)
      : createAlert("valid", `All ${results.length} files are valid.`);
  const sections = [...new Set([...failures, ...results])].map(({ name, response }) => {
    if (response.status !== "valid")
      return createSection(
        name,
        createAlert("invalid", response.summary),
        response.detail && createNote(`Failed check: ${response.detail}`),
      );
    const [summary, ...facts] = describeProof(response.result);
    // Green would suggest that the proposal passed, or that the answer holds after its head.
    const { result } = response;
    const status = (result.kind === "receipt" ? result.outcome !== "passed" : "condition" in result)
      ? "abstain"
      : "valid";
    return createSection(name, createAlert(status, summary), ...facts);
  });
  return createGroup(results.length > 1 && overview, ...sections);
}
