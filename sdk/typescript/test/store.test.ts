/** Corruption and migration of stores. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createHash } from "node:crypto";
import {
  cpSync,
  mkdtempSync,
  readdirSync,
  readFileSync,
  rmSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";

import * as qp from "../src/index.js";
import { FileStore } from "../src/node.js";
import { createFixture, devnet, network } from "./fixture.js";
import { MemoryStore, WAIT } from "./support.js";

const FLIPS_PER_FILE = 100;
const GENERATED = { origin: "generated" } as const;

/** Stores final and queued payments. Returns a function that checks a damaged copy. */
async function fillStore(context: TestContext, openStore: () => Promise<qp.Store> | qp.Store) {
  const { key, payment, proxy } = await createFixture(context);
  const listPayments = (length: number, amount: bigint) =>
    Array.from({ length }, (_, index) => ({ ...payment, key: `${amount}-${index}`, amount }));
  const [paid, queued] = [listPayments(40, 1n), listPayments(3, 9n)];
  proxy.droppedPath = "/";
  const offlineClient = new qp.Client(network, { gatewayUrls: [proxy.url] });
  const first = await qp.Wallet.open(devnet.client, key, await openStore(), GENERATED);
  const receipts = await Promise.all(await first.enqueue(paid));
  await first.deliverCertificates(WAIT);
  await first.close();
  const second = await qp.Wallet.open(offlineClient, key, await openStore());
  assert.equal((await second.enqueue(queued)).length, queued.length);
  await second.close();

  /** Returns "intact" only if the copy has exactly the original payments. */
  return async function getErrorCode(openCopy: typeof openStore): Promise<string> {
    let wallet;
    try {
      wallet = await qp.Wallet.open(offlineClient, key, await openCopy(), GENERATED);
      const { nextSequence, provenBalance, unfinishedCount } = await wallet.getProgress();
      assert.deepEqual([nextSequence, provenBalance, unfinishedCount], [1n, 960n, queued.length]);
      const repeated = (await wallet.enqueue([...paid, ...queued])).slice(0, paid.length);
      assert.equal((await wallet.getProgress()).unfinishedCount, queued.length);
      assert.deepEqual(await Promise.all(repeated), receipts);
      return "intact";
    } catch (error) {
      if (error instanceof qp.WalletError) return error.code;
      throw error;
    } finally {
      await wallet?.close();
    }
  };
}

/** Opens a copy of the store, with one of `FLIPS_PER_FILE` evenly spaced bits of a file flipped. */
function openDamagedCopy(directory: string, name: string, index: number): Promise<FileStore> {
  const [copy, contents] = [`${directory}-copy`, readFileSync(`${directory}/${name}`)];
  const offset = Math.floor((contents.length * index) / FLIPS_PER_FILE);
  contents.writeUInt8(contents.readUInt8(offset) ^ (1 << (index % 8)), offset);
  rmSync(copy, { recursive: true, force: true });
  cpSync(directory, copy, { recursive: true });
  writeFileSync(`${copy}/${name}`, contents);
  return FileStore.open(copy);
}

test("flipped bit is harmless or an error", async (context) => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const getErrorCode = await fillStore(context, () => FileStore.open(directory));
  const names = readdirSync(directory).filter((name) => /\.ldb|\.log|MANIFEST/.test(name));
  assert.equal(names.length, 3);
  for (const name of names) {
    const codes = new Set(["intact"]);
    for (let index = 0; index < FLIPS_PER_FILE; index++) {
      codes.add(await getErrorCode(() => openDamagedCopy(directory, name, index)));
    }
    assert.deepEqual([...codes], ["intact", "corrupt_store"], name);
  }
});

test("table that is corrupted after a crash is an error", async (context) => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const getErrorCode = await fillStore(context, () => FileStore.open(directory));
  // Opening moves the log into a new table, and a copy of the open store is what a crash leaves.
  const store = await FileStore.open(directory);
  context.after(() => store.close());
  const name = readdirSync(directory).findLast((each) => each.endsWith(".ldb")) ?? "";
  for (let index = 0; index < FLIPS_PER_FILE / 2; index++) {
    assert.equal(
      await getErrorCode(() => openDamagedCopy(directory, name, index)),
      "corrupt_store",
    );
  }
});

