/** The devnet of one test file, and each test's funded wallet. */

import assert from "node:assert/strict";
import { mkdtempSync } from "node:fs";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";

import { hex } from "@scure/base";

import * as qp from "../src/index.js";
import { FileStore } from "../src/node.js";
import { Proxy, startDevnet } from "./support.js";

export const BALANCE = 1000n;
export const devnet = await startDevnet();
export const { network } = devnet;
export const [firstUrl = "", secondUrl = ""] = network.gatewayUrls;

interface WalletOptions {
  name?: string;
  urls?: string[];
  isImported?: boolean;
  signer?: qp.Signer;
  device?: number;
  client?: qp.Client;
}

export function createClient(gatewayUrls: string[], timeoutMs?: number): qp.Client {
  return new qp.Client(network, { gatewayUrls, timeoutMs });
}

/** Returns a funded key, a payment to a new address, and a proxy through which wallets connect. */
export async function createFixture(context: TestContext) {
  const key = await devnet.createFundedKey(BALANCE);
  const payment = { key: "order", recipient: devnet.createAddress(), amount: 100n };
  const proxies = [await Proxy.start(context, firstUrl), await Proxy.start(context, firstUrl)];
  // The account prefers `proxy`, and the second URL stays honest.
  const rankedUrls = createClient(proxies.map(({ url }) => url)).rankGateways(key.publicKey);
  const proxy = proxies.find(({ url }) => url === rankedUrls[0]);
  assert(proxy);
  const directory = mkdtempSync(`${devnet.directory}/test-`);
  async function openWallet({
    name = "wallet",
    urls = rankedUrls.slice(0, 1),
    isImported = false,
    signer = key,
    device,
    client = createClient(urls),
  }: WalletOptions = {}) {
    const store = await FileStore.open(`${directory}/${name}`);
    const wallet = await qp.Wallet.open(client, signer, store, {
      device,
      origin: isImported ? "imported" : "generated",
    });
    context.after(() => wallet.close());
    return wallet;
  }
  const seed = hex.encode(key.exportSeed());
  const payerArguments = [
    fileURLToPath(new URL("payer.js", import.meta.url)),
    ...[devnet.networkPath, proxy.url, seed, `${directory}/wallet`, payment.recipient],
  ];
  return { key, payment, proxy, urls: rankedUrls, directory, openWallet, payerArguments };
}

export function signPayment(
  key: qp.SigningKey,
  credit: qp.Credit,
  nonce?: Uint8Array,
): qp.SignedTransfer {
  const output = {
    recipient: network.parseAddress(credit.recipient),
    amount: credit.amount,
    memo: new Uint8Array(),
  };
  const transfer = {
    sender: key.publicKey,
    sequence: 0n,
    outputs: [output],
    ...(nonce && { nonce }),
  };
  return qp.signTransfer(network, transfer, key);
}
