/** The wallet against a real devnet. */

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as qp from "../src/index.js";
import { FileStore } from "../src/node.js";
import { BALANCE, createFixture, devnet, network, secondUrl, signPayment } from "./fixture.js";
import { MemoryStore, WAIT, waitUntil } from "./support.js";

test("key is paid once across restarts", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const first = await openWallet();
  const receipt = await first.pay(payment, WAIT);
  await first.close();
  const wallet = await openWallet();
  assert.deepEqual(await wallet.pay(payment), receipt);
  const conflicting = [
    { ...payment, key: "other" },
    { ...payment, amount: 101n },
  ];
  await assert.rejects(wallet.enqueue(conflicting), { code: "key_conflict" });
  await wallet.deliverCertificates(WAIT);
  const { nextSequence, provenBalance, undeliveredCount } = await wallet.synchronize(WAIT);
  assert.deepEqual([nextSequence, provenBalance, undeliveredCount], [1n, 900n, 0]);
  assert.equal(
    qp.verifyPayment(network, receipt.certificate, payment).transferId,
    receipt.transferId,
  );
  await devnet.waitForCredits(payment.recipient, 100n, 1n);
});

test("payments behind a pending transfer leave as one", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  proxy.droppedPath = "/transfers";
  const wallet = await openWallet();
  assert.equal((await wallet.enqueue([payment])).length, 1);
  await waitUntil(() => proxy.submissions.length >= 2);
  const indexes = [...Array(20).keys()];
  const receipts = indexes.map((index) =>
    wallet.pay({ ...payment, key: `${index}`, amount: 1n }, WAIT),
  );
  assert.equal((await wallet.getProgress()).unfinishedCount, 21);
  assert.equal(new Set(proxy.submissions).size, 1);
  proxy.droppedPath = undefined;
  assert.deepEqual(
    (await Promise.all(receipts)).map((each) => [
      each.certificate.transfer.sequence,
      each.outputIndex,
    ]),
    indexes.map((index) => [1n, index]),
  );
  await devnet.waitForCredits(payment.recipient, 120n, 21n);
});

test("unfunded or malformed payment is refused before signing", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  const wallet = await openWallet();
  for (const change of [
    { amount: 0n },
    { amount: 1 },
    { key: "" },
    { key: "\ud800" },
    { key: 7 },
    { memo: 7 },
  ]) {
    await assert.rejects(wallet.pay({ ...payment, ...change } as qp.Payment), qp.FormatError);
  }
  await assert.rejects(wallet.pay(null as never), qp.FormatError);
  await assert.rejects(wallet.enqueue(payment as never), TypeError);
  await assert.rejects(wallet.pay({ ...payment, amount: BALANCE + 1n }, WAIT), {
    code: "insufficient_funds",
  });
  assert.deepEqual(proxy.submissions, []);
  assert.equal((await wallet.pay(payment, WAIT)).certificate.transfer.sequence, 0n);
});

for (const isDroppedForwarded of [false, true]) {
  test(`payment survives a kill ${isDroppedForwarded ? "after" : "before"} it is final`, async (context) => {
    const { payment, proxy, openWallet, payerArguments } = await createFixture(context);
    Object.assign(proxy, { droppedPath: "/transfers", isDroppedForwarded });
    const payer = spawn(process.execPath, payerArguments, { stdio: "inherit" });
    const exit = once(payer, "exit");
    try {
      await waitUntil(() => proxy.submissions.length > 0);
      await assert.rejects(openWallet(), { code: "in_use" });
    } finally {
      payer.kill("SIGKILL");
    }
    await exit;
    proxy.droppedPath = undefined;
    const wallet = await openWallet();
    // The wallet resumes by itself, before the payment is repeated.
    assert.equal((await wallet.synchronize(WAIT)).nextSequence, 1n);
    assert.equal((await wallet.pay(payment)).certificate.transfer.sequence, 0n);
    assert.equal(new Set(proxy.submissions).size, 1);
    await devnet.waitForCredits(payment.recipient, 100n, 1n);
  });
}

