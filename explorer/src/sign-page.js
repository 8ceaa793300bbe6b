import { fetchHealth, fetchTally, submitInstruction } from "./api.js";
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
import { createCancellationNotice } from "./proposal-page.js";
import { loadTrust } from "./trust.js";
import { callWorker } from "./verifier.js";
import { createLiveRegion } from "./view.js";

/** @import { InstructionRequest } from "./worker-instructions.js" */
/** @import { OfficerKey } from "./officer-key.js" */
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
  const officerSection = createOfficerSection();
  /** @type {ReturnType<typeof createInstructionForm> | undefined} */
  let form;

  async function render() {
    const [response, health, key] = await Promise.all([fetchTally(proposalId), fetchHealth(), loadKey()]);
    const { tally, receipt, open_ballots } = response;
    const proposal = (open_ballots ?? receipt)?.proposal;
    if (!proposal) throw new Error("The node's answer has no proposal.");
    const ledgerId = await runInWorker({ proposalId, proposal, trust: loadTrust() });
    const choices = tally.votes
      .filter(({ member_id }) => member_id === memberId)
      .map(({ choice, late_choice }) => late_choice ?? choice);
    if (choices.length === 0) throw new Error(`The tally has no node of the member "${memberId}".`);
    const subject = { ledger_id: ledgerId, member_id: memberId, proposal_id: proposalId };
    const isMirror = health.confirmation_age_ms !== undefined;
    const isClosed = tally.outcome === "expired" || proposal.deadline_ms < Date.now();
    const cancellationNotice = await createCancellationNotice(response);
    // A form with input stays, so that the officer gets the node's answer.
    if ((isClosed || isMirror) && !form?.hasInput()) {
      form = undefined;
      formContainer.replaceChildren();
    } else if (!form) {
      form = createInstructionForm(subject, officerSection.loadShownKey, region.refresh);
      formContainer.append(form.element);
    }
    form?.setChoices(choices);
    const signedChoice = key && localStorage.getItem(getSignatureKey(subject, key));
    const counts = [...new Set(choices)].map(
      (choice) => `${choices.filter((each) => each === choice).length} ${choice === "blank" ? "not voted" : choice}`,
    );
    return [
      createHeading(`Vote on ${getTitle(proposal)}`),
      isMirror && createAlert("open", `This is a mirror, which takes no instruction. Sign at a node of ${memberId}.`),
      new Set(choices.filter((choice) => choice !== "blank")).size > 1 &&
        createAlert("invalid", `The nodes of ${memberId} have voted differently: ${counts.join(", ")}.`),
      cancellationNotice,
      createSection(
        "Proposal",
        createChangeTable(listChanges(proposal)),
        createFields({
          Proposer: proposal.member_id,
          Rationale: createProse(proposal.rationale),
          Effective: proposal.effective_ms !== undefined && formatTime(proposal.effective_ms),
          Deadline: formatTime(proposal.deadline_ms),
          ID: createLink("proposal", { id: proposalId }, createCode(proposalId)),
          Outcome: isClosed
            ? `${tally.outcome ?? "the deadline has passed"}; no further ballot is recorded`
            : tally.outcome && `${tally.outcome}; a further ballot is recorded until the deadline, and changes nothing`,
          [`Nodes of ${memberId}`]: counts.join(", "),
          "Signed in this browser": signedChoice && `${signedChoice}, by ${key.officerId}`,
        }),
      ),
    ];
  }

  const region = createLiveRegion(signal, render);
  return [region.element, formContainer, officerSection.element];
}

/**
 * No public route lists instructions, so the browser remembers the choices that a node has accepted from it.
 *
 * @param {Subject} subject
 * @param {OfficerKey} key
 */
function getSignatureKey({ ledger_id, member_id, proposal_id }, { publicKey }) {
  return `signed ${ledger_id} ${member_id} ${proposal_id} ${publicKey}`;
}

/**
 * Returns the node's result, or nothing if the officer does not confirm.
 *
 * @param {Subject} subject
 * @param {() => Promise<OfficerKey | undefined>} loadShownKey
 * @param {string} choice
 * @param {string} reason
 */
async function signAndSubmit(subject, loadShownKey, choice, reason) {
  const key = await loadShownKey();
  if (!key) throw new Error("Create or import an officer's key first.");
  const byteCount = new TextEncoder().encode(reason).length;
  if (byteCount === 0 || byteCount > MAX_REASON_BYTES)
    throw new Error(`The reason must have 1 to ${MAX_REASON_BYTES} bytes, and has ${byteCount}.`);
  if (
    !confirm(
      `As ${key.officerId}, instruct the nodes of ${subject.member_id} to vote ${choice}? This cannot be changed.`,
    )
  )
    return undefined;
  const instruction = { ...subject, choice, officer_id: key.officerId, officer_key: key.publicKey, reason };
  const signature = await signMessage(key, await runInWorker({ instruction }));
  const result = await submitInstruction({ ...instruction, signature });
  localStorage.setItem(getSignatureKey(subject, key), choice);
  return result;
}

/**
 * @param {Subject} subject
 * @param {() => Promise<OfficerKey | undefined>} loadShownKey
 * @param {() => void} onSubmitted
 */
function createInstructionForm(subject, loadShownKey, onSubmitted) {
  let choicesText = "";
  /** Whether the shown result says that the board's choice is yet to be cast. */
  let isAwaitingBallots = false;
  const options = ["", "yes", "no", "abstain"].map((value) => createElement("option", { value }, value));
  const choiceInput = createElement("select", { required: true }, ...options);
  const reasonInput = createElement("input", { className: "hash-input", required: true });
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
    button.disabled = true;
    isAwaitingBallots = false;
    output.replaceChildren();
    try {
      const result = await signAndSubmit(subject, loadShownKey, choiceInput.value, reasonInput.value.trim());
      if (result) {
        const [alertStatus, summary] = RESULTS[result.status] ?? ["invalid", "The node's answer has an unknown status"];
        output.append(createAlert(alertStatus, `${summary}: ${result.message}.`));
        isAwaitingBallots = !["cast", "not_cast"].includes(result.status);
        onSubmitted();
      }
    } catch (error) {
      output.append(createErrorAlert(error));
    }
    button.disabled = false;
  };
  const element = createSection(
    `Instruction to the nodes of ${subject.member_id}`,
    form,
    output,
    createNote("It is safe to submit the same choice again. The first reason stands."),
  );
  return {
    element,
    hasInput: () => choiceInput.value !== "" || reasonInput.value !== "",
    /** @param {string[]} choices the recorded ones of the member's nodes */
    setChoices(choices) {
      if (isAwaitingBallots && choices.join() !== choicesText) output.replaceChildren();
      choicesText = choices.join();
    },
  };
}
