/** Keeps requests to loopback, which may be plaintext, from a proxy that the application has given Node.js. */

import type { Agent, IncomingMessage } from "node:http";

import { configureSocket } from "./socket-reset.js";

interface RequestOptions {
  method: string;
  headers: [string, string][];
  body: string | undefined;
  signal: AbortSignal;
  redirect: "error";
}

/** An idle connection is closed after the same time as by `fetch`. */
const IDLE_TIMEOUT_MS = 4000;

/** By protocol. The global agents may have a proxy. */
const agents = new Map<string, Agent>();

/** Like `fetch`, which has no public way to bypass its dispatcher. It needs Node.js. */
export async function fetchDirectly(
  url: string,
  { method, headers, body, signal }: RequestOptions,
): Promise<Pick<Response, "status" | "headers" | "body">> {
  const { protocol } = new URL(url);
  const http = process.getBuiltinModule(protocol === "https:" ? "node:https" : "node:http");
  const agent =
    agents.get(protocol) ?? new http.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS });
  agents.set(protocol, agent);
  const response = await new Promise<IncomingMessage>((resolve, reject) => {
    const options = { method, headers: Object.fromEntries(headers), agent, signal };
    const request = http.request(url, options, resolve).on("error", reject);
    // A socket has no descriptor during the name lookup, and gets a new handle for each address.
    request.on("socket", (socket) => {
      // Node.js removes its listener when a response ends, and an abort's error can follow that.
      if (!request.reusedSocket) socket.on("error", () => undefined);
      if (!socket.connecting) configureSocket(socket);
      else socket.once("connect", configureSocket.bind(undefined, socket));
    });
    request.end(body);
  });
  const { statusCode: status = 0, headersDistinct } = response;
  if (status >= 300 && status < 400) {
    response.destroy();
    throw new Error(`unexpected redirect with HTTP status ${status}`);
  }
  const entries = Object.entries(headersDistinct).map(([name, values]) => [name, String(values)]);
  const stream = process.getBuiltinModule("node:stream/web").ReadableStream.from(response);
  return {
    status,
    headers: new Headers(entries as [string, string][]),
    body: stream as Response["body"],
  };
}
