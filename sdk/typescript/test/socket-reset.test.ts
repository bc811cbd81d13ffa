/** An abandoned request ends with a reset, so that the kernel does not deliver it later. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { TLSSocket } from "node:tls";

import * as qp from "../src/index.js";
import { network } from "./fixture.js";

// Each test file has its own process, and this one reaches only its own servers.
process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";

function generateIdentity(): { key: string; cert: string } {
  const command = "req -x509 -newkey ed25519 -nodes -subj /CN=localhost -keyout - -out -";
  const text = execFileSync("openssl", command.split(" "), { encoding: "utf8", stdio: "pipe" });
  return { key: text, cert: text };
}

for (const scheme of ["http", "https"]) {
  test(`unanswered ${scheme} request ends with a reset`, async (context) => {
    const identity = scheme === "https" ? generateIdentity() : undefined;
    const server = createServer().listen(0, "127.0.0.1");
    context.after(() => server.close());
    await once(server, "listening");
    const url = `${scheme}://127.0.0.1:${String((server.address() as AddressInfo).port)}`;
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
