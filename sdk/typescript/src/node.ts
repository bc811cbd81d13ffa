/** The wallet store for Node.js. */

import { mkdir, realpath } from "node:fs/promises";

import { ClassicLevel } from "classic-level";

import { WalletError } from "./errors.js";
import type { Store } from "./state.js";

/**
 * The directories that this thread has open. LevelDB refuses a second opening within a process too,
 * but closes the lock file as it does so, which releases the first opening's POSIX lock.
 */
const openDirectories = new Set<string>();

/** A `Store` in a LevelDB directory, whose lock the operating system releases with the process. */
export class FileStore implements Store {
  private constructor(private readonly database: ClassicLevel) {}

  /** Opens or creates the directory. Throws a `WalletError` with `in_use` if it is open elsewhere. */
  static async open(directory: string): Promise<FileStore> {
    await mkdir(directory, { recursive: true, mode: 0o700 });
    const path = await realpath(directory);
    const inUse = new WalletError("in_use", `another wallet has opened ${path}`);
    if (openDirectories.has(path)) throw inUse;
    openDirectories.add(path);
    const database = new ClassicLevel(path);
    try {
      await database.open();
    } catch (error) {
      openDirectories.delete(path);
      throw (error as { cause?: { code?: string } }).cause?.code === "LEVEL_LOCKED" ? inUse : error;
    }
    database.once("closed", () => openDirectories.delete(path));
    return new FileStore(database);
  }

  readValue(key: string): Promise<string | undefined> {
    return this.database.get(key);
  }

  commitBatch(batch: ReadonlyMap<string, string | undefined>): Promise<void> {
    const operations = [...batch].map(([key, value]) =>
      value === undefined ? { type: "del" as const, key } : { type: "put" as const, key, value },
    );
    return this.database.batch(operations, { sync: true });
  }

  close(): Promise<void> {
    return this.database.close();
  }
}
