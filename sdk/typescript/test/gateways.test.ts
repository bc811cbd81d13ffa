/** Gateways that lie, fail or are slow. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { parse as parseToml, stringify as stringifyToml } from "smol-toml";

import * as qp from "../src/index.js";
import {
  BALANCE,
  createClient,
  createFixture,
  devnet,
  firstUrl,
  network,
  secondUrl,
  signPayment,
} from "./fixture.js";
import { MemoryStore, startServer, WAIT, waitUntil } from "./support.js";

/** Calls `use` with the client of a new gateway process, which is killed afterwards. */
async function runExtraGateway(use: (client: qp.Client) => Promise<void>): Promise<void> {
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  await once(listener.close(), "close");
  const [directory, listen] = [`${devnet.directory}/gateway-1`, "127.0.0.1:0"];
  const paths = { key: `${directory}/key/key.toml`, network: devnet.networkPath };
  const config = { ...paths, listen, admin: { listen }, http: { listen: address } };
  writeFileSync(`${directory}/extra.toml`, stringifyToml(config));
  const command = ["gateway", "--config", `${directory}/extra.toml`];
  const child = spawn(process.env.QUORUMPAY_BINARY ?? "", command, { stdio: "ignore" });
  const [exit, client] = [once(child, "exit"), createClient([`http://${address}`])];
  try {
    await waitUntil(() => client.readAccount(devnet.createAddress()).then(Boolean, () => false));
    await use(client);
  } finally {
    child.kill("SIGKILL");
    await exit;
  }
}

/**
 * Makes a quorum lock a transfer that nobody completes during the test. A vote for a new recipient
 * takes two requests, so two gateways each get half of the votes.
 */
async function lockTransfer(context: TestContext, key: qp.SigningKey, signed: qp.SignedTransfer) {
  context.after(() => devnet.signalProcesses(/./, "SIGCONT"));
  await runExtraGateway(async (extraClient) => {
    await devnet.signalProcesses(/relay|validator-[23]/, "SIGSTOP");
    await assert.rejects(extraClient.submitTransfer(signed));
  });
  await devnet.signalProcesses(/validator-[01]/, "SIGSTOP");
  await devnet.signalProcesses(/validator-[23]/, "SIGCONT");
  await assert.rejects(createClient([secondUrl]).submitTransfer(signed));
  await devnet.signalProcesses(/gateway-1/, "SIGSTOP");
  await devnet.signalProcesses(/validator/, "SIGCONT");
  const client = createClient([firstUrl]);
  await waitUntil(async () => (await client.querySlot(key, 0n)).unlockedCount <= network.maxFaulty);
}

/** Signs a batch of one with the devnet's keys, so that no validator has the certificate. */
function buildCertificate(transfer: qp.Transfer): qp.Certificate {
  const hashParts = (...parts: Uint8Array[]) =>
    createHash("sha256").update(Buffer.concat(parts)).digest();
  const batchId = hashParts(Uint8Array.of(7, 1, 0), qp.computeTransferId(network, transfer));
  const votes: Uint8Array[] = [Uint8Array.of(network.quorum, 0, 0, 0)];
  for (let index = 0; index < network.quorum; index++) {
    const text = readFileSync(`${devnet.directory}/validator-${index}/key/key.toml`, "utf8");
    const key = new qp.SigningKey(Buffer.from(parseToml(text).seed as string, "hex"));
    const vote = Uint8Array.of(index, 0, 0, 0, 0);
    votes.push(
      vote,
      key.signDigest(hashParts(Uint8Array.of(8), network.committeeId, batchId, vote)),
    );
  }
  return qp.parseCertificateJson(network, {
    transfer: JSON.parse(
      network.evaluateFunction("format_transfer_json", { transfer }) as string,
    ) as unknown,
    leaf_count: 1,
    index: 0,
    path: [],
    votes: Buffer.concat(votes).toString("base64"),
  });
}