test("neither a copy nor a refused second opening releases the lock", async (context) => {
  const { directory, openWallet, payerArguments } = await createFixture(context);
  await openWallet();
  await assert.rejects(openWallet(), { code: "in_use" });
  cpSync(`${directory}/wallet`, `${directory}/backup`, { recursive: true });
  const payer = spawnSync(process.execPath, payerArguments, { timeout: WAIT.timeoutMs });
  assert.match(String(payer.stderr), /in_use/);
});

test("getters of a payment and of its options are read", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  class Order {
    get memo() {
      return "invoice";
    }
    get timeoutMs() {
      return 0;
    }
  }
  const [wallet, order] = [await openWallet(), Object.assign(new Order(), payment)];
  qp.verifyPayment(network, (await wallet.pay(order, WAIT)).certificate, order);
  proxy.droppedPath = "/";
  await assert.rejects(wallet.pay({ ...payment, key: "other" }, order), /not_sent|timeout/);
});

test("malformed arguments leave the client usable", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const nested = JSON.parse("[".repeat(10_000) + "]".repeat(10_000)) as string;
  const [wallet, detached] = [await openWallet(), new Uint8Array(1)];
  structuredClone(detached, { transfer: [detached.buffer] });
  for (const fields of [
    { memo: nested },
    { memo: detached },
    { recipient: nested },
    { key: nested },
  ]) {
    await assert.rejects(wallet.pay({ ...payment, ...fields }), qp.FormatError);
  }
  assert.throws(() => network.parseAddress(nested), qp.FormatError);
  assert.throws(() => qp.parseAmount(nested), qp.FormatError);
  class BrokenTransfer {
    signature = new Uint8Array(64);
    get transfer(): qp.Transfer {
      throw new Error("getter failed");
    }
  }
  await assert.rejects(devnet.client.submitTransfer(new BrokenTransfer()), /getter failed/);
  await wallet.pay(payment, WAIT);
  await devnet.waitForCredits(payment.recipient, 100n, 1n);
});

test("transfer is not sent unless it is durable", async (context) => {
  const { key, payment, proxy } = await createFixture(context);
  const [store, client] = [new MemoryStore(), new qp.Client(network, { gatewayUrls: [proxy.url] })];
  const wallet = await qp.Wallet.open(client, key, store, { origin: "generated" });
  await wallet.synchronize(WAIT);
  // A payment with a timeout is first stored with its transfer, which must wait for the commit.
  store.commitBatch = () => sleep(200).then(() => Promise.reject(new Error("no space left")));
  await assert.rejects(wallet.pay(payment, WAIT), { code: "stopped", message: /no space left/ });
  await wallet.close();
  assert.deepEqual(proxy.submissions, []);
});

test("false replies cause a failover", async (context) => {
  const { payment, proxy, urls, openWallet } = await createFixture(context);
  proxy.changeResponse = (body) => body.replaceAll('"0.001000"', '"5"');
  const first = await openWallet({ urls });
  await assert.rejects(first.pay({ ...payment, amount: BALANCE + 1n }, WAIT), {
    code: "insufficient_funds",
  });
  await first.close();
  proxy.changeResponse = (body) => body.replace('"leaf_count":', '"leaf_count":1');
  const receipt = await (await openWallet({ urls })).pay(payment, WAIT);
  assert(proxy.submissions.length > 0);
  assert.equal(qp.verifyCertificate(network, receipt.certificate), receipt.transferId);
});

test("store of another key is refused", async (context) => {
  const { directory, openWallet } = await createFixture(context);
  await (await openWallet()).close();
  const store = await FileStore.open(`${directory}/wallet`);
  await assert.rejects(qp.Wallet.open(devnet.client, qp.SigningKey.generate(), store), {
    code: "wrong_store",
  });
});

test("outdated copy signs nothing until it is restored", async (context) => {
  const { payment, proxy, directory, openWallet } = await createFixture(context);
  proxy.droppedPath = "/";
  const first = await openWallet();
  assert.equal((await first.enqueue([payment])).length, 1);
  await first.close();
  cpSync(`${directory}/wallet`, `${directory}/backup`, { recursive: true });
  proxy.droppedPath = undefined;
  await (await openWallet()).synchronize(WAIT);
  const wallet = await openWallet({ name: "backup" });
  await assert.rejects(wallet.pay(payment, WAIT), { code: "indeterminate" });
  await assert.rejects(wallet.pay({ ...payment, key: "next" }), { code: "needs_restore" });
  assert.equal((await wallet.restore(WAIT)).nextSequence, 1n);
  await wallet.pay({ ...payment, key: "next", memo: "next" }, WAIT);
  await devnet.waitForCredits(payment.recipient, 200n, 2n);
});

