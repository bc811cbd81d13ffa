/** A real devnet, from the binary in QUORUMPAY_BINARY, and a proxy that misbehaves on demand. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { after, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual, promisify } from "node:util";

import * as qp from "../src/index.js";

export const WAIT = { timeoutMs: 60_000 };

export async function waitUntil(isDone: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + WAIT.timeoutMs;
  while (!(await isDone())) {
    assert(performance.now() < deadline);
    await sleep(10);
  }
}

/** A user's own `Store`, with only the required methods. */
export class MemoryStore implements qp.Store {
  constructor(readonly entries = new Map<string, string | undefined>()) {}

  readValue(key: string): Promise<string | undefined> {
    return Promise.resolve(this.entries.get(key));
  }

  commitBatch(batch: ReadonlyMap<string, string | undefined>): Promise<void> {
    for (const [key, value] of batch) this.entries.set(key, value);
    return Promise.resolve();
  }

  close(): Promise<void> {
    return Promise.resolve();
  }
}

/** The other threads keep running until the main thread is scheduled and takes the signal. */
function isStopped(pid: number): boolean {
  return process.platform !== "linux" || readFileSync(`/proc/${pid}/stat`, "utf8").includes(") T ");
}

/** Starts a devnet that ends with the test file. */
export async function startDevnet(openingFee = "0") {
  const binary = process.env.QUORUMPAY_BINARY;
  assert(binary, "QUORUMPAY_BINARY is not set");
  const directory = mkdtempSync(`${tmpdir()}/quorumpay-`);
  const child = spawn(
    binary,
    ["devnet", "--json", `--opening-fee=${openingFee}`, "--directory", directory],
    {
      stdio: ["ignore", "pipe", "inherit"],
    },
  );
  const exit = once(child, "exit");
  after(async () => {
    child.kill();
    await exit;
    rmSync(directory, { recursive: true });
  });
  const [line] = (await Promise.race([once(createInterface(child.stdout), "line"), exit])) as [
    string,
  ];
  const { processes } = JSON.parse(line) as { processes: { name: string; pid: number }[] };
  const signalProcesses = async (pattern: RegExp, signal: NodeJS.Signals) => {
    for (const { pid } of processes.filter(({ name }) => pattern.test(name))) {
      process.kill(pid, signal);
      if (signal === "SIGSTOP") await waitUntil(() => isStopped(pid));
    }
  };
  const networkPath = `${directory}/network.toml`;
  const network = qp.Network.parse(readFileSync(networkPath, "utf8"));
  const client = new qp.Client(network);

  const createAddress = () => network.formatAddress(qp.SigningKey.generate().publicKey);
  const waitForCredits = (address: string, balance: bigint, creditCount: bigint) =>
    waitUntil(async () =>
      isDeepStrictEqual(await client.readAccount(address), {
        balance,
        nextSequence: 0n,
        creditCount,
      }),
    );
  async function createFundedKey(units: bigint): Promise<qp.SigningKey> {
    const key = qp.SigningKey.generate();
    const address = network.formatAddress(key.publicKey);
    await promisify(execFile)(child.spawnfile, [
      ...["wallet", "pay", "--network", networkPath, "--wallet", `${directory}/wallets/treasury`],
      ...["--to", address, "--amount", qp.formatAmount(units)],
    ]);
    await waitForCredits(address, units, 1n);
    return key;
  }
  return {
    directory,
    networkPath,
    network,
    client,
    createAddress,
    createFundedKey,
    signalProcesses,
    waitForCredits,
  };
}

/** Serves on a free loopback port until the test ends, and returns the URL. */
export async function startServer(
  context: TestContext,
  listener: RequestListener,
): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Forwards to a gateway, except as its fields say. */
export class Proxy {
  url = "";
  /** Requests whose path has this text get no response. */
  droppedPath: string | undefined;
  isDroppedForwarded = false;
  changeResponse = (body: string) => body;
  /** Answers each request, or those whose path has the text `path`, without the gateway. */
  fixedReply: { path?: string; status: number; body: string } | undefined;
  headers: Record<string, string> = { "quorumpay-protocol": "3" };
  bytesPerMs = Infinity;
  readonly paths: string[] = [];
  readonly submissions: string[] = [];

  static async start(context: TestContext, gatewayUrl: string): Promise<Proxy> {
    const proxy = new Proxy();
    proxy.url = await startServer(context, (request, response) => {
      text(request)
        .then((body) => proxy.forwardRequest(gatewayUrl, request, body))
        .then((reply) =>
          reply
            ? pipeline(
                proxy.throttleBody(reply.body),
                response.writeHead(reply.status, proxy.headers),
              )
            : Promise.reject(new Error("dropped")),
        )
        .catch(() => response.destroy());
    });
    return proxy;
  }

  private async *throttleBody(body: string): AsyncGenerator<string> {
    const intervalMs = 10;
    for (let offset = 0; offset < body.length; offset += intervalMs * this.bytesPerMs) {
      if (offset > 0) await sleep(intervalMs);
      yield body.slice(offset, offset + intervalMs * this.bytesPerMs);
    }
  }

  private async forwardRequest(gatewayUrl: string, request: IncomingMessage, body: string) {
    await sleep(body.length / this.bytesPerMs);
    const { url: path = "", method } = request;
    const options = {
      method,
      headers: request.headers as Record<string, string>,
      body: body || null,
    };
    const isDropped = this.droppedPath !== undefined && path.includes(this.droppedPath);
    const fixedReply = path.includes(this.fixedReply?.path ?? "") ? this.fixedReply : undefined;
    const isForwarded = isDropped ? this.isDroppedForwarded : !fixedReply;
    const response = isForwarded ? await fetch(gatewayUrl + path, options) : undefined;
    this.paths.push(path);
    if (path === "/v1/transfers") this.submissions.push(body);
    if (isDropped || !response) return fixedReply;
    return { status: response.status, body: this.changeResponse(await response.text()) };
  }
}
