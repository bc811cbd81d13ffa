// Usage: node pay-order.mjs NETWORK_FILE DIRECTORY [ORDER RECIPIENT AMOUNT]
//
// Prints the address of the wallet in DIRECTORY. With an order, pays it and verifies the payment.

import assert from "node:assert";
import {
  closeSync,
  existsSync,
  fsyncSync,
  linkSync,
  mkdirSync,
  openSync,
  readFileSync,
  rmSync,
  writeFileSync,
} from "node:fs";

import * as qp from "quorumpay";
import { FileStore } from "quorumpay/node";

const [networkFile, directory, orderId, recipient, amountText] = process.argv.slice(2);
assert(networkFile && directory);
const network = qp.Network.parse(readFileSync(networkFile, "utf8"));

/** @type {(path: string, flags: string) => void} */
const syncPath = (path, flags) => {
  const descriptor = openSync(path, flags);
  fsyncSync(descriptor);
  closeSync(descriptor);
};

// A real backend keeps the seed in its secret manager. It must be durable before it gets funds.
mkdirSync(directory, { recursive: true, mode: 0o700 });
const isNew = !existsSync(`${directory}/seed`);
if (isNew) {
  const temporaryPath = `${directory}/seed.${crypto.randomUUID()}`;
  writeFileSync(temporaryPath, qp.SigningKey.generate().exportSeed(), { mode: 0o600 });
  syncPath(temporaryPath, "r+");
  linkSync(temporaryPath, `${directory}/seed`);
  rmSync(temporaryPath);
}
if (process.platform !== "win32") {
  for (const path of [directory, `${directory}/..`]) syncPath(path, "r");
}
const key = new qp.SigningKey(readFileSync(`${directory}/seed`));

const store = await FileStore.open(`${directory}/wallet`);
const origin = isNew ? "generated" : "imported";
const wallet = await qp.Wallet.open(new qp.Client(network), key, store, { origin });

if (orderId && recipient && amountText) {
  const credit = { recipient, amount: qp.parseAmount(amountText), memo: orderId };
  // After a crash or a timeout, the same call returns the same receipt and pays nothing more.
  const receipt = await wallet.pay({ key: orderId, ...credit }, { timeoutMs: 60_000 });
  await wallet.deliverCertificates({ timeoutMs: 60_000 });

  // The recipient needs only this payment's certificate and the network file.
  const certificate = qp.extractPayments(receipt.certificate)[receipt.outputIndex];
  assert(certificate);
  writeFileSync(`${directory}/payment.cert`, qp.encodeCertificateFile(certificate));
  const paid = qp.verifyPayment(network, certificate, credit);
  console.log(`${orderId} is final in transfer ${paid.transferId}`);
} else {
  console.log(wallet.address);
}
await wallet.close();
