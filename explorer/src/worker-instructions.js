import { fromHex } from "../../verifier-js/src/bytes.js";
import { encodeString } from "../../verifier-js/src/codec.js";
import { encodeTag } from "../../verifier-js/src/formats.js";
import { computeProposalId } from "../../verifier-js/src/proposal.js";
import { fetchTrustedGenesis } from "./worker-reads.js";

/**
 * @typedef {{ledger_id: string, member_id: string, proposal_id: string, choice: string, officer_id: string, officer_key: string, reason: string}} UnsignedInstruction
 * @typedef {{proposalId: string, proposal: import("./api.js").Proposal, trust: import("./trust.js").Trust}} ProposalCheck
 * @typedef {ProposalCheck | {instruction: UnsignedInstruction}} InstructionRequest
 */

const CHOICE_CODES = new Map([
  ["yes", "01"],
  ["no", "02"],
  ["abstain", "03"],
]);

/** @type {string | undefined} */
let cachedLedgerId;

/** @param {UnsignedInstruction} instruction */
function encodeSignedBytes({ ledger_id, member_id, proposal_id, choice, officer_id, officer_key, reason }) {
  const code = CHOICE_CODES.get(choice);
  if (!code) throw new Error("Choose yes, no or abstain.");
  const subject = ledger_id + encodeString(member_id) + proposal_id;
  return fromHex(
    encodeTag("vote_instruction") + subject + code + encodeString(officer_id) + officer_key + encodeString(reason),
  );
}

/**
 * Returns the ledger ID. An instruction names only the proposal's ID, so the shown content must hash to it.
 *
 * @param {ProposalCheck} request
 */
async function checkProposal({ proposalId, proposal, trust }) {
  if (computeProposalId(proposal) !== proposalId)
    throw new Error("The content that the node sent is not that of this proposal ID.");
  if (cachedLedgerId === undefined || (trust.ledgerId && trust.ledgerId !== cachedLedgerId))
    cachedLedgerId = (await fetchTrustedGenesis(trust)).ledgerId;
  return cachedLedgerId;
}

/** @param {InstructionRequest} request */
export async function handleInstructionRequest(request) {
  try {
    return { result: "instruction" in request ? encodeSignedBytes(request.instruction) : await checkProposal(request) };
  } catch (error) {
    return { error: /** @type {Error} */ (error).message };
  }
}
