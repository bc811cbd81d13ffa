/** Payment requests, refunds, and the verified feed and history. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as qp from "../src/index.js";
import { BALANCE, createFixture, network } from "./fixture.js";
import { startServer, WAIT } from "./support.js";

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

async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

test("search and daily totals", async (context) => {
  const { key, payment, openWallet } = await createFixture(context);
  const [wallet, client] = [await openWallet(), new qp.Client(network)];
  for (const [index, memo] of ["order 1 & é", Uint8Array.of(0xff), "order 1 & é"].entries()) {
    await wallet.pay({ ...payment, key: String(index), amount: BigInt(index + 1), memo }, WAIT);
  }
  await wallet.deliverCertificates(WAIT);
  const findAmounts = async (options: qp.SearchOptions) =>
    (await collectItems(qp.searchPayments(client, key, options))).map(({ amount }) => amount);
  assert.deepEqual(await findAmounts({ reference: "order 1 & é" }), [3n, 1n]);
  assert.deepEqual(await findAmounts({ reference: Uint8Array.of(0xff), utcOffsetMinutes: -0 }), [
    2n,
  ]);
  const [, second, first] = await collectItems(qp.readHistory(client, key));
  assert(first && second);
  assert.deepEqual(await findAmounts({ from: first.date, to: second.date }), [2n, 1n]);

  // All payments fall on one day of this time zone.
  const utcOffsetMinutes = (12 - first.date.getUTCHours()) * 60;
  const day = first.date.toISOString().slice(0, 10);
  const options = { from: day, to: day, utcOffsetMinutes };
  assert.deepEqual(await collectItems(qp.readDailyTotals(client, key, options)), [
    { day, creditCount: 1n, creditAmount: BALANCE, debitCount: 3n, debitAmount: 6n },
  ]);
  await assert.rejects(findAmounts({ from: "31.01.2027" }), /^FormatError: from: expected a day/);
  await assert.rejects(findAmounts({ to: new Date(NaN) }), /^FormatError: to is an invalid Date/);
});

test("search leaves an indexer that lists a payment which does not match", async (context) => {
  const { key } = await createFixture(context);
  const url = await startServer(context, (request, response) => {
    void fetch(`${network.indexerUrls[0] ?? ""}${request.url?.replace(/&memo_hex=\w+/, "") ?? ""}`)
      .then((reply) => reply.text())
      .then((body) => response.end(body));
  });
  const searchAt = (indexerUrls: string[]) =>
    collectItems(qp.searchPayments(new qp.Client(network), key, { reference: "a", indexerUrls }));
  await assert.rejects(searchAt([url]), /does not match the search/);
  assert.deepEqual(await searchAt([url, ...network.indexerUrls]), []);
});