test("truncated table is an error", async (context) => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const getErrorCode = await fillStore(context, () => FileStore.open(directory));
  for (const name of readdirSync(directory).filter((each) => each.endsWith(".ldb"))) {
    writeFileSync(`${directory}/${name}`, readFileSync(`${directory}/${name}`).subarray(0, 100));
  }
  assert.equal(await getErrorCode(() => FileStore.open(directory)), "corrupt_store");
});

test("table that a power loss tore before LevelDB recorded it is ignored", async (context) => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const getErrorCode = await fillStore(context, () => FileStore.open(directory));
  const name = readdirSync(directory).find((each) => each.endsWith(".ldb")) ?? "";
  writeFileSync(`${directory}/000099.ldb`, readFileSync(`${directory}/${name}`).fill(0, 0, 512));
  assert.equal(await getErrorCode(() => FileStore.open(directory)), "intact");
});

test("corrupt table is an error if its record spans blocks of the manifest", async () => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  for (const key of ["a".repeat(50_000), "b", "c"]) {
    const store = await FileStore.open(directory);
    await store.commitBatch(new Map([[key, ""]]));
    await store.close();
  }
  const names = readdirSync(directory).filter((each) => each.endsWith(".ldb"));
  assert.equal(names.length, 2);
  for (const name of names) {
    await assert.rejects(openDamagedCopy(directory, name, 1), /fails its checksum/);
  }
  cpSync(`${directory}-copy/${names[1] ?? ""}`, `${directory}/000099.ldb`);
  await (await FileStore.open(directory)).close();
});

test("store whose creation a power loss interrupted opens", async () => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  writeFileSync(`${directory}/CURRENT`, "MANIFEST-000001\n");
  writeFileSync(`${directory}/MANIFEST-000001`, "");
  const store = await FileStore.open(directory);
  assert.deepEqual(await store.listKeys().finally(() => store.close()), []);
});

test("example syncs its seed before it prints the address", () => {
  const parent = mkdtempSync(`${devnet.directory}/example-`);
  const preload = `data:text/javascript,import fs from "node:fs"; import module from "node:module";
    fs.fsyncSync = (descriptor) => console.log(String(fs.fstatSync(descriptor).ino));
    module.syncBuiltinESMExports();`;
  const example = fileURLToPath(new URL("../../examples/pay-order.mjs", import.meta.url));
  const command = ["--import", preload, example, devnet.networkPath, `${parent}/wallet`];
  const lines = String(spawnSync(process.execPath, command).stdout).split("\n");
  const paths = [`${parent}/wallet/seed`, `${parent}/wallet`, parent];
  assert.deepEqual(
    lines.slice(0, 3),
    paths.map((path) => String(statSync(path).ino)),
  );
});

test("second writer sends no transfer", async (context) => {
  /** Its lease has expired, and it serves reads from an outdated cache. */
  const fenceStore = (shared: MemoryStore): qp.Store => {
    const cache = new MemoryStore(new Map(shared.entries));
    const commitFencedBatch: qp.Store["commitFencedBatch"] = async (batch, key, token) => {
      if (shared.entries.get(key) !== token) return false;
      await Promise.all([shared.commitBatch(batch), cache.commitBatch(batch)]);
      return true;
    };
    return Object.assign(cache, { commitFencedBatch });
  };
  for (const wrapStore of [(store: MemoryStore) => new MemoryStore(store.entries), fenceStore]) {
    const { key, payment, proxy } = await createFixture(context);
    const [store, client] = [
      new MemoryStore(),
      new qp.Client(network, { gatewayUrls: [proxy.url] }),
    ];
    const stale = await qp.Wallet.open(client, key, wrapStore(store), GENERATED);
    await stale.synchronize(WAIT);
    const current = await qp.Wallet.open(devnet.client, key, wrapStore(store));
    await current.pay(payment, WAIT);
    await current.close();
    await assert.rejects(stale.pay({ ...payment, key: "other" }, WAIT), { code: "in_use" });
    assert.deepEqual(proxy.submissions, []);
  }
});

