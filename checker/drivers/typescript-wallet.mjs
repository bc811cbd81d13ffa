// Pays each JSON line of standard input with the TypeScript SDK, and prints the result as a line.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import * as qp from "quorumpay";
import { FileStore } from "quorumpay/node";

const [networkFile, directory, origin] = process.argv.slice(2);
const network = qp.Network.parse(readFileSync(networkFile, "utf8"));
const signingKey = new qp.SigningKey(readFileSync(`${directory}/seed`));
const store = await FileStore.open(`${directory}/wallet`);
const wallet = await qp.Wallet.open(new qp.Client(network), signingKey, store, { origin });

for await (const line of createInterface({ input: process.stdin })) {
  const { key, to, amount, memo } = JSON.parse(line);
  const payment = { key, recipient: to, amount: BigInt(amount), memo };
  try {
    const receipt = await wallet.pay(payment, { timeoutMs: 60_000 });
    const certificate = qp.extractPayments(receipt.certificate)[receipt.outputIndex];
    const file = Buffer.from(qp.encodeCertificateFile(certificate));
    console.log(JSON.stringify({ certificate: file.toString("hex") }));
  } catch (error) {
    if (!(error instanceof qp.WalletError)) throw error;
    console.log(JSON.stringify({ code: error.code, message: error.message }));
  }
}
await wallet.close();
