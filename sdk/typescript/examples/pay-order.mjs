// Usage: node pay-order.mjs NETWORK_FILE DIRECTORY [ORDER RECIPIENT AMOUNT]
//
// Prints the address of the wallet in DIRECTORY. With an order, pays it and verifies the payment.

import assert from "node:assert";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";

import * as qp from "quorumpay";
import { FileStore } from "quorumpay/node";

const [networkFile, directory, orderId, recipient, amountText] = process.argv.slice(2);
assert(networkFile && directory);
const network = qp.Network.parse(readFileSync(networkFile, "utf8"));

// A real backend keeps the seed in its secret manager.
mkdirSync(directory, { recursive: true, mode: 0o700 });
const isNew = !existsSync(`${directory}/seed`);
if (isNew) {
  writeFileSync(`${directory}/seed`, qp.SigningKey.generate().exportSeed(), {
    flag: "wx",
    mode: 0o600,
  });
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
