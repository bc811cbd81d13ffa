/** A request to loopback may be plaintext, so it must not reach the proxy of the application. */

import assert from "node:assert/strict";
import http from "node:http";
import { test } from "node:test";

import * as qp from "../src/index.js";
import { createClient, devnet, firstUrl, network } from "./fixture.js";
import { startServer } from "./support.js";

test("only a request that leaves loopback uses the application's proxy", async (context) => {
  // A proxy replaces the dispatcher of `fetch`, or the global agent.
  const fetchMock = context.mock.method(globalThis, "fetch", () =>
    Promise.resolve(new Response("", { status: 401 })),
  );
  const agentMock = context.mock.method(http.globalAgent, "createConnection" as "destroy");
  const address = devnet.createAddress();
  assert.equal((await createClient([firstUrl]).readAccount(address)).balance, 0n);
  assert.deepEqual([fetchMock.mock.callCount(), agentMock.mock.callCount()], [0, 0]);

  await assert.rejects(createClient(["https://gateway.invalid"], 1000).readAccount(address));
  assert(fetchMock.mock.callCount() > 0);
});

test("redirect from loopback is not followed", async (context) => {
  const url = await startServer(context, (request, response) => {
    response.writeHead(307, { location: `${firstUrl}${request.url ?? ""}` }).end();
  });
  const client = new qp.Client(network, { gatewayUrls: [url], timeoutMs: 1000 });
  await assert.rejects(client.readAccount(devnet.createAddress()), { code: "unreachable" });
});
