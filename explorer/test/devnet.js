import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const COMMAND_PATH = fileURLToPath(new URL("../../bin/cirrane", import.meta.url));
/** More nodes than a table shows at first. The total weight is 1,000. */
const WEIGHTS = `node_id,member_id,weight,region
node-a,alder,300,north
node-b,birch,250,north
node-c,cedar,250,south
node-d,cedar,187,south
${Array.from({ length: 13 }, (_, index) => `small-${index},elm,1,west`).join("\n")}
`;
const POLICY = `version: 2
rules:
  - { when: 'key.startsWith("manual/")', vote: manual }
  - { when: 'key.startsWith("reject/")', vote: no }
default: yes
`;

/** @param {string[]} commandArguments */
async function runCirrane(...commandArguments) {
  // Exit code 1 is a negative result, such as a rejected proposal.
  const { stdout } = await promisify(execFile)(COMMAND_PATH, [...commandArguments, "--json"]).catch((error) =>
    error.code === 1 ? error : Promise.reject(error),
  );
  return JSON.parse(stdout);
}

/**
 * Starts one process per row of `weights`. CIRRANE_BASE_PORT replaces the default, a free range of ports.
 *
 * @param {string} weights CSV that includes the member birch
 */
export async function startDevnet(weights = WEIGHTS) {
  const rootDirectory = mkdtempSync(join(tmpdir(), "explorer-"));
  const directory = join(rootDirectory, "net");
  const [weightsPath, policyPath] = ["weights.csv", "policy.yaml"].map((name) => join(rootDirectory, name));
  writeFileSync(weightsPath, weights);
  writeFileSync(policyPath, POLICY);
  const portOptions = process.env.CIRRANE_BASE_PORT ? ["--base-port", process.env.CIRRANE_BASE_PORT] : [];
  await runCirrane(
    "devnet",
    "up",
    "--dir",
    directory,
    "--weights",
    weightsPath,
    "--policy",
    policyPath,
    ...portOptions,
  );
  /** @type {{node_id: string, api_url: string}[]} */
  const nodes = JSON.parse(readFileSync(join(directory, "nodes.json"), "utf8"));
  const url = nodes[0].api_url;

  /** @type {(...options: string[]) => Promise<{proposal_id: string}>} */
  const propose = (...options) =>
    runCirrane(
      "propose",
      `--node=${url}`,
      `--genesis=${join(directory, "genesis.json")}`,
      `--member-key=${join(directory, "members", "birch.key")}`,
      // The pages must show any key, and rival proposals.
      "--literal",
      "--any-order",
      ...options,
    );

  /** @type {(rows: object[], ...options: string[]) => Promise<{proposal_id: string}>} */
  function submitRows(rows, ...options) {
    const path = join(rootDirectory, "changes.json");
    writeFileSync(path, JSON.stringify(rows));
    return propose(`--file=${path}`, ...options);
  }

  return {
    url,
    directory,
    nodes,
    submitRows,
    /** @type {(type: string, key: string, value: string, ...options: string[]) => Promise<{proposal_id: string}>} */
    submitProposal: (type, key, value, ...options) =>
      propose(`--type=${type}`, `--key=${key}`, `--value=${value}`, ...options),
    /**
     * @param {{type: string, key: string, value: unknown}[]} changes
     * @param {string[]} options
     */
    submitChanges: (changes, ...options) => submitRows(changes, "--atomic", ...options),
    /**
     * @param {number} nodeIndex
     * @param {string} proposalId
     * @param {string} vote
     */
    async castBallot(nodeIndex, proposalId, vote) {
      const { node_id, api_url } = nodes[nodeIndex];
      const token = readFileSync(join(directory, "nodes", node_id, "operator.token"), "utf8").trim();
      const response = await fetch(`${api_url}/v1/operator/ballots`, {
        method: "POST",
        headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
        body: JSON.stringify({ vote, proposal_ids: [proposalId] }),
      });
      if (!response.ok) throw new Error(await response.text());
    },
    pauseFirstNode: () => runCirrane("devnet", "pause", "--dir", directory, nodes[0].node_id),
    /** @type {(...nodeIds: string[]) => Promise<unknown>} */
    killNodes: (...nodeIds) => runCirrane("devnet", "kill", "--dir", directory, ...nodeIds),
    async stop() {
      await runCirrane("devnet", "down", "--dir", directory);
      rmSync(rootDirectory, { recursive: true });
    },
  };
}

export const FOUR_EQUAL_WEIGHTS = `node_id,member_id,weight,region
node-a,alder,10,north
node-b,birch,10,north
node-c,cedar,10,south
node-d,elm,10,south
`;

/**
 * @param {string} program
 * @param {string[]} programArguments
 * @returns {Promise<{exitCode: number, stdout: string, stderr: string}>}
 */
export async function runProgram(program, ...programArguments) {
  const { code = 0, stdout, stderr } = await promisify(execFile)(program, programArguments).catch((error) => error);
  return { exitCode: code, stdout, stderr };
}
