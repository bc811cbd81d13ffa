/** V8 may collect all garbage whenever the core's memory grows, and a million payments must fit in 4 GiB. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as native from "#core";

import * as qp from "../src/index.js";
import { createClient, createFixture } from "./fixture.js";
import { MemoryStore } from "./support.js";

const [BATCH_COUNT, BATCH_LENGTH] = [100, 200];
const MAX_BYTES_PER_PAYMENT = 1000;

test("memory for waiting payments is small, and grows in proportion", async (context) => {
  const { key, payment, proxy } = await createFixture(context);
  proxy.droppedPath = "/";
  const options = { origin: "generated" } as const;
  const wallet = await qp.Wallet.open(createClient([proxy.url]), key, new MemoryStore(), options);
  context.after(() => wallet.close());
  // The module is loaded, so this only returns its exports.
  const { memory } = native.initSync({ module: new Uint8Array() });
  const initialBytes = memory.buffer.byteLength;
  const sizes = new Set<number>();
  for (let batch = 0; batch < BATCH_COUNT; batch++) {
    const keys = Array.from({ length: BATCH_LENGTH }, (_, index) => `${batch}-${index}`);
    const receipts = await wallet.enqueue(keys.map((each) => ({ ...payment, key: each })));
    assert.equal(receipts.length, BATCH_LENGTH);
    sizes.add(memory.buffer.byteLength);
  }
  const finalBytes = memory.buffer.byteLength;
  const bytesPerPayment = (finalBytes - initialBytes) / (BATCH_COUNT * BATCH_LENGTH);
  context.diagnostic(`bytesPerPayment=${bytesPerPayment}, sizeCount=${sizes.size}`);
  assert(bytesPerPayment <= MAX_BYTES_PER_PAYMENT, `bytesPerPayment=${bytesPerPayment}`);
  const maxGrowthCount = Math.log(finalBytes / initialBytes) / Math.log(1 + 1 / 8);
  assert(sizes.size <= maxGrowthCount + 1, `sizeCount=${sizes.size}, finalBytes=${finalBytes}`);
});
