/** The wallet store for browsers. It needs a secure context, such as HTTPS. */

import { type IDBPDatabase, openDB } from "idb";

import { WalletError } from "./errors.js";
import type { Batch, Store } from "./store.js";

type Database = IDBPDatabase<{ entries: { key: string; value: string } }>;

/**
 * A `Store` in IndexedDB, under a Web Lock that the browser releases with the tab. Call
 * `navigator.storage.persist()` too, or the browser may evict it when its disk fills.
 */
export class IndexedDbStore implements Store {
  private constructor(
    private readonly database: Database,
    private readonly releaseLock: () => Promise<void>,
  ) {}

  /** Opens or creates the database. Throws a `WalletError` with `in_use` if it is open elsewhere. */
  static async open(name: string): Promise<IndexedDbStore> {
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
