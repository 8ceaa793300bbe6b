import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

test("votes on prices, and leaves other proposals to the operator", async (context) => {
  const child = spawn(process.execPath, [fileURLToPath(new URL("webhook.mjs", import.meta.url)), "0", "0.3"]);
  context.after(() => child.kill());
  const url = String((await once(child.stdout, "data"))[0]).trim();
  assert.equal((await fetch(url, { method: "POST", body: "{" })).status, 400);
  const proposals = [
    { proposal_id: "low", type: "tariff_parameter", value: "0.3" },
    { proposal_id: "high", type: "tariff_parameter", value: "0.31" },
    { proposal_id: "inexact", type: "tariff_parameter", value: "0.30000000000000000001" },
    { proposal_id: "negative", type: "tariff_parameter", value: "-1e-400" },
    { proposal_id: "text", type: "tariff_parameter", value: '"0.1"' },
    { proposal_id: "dated", type: "tariff_parameter", value: "0.1", effective_ms: 0 },
    { proposal_id: "weight", type: "weight_change", value: "0" },
  ];
  const response = await fetch(url, { method: "POST", body: JSON.stringify({ version: 1, proposals }) });
  assert.deepEqual(await response.json(), {
    votes: {
      low: "yes",
      high: "no",
      inexact: "manual",
      negative: "manual",
      text: "manual",
      dated: "manual",
      weight: "manual",
    },
  });
});
