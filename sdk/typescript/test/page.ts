/** The script of the page that `browser.test.ts` opens. */

import { IndexedDbStore } from "../src/browser.js";
import * as qp from "../src/index.js";

export async function openStore(allowEviction?: boolean): Promise<void> {
  await (await IndexedDbStore.open("test", { allowEviction })).close();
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
