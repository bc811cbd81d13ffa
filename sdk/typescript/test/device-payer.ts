/** A device that pays each key on its standard input, and prints the sequence of the receipt. */

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import * as qp from "../src/index.js";
import { FileStore } from "../src/node.js";

const [networkPath = "", url = "", seed = "", directory = "", device = "", recipient = ""] =
  process.argv.slice(2);
const network = qp.Network.parse(readFileSync(networkPath, "utf8"));
const client = new qp.Client(network, { gatewayUrls: [url] });
const key = new qp.SigningKey(Buffer.from(seed, "hex"));
// `device` is a number, or the key's origin for a store with default options.
const options =
  device === "generated" || device === "imported"
    ? ({ origin: device } as const)
    : ({ origin: "generated", device: Number(device) } as const);
const wallet = await qp.Wallet.open(client, key, await FileStore.open(directory), options);
if ((await wallet.getProgress()).needsRestore) await wallet.restore();
await wallet.synchronize();
console.log("ready");
for await (const name of createInterface(process.stdin)) {
  const receipt = await wallet.pay({ key: name, recipient, amount: 1n, memo: name });
  console.log(String(receipt.certificate.transfer.sequence));
}
await wallet.close();
