/** The indexer's support page in headless Chromium, at an indexer that is not public. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";

import type { Page } from "playwright-core";
import { stringify } from "smol-toml";

import * as qp from "../src/index.js";
import { launchChromium, skip } from "./chromium.js";
import { createFixture, devnet, network } from "./fixture.js";
import { WAIT, waitUntil } from "./support.js";

const BINARY = process.env.QUORUMPAY_BINARY ?? "";
const MARKUP = '<img src=x onerror="document.title=1">';
const TOKEN = randomBytes(32).toString("hex");

/** Starts an indexer with default access rules and rates, and returns its URL. */
async function startPrivateIndexer(context: TestContext): Promise<string> {
  const configPath = `${devnet.directory}/private-indexer.toml`;
  writeFileSync(`${devnet.directory}/token`, TOKEN, { mode: 0o600 });
  const listener = { listen: "127.0.0.1:0" };
  const paths = { network: "network.toml", key: "auditor.key", token_file: "token" };
  const config = { ...paths, data_directory: "private-indexer", http: listener, admin: listener };
  writeFileSync(configPath, stringify(config));
  await promisify(execFile)(BINARY, ["indexer", "init", "--config", configPath]);
  const child = spawn(BINARY, ["indexer", "--config", configPath]);
  const exit = once(child, "exit");
  context.after(() => child.kill() && exit);
  for await (const line of createInterface(child.stderr)) {
    const address = /indexer is listening address=(\S+)/.exec(line)?.[1];
    if (address) return `http://${address}`;
  }
  throw new Error("the indexer has exited");
}

/** Clicks a button, and returns the text of the output region `name` once that has its result. */
async function clickAndRead(page: Page, button: string, name: string): Promise<string> {
  await page.getByRole("button", { name: button }).first().click();
  return readOutput(page, name);
}

function readOutput(page: Page, name: string): Promise<string> {
  return page.locator(`#${name}-output:not([aria-busy])`).innerText();
}

async function openAccount(page: Page, address: string, credential: string): Promise<string> {
  await page.getByLabel("Address").fill(address);
  await page.getByLabel("Signed query or token").fill(credential);
  return clickAndRead(page, "Open account", "account");
}

/** Returns the direction, the amount and the reference of each listed payment. */
async function listPayments(page: Page): Promise<string[]> {
  await readOutput(page, "search");
  const rows = await page.locator("#search-output tbody tr").allInnerTexts();
  return rows.map((row) =>
    row
      .split("\t")
      .slice(1, 4)
      .map((cell) => cell.trim())
      .join(" "),
  );
}

async function searchPayments(page: Page, kind: string, inputs: Record<string, string>) {
  await page.getByLabel("Find by").selectOption(kind);
  for (const [id, value] of Object.entries(inputs)) await page.locator(`#${id}`).fill(value);
  await page.getByRole("button", { name: "Search" }).click();
  return listPayments(page);
}

