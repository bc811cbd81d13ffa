/** The script of the page that `browser.test.ts` opens. */

import { deleteDB } from "idb";

import { IndexedDbStore } from "../src/browser.js";
import * as qp from "../src/index.js";

export async function openStore(allowEviction?: boolean): Promise<void> {
  await (await IndexedDbStore.open("test", { allowEviction })).close();
}

/** Returns the result of opening a store after the browser has emptied it, and after its deletion. */
export async function reopenLostStore(): Promise<string[]> {
  const store = await IndexedDbStore.open("lost");
  await store.commitBatch(new Map([["key", "value"]]));
  await store.close();
  await deleteDB("lost");
  const reopen = () =>
    IndexedDbStore.open("lost").then(
      async (each) => `${(await each.listKeys()).length} keys`,
      (error: unknown) => (error as qp.WalletError).code,
    );
  const results = [await reopen(), await reopen()];
  await IndexedDbStore.deleteStore("lost");
  return [...results, await reopen()];
}

/** Opens the wallet, pays one order, and leaves the wallet open. Returns the transfer id. */
export async function payOrder(
  networkFile: string,
  seed: number[],
  recipient: string,
): Promise<string> {
  const network = qp.Network.parse(networkFile);
  const [key, store] = [
    new qp.SigningKey(Uint8Array.from(seed)),
    await IndexedDbStore.open("test"),
  ];
  const wallet = await qp.Wallet.open(new qp.Client(network), key, store, { origin: "generated" });
  const payment = { key: "order", recipient, amount: 100n, memo: "from a browser" };
  const receipt = await wallet.pay(payment, { timeoutMs: 60_000 });
  return qp.verifyPayment(network, receipt.certificate, payment).transferId;
}

/** Leaves `feedCount` feeds open after their first events, and returns the length of the history. */
export async function readBesideFeeds(
  networkFile: string,
  seed: number[],
  feedCount: number,
): Promise<number> {
  const client = new qp.Client(qp.Network.parse(networkFile));
  const key = new qp.SigningKey(Uint8Array.from(seed));
  for (let index = 0; index < feedCount; index++) await qp.followFeed(client, key).next();
  const entries = [];
  for await (const entry of qp.readHistory(client, key)) entries.push(entry);
  return entries.length;
}