/** Defines one test for a payee without an account, and one for a payee with an account. */
function testBothRecipients(
  name: string,
  run: (context: TestContext, payeeKey: qp.SigningKey, payeeBalance: bigint) => Promise<void>,
): void {
  test(`${name}: new recipient`, (context) => run(context, qp.SigningKey.generate(), 0n));
  test(`${name}: existing recipient`, async (context) =>
    run(context, await devnet.createFundedKey(1n), 1n));
}

testBothRecipients("hidden lock causes no conflicting signature", async (context, payeeKey) => {
  const { key, payment, proxy, urls, openWallet } = await createFixture(context);
  payment.recipient = network.formatAddress(payeeKey.publicKey);
  // The first byte of the nonce is the device number of a new store, so this is a copy's transfer.
  await lockTransfer(context, key, signPayment(key, payment, new Uint8Array(4)));
  const hideTransfers = (body: string) =>
    JSON.stringify({ ...JSON.parse(body || "{}"), transfers: [] });
  const changeStates = (body: string) => hideTransfers(body).replaceAll('"locked"', '"unlocked"');
  const other = { ...payment, key: "other", amount: 7n };
  for (const change of [changeStates, hideTransfers]) {
    proxy.changeResponse = change;
    const wallet = await openWallet();
    assert.equal((await wallet.enqueue([other])).length, 1);
    await waitUntil(async () => (await wallet.getProgress()).obstacle !== undefined);
    await wallet.close();
  }
  assert.deepEqual(proxy.submissions, []);
  const wallet = await openWallet({ urls });
  await assert.rejects(wallet.pay(other, WAIT), { code: "indeterminate" });
  const { nextSequence, provenBalance } = await wallet.restore(WAIT);
  assert.deepEqual([nextSequence, provenBalance], [1n, 900n]);
  await assert.rejects(wallet.pay(payment), { code: "possible_repeat" });
});

