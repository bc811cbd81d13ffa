/** Payments with `expiresAt`, and the cancellation of signed ones. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as qp from "../src/index.js";
import { BALANCE, createFixture, network } from "./fixture.js";
import { WAIT, waitUntil } from "./support.js";

for (const isSigned of [false, true]) {
  const kind = isSigned ? "signed" : "unsigned";
  test(`${kind} checkout without a link expires, and the account pays again`, async (context) => {
    const { payment, proxy, openWallet } = await createFixture(context);
    // Without a link, only an owner signs.
    const first = await openWallet(isSigned ? {} : { device: 0 });
    await first.pay({ ...payment, key: "earlier", amount: 1n }, WAIT);
    await first.deliverCertificates(WAIT);
    proxy.droppedPath = isSigned ? "/transfers" : "";
    const expiresAt = new Date(Date.now() + 3000);
    const [receipt] = await first.enqueue([{ ...payment, expiresAt }]);
    assert.deepEqual((await first.listUnfinished())[0]?.expiresAt, expiresAt);
    if (!isSigned) {
      // The result needs a read of the account, because another device may have paid.
      await assert.rejects(first.pay(payment, { timeoutMs: 4000 }), { code: "timeout" });
      proxy.droppedPath = undefined;
    }
    await assert.rejects(Promise.resolve(receipt), { code: "expired" });
    await first.close();
    proxy.droppedPath = undefined;

    const wallet = await openWallet();
    const error = await wallet.pay(payment, WAIT).catch((cause: unknown) => cause);
    assert(error instanceof qp.WalletError);
    assert.deepEqual([error.code, error.proof !== undefined], ["expired", isSigned]);
    if (error.proof) {
      const proof = qp.decodeCertificateFile(error.proof) as qp.Certificate;
      qp.verifyCertificate(network, proof);
      assert.deepEqual([proof.transfer.sequence, proof.transfer.outputs], [1n, []]);
    }
    await wallet.pay({ ...payment, key: "next", amount: 2n }, WAIT);
    assert.equal((await wallet.synchronize(WAIT)).provenBalance, BALANCE - 3n);
  });
}

test("signed payment is cancelled, and its key is free", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  proxy.droppedPath = "/transfers";
  const wallet = await openWallet();
  const result = assert.rejects(wallet.pay(payment), { code: "cancelled" });
  await waitUntil(() => proxy.submissions.length > 0);
  await wallet.cancelPayments([payment.key]);
  await result;
  proxy.droppedPath = undefined;
  assert.equal((await wallet.pay(payment, WAIT)).certificate.transfer.sequence, 1n);
  await assert.rejects(wallet.cancelPayments([payment.key]), { code: "already_signed" });
});

test("expiry must be a valid date", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const wallet = await openWallet();
  for (const expiresAt of [new Date(NaN), Date.now() as unknown as Date]) {
    await assert.rejects(wallet.pay({ ...payment, expiresAt }), /^FormatError: expiresAt/);
  }
});