test("superseded transfer is indeterminate", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  proxy.droppedPath = "/transfers";
  const receipts = await (await openWallet()).enqueue([payment]);
  await waitUntil(() => proxy.submissions.length > 0);
  const copy = await openWallet({ name: "copy", urls: [secondUrl] });
  await copy.pay({ ...payment, amount: 7n }, WAIT);
  proxy.droppedPath = undefined;
  await assert.rejects(Promise.all(receipts), { code: "indeterminate" });
});

test("transfer with an unknown outcome is indeterminate", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  proxy.droppedPath = "/transfers";
  const receipts = await (await openWallet()).enqueue([payment]);
  await waitUntil(() => proxy.submissions.length > 0);
  proxy.droppedPath = "/";
  const copy = await openWallet({ name: "copy", urls: [secondUrl] });
  for (const key of ["first", "second"]) await copy.pay({ ...payment, key, amount: 7n }, WAIT);
  await copy.deliverCertificates(WAIT);
  proxy.droppedPath = undefined;
  await assert.rejects(Promise.all(receipts), { code: "indeterminate" });
});

test("restore without all validators needs confirmation", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  proxy.changeResponse = (body) => body.replace('"validator":3,"state"', '"validator":2,"state"');
  const wallet = await openWallet({ isImported: true });
  await assert.rejects(wallet.restore(WAIT), { code: "restore_unconfirmed" });
  await assert.rejects(wallet.pay(payment), { code: "needs_restore" });
  assert.equal((await wallet.restore({ acceptQuorum: true, ...WAIT })).provenBalance, BALANCE);
});

test("received certificate is kept across a restart", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  proxy.droppedPath = "/";
  const first = await openWallet();
  const credit = { recipient: first.address, amount: 100n };
  const signed = signPayment(await devnet.createFundedKey(BALANCE), credit);
  const certificate = await devnet.client.submitTransfer(signed);
  await assert.rejects(first.receiveCertificate(certificate, { timeoutMs: 50 }), {
    code: "timeout",
  });
  await first.close();
  const wallet = await openWallet();
  assert.equal((await wallet.getProgress()).undeliveredCount, 1);
  proxy.droppedPath = undefined;
  await waitUntil(async () => (await wallet.getProgress()).undeliveredCount === 0);
  assert.equal((await wallet.synchronize(WAIT)).provenBalance, BALANCE + 100n);
  const receipt = await wallet.pay(payment, WAIT);
  await assert.rejects(wallet.receiveCertificate(receipt.certificate), { code: "not_recipient" });
});

test("invalid or small-order recipient is refused", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const wallet = await openWallet();
  // The points with y = 0 and y = 1 have small order, and no point has y = 2.
  for (const y of [0, 1, 2]) {
    const recipient = network.formatAddress(new Uint8Array(32).fill(y, 0, 1));
    const payments = [payment, { ...payment, key: "invalid", recipient }];
    await assert.rejects(wallet.enqueue(payments), { code: "invalid_recipient" });
  }
  assert.equal((await wallet.synchronize(WAIT)).nextSequence, 0n);
});

test("equal outputs verify with their own indexes", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const receipts = await (await openWallet()).enqueue([payment, { ...payment, key: "second" }]);
  const { certificate } = await Promise.race(receipts);
  const verifyOutput = (outputIndex?: number) =>
    qp.verifyPayment(network, certificate, { ...payment, outputIndex }).outputIndex;
  assert.deepEqual([0, 1].map(verifyOutput), [0, 1]);
  assert.throws(() => verifyOutput(), /pass `outputIndex`/);
  assert.throws(() => verifyOutput(2), /no output at index 2/);
});

