/** The wallet store for Node.js. */

import { createHash } from "node:crypto";
import { once } from "node:events";
import {
  constants,
  type FileHandle,
  mkdir,
  open,
  readdir,
  readFile,
  realpath,
  stat,
  writeFile,
} from "node:fs/promises";
import { createServer, type Server } from "node:net";

import { ClassicLevel } from "classic-level";

import { WalletError } from "./errors.js";
import { type Batch, buildCorruptStore, type Store } from "./store.js";

/**
 * LevelDB silently discards the commits after a corrupt record of its log. So their number is both
 * an entry and a file of this name. The file is written second and never synced: a lower bound.
 */
const COMMIT_COUNT = "commit-count";
/**
 * LevelDB reads its immutable table files without verifying them, and a corrupt one can abort the
 * process. This file has a line with the name and the hash of each table at the last `close`.
 */
const TABLE_HASHES = "table-hashes";

/**
 * The directories that this thread has open. LevelDB refuses a second opening within a process too,
 * but closes the lock file as it does so, which releases the first opening's POSIX lock.
 */
const openDirectories = new Set<string>();

/** A `Store` in a LevelDB directory, whose lock the operating system releases with the process. */
export class FileStore implements Store {
  private closing: Promise<void> | undefined;

  private constructor(
    private readonly database: ClassicLevel,
    private readonly lock: Server | undefined,
    private readonly countFile: FileHandle,
    private commitCount: number,
  ) {}

  /** Opens or creates the directory. Throws a `WalletError` with `in_use` if it is open elsewhere. */
  static async open(directory: string): Promise<FileStore> {
    await mkdir(directory, { recursive: true, mode: 0o700 });
    const path = await realpath(directory);
    if (openDirectories.has(path)) throw buildInUse(path);
    openDirectories.add(path);
    let lock, countFile, database;
    try {
      lock = await acquireLock(path);
      countFile = await open(`${path}/${COMMIT_COUNT}`, constants.O_RDWR | constants.O_CREAT);
      const expectedCount = Number(await countFile.readFile("utf8")) || 0;
      await verifyTables(path);
      database = new ClassicLevel(path, { createIfMissing: expectedCount === 0 });
      await database.open();
      const commitCount = Number((await database.get(COMMIT_COUNT)) ?? 0);
      if (!(commitCount >= expectedCount)) {
        throw buildCorruptStore(`${path} has ${commitCount} of ${expectedCount} commits`);
      }
      return new FileStore(database, lock, countFile, commitCount);
    } catch (error) {
      await Promise.allSettled([database?.close(), countFile?.close()]);
      lock?.close();
      openDirectories.delete(path);
      throw translateError(error, path);
    }
  }

  readValue(key: string): Promise<string | undefined> {
    return this.awaitDatabase(this.database.get(key));
  }

  async listKeys(): Promise<string[]> {
    const keys = await this.awaitDatabase(this.database.keys().all());
    return keys.filter((key) => key !== COMMIT_COUNT);
  }

  async commitBatch(batch: Batch): Promise<void> {
    const count = String(++this.commitCount);
    const operations = [...batch, [COMMIT_COUNT, count] as const].map(([key, value]) =>
      value === undefined ? { type: "del" as const, key } : { type: "put" as const, key, value },
    );
    await this.awaitDatabase(this.database.batch(operations, { sync: true }));
    await this.countFile.write(count, 0);
  }

  close(): Promise<void> {
    this.closing ??= Promise.all([this.database.close(), this.countFile.close()])
      .then(() => writeTableHashes(this.database.location))
      .finally(() => {
        this.lock?.close();
        openDirectories.delete(this.database.location);
      });
    return this.closing;
  }

  private awaitDatabase<T>(operation: Promise<T>): Promise<T> {
    return operation.catch((error: unknown) => {
      throw translateError(error, this.database.location);
    });
  }
}

/**
 * LevelDB's POSIX lock ends when the process closes any descriptor of its lock file, as a backup
 * does, and Node.js has no other file lock. So on Linux, an abstract socket name is a second lock.
 */
async function acquireLock(directory: string): Promise<Server | undefined> {
  if (process.platform !== "linux") return undefined;
  const { dev, ino } = await stat(directory, { bigint: true });
  const server = createServer((socket) => socket.destroy()).unref();
  await once(server.listen({ path: `\0quorumpay/${dev}/${ino}`, exclusive: true }), "listening");
  return server;
}

async function writeTableHashes(directory: string): Promise<void> {
  let text = "";
  for (const name of await readdir(directory)) {
    if (name.endsWith(".ldb")) text += `${name} ${await hashFile(`${directory}/${name}`)}\n`;
  }
  await writeFile(`${directory}/${TABLE_HASHES}`, text);
}

async function verifyTables(directory: string): Promise<void> {
  const names = new Set(await readdir(directory));
  if (!names.has(TABLE_HASHES)) return;
  const text = await readFile(`${directory}/${TABLE_HASHES}`, "utf8");
  // After a crash, the last line may be incomplete, and a compaction may have removed a table.
  for (const [, name = "", expected] of text.matchAll(/(\S+) (\S+)\n/g)) {
    if (names.has(name) && (await hashFile(`${directory}/${name}`)) !== expected) {
      throw buildCorruptStore(`${directory}/${name} does not match its hash`);
    }
  }
}

async function hashFile(path: string): Promise<string> {
  const contents = await readFile(path);
  return createHash("sha256").update(contents).digest("hex");
}

function buildInUse(directory: string): WalletError {
  return new WalletError("in_use", `another wallet has opened ${directory}`);
}

function translateError(error: unknown, directory: string): unknown {
  const { code, message } = ((error as Error).cause ?? error) as NodeJS.ErrnoException;
  if (code === "LEVEL_CORRUPTION") return buildCorruptStore(`${directory}: ${message}`);
  return code === "LEVEL_LOCKED" || code === "EADDRINUSE" ? buildInUse(directory) : error;
}
