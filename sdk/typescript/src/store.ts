/** Durable storage for one wallet. */

export type Batch = ReadonlyMap<string, string | undefined>;

/** A key-value store that only one wallet can have open at a time, across processes and tabs. */
export interface Store {
  /**
   * The same at each opening, and different for each copy or backup of the store. Without it, the
   * first payment after each opening takes seven more requests.
   */
  readonly identity?: string;
  /** Returns the last committed value of `key`. */
  readValue(key: string): Promise<string | undefined>;
  /**
   * Writes all of `batch` or none, and resolves once that survives a power loss. A value of
   * `undefined` removes its key.
   */
  commitBatch(batch: Batch): Promise<void>;
  /**
   * Replaces `commitBatch` in a store whose lock can expire. In one transaction, it writes `batch`
   * only if `key` has the value `token`, and returns whether it did.
   */
  commitFencedBatch?(batch: Batch, key: string, token: string | undefined): Promise<boolean>;
  /** Returns every key. Only migrating the entries of a release before 0.3.0 needs it. */
  listKeys?(): Promise<string[]>;
  /** Releases the store, so that another wallet can open it. */
  close(): Promise<void>;
}
