// Usage: node payment-rate.mjs NETWORK_FILE DIRECTORY RECIPIENT CALLERS PAYMENTS
//
// Measures separate payments per second from a wallet that pay-order.mjs has created. Each caller
// waits for one payment's receipt before it requests the next.

import assert from "node:assert";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

import * as qp from "quorumpay";
import { FileStore } from "quorumpay/node";

const [networkFile, directory, recipient, callerCount, paymentCount] = process.argv.slice(2);
assert(networkFile && directory && recipient && callerCount && paymentCount);
const client = new qp.Client(qp.Network.parse(readFileSync(networkFile, "utf8")));
const key = new qp.SigningKey(readFileSync(`${directory}/seed`));
const wallet = await qp.Wallet.open(client, key, await FileStore.open(`${directory}/wallet`));

let remainingCount = Number(paymentCount);
/** @type {number[]} */
const latenciesMs = [];
const runCaller = async () => {
  while (remainingCount-- > 0) {
    const start = performance.now();
    await wallet.pay({ key: randomUUID(), recipient, amount: 1n });
    latenciesMs.push(performance.now() - start);
  }
};

const start = performance.now();
await Promise.all(Array.from({ length: Number(callerCount) }, runCaller));
const rate = (1000 * latenciesMs.length) / (performance.now() - start);
await wallet.close();

latenciesMs.sort((left, right) => left - right);
/** @type {(percent: number) => string} */
const formatPercentile = (percent) =>
  `p${String(percent)} ${(latenciesMs[Math.floor((latenciesMs.length * percent) / 100)] ?? NaN).toFixed(1)}ms`;
console.log(
  `TypeScript, ${callerCount} callers: ${rate.toFixed(0)} payments/s, ${formatPercentile(50)}, ${formatPercentile(99)}`,
);
