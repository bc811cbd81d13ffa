/** Durable storage for one wallet. */

import { WalletError } from "./errors.js";

export type Batch = ReadonlyMap<string, string | undefined>;

/** A key-value store that only one wallet can have open at a time, across processes and tabs. */
export interface Store {
  /** Returns the last committed value of `key`. */
  readValue(key: string): Promise<string | undefined>;
  /**
   * Writes all of `batch` or none, and resolves once that survives a power loss. A value of
   * `undefined` removes its key.
   */
  commitBatch(batch: Batch): Promise<void>;
  /** Returns every key. Only migrating the entries of a release before 0.3.0 needs it. */
  listKeys?(): Promise<string[]>;
  /** Releases the store, so that another wallet can open it. */
  close(): Promise<void>;
}

export function buildCorruptStore(cause: string): WalletError {
  const detail = `${cause}; open a backup or an empty store, and restore it`;
  return new WalletError("corrupt_store", detail);
}
