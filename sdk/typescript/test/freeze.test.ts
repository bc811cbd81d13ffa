/** The wallet of an account that the devnet's issuer freezes. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { dirname } from "node:path";
import { test } from "node:test";

import { createFixture, devnet, network } from "./fixture.js";
import { WAIT, waitUntil } from "./support.js";

function submitOrder(command: string, publicKey: Uint8Array): void {
  const options = ["--network=network.toml", "--reference=test"];
  const keys = ["--signing-key=issuer/0.key", "--signing-key=issuer/1.key"];
  execFileSync(
    process.env.QUORUMPAY_BINARY ?? "quorumpay",
    ["issuer", command, network.formatAddress(publicKey), ...options, ...keys],
    { cwd: dirname(devnet.networkPath) },
  );
}

test("payment waits with the obstacle frozen", async (context) => {
  const { key, payment, openWallet } = await createFixture(context);
  submitOrder("freeze", key.publicKey);
  const wallet = await openWallet();
  const receipt = wallet.pay(payment, WAIT);
  await waitUntil(async () => (await wallet.getProgress()).obstacle?.code === "frozen");
  submitOrder("unfreeze", key.publicKey);
  assert.equal((await receipt).certificate.transfer.sequence, 0n);
});
