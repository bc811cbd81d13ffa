/** The wallet store for Node.js. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import {
  constants,
  type FileHandle,
  mkdir,
  open,
  readdir,
  readFile,
  realpath,
  rm,
  stat,
} from "node:fs/promises";

import { ClassicLevel } from "classic-level";

import { QuorumPayError, WalletError } from "./errors.js";
import { hasTable } from "./manifest.js";
import type { Batch, Store } from "./store.js";
import { verifyTable } from "./tables.js";

/**
 * LevelDB silently discards the commits after a corrupt record of its log. So their number is both
 * an entry and a file of this name. The file is written second and never synced: a lower bound.
 */
const COMMIT_COUNT = "commit-count";
/** The file has a fixed width, so that a write never changes its length. */
const COMMIT_COUNT_DIGITS = 16;
/** macOS and the BSDs take an `flock` while opening. Node.js does not export their `O_EXLOCK`. */
const LOCK_FLAGS = /darwin|bsd/.test(process.platform) ? 0x20 | constants.O_NONBLOCK : 0;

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
    private readonly countFile: FileHandle,
    private commitCount: number,
    readonly identity: string,
  ) {}

  /**
   * Opens or creates the directory. Throws a `WalletError` with `in_use` if it is open elsewhere.
   * On Linux, it throws a `QuorumPayError` if it cannot run the `flock` program.
   */
  static async open(directory: string): Promise<FileStore> {
    await mkdir(directory, { recursive: true, mode: 0o700 });
    const path = await realpath(directory);
    if (openDirectories.has(path)) throw buildInUse(path);
    openDirectories.add(path);
    let countFile, database;
    try {
      countFile = await open(
        `${path}/${COMMIT_COUNT}`,
        constants.O_RDWR | constants.O_CREAT | LOCK_FLAGS,
      );
      if (process.platform === "linux") await lockFile(countFile, path);
      const expectedCount = Number(await readFile(`${path}/${COMMIT_COUNT}`, "utf8")) || 0;
      await removeUnfinishedDatabase(path);
      await verifyTables(path);
      database = new ClassicLevel(path, { createIfMissing: expectedCount === 0 });
      await database.open();
      await syncDirectory(path);
      await syncDirectory(`${path}/..`);
      const commitCount = Number((await database.get(COMMIT_COUNT)) ?? 0);
      if (!(commitCount >= expectedCount)) {
        throw buildCorruptStore(`${path} has ${commitCount} of ${expectedCount} commits`);
      }
      return new FileStore(database, countFile, commitCount, await readIdentity(path));
    } catch (error) {
      await closeFiles(database, countFile).catch(() => undefined);
      openDirectories.delete(path);
      throw translateError(error, path);
    }
  }

  async readValue(key: string): Promise<string | undefined> {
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
    await this.countFile.write(count.padStart(COMMIT_COUNT_DIGITS, "0"), 0);
  }

  close(): Promise<void> {
    this.closing ??= closeFiles(this.database, this.countFile).finally(() => {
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
 * does, and Node.js has no file lock of its own. The lock of the `flock` program belongs to the
 * descriptor that it inherits, and so lasts until `file` is closed.
 */
async function lockFile(file: FileHandle, directory: string): Promise<void> {
  const buildFailure = (cause: string) =>
    new QuorumPayError(
      `cannot lock ${directory}: ${cause}. FileStore needs the flock program of util-linux or ` +
        "BusyBox on the PATH, the permission to start it, and a file system that supports locks",
    );
  let child;
  try {
    child = spawn("flock", ["-n", "0"], { stdio: [file.fd, "ignore", "ignore"] });
    await once(child, "exit");
  } catch (error) {
    throw buildFailure(String(error));
  }
  if (child.exitCode === 1) throw buildInUse(directory);
  if (child.exitCode !== 0) {
    throw buildFailure(`flock ended with ${String(child.exitCode ?? child.signalCode)}`);
  }
}

/**
 * LevelDB never changes its lock file, and no copy keeps the time of a file's last change. A tool
 * that skips unchanged files replaces the file of the commit count.
 */
async function readIdentity(directory: string): Promise<string> {
  const lock = await stat(`${directory}/LOCK`, { bigint: true });
  const count = await stat(`${directory}/${COMMIT_COUNT}`, { bigint: true });
  return [lock.ino, lock.ctimeNs, count.ino].join(" ");
}

/** `countFile` holds the lock, and LevelDB's compaction writes and deletes files until it has closed. */
async function closeFiles(database?: ClassicLevel, countFile?: FileHandle): Promise<void> {
  try {
    await database?.close();
  } finally {
    await countFile?.close();
  }
}

async function verifyTables(directory: string): Promise<void> {
  for (const name of (await readdir(directory)).filter((each) => each.endsWith(".ldb"))) {
    const table = await readFile(`${directory}/${name}`);
    try {
      verifyTable(table);
    } catch (error) {
      // LevelDB syncs a table before its manifest names it, and deletes any other table.
      if (await isTableInManifest(directory, name).catch(() => true)) {
        throw buildCorruptStore(`${directory}/${name}: ${String(error)}`);
      }
    }
  }
}

async function isTableInManifest(directory: string, name: string): Promise<boolean> {
  const manifestName = (await readFile(`${directory}/CURRENT`, "utf8")).trim();
  return hasTable(await readFile(`${directory}/${manifestName}`), parseInt(name, 10));
}

/** LevelDB never syncs its first manifest, and replaces it before the first commit. */
async function removeUnfinishedDatabase(directory: string): Promise<void> {
  const names = await readdir(directory);
  if (!names.includes("CURRENT")) return;
  if ((await readFile(`${directory}/CURRENT`, "utf8")) !== "MANIFEST-000001\n") return;
  for (const name of names.filter((each) => each === COMMIT_COUNT || /\.(ldb|log)$/.test(each))) {
    if ((await stat(`${directory}/${name}`)).size > 0) return;
  }
  await rm(`${directory}/CURRENT`);
}

/** Skips a directory that cannot be opened, such as an unreadable one. Windows syncs none. */
async function syncDirectory(directory: string): Promise<void> {
  if (process.platform === "win32") return;
  const handle = await open(directory).catch(() => undefined);
  try {
    await handle?.sync();
  } finally {
    await handle?.close();
  }
}

function buildCorruptStore(cause: string): WalletError {
  return new WalletError(
    "corrupt_store",
    `${cause}; open a backup or an empty store, and restore it`,
  );
}

function buildInUse(directory: string): WalletError {
  return new WalletError("in_use", `another wallet has opened ${directory}`);
}

function translateError(error: unknown, directory: string): unknown {
  const { code, message } = ((error as Error).cause ?? error) as NodeJS.ErrnoException;
  if (code === "LEVEL_CORRUPTION") return buildCorruptStore(`${directory}: ${message}`);
  return ["LEVEL_LOCKED", "EAGAIN"].includes(code ?? "") ? buildInUse(directory) : error;
}