test("two open wallets never share a receipt", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const first = await openWallet();
  const second = await openWallet({ name: "second" });
  await second.synchronize(WAIT);
  await first.pay(payment, WAIT);
  await first.deliverCertificates(WAIT);
  await assert.rejects(second.pay({ ...payment, key: "other" }, WAIT), { code: "indeterminate" });
  await devnet.waitForCredits(payment.recipient, 100n, 1n);
});

test("payment certificate does not confirm another output", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const [wallet, leaves] = [await openWallet(), new Set<string>()];
  for (const keys of [
    ["a", "b"],
    ["c", "d"],
  ]) {
    const receipts = await wallet.enqueue(keys.map((key) => ({ ...payment, key })));
    const { certificate } = await Promise.race(receipts);
    const seed = Buffer.from(certificate.transfer.seed ?? []);
    for (const each of qp.extractPayments(certificate)) {
      assert(!Buffer.from(qp.encodeCertificateFile(each)).includes(seed));
      leaves.add(String(each.outputPath[0]));
    }
  }
  assert.equal(leaves.size, 4);
});

test("unsigned payment ends at its timeout", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  proxy.droppedPath = "/";
  const first = await openWallet();
  await waitUntil(async () => (await first.getProgress()).obstacle !== undefined);
  await assert.rejects(first.pay({ ...payment, amount: 500n }, { timeoutMs: 10 }), {
    code: "unavailable",
    message: /unreachable/,
  });
  assert.equal((await first.getProgress()).unfinishedCount, 0);
  await first.close();
  proxy.droppedPath = undefined;
  const wallet = await openWallet();
  await wallet.pay({ ...payment, amount: 3n }, WAIT);
  assert.equal((await wallet.synchronize(WAIT)).provenBalance, BALANCE - 3n);
});

test("only signed and enqueued payments outlive their calls", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  const enqueued = { ...payment, key: "enqueued", amount: 20n };
  const unsigned = { ...payment, key: "unsigned", amount: 3n };
  proxy.droppedPath = "/transfers";
  const first = await openWallet();
  const startCall = (each: qp.Payment) =>
    assert.rejects(first.pay(each, WAIT), { code: "stopped" });
  const calls = [startCall(payment)];
  await waitUntil(() => proxy.submissions.length > 0);
  calls.push(startCall(enqueued), startCall(unsigned));
  await assert.rejects(first.enqueue([{ ...unsigned, amount: 4n }]), { code: "key_conflict" });
  assert.equal((await first.enqueue([enqueued])).length, 1);
  for (const each of [payment, enqueued]) {
    await assert.rejects(first.pay(each, { timeoutMs: 0 }), { code: "timeout" });
  }
  await Promise.all([first.close(), ...calls]);
  proxy.droppedPath = undefined;
  assert.equal((await (await openWallet()).synchronize(WAIT)).provenBalance, BALANCE - 120n);
});

for (const hasIndexer of [true, false]) {
  test(`restored backup repeats nothing unconfirmed, ${hasIndexer ? "with" : "without"} an indexer`, async (context) => {
    const { payment, openWallet } = await createFixture(context);
    const payments = [1n, 2n, 3n].map((amount) => ({ ...payment, key: String(amount), amount }));
    const original = await openWallet();
    for (const each of payments) await original.pay(each, WAIT);
    await original.deliverCertificates(WAIT);
    const text = readFileSync(devnet.networkPath, "utf8").replace(/^indexers.*/m, "");
    const client = hasIndexer ? devnet.client : new qp.Client(qp.Network.parse(text));
    const backup = await openWallet({ name: "backup", client });
    const expectedCount = hasIndexer ? 0 : 3;
    await waitUntil(
      async () => (await backup.restore(WAIT)).missingTransferCount === expectedCount,
    );
    await backup.close();
    const wallet = await openWallet({ name: "backup", client });
    for (const each of payments) {
      await assert.rejects(wallet.enqueue([payment, each]), { code: "possible_repeat" });
    }
    await wallet.confirmRepeats(["1"]);
    await Promise.all(await wallet.enqueue(payments.slice(0, 1)));
    if (!hasIndexer) {
      await assert.rejects(wallet.pay(payment), { code: "possible_repeat" });
      await wallet.acceptMissingHistory();
    }
    await wallet.pay(payment, WAIT);
    assert.equal((await wallet.synchronize(WAIT)).provenBalance, BALANCE - 107n);
  });
}