test("store object has one wallet", async (context) => {
  const { key, payment, directory } = await createFixture(context);
  const store = await FileStore.open(directory);
  const opening = qp.Wallet.open(devnet.client, key, store, GENERATED);
  context.after(async () => (await opening).close());
  await assert.rejects(qp.Wallet.open(devnet.client, key, store), { code: "in_use" });
  assert.equal((await (await opening).pay(payment, WAIT)).outputIndex, 0);
});

/** Returns the arguments of a Node.js process that opens `store`, and then runs `script`. */
function buildStoreArguments(directory: string, script = ""): string[] {
  const preamble = `import { FileStore } from "${new URL("../src/node.js", import.meta.url).href}";
    const store = await FileStore.open(process.argv[1]);`;
  return ["--input-type=module", "--eval", preamble + script, directory];
}

test("store is refused unless `flock` has locked it", () => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const failingPath = mkdtempSync(`${devnet.directory}/bin-`);
  writeFileSync(`${failingPath}/flock`, "#!/bin/sh\nexit 69\n", { mode: 0o755 });
  const isStable = process.allowedNodeEnvironmentFlags.has("--permission");
  const permissionFlags = [
    isStable ? "--permission" : "--experimental-permission",
    ...["--allow-fs-read=*", "--allow-fs-write=*", "--allow-addons"],
  ];
  for (const [flags, PATH] of [
    [[], devnet.directory],
    [[], failingPath],
    [permissionFlags, process.env.PATH],
  ] as const) {
    const command = [...flags, ...buildStoreArguments(directory)];
    const { stderr } = spawnSync(process.execPath, command, { env: { PATH } });
    assert.match(String(stderr), /QuorumPayError: cannot lock .* needs the flock program/);
    assert.deepEqual(readdirSync(directory), ["commit-count"]);
  }
});

/** Opens the store as in another container. Returns the error output. */
function runSecondWriter(directory: string): string {
  const command = [process.execPath, ...buildStoreArguments(directory)];
  const options = { timeout: WAIT.timeoutMs };
  return String(spawnSync("unshare", ["--map-root-user", "--net", ...command], options).stderr);
}

test("copied store stays locked for another network namespace", async (context) => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const store = await FileStore.open(directory);
  context.after(() => store.close());
  assert.match(runSecondWriter(directory), /in_use/);
  await store.commitBatch(new Map([["first", "1"]]));
  cpSync(directory, `${directory}-copy`, { recursive: true });
  assert.match(runSecondWriter(directory), /in_use/);
});

test("copied store stays locked until LevelDB has closed, and so ended its compaction", async () => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const store = await FileStore.open(directory);
  cpSync(directory, `${directory}-copy`, { recursive: true });
  const { database } = store as unknown as { database: { close(): Promise<void> } };
  const closeDatabase = database.close.bind(database);
  let errorOutput = "";
  database.close = async () => {
    await Promise.resolve();
    errorOutput = runSecondWriter(directory);
    await closeDatabase();
  };
  await store.close();
  assert.match(errorOutput, /in_use/);
  assert.equal(runSecondWriter(directory), "");
});

test("known issue: table that is corrupted while its store is open aborts the process", async () => {
  const directory = mkdtempSync(`${devnet.directory}/store-`);
  const store = await FileStore.open(directory);
  await store.commitBatch(new Map([["a", "b"]]));
  await store.close();
  // The second byte of a table is the length of its first key, which cannot be below 8.
  const script = `const fs = await import("node:fs");
    process.chdir(process.argv[1]);
    const name = fs.readdirSync(".").find((each) => each.endsWith(".ldb"));
    fs.writeSync(fs.openSync(name, "r+"), "\\x01", 1);
    await store.readValue("a").catch(() => undefined);`;
  const { signal } = spawnSync(process.execPath, buildStoreArguments(directory, script));
  assert.throws(() => assert.equal(signal, null), { actual: "SIGABRT" });
});

