import { once } from "node:events";
import { createServer } from "node:http";
import { text as readText } from "node:stream/consumers";

/**
 * @typedef {{path: string, query: URLSearchParams, body: string}} ApiRequest
 * @typedef {(request: ApiRequest, forward: (request: ApiRequest) => Promise<any>) => Promise<unknown>} Fault returns the JSON to send, or its text
 */

/**
 * Stands for a faulty node in front of an honest one. It passes the explorer's files and all refusals on unchanged.
 *
 * @param {string} nodeUrl
 * @param {Fault} fault
 * @param {string} addedCode what it appends to the explorer's main script, as the one exception
 */
export async function startProxy(nodeUrl, fault, addedCode = "") {
  /** @param {ApiRequest} request */
  const send = ({ path, query, body }) => fetch(`${nodeUrl}${path}?${query}`, body ? { method: "POST", body } : {});

  /** @param {ApiRequest} request */
  async function forward(request) {
    const response = await send(request);
    if (!response.ok) throw response;
    return response.json();
  }

  /** @param {ApiRequest} request */
  async function answerRequest(request) {
    if (request.path.endsWith("/main.js")) {
      const script = await send(request);
      return new Response((await script.text()) + addedCode, { headers: script.headers });
    }
    if (!request.path.startsWith("/v1/")) return send(request);
    const result = await fault(request, forward);
    return new Response(typeof result === "string" ? result : JSON.stringify(result));
  }

  const server = createServer(async (request, response) => {
    const { pathname, searchParams } = new URL(`http://localhost${request.url}`);
    const answer = await readText(request)
      .then((body) => answerRequest({ path: pathname, query: searchParams, body }))
      .catch((error) =>
        error instanceof Response ? error : Response.json({ message: String(error) }, { status: 500 }),
      );
    const names = ["content-type", "content-security-policy"];
    response.writeHead(answer.status, Object.fromEntries([...answer.headers].filter(([name]) => names.includes(name))));
    response.end(Buffer.from(await answer.arrayBuffer()));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { url: `http://127.0.0.1:${port}`, stop: () => server.close().closeAllConnections() };
}
