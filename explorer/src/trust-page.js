import { fetchBlob } from "./api.js";
import {
  createAlert,
  createControls,
  createElement,
  createErrorAlert,
  createHeading,
  createNote,
  createSection,
} from "./dom.js";
import { findHashProblem, loadTrust, normalizeHash, saveTrust } from "./trust.js";
import { callWorker } from "./verifier.js";

/** Two files of this size fit a browser's local storage. */
const MAX_FILE_BYTES = 1 << 20;
const MAX_AGE_LIMIT_SECONDS = 86_400;

/** @param {HTMLInputElement} input */
async function readChosenFile({ files }) {
  const file = files?.[0];
  if (!file) return undefined;
  if (file.size > MAX_FILE_BYTES) {
    throw new Error(`${file.name} exceeds ${MAX_FILE_BYTES} bytes. With its snapshot, a head needs no transitions.`);
  }
  const bytes = Array.from(new Uint8Array(await file.arrayBuffer()), (byte) => String.fromCharCode(byte)).join("");
  return { name: file.name, bytes };
}

/** @param {import("./trust.js").Trust} trust */
function describeTrust({ ledgerId, head, snapshot }) {
  if (!ledgerId)
    return createAlert("open", "No genesis hash is saved, so every page shows only what the node reports.");
  const start = head ? `the trusted head ${head.name}${snapshot ? ` with ${snapshot.name}` : ""}` : "the genesis";
  return createAlert("valid", `Saved. Proofs start at ${start}.`);
}

/** @type {import("./main.js").Page} */
export function createTrustPage() {
  const { ledgerId, maxAgeSeconds } = loadTrust();
  const hashInput = createElement("input", { className: "hash-input", value: ledgerId, spellcheck: false });
  const ageInput = createElement("input", {
    type: "number",
    min: "1",
    max: String(MAX_AGE_LIMIT_SECONDS),
    required: true,
    value: String(maxAgeSeconds),
  });
  const [headInput, snapshotInput] = [0, 1].map(() => createElement("input", { type: "file", className: "named" }));
  const removeButton = createElement("button", { type: "button" }, "Remove the trusted head");
  const output = createElement("div", { ariaLive: "polite" });

  function showTrust() {
    const trust = loadTrust();
    removeButton.hidden = !trust.head;
    output.replaceChildren(describeTrust(trust));
  }

  async function saveInputs() {
    const enteredId = normalizeHash(hashInput.value);
    const [head, snapshot] = await Promise.all([headInput, snapshotInput].map(readChosenFile));
    if (snapshot && !head) throw new Error("Choose the snapshot together with its trusted head.");
    const problem = (enteredId || head) && findHashProblem(enteredId);
    if (problem) throw new Error(problem);
    const saved = loadTrust();
    const files = !head && saved.ledgerId === enteredId ? saved : { head, snapshot };
    const trust = { ...files, ledgerId: enteredId, maxAgeSeconds: ageInput.valueAsNumber };
    if (head) {
      const genesisBytes = new Uint8Array(await (await fetchBlob("genesis")).arrayBuffer());
      const { error } = await callWorker({ checkedTrust: trust, genesisBytes });
      if (error) throw new Error(`Not saved: ${head.name} is no usable head. ${error}`);
    }
    saveTrust(trust);
    headInput.value = snapshotInput.value = "";
    showTrust();
  }

  const form = createElement(
    "form",
    { className: "settings" },
    createElement(
      "label",
      {},
      "Genesis hash (ledger ID), from the ceremony or another source that you trust",
      hashInput,
    ),
    createElement("label", {}, "Maximum age of a head, in seconds", ageInput),
    createElement("label", {}, "Trusted head (optional), from cirrane head --output", headInput),
    createElement("label", {}, "Its snapshot (if the head's file has no transitions)", snapshotInput),
    createControls(createElement("button", {}, "Save"), removeButton),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    saveInputs().catch((error) => output.replaceChildren(createErrorAlert(error)));
  };
  removeButton.onclick = () => {
    saveTrust({ ...loadTrust(), head: undefined, snapshot: undefined });
    showTrust();
  };
  showTrust();
  return [
    createHeading("Trust"),
    output,
    createSection(
      "What proofs are checked against",
      form,
      createNote(
        "These settings stay in this browser. With a trusted head, keys that were retired before its epoch prove nothing, here and on the Verify page.",
      ),
    ),
  ];
}