test("each lost or changed entry is an error", async (context) => {
  const store = new MemoryStore();
  const getErrorCode = await fillStore(context, () => store);
  assert.equal(await getErrorCode(() => new MemoryStore(new Map(store.entries))), "intact");
  for (const [name, original] of store.entries) {
    if (original === undefined) continue;
    for (const value of [undefined, `${original} `]) {
      const copy = new MemoryStore(new Map(store.entries).set(name, value));
      assert.equal(await getErrorCode(() => copy), "corrupt_store", name);
    }
  }
});

test("format 1 is migrated", async (context) => {
  const { proxy, directory } = await createFixture(context);
  cpSync(new URL("../../../fixtures/store-v1", import.meta.url), directory, { recursive: true });
  const oldNetwork = qp.Network.parse(readFileSync(`${directory}/network.toml`, "utf8"));
  const buildKey = (byte: number) => new qp.SigningKey(new Uint8Array(32).fill(byte));
  const [key, recipient] = [buildKey(2), oldNetwork.formatAddress(buildKey(3).publicKey)];
  const payments = ["final", "signed", "queued"].map((name, index) => {
    return { key: name, recipient, amount: BigInt(index + 1) };
  });
  proxy.droppedPath = "/";
  const client = new qp.Client(oldNetwork, { gatewayUrls: [proxy.url] });
  const openStore = () => FileStore.open(`${directory}/wallet`);
  const [original, copy] = [await openStore(), new MemoryStore()];
  for (const name of await original.listKeys()) {
    copy.entries.set(name, await original.readValue(name));
  }
  await original.close();
  await assert.rejects(qp.Wallet.open(client, key, copy), /needs `listKeys`/);
  for (let count = 0; count < 2; count++) {
    const wallet = await qp.Wallet.open(client, key, await openStore());
    context.after(() => wallet.close());
    assert.equal((await wallet.getProgress()).unfinishedCount, 2);
    if (count === 0) {
      await assert.rejects(wallet.enqueue(payments), { code: "blocked" });
      await wallet.confirmRepeats(["queued"]);
    }
    const receipt = await Promise.race(await wallet.enqueue(payments));
    assert.equal(qp.verifyCertificate(oldNetwork, receipt.certificate), receipt.transferId);
    assert.equal((await wallet.getProgress()).unfinishedCount, 2);
    const flags = (await wallet.listUnfinished()).map(({ isSigned }) => isSigned);
    assert.deepEqual(flags, [true, false]);
    await wallet.close();
  }
  const store = await openStore();
  // The pending transfer. The wallet resends it only after replies that this network cannot give.
  const pendingHash = createHash("sha256").update("\x02").digest("hex");
  const pending = await store.readValue(`value/${pendingHash.slice(0, 32)}`);
  assert(pending);
  assert(copy.entries.get("pending")?.includes(Buffer.from(pending, "base64").toString("hex")));
  // The entry that maps the idempotency key to its payment.
  const hash = createHash("sha256").update("\x04\x05\0\0\0final").digest("hex");
  await store.commitBatch(new Map([[`value/${hash.slice(0, 32)}`, undefined]]));
  const wallet = await qp.Wallet.open(client, key, store);
  context.after(() => wallet.close());
  await assert.rejects(wallet.enqueue(payments), { code: "corrupt_store" });
});

test("a copy of a store has another identity, and fences its slot", async (context) => {
  const { key, payment } = await createFixture(context);
  const directory = mkdtempSync(`${devnet.directory}/identity-`);
  async function payFromStore(name: string, paymentKey: string) {
    const store = await FileStore.open(`${directory}/${name}`);
    const wallet = await qp.Wallet.open(devnet.client, key, store, GENERATED);
    await wallet.pay({ ...payment, key: paymentKey }, WAIT);
    const { nextSequence } = await wallet.getProgress();
    await wallet.close();
    return nextSequence;
  }
  await payFromStore("original", "first");
  assert.equal(await payFromStore("original", "second"), 2n);
  cpSync(`${directory}/original`, `${directory}/copy`, { recursive: true });
  assert.equal(await payFromStore("copy", "third"), 4n);
});
