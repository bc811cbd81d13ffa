/** Queries and transfers that a key outside the process signs. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as qp from "../src/index.js";
import { createFixture, network, signPayment } from "./fixture.js";
import { waitUntil } from "./support.js";

for (const isAsync of [false, true]) {
  test(`${isAsync ? "asynchronous" : "synchronous"} signer signs queries`, async (context) => {
    const { key, payment } = await createFixture(context);
    const signer: qp.Signer = {
      publicKey: key.publicKey,
      signDigest: (digest) => (isAsync ? sleep(1, key.signDigest(digest)) : key.signDigest(digest)),
    };
    const [client, options] = [new qp.Client(network), { expiresAt: 1000 }];
    assert.equal(await qp.signQuery(network, signer, options), qp.signQuery(network, key, options));
    assert((await client.querySlot(signer, 0n)).unlockedCount >= network.quorum);
    const signed = signPayment(key, payment);
    assert.deepEqual(await qp.signTransfer(network, signed.transfer, signer), signed);
    const { transfer } = await client.submitTransfer(signed);
    await waitUntil(() => client.fetchCertificate(signer, 0n).then(Boolean, () => false));
    assert.deepEqual((await client.fetchCertificate(signer, 0n)).transfer, transfer);
  });
}

test("error of a signer is reported", async () => {
  const { publicKey } = qp.SigningKey.generate();
  const signer = { publicKey, signDigest: () => Promise.reject(new Error("the HSM is down")) };
  const expected = { code: "signer_failed", message: /the HSM is down/ };
  await assert.rejects(new qp.Client(network).querySlot(signer, 0n), expected);
});
