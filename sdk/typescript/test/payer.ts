/** A process that pays until a test kills it. */

import { readFileSync } from "node:fs";

import * as qp from "../src/index.js";
import { FileStore } from "../src/node.js";

const [networkPath = "", url = "", seed = "", directory = "", recipient = ""] =
  process.argv.slice(2);
const network = qp.Network.parse(readFileSync(networkPath, "utf8"));
const client = new qp.Client(network, { gatewayUrls: [url] });
const key = new qp.SigningKey(Buffer.from(seed, "hex"));
const wallet = await qp.Wallet.open(client, key, await FileStore.open(directory), {
  origin: "generated",
});
await wallet.pay({ key: "order", recipient, amount: 100n });
