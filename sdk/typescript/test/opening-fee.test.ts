/** The wallet against a devnet that charges 7 base units for each new account. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import * as qp from "../src/index.js";
import { MemoryStore, startDevnet, WAIT } from "./support.js";

const devnet = await startDevnet("0.000007");
const text = readFileSync(devnet.networkPath, "utf8");
const alteredText = text
  .replace(/^opening_fee.*/m, 'opening_fee = "0.0005"')
  .replace(/^fee_account.*/m, `fee_account = "${devnet.createAddress()}"`);
const response = await fetch(`${devnet.network.gatewayUrls[0] ?? ""}/v1/network`);
const networks = {
  "network file": devnet.network,
  "altered network file": qp.Network.parse(alteredText),
  "gateway's description": new qp.Network(await response.json()),
};

for (const [name, network] of Object.entries(networks)) {
  test(`with the ${name}, only the first payment has the validators' fee`, async (context) => {
    const [client, key] = [new qp.Client(network), await devnet.createFundedKey(1000n)];
    const wallet = await qp.Wallet.open(client, key, new MemoryStore(), { origin: "generated" });
    context.after(() => wallet.close());
    const payment = { key: "first", recipient: devnet.createAddress(), amount: 100n };
    const quote = await wallet.preparePayment(payment.recipient, WAIT);
    assert.deepEqual(quote, { openingFee: 7n, provenBalance: 1000n });
    const { openingFee, certificate } = await wallet.pay(payment, WAIT);
    const fee = certificate.transfer.outputs.at(-1);
    assert(fee && text.includes(`fee_account = "${network.formatAddress(fee.recipient)}"`));
    assert.equal(openingFee, 7n);
    assert.equal((await wallet.pay({ ...payment, key: "second" }, WAIT)).openingFee, 0n);
  });
}
