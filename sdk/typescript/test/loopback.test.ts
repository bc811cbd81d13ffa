/** The HTTP client for loopback URLs. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { fetchDirectly } from "../src/loopback.js";

test("abort after a complete response raises no unhandled error", async (context) => {
  const server = createServer((_, response) => response.end("{}")).listen(0, "127.0.0.1");
  context.after(() => {
    server.close().closeAllConnections();
  });
  await once(server, "listening");
  const url = `http://127.0.0.1:${String((server.address() as AddressInfo).port)}/`;
  for (let microtaskCount = 0; microtaskCount < 12; microtaskCount++) {
    const controller = new AbortController();
    const { signal } = controller;
    const options = { method: "GET", headers: [], body: undefined, signal };
    const { status, body } = await fetchDirectly(url, { ...options, redirect: "error" });
    assert.equal(status, 200);
    const result = body?.pipeTo(new WritableStream(), { signal }).catch(() => undefined);
    for (let index = 0; index < microtaskCount; index++) await Promise.resolve();
    controller.abort();
    await result;
    await setTimeout(10);
  }
});
