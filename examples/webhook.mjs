// A ballot webhook: it approves prices up to a limit, refuses higher ones, and leaves the rest to the operator.
//
//   node examples/webhook.mjs PORT MAX_PRICE
//
// The node's policy file names it:
//
//   version: 2
//   webhook: { url: "http://127.0.0.1:PORT/", reads_current_value: false }
//   default: webhook
//
// It listens on loopback. On another machine, use https and a token_file.
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

const [port, maxPrice] = process.argv.slice(2).map(Number);
if (process.argv.length !== 4 || !Number.isInteger(port) || !Number.isFinite(maxPrice)) {
  console.error("usage: webhook.mjs PORT MAX_PRICE");
  process.exit(2);
}

/**
 * A proposal can be sent more than once, so the vote depends only on the proposal. An unexpected one gets "manual", since
 * an error would fail the other proposals of its request.
 *
 * @param {{type: string, value: string, effective_ms?: number}} proposal
 */
function chooseVote({ type, value, effective_ms }) {
  // An effective time can backdate a price, or cancel a scheduled one.
  if (type !== "tariff_parameter" || effective_ms !== undefined) return "manual";
  // Doubles order decimals of at most 15 digits exactly. A longer value could round to within the limits.
  if (!/^\d{1,9}(\.\d{1,6})?$/.test(value)) return "manual";
  return Number(value) <= maxPrice ? "yes" : "no";
}

const server = createServer(async (request, response) => {
  try {
    const { proposals } = /** @type {{proposals: any[]}} */ (await json(request));
    const votes = Object.fromEntries(proposals.map((proposal) => [proposal.proposal_id, chooseVote(proposal)]));
    response.writeHead(200, { "content-type": "application/json" }).end(JSON.stringify({ votes }));
  } catch (error) {
    console.error(`invalid request: ${JSON.stringify(String(error))}`);
    response.writeHead(400).end();
  }
}).listen(port, "127.0.0.1", () => {
  console.log(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}/`);
});