test("forged or replayed balance is not reported", async (context) => {
  const { key, proxy, urls } = await createFixture(context);
  const [address, client] = [network.formatAddress(key.publicKey), createClient([proxy.url])];
  let firstBody = "";
  proxy.changeResponse = (body) => (firstBody = body);
  assert.equal((await client.readAccount(address)).balance, BALANCE);
  // The proof starts with the bytes 01 02 e8: a state, and the low bits of its balance.
  assert.match(firstBody, /"proof":"AQLo/);
  for (const change of [(body: string) => body.replace('"AQLo', '"AQLp'), () => firstBody]) {
    proxy.changeResponse = change;
    await assert.rejects(client.readAccount(address), { code: "invalid_reply" });
    assert.equal((await createClient(urls).readAccount(address)).balance, BALANCE);
  }
});

test("forged or replayed signed read is not reported", async (context) => {
  const { key, proxy, urls } = await createFixture(context);
  const [address, client] = [network.formatAddress(key.publicKey), createClient([proxy.url])];
  let firstBody = "";
  proxy.changeResponse = (body) => (firstBody = body);
  assert.equal((await client.readSignedAccounts(address, 0n))[0]?.balance, BALANCE);
  for (const change of [
    (body: string) => body.replaceAll('"0.001000"', '"1000000"'),
    (body: string) => body.replace(/"validator":[23]/g, '"validator":0'),
    () => firstBody,
  ]) {
    proxy.changeResponse = change;
    await assert.rejects(client.readSignedAccounts(address, 0n), { code: "invalid_reply" });
    assert.equal((await createClient(urls).readSignedAccounts(address, 0n))[0]?.balance, BALANCE);
  }
});

for (const form of ["whole", "payment"]) {
  const name = `false acknowledgment deletes no ${form} certificate`;
  testBothRecipients(name, async (context, payeeKey, payeeBalance) => {
    const { key, proxy, urls } = await createFixture(context);
    const store = new MemoryStore();
    const credit = { recipient: network.formatAddress(payeeKey.publicKey), amount: 100n };
    const signed = signPayment(key, credit);
    await lockTransfer(context, key, signed);
    const whole = buildCertificate(signed.transfer);
    const certificate = form === "whole" ? whole : qp.extractPayments(whole)[0];
    assert(certificate);
    const openPayee = async (client: qp.Client) => {
      const wallet = await qp.Wallet.open(client, payeeKey, store, { origin: "generated" });
      context.after(() => wallet.close());
      return wallet;
    };
    proxy.fixedReply = { path: "/certificates", status: 204, body: "" };
    const first = await openPayee(createClient([proxy.url]));
    await assert.rejects(first.receiveCertificate(certificate, { timeoutMs: 0 }), {
      code: "timeout",
    });
    await waitUntil(() => proxy.paths.filter((path) => path.includes("/certificates")).length > 1);
    assert.equal((await first.getProgress()).undeliveredCount, 1);
    await first.close();
    const wallet = await openPayee(createClient(urls));
    await wallet.deliverCertificates(WAIT);
    assert.equal((await wallet.synchronize(WAIT)).provenBalance, 100n + payeeBalance);
  });
}

test("unsigned refusal causes a failover", async (context) => {
  for (const code of ["insufficient_funds", "outcome_unknown", "superseded"]) {
    const { payment, proxy, urls, openWallet } = await createFixture(context);
    const wallet = await openWallet({ urls });
    await wallet.synchronize(WAIT);
    proxy.fixedReply = { status: 409, body: JSON.stringify({ code, detail: "" }) };
    assert.equal((await wallet.pay(payment, WAIT)).certificate.transfer.sequence, 0n);
    assert(proxy.submissions.length > 0);
  }
});

test(
  "transfer completes on a link slower than the timeout",
  { timeout: WAIT.timeoutMs },
  async (context) => {
    const { payment, proxy, openWallet } = await createFixture(context);
    // 50 KB take 1.5 s in each direction.
    const indexes = [...Array(400).keys()];
    proxy.bytesPerMs = 32;
    const wallet = await openWallet({ client: createClient([proxy.url], 1000) });
    const payments = indexes.map((index) => ({ ...payment, key: `${index}`, amount: 1n }));
    const receipts = await Promise.all(await wallet.enqueue(payments));
    assert.deepEqual(
      receipts.map((receipt) => receipt.outputIndex),
      indexes,
    );
  },
);

test("endless reply causes a failover", async (context) => {
  for (const [bytesPerMs, length] of [
    [0.5, 90_000],
    [50, 4_000_000],
  ] as const) {
    assert(length / bytesPerMs > WAIT.timeoutMs);
    const { payment, proxy, urls, openWallet } = await createFixture(context);
    Object.assign(proxy, { bytesPerMs, fixedReply: { status: 200, body: " ".repeat(length) } });
    const wallet = await openWallet({ client: createClient(urls, 1000) });
    assert.equal((await wallet.pay(payment, WAIT)).outputIndex, 0);
  }
});

test("large reply is read if no gateway has a smaller one", async (context) => {
  const { payment, proxy } = await createFixture(context);
  proxy.changeResponse = (body) => body.padEnd(200_000);
  assert.equal((await createClient([proxy.url]).readAccount(payment.recipient)).balance, 0n);
});

for (const offsetMinutes of [-31, 31]) {
  test(`wallet pays with a clock offset of ${offsetMinutes} minutes`, async (context) => {
    const { payment, openWallet } = await createFixture(context);
    context.mock.method(Date, "now", () => new Date().getTime() + offsetMinutes * 60_000);
    const wallet = await openWallet({ urls: [firstUrl] });
    assert.equal((await wallet.pay(payment, WAIT)).outputIndex, 0);
  });
}

test("concurrent replies that share a slow link complete", async (context) => {
  const [packetBytes, bytesPerMs] = [250, 16];
  let linkEndTime: number | undefined;
  async function* transmitReply(path: string, requestBody: Promise<string>) {
    const options = {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: await requestBody,
    };
    const body = (await (await fetch(firstUrl + path, options)).text()).padEnd(4000);
    for (let offset = 0; offset < body.length; offset += packetBytes) {
      linkEndTime = (linkEndTime ?? performance.now()) + packetBytes / bytesPerMs;
      await sleep(Math.max(0, linkEndTime - performance.now()));
      yield body.slice(offset, offset + packetBytes);
    }
  }
  const url = await startServer(context, (request, response) => {
    response.writeHead(200, { "quorumpay-protocol": "3" });
    pipeline(transmitReply(request.url ?? "", text(request)), response).catch(() =>
      response.destroy(),
    );
  });
  const [client, address] = [createClient([url]), devnet.createAddress()];
  const accounts = await Promise.all(Array.from({ length: 32 }, () => client.readAccount(address)));
  assert(accounts.every(({ balance }) => balance === 0n));
});

test("error names the status or the version", async (context) => {
  const { payment, proxy } = await createFixture(context);
  const readAccount = () => createClient([proxy.url]).readAccount(payment.recipient);
  proxy.headers = {};
  await assert.rejects(readAccount(), { code: "unsupported_version", message: /2 or older/ });
  for (const body of ["<html>Bad Gateway</html>", ""]) {
    proxy.fixedReply = { status: 502, body };
    await assert.rejects(readAccount(), /HTTP status 502/);
  }
});

for (const hasIndexer of [true, false]) {
  test(`payment with a pruned certificate is not repeated, ${hasIndexer ? "with" : "without"} an indexer`, async (context) => {
    const { payment, proxy, openWallet } = await createFixture(context);
    const body = JSON.stringify({ code: "outcome_unknown", detail: "" });
    Object.assign(proxy, { droppedPath: "/transfers", isDroppedForwarded: true });
    proxy.fixedReply = { path: "/transfers", status: 409, body };
    if (!hasIndexer) {
      const text = readFileSync(devnet.networkPath, "utf8").replace(/^indexers.*/m, "");
      const first = await openWallet({
        client: new qp.Client(qp.Network.parse(text), { gatewayUrls: [proxy.url] }),
      });
      await assert.rejects(first.pay(payment, WAIT), { code: "indeterminate" });
      await assert.rejects(first.pay(payment, WAIT), { code: "indeterminate" });
      await first.close();
    }
    const wallet = await openWallet();
    await waitUntil(async () => (await wallet.restore(WAIT)).missingTransferCount === 0);
    assert.equal((await wallet.pay(payment, WAIT)).certificate.transfer.sequence, 0n);
    assert.equal((await wallet.synchronize(WAIT)).provenBalance, BALANCE - 100n);
  });
}

test("URL with a password and an API key pays, and no error quotes them", async (context) => {
  const { key, payment, proxy } = await createFixture(context);
  const client = createClient([`${proxy.url.replace("//", "//shop:s3cret@")}/?api_key=s3cret`]);
  const wallet = await qp.Wallet.open(client, key, new MemoryStore(), { origin: "generated" });
  context.after(() => wallet.close());
  assert.equal((await wallet.pay(payment, WAIT)).outputIndex, 0);
  await client.querySlot(key, 1n);
  assert(proxy.paths.every((path) => path.endsWith("api_key=s3cret")));
  proxy.droppedPath = "/";
  await assert.rejects(client.querySlot(key, 1n), ({ message }: Error) => {
    return message.includes(proxy.url) && !message.includes("s3cret");
  });
  const plainUrl = proxy.url.replace("127.0.0.1", "0.0.0.0");
  assert.throws(() => createClient([plainUrl]), /allow_plaintext/);
});

test("call waits for a provider's rate limit and restart, and names a refused password", async (context) => {
  const [statuses, times] = [[429, 502, 401], [] as number[]];
  const url = await startServer(context, (_, response) => {
    times.push(performance.now());
    response.writeHead(statuses.shift() ?? 500, { "retry-after": "1" }).end("<html>refused</html>");
  });
  await assert.rejects(createClient([url], WAIT.timeoutMs).readAccount(devnet.createAddress()), {
    code: "unauthorized",
    message: /check the credentials/,
  });
  assert.equal(times.length, 3);
  assert(Math.max(...times) - Math.min(...times) > 1900);
});
