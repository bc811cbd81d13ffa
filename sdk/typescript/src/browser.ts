/** The wallet store for browsers. It needs a secure context, such as HTTPS. */

import { type IDBPDatabase, openDB } from "idb";

import { QuorumPayError, WalletError } from "./errors.js";
import type { Batch, Store } from "./store.js";

type Database = IDBPDatabase<{ entries: { key: string; value: string } }>;

export interface IndexedDbOptions {
  /** Opens the store even if the browser may delete it, with its payments and idempotency keys. */
  readonly allowEviction?: boolean;
}

/** A `Store` in IndexedDB, under a Web Lock that the browser releases with the tab. */
export class IndexedDbStore implements Store {
  private constructor(
    private readonly database: Database,
    private readonly releaseLock: () => Promise<void>,
  ) {}

  /**
   * Opens or creates the database. Throws a `WalletError` with `in_use` if it is open elsewhere, and
   * a `QuorumPayError` if the browser denies persistent storage and `allowEviction` is not set.
   */
  static async open(
    name: string,
    { allowEviction = false }: IndexedDbOptions = {},
  ): Promise<IndexedDbStore> {
    if (!(await requestPersistence()) && !allowEviction) {
      throw new QuorumPayError(
        `the browser has denied persistent storage, and may delete the store ${name}. Obtain ` +
          "that permission, or pass `allowEviction: true` and restore the wallet after a loss",
      );
    }
    const releaseLock = await acquireLock(name);
    try {
      const upgrade = (database: Database) => database.createObjectStore("entries");
      return new IndexedDbStore(await openDB(name, 1, { upgrade }), releaseLock);
    } catch (error) {
      await releaseLock();
      throw error;
    }
  }

  readValue(key: string): Promise<string | undefined> {
    return this.database.get("entries", key);
  }

  listKeys(): Promise<string[]> {
    return this.database.getAllKeys("entries");
  }

  async commitBatch(batch: Batch): Promise<void> {
    const { store, done } = this.database.transaction("entries", "readwrite", {
      durability: "strict",
    });
    const writes = [...batch].map(([key, value]) =>
      value === undefined ? store.delete(key) : store.put(value, key),
    );
    await Promise.all([...writes, done]);
  }

  close(): Promise<void> {
    this.database.close();
    return this.releaseLock();
  }
}

/** A worker has no `persist`, and relies on the request of its page. */
function requestPersistence(): Promise<boolean> {
  const storage: Partial<StorageManager> = navigator.storage;
  return storage.persist?.() ?? navigator.storage.persisted();
}

/** Returns the function that releases the lock. A lock is held until its callback's promise settles. */
function acquireLock(name: string): Promise<() => Promise<void>> {
  return new Promise((resolve, reject) => {
    const request = navigator.locks.request(`quorumpay/${name}`, { ifAvailable: true }, (lock) => {
      if (!lock) throw new WalletError("in_use", `another wallet has opened ${name}`);
      return new Promise<void>((release) => {
        resolve(async () => {
          release();
          await request;
        });
      });
    });
    request.catch(reject);
  });
}
