/** The wallet store for browsers. It needs a secure context, such as HTTPS. */

import { deleteDB, type IDBPDatabase, openDB } from "idb";

import { QuorumPayError, WalletError } from "./errors.js";
import type { Batch, Store } from "./store.js";

type Database = IDBPDatabase<{ entries: { key: string; value: string } }>;

/**
 * A browser silently replaces a corrupt database with an empty one, or drops its last commits. So
 * their number is both an entry and a response in the Cache API, which is written second: a lower bound.
 */
const COMMIT_COUNT = "commit-count";
/** The Cache API takes only URLs as keys. It is never fetched. */
const COMMIT_COUNT_URL = `https://quorumpay.invalid/${COMMIT_COUNT}`;
/** An export of the database lacks this response. */
const IDENTITY_URL = "https://quorumpay.invalid/identity";

export interface IndexedDbOptions {
  /** Opens the store even if the browser may delete it, with its payments and idempotency keys. */
  readonly allowEviction?: boolean;
}

/** A `Store` in IndexedDB, under a Web Lock that the browser releases with the tab. */
export class IndexedDbStore implements Store {
  private constructor(
    private readonly database: Database,
    private readonly cache: Cache,
    private commitCount: number,
    private readonly releaseLock: () => Promise<void>,
    readonly identity: string,
  ) {}

  /**
   * Opens or creates the database. Throws a `WalletError` with `in_use` if it is open elsewhere, and
   * with `corrupt_store` if it has lost commits. Throws a `QuorumPayError` if the browser denies
   * persistent storage and `allowEviction` is not set.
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
    let database: Database | undefined;
    try {
      const cache = await caches.open(getResourceName(name));
      const expectedCount = Number(await (await cache.match(COMMIT_COUNT_URL))?.text()) || 0;
      const upgrade = (database: Database) => database.createObjectStore("entries");
      database = await openDB(name, 1, { upgrade });
      const commitCount = Number((await database.get("entries", COMMIT_COUNT)) ?? 0);
      if (!(commitCount >= expectedCount)) {
        throw new WalletError(
          "corrupt_store",
          `${name} has ${commitCount} of ${expectedCount} commits; call ` +
            "`IndexedDbStore.deleteStore`, and restore the wallet",
        );
      }
      const identity = (await (await cache.match(IDENTITY_URL))?.text()) ?? crypto.randomUUID();
      await cache.put(IDENTITY_URL, new Response(identity));
      return new IndexedDbStore(database, cache, commitCount, releaseLock, identity);
    } catch (error) {
      database?.close();
      await releaseLock();
      throw error;
    }
  }

  /** Deletes the store with its payments. Throws a `WalletError` with `in_use` if it is open. */
  static async deleteStore(name: string): Promise<void> {
    const releaseLock = await acquireLock(name);
    try {
      await deleteDB(name);
      await caches.delete(getResourceName(name));
    } finally {
      await releaseLock();
    }
  }

  readValue(key: string): Promise<string | undefined> {
    return this.database.get("entries", key);
  }

  async listKeys(): Promise<string[]> {
    return (await this.database.getAllKeys("entries")).filter((key) => key !== COMMIT_COUNT);
  }

  async commitBatch(batch: Batch): Promise<void> {
    const { store, done } = this.database.transaction("entries", "readwrite", {
      durability: "strict",
    });
    const count = String(++this.commitCount);
    const writes = [...batch, [COMMIT_COUNT, count] as const].map(([key, value]) =>
      value === undefined ? store.delete(key) : store.put(value, key),
    );
    await Promise.all([...writes, done]);
    await this.cache.put(COMMIT_COUNT_URL, new Response(count));
  }

  close(): Promise<void> {
    this.database.close();
    return this.releaseLock();
  }
}

function getResourceName(name: string): string {
  return `quorumpay/${name}`;
}

/** A worker has no `persist`, and relies on the request of its page. */
function requestPersistence(): Promise<boolean> {
  const storage: Partial<StorageManager> = navigator.storage;
  return storage.persist?.() ?? navigator.storage.persisted();
}

/** Returns the function that releases the lock. A lock is held until its callback's promise settles. */
function acquireLock(name: string): Promise<() => Promise<void>> {
  return new Promise((resolve, reject) => {
    const request = navigator.locks.request(
      getResourceName(name),
      { ifAvailable: true },
      (lock) => {
        if (!lock) throw new WalletError("in_use", `another wallet has opened ${name}`);
        return new Promise<void>((release) => {
          resolve(async () => {
            release();
            await request;
          });
        });
      },
    );
    request.catch(reject);
  });
}