test("support page", { skip }, async (context) => {
  const url = await startPrivateIndexer(context);
  const { key: payerKey, openWallet, proxy } = await createFixture(context);
  const [payer, shopKey] = [await openWallet(), qp.SigningKey.generate()];
  const [shop, shopQuery] = [
    network.formatAddress(shopKey.publicKey),
    qp.signQuery(network, shopKey),
  ];
  const payrollRows = Array.from({ length: 26 }, (_, index) => ({
    key: `row-${index}`,
    recipient: index ? devnet.createAddress() : shop,
    amount: 1n,
    memo: `row-${index}`,
  }));
  const [payroll] = await Promise.all(await payer.enqueue(payrollRows));
  assert(payroll);
  const memos = ["order 7 & é", MARKUP, "a\u202eb\n\u3164\\", Uint8Array.of(0xff, 0)];
  const receipts = [];
  for (const [index, memo] of memos.entries()) {
    const payment = { key: `order-${index}`, recipient: shop, amount: BigInt(index + 2), memo };
    receipts.push(await payer.pay(payment, WAIT));
  }
  await payer.deliverCertificates(WAIT);
  const order = receipts[0]?.certificate;
  assert(order);

  const browser = await launchChromium(context);
  // The local day differs from that in UTC.
  const timeZone = new Date().getUTCHours() < 11 ? "Etc/GMT+12" : "Etc/GMT-14";
  const page = await browser.newPage({ timezoneId: timeZone });
  const [origins, errors] = [new Set<string>(), [] as string[]];
  page.on("request", (request) => origins.add(new URL(request.url()).origin));
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => {
    if (!message.text().startsWith("Failed to load resource")) errors.push(message.text());
  });
  await page.goto(`${url}/support/`);
  const uploadFile = async (buffer: Buffer) => {
    await page
      .getByLabel("Certificate file")
      .setInputFiles({ name: "a.cert", mimeType: "", buffer });
    return readOutput(page, "certificate");
  };

  await context.test("needs the account's own unexpired query, or the token", async () => {
    const expiredQuery = qp.signQuery(network, shopKey, { expiresAt: 1 });
    for (const credential of ["", qp.signQuery(network, payerKey), expiredQuery, "0".repeat(64)]) {
      assert.match(await openAccount(page, shop, credential), /^Access denied/);
      assert.match(await readOutput(page, "search"), /^Access denied/);
    }
    await waitUntil(async () => (await openAccount(page, shop, TOKEN)).includes("is complete"));
    for (const credential of [`Authorization: ${shopQuery} `, shopQuery.split(" ")[1] ?? ""]) {
      const state = await openAccount(page, ` ${shop.toUpperCase()}`, credential);
      assert.match(state, /^Balance\s+0.000015\s+Payments received\s+5\s+Next sequence\s+0\s/);
    }
  });

  await context.test("shows memos as text", async () => {
    assert.deepEqual(await listPayments(page), [
      "Received 0.000005 Bytes ff00",
      "Received 0.000004 a\\u{202e}b\\u{a}\\u{3164}\\\\",
      `Received 0.000003 ${MARKUP}`,
      "Received 0.000002 order 7 & é",
      "Received 0.000001 row-0",
    ]);
  });

  await context.test("finds a payment by reference, local day and transfer id", async () => {
    const expected = ["Received 0.000002 order 7 & é"];
    assert.deepEqual(await searchPayments(page, "reference", { reference: "order 7" }), []);
    assert.deepEqual(
      await searchPayments(page, "reference", { reference: " order 7 & é " }),
      expected,
    );
    const time = Date.parse((await page.locator("td time").getAttribute("datetime")) ?? "");
    for (const offset of [-1, 1, 0]) {
      const day = new Date(time + offset * 86_400_000).toLocaleDateString("sv", { timeZone });
      const payments = await searchPayments(page, "reference", {
        "first-day": day,
        "last-day": day,
      });
      assert.deepEqual(payments, offset ? [] : expected);
    }
    // A recipient sees only its own output.
    const inputs = { "transfer-id": payroll.transferId };
    assert.deepEqual(await searchPayments(page, "transfer", inputs), ["Received 0.000001 row-0"]);
  });

  await context.test("verifies a listed payment, whose file verifies offline", async () => {
    const result = await clickAndRead(page, "Verify", "certificate");
    assert.match(result, /^Valid and final. This indexer has verified/);
    assert(result.includes(payroll.transferId) && !result.includes("row-1"), result);
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("button", { name: "Download certificate" }).click(),
    ]);
    const file = qp.decodeCertificateFile(readFileSync(await download.path()));
    assert.equal(qp.verifyCertificate(network, file), payroll.transferId);
  });

  await context.test("pages a sender's history, and finds a sequence", async () => {
    await openAccount(page, payer.address, qp.signQuery(network, payerKey));
    const newer = await listPayments(page);
    await page.getByRole("button", { name: "Older payments" }).click();
    const older = await listPayments(page);
    assert.deepEqual([newer.length, new Set([...newer, ...older]).size], [25, 31]);
    await page.getByRole("button", { name: "Newer payments" }).click();
    assert.deepEqual(await listPayments(page), newer);
    const sequence = String(order.transfer.sequence);
    assert.deepEqual(await searchPayments(page, "sequence", { sequence }), [
      "Sent 0.000002 order 7 & é",
    ]);
    await searchPayments(page, "sequence", { sequence: "99" });
    assert.match(await readOutput(page, "search"), /^Not found/);
  });

  await context.test("shows a cancelled sequence as never paid", async () => {
    proxy.droppedPath = "/transfers";
    const submissionCount = proxy.submissions.length;
    const payment = { key: "cancelled", recipient: shop, amount: 1n };
    const result = assert.rejects(payer.pay(payment), { code: "cancelled" });
    await waitUntil(() => proxy.submissions.length > submissionCount);
    await payer.cancelPayments([payment.key]);
    await result;
    const sequence = String(order.transfer.sequence + BigInt(memos.length));
    await waitUntil(async () => {
      assert.deepEqual(await searchPayments(page, "sequence", { sequence }), []);
      return (await readOutput(page, "search")).startsWith("Cancelled. Nothing is ever paid");
    });
  });

  await context.test("verifies an uploaded file without a credential", async () => {
    await page.reload();
    const file = Buffer.from(qp.encodeCertificateFile(order));
    assert.match(await uploadFile(file), /Valid and final[^]*0.000002\s+order 7 & é/);
    const altered = Buffer.from(file);
    altered.write("8", file.indexOf("7 &"));
    for (const invalid of [
      altered,
      file.subarray(0, -1),
      Buffer.of(),
      Buffer.alloc((2 << 20) + 1),
    ]) {
      assert.match(await uploadFile(invalid), /^File: a.cert\s+Not valid/);
    }
  });

  await context.test("stores nothing, uses one origin, and forbids markup", async () => {
    assert.deepEqual([[...origins], errors], [[url], []]);
    assert.deepEqual(await page.context().storageState(), { cookies: [], origins: [] });
    const injection = page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP);
    await assert.rejects(injection, /TrustedHTML/);
  });
});
