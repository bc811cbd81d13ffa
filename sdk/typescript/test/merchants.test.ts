/** Payment requests, refunds, and the verified feed and history. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as qp from "../src/index.js";
import { BALANCE, createFixture, network } from "./fixture.js";
import { WAIT } from "./support.js";

async function readFirstPayment(events: AsyncIterable<qp.FeedEvent>): Promise<qp.FinalPayment> {
  for await (const { payments } of events) if (payments[0]) return payments[0];
  throw new Error("the feed has ended");
}

test("request is paid once, and appears in the feed", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const [wallet, client] = [await openWallet(), new qp.Client(network)];
  const request = { recipient: payment.recipient, amount: 100n, reference: "order #1 + é" };
  const expiresAt = new Date((Math.floor(Date.now() / 1000) + 3600) * 1000);
  const uri = qp.formatPaymentRequest(network, { ...request, expiresAt });
  const parsed = qp.parsePaymentRequest(network, uri);
  assert.deepEqual([parsed.amount, parsed.expiresAt], [100n, expiresAt]);
  const notification = readFirstPayment(qp.followFeed(client, payment.recipient));
  const { transferId } = await wallet.pay(parsed, WAIT);
  const reissued = qp.parsePaymentRequest(network, qp.formatPaymentRequest(network, request));
  assert.equal((await wallet.pay(reissued, WAIT)).transferId, transferId);
  const credit = await notification;
  assert.deepEqual(
    [credit.transferId, credit.sender, new TextDecoder().decode(credit.memo)],
    [transferId, wallet.address, request.reference],
  );
  assert.throws(() => qp.parsePaymentRequest(network, `${uri}&req-tip=1`), /"req-tip"/);
});

test("refunds stay within the payment across restarts", async (context) => {
  const { key, openWallet, proxy } = await createFixture(context);
  const client = new qp.Client(network);
  // A gateway has no feed, so the readers continue at the indexer.
  const indexerUrls = [proxy.url, ...network.indexerUrls];
  const credit = await readFirstPayment(qp.followFeed(client, key, { indexerUrls }));
  assert(credit.certificateFile);
  const whole = { certificate: qp.decodeCertificateFile(credit.certificateFile) };
  const first = await openWallet();
  await first.refund({ ...whole, key: "first", amount: 600n }, WAIT);
  await first.close();

  const wallet = await openWallet();
  for (const excess of [whole, { ...whole, key: "second", amount: BALANCE - 599n }]) {
    await assert.rejects(wallet.refund(excess, WAIT), { code: "refund_exceeded" });
  }
  await wallet.refund({ ...whole, key: "second", amount: BALANCE - 600n }, WAIT);
  await wallet.deliverCertificates(WAIT);
  const entries = [];
  for await (const { direction, amount } of qp.readHistory(client, key, { indexerUrls })) {
    entries.push(`${direction} ${amount}`);
  }
  assert.deepEqual(entries, [`debit ${BALANCE - 600n}`, "debit 600", `credit ${BALANCE}`]);
});
