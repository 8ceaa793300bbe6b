import { fetchTally, submitInstruction } from "./api.js";
import { createChangeTable, getTitle, listChanges } from "./changes.js";
import {
  createAlert,
  createCode,
  createControls,
  createElement,
  createErrorAlert,
  createFields,
  createGroup,
  createHeading,
  createLink,
  createNote,
  createProse,
  createSection,
} from "./dom.js";
import { formatTime } from "./format.js";
import { loadKey, signMessage } from "./officer-key.js";
import { createOfficerSection } from "./officer-section.js";
import { loadTrust } from "./trust.js";
import { callWorker } from "./verifier.js";
import { createLiveRegion } from "./view.js";

/** @import { InstructionRequest } from "./worker-instructions.js" */
/** @typedef {{ledger_id: string, member_id: string, proposal_id: string}} Subject */

const MAX_REASON_BYTES = 1024;
/** @type {Record<string, [alertStatus: string, summary: string]>} */
const RESULTS = {
  cast: ["valid", "The board has decided"],
  awaiting_officers: ["open", "Submitted"],
  pending: ["open", "Submitted"],
  conflicting: ["invalid", "Submitted, and nothing is cast"],
  not_cast: ["invalid", "Submitted, and nothing is cast"],
};

/** @param {InstructionRequest} request */
async function runInWorker(request) {
  const { result, error } = await callWorker(request);
  if (error) throw new Error(error);
  return result;
}

/** @type {import("./main.js").Page} */
export function createSignPage(query, signal) {
  const [proposalId, memberId] = [query.get("id") ?? "", query.get("member_id") ?? ""];
  const formContainer = createGroup();

  async function render() {
    const { tally, receipt, open_ballots } = await fetchTally(proposalId);
    const proposal = (open_ballots ?? receipt)?.proposal;
    if (!proposal) throw new Error("The node's answer has no proposal.");
    const ledgerId = await runInWorker({ proposalId, proposal, trust: loadTrust() });
    const choices = tally.votes
      .filter(({ member_id }) => member_id === memberId)
      .map(({ choice, late_choice }) => late_choice ?? choice);
    if (choices.length === 0) throw new Error(`The tally has no node of the member "${memberId}".`);
    const isExpired = tally.outcome === "expired";
    if (isExpired) formContainer.replaceChildren();
    else if (!formContainer.hasChildNodes())
      formContainer.append(
        createInstructionForm({ ledger_id: ledgerId, member_id: memberId, proposal_id: proposalId }),
      );
    const counts = [...new Set(choices)].map(
      (choice) => `${choices.filter((each) => each === choice).length} ${choice === "blank" ? "not voted" : choice}`,
    );
    return [
      createHeading(`Vote on ${getTitle(proposal)}`),
      createSection(
        "Proposal",
        createChangeTable(listChanges(proposal)),
        createFields({
          Proposer: proposal.member_id,
          Rationale: createProse(proposal.rationale),
          Effective: proposal.effective_ms !== undefined && formatTime(proposal.effective_ms),
          Deadline: formatTime(proposal.deadline_ms),
          ID: createLink("proposal", { id: proposalId }, createCode(proposalId)),
          Outcome: isExpired
            ? "expired; no further ballot is recorded"
            : tally.outcome && `${tally.outcome}; a further ballot is recorded until the deadline, and changes nothing`,
          [`Nodes of ${memberId}`]: counts.join(", "),
        }),
      ),
    ];
  }

  return [createLiveRegion(signal, render).element, formContainer, createOfficerSection()];
}

/**
 * @param {Subject} subject
 * @param {string} choice
 * @param {string} reason
 */
async function signAndSubmit(subject, choice, reason) {
  const key = await loadKey();
  if (!key) throw new Error("Create or import an officer's key first.");
  if (reason === "" || new TextEncoder().encode(reason).length > MAX_REASON_BYTES)
    throw new Error(`The reason must have 1 to ${MAX_REASON_BYTES} bytes.`);
  const instruction = { ...subject, choice, officer_id: key.officerId, officer_key: key.publicKey, reason };
  const signature = await signMessage(key, await runInWorker({ instruction }));
  const { status, message } = await submitInstruction({ ...instruction, signature });
  const [alertStatus, summary] = RESULTS[status] ?? ["invalid", "The node's answer has an unknown status"];
  return createAlert(alertStatus, `${summary}: ${message}.`);
}

/** @param {Subject} subject */
function createInstructionForm(subject) {
  const options = ["", "yes", "no", "abstain"].map((value) => createElement("option", { value }, value));
  const choiceInput = createElement("select", { required: true }, ...options);
  const reasonInput = createElement("input", { className: "hash-input", required: true, maxLength: MAX_REASON_BYTES });
  const button = createElement("button", {}, "Sign and submit");
  const output = createElement("div", { ariaLive: "polite" });
  const form = createElement(
    "form",
    { className: "settings" },
    createElement("label", {}, "Choice", choiceInput),
    createElement("label", {}, "Reason", reasonInput),
    createControls(button),
  );
  form.onsubmit = async (event) => {
    event.preventDefault();
    const question = `Instruct the nodes of ${subject.member_id} to vote ${choiceInput.value}? This cannot be changed.`;
    if (!confirm(question)) return;
    button.disabled = true;
    output.replaceChildren();
    output.append(await signAndSubmit(subject, choiceInput.value, reasonInput.value.trim()).catch(createErrorAlert));
    button.disabled = false;
  };
  return createSection(
    `Instruction to the nodes of ${subject.member_id}`,
    form,
    output,
    createNote("It is safe to submit the same choice again."),
  );
}
