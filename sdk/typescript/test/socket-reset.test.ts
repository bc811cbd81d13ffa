/** An abandoned request ends with a reset, so that the kernel does not deliver it later. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import dns, { type LookupAddress } from "node:dns";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { TLSSocket } from "node:tls";

import * as qp from "../src/index.js";
import { devnet, network } from "./fixture.js";

// Each test file has its own process, and this one reaches only its own servers.
process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";

function generateIdentity(): { key: string; cert: string } {
  const command = "req -x509 -newkey ed25519 -nodes -subj /CN=localhost -keyout - -out -";
  const text = execFileSync("openssl", command.split(" "), { encoding: "utf8", stdio: "pipe" });
  return { key: text, cert: text };
}

/** Only the second address has a server, so Node.js replaces the socket's handle. */
function resolveToTwoAddresses(
  _name: string,
  _options: unknown,
  callback: (error: null, addresses: LookupAddress[]) => void,
): void {
  const addresses = ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  setImmediate(callback, null, addresses);
}

// 0.0.0.0 reaches the same server, and does not count as loopback, so its request uses `fetch`.
const ORIGINS = ["http://127.0.0.1", "https://127.0.0.1", "https://0.0.0.0", "http://localhost"];
for (const origin of ORIGINS) {
  test(`unanswered request to ${origin} ends with a reset`, async (context) => {
    const identity = origin.startsWith("https") ? generateIdentity() : undefined;
    const server = createServer().listen(0, "127.0.0.1");
    context.after(() => server.close());
    await once(server, "listening");
    if (origin.endsWith("localhost")) context.mock.method(dns, "lookup", resolveToTwoAddresses);
    const url = `${origin}:${String((server.address() as AddressInfo).port)}`;
    const client = new qp.Client(network, { gatewayUrls: [url], timeoutMs: 3000 });
    const address = network.formatAddress(qp.SigningKey.generate().publicKey);
    const failure = assert.rejects(client.readAccount(address), { code: "unreachable" });

    const [connection] = (await once(server, "connection")) as [Socket];
    const socket = identity
      ? new TLSSocket(connection, { isServer: true, ...identity })
      : connection;
    await once(socket, "data");
    await assert.rejects(once(socket, "end"), { code: "ECONNRESET" });
    await failure;
  });
}

test("request that is open when the process exits ends with a reset", async (context) => {
  const server = createServer().listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const url = `http://127.0.0.1:${String((server.address() as AddressInfo).port)}`;
  const script = `import { readFileSync } from "node:fs";
    import * as qp from "${new URL("../src/index.js", import.meta.url).href}";
    const [path, url, address] = process.argv.slice(1);
    const network = qp.Network.parse(readFileSync(path, "utf8"));
    process.stdin.once("data", () => process.exit());
    await new qp.Client(network, { gatewayUrls: [url], timeoutMs: 60000 }).readAccount(address);`;
  const values = [devnet.networkPath, url, devnet.createAddress()];
  const child = spawn(process.execPath, ["--input-type=module", "--eval", script, ...values]);
  context.after(() => child.kill());

  const [socket] = (await once(server, "connection")) as [Socket];
  await once(socket, "data");
  child.stdin.write("exit");
  await assert.rejects(once(socket, "end"), { code: "ECONNRESET" });
});