test("an unsigned payment is cancelled behind a signed one", async (context) => {
  const { payment, proxy, openWallet } = await createFixture(context);
  const unsigned = { ...payment, key: "unsigned", amount: 500n };
  proxy.droppedPath = "/transfers";
  const wallet = await openWallet();
  assert.equal((await wallet.enqueue([payment])).length, 1);
  await waitUntil(() => proxy.submissions.length > 0);
  const receipts = await wallet.enqueue([unsigned]);
  assert.deepEqual(
    await wallet.listUnfinished(),
    [payment, unsigned].map((each) => ({
      ...each,
      memo: new Uint8Array(),
      isSigned: each === payment,
    })),
  );
  await wallet.cancelPayments([unsigned.key]);
  await assert.rejects(Promise.all(receipts), { code: "cancelled" });
  await wallet.close();
  proxy.droppedPath = undefined;
  assert.equal((await (await openWallet()).synchronize(WAIT)).provenBalance, BALANCE - 100n);
});

test("simultaneous devices make each payment once", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const phone = await openWallet({ name: "phone" });
  const laptop = await openWallet({ name: "laptop", isImported: true });
  await laptop.restore(WAIT);
  const receipts = await Promise.all([
    phone.pay({ ...payment, key: "a" }, WAIT),
    laptop.pay({ ...payment, key: "b" }, WAIT),
  ]);
  const sequences = receipts.map(({ certificate }) => certificate.transfer.sequence);
  // The laptop's fence can cancel one slot.
  assert.ok(["0,1", "0,2", "1,2"].includes(sequences.map(String).sort().join()));
  await devnet.waitForCredits(payment.recipient, 200n, 2n);
});

test("devices follow each other, but a backup stops", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const openDevice = async (name: string, device: number) => {
    const wallet = await openWallet({ name, device });
    await wallet.synchronize(WAIT);
    return wallet;
  };
  const [backup, phone, laptop] = [
    await openDevice("backup", 0),
    await openDevice("phone", 0),
    await openDevice("laptop", 1),
  ];
  for (const key of ["a", "b"]) await phone.pay({ ...payment, key }, WAIT);
  await assert.rejects(laptop.pay({ ...payment, key: "a" }, WAIT), { code: "possible_repeat" });
  await laptop.pay({ ...payment, key: "d" }, WAIT);
  await phone.pay({ ...payment, key: "c" }, WAIT);
  await assert.rejects(backup.pay({ ...payment, key: "a" }, WAIT), { code: "needs_restore" });
  await devnet.waitForCredits(payment.recipient, 400n, 4n);
});

test("signer error fails that payment alone", async (context) => {
  const { key, payment, openWallet } = await createFixture(context);
  const signDigest = (digest: Uint8Array) => sleep(1, key.signDigest(digest));
  const signer = { publicKey: key.publicKey, signDigest };
  const wallet = await openWallet({ signer });
  await wallet.synchronize(WAIT);
  for (const result of [new Error("the HSM is down"), new Uint8Array(64), undefined]) {
    signer.signDigest = () =>
      result instanceof Error ? Promise.reject(result) : Promise.resolve(result as Uint8Array);
    await assert.rejects(wallet.pay(payment, WAIT), { code: "signer_failed" });
  }
  signer.signDigest = signDigest;
  assert.equal((await wallet.pay(payment, WAIT)).certificate.transfer.sequence, 0n);
});

test("refusal without a waiting call is listed", async (context) => {
  const { payment, openWallet } = await createFixture(context);
  const first = await openWallet();
  assert.equal((await first.enqueue([{ ...payment, amount: BALANCE + 1n }])).length, 1);
  await first.synchronize(WAIT);
  await first.close();
  const wallet = await openWallet();
  const [failed] = await wallet.listFailed();
  assert(failed?.error instanceof qp.WalletError);
  assert.deepEqual([failed.amount, failed.error.code], [BALANCE + 1n, "insufficient_funds"]);
  await wallet.forgetFailed([payment.key]);
  assert.deepEqual(await wallet.listFailed(), []);
});
