/**
 * Detects a changed, outdated or lost entry in any `Store`.
 *
 * A checksum beside each value would miss a lost idempotency key, which would be paid again. So the
 * checksums form a Merkle trie over the hashes of the keys, and each read, of an absent key too, is
 * verified from its root. The trie is in the same store, and changes in the same commits:
 *
 *     checksums            the checksum of the root node
 *     checksums/<prefix>   the node for the key hashes with that hexadecimal prefix, as a JSON object
 *
 * A leaf maps key hashes to checksums of values. An inner node maps digits to checksums of children.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";

import { WalletError } from "./errors.js";
import { type Batch, buildCorruptStore, type Store } from "./store.js";

const ROOT_KEY = "checksums";
/** A full leaf has 2.2 KB, which fits in one database page. */
const MAX_LEAF_ENTRIES = 32;
/** Twice the 4,369 nodes of the top four levels, which are all inner nodes of two million entries. */
const MAX_CACHED_NODES = 8192;

type TrieNode = Record<string, string | undefined>;

/** Reads and commits through a `Store`, or throws a `WalletError` with `corrupt_store`. */
export class VerifiedStore {
  /** By checksum. */
  private readonly cachedNodes = new Map<string | undefined, Readonly<TrieNode>>();

  private constructor(
    private readonly store: Store,
    private root: string | undefined,
    /** The checksums of a store of format 1, which the next commit adds to the trie. */
    private migrated: TrieNode,
  ) {}

  static async open(store: Store): Promise<VerifiedStore> {
    const root = await store.readValue(ROOT_KEY);
    const migrated = root === undefined ? await computeFormat1Checksums(store) : {};
    return new VerifiedStore(store, root, migrated);
  }

  async readValue(key: string): Promise<string | undefined> {
    const keyHash = computeChecksum(key);
    let node = await this.readNode("", this.root);
    for (let depth = 0; keyHash.charAt(depth) in node; depth++) {
      node = await this.readNode(keyHash.slice(0, depth + 1), node[keyHash.charAt(depth)]);
    }
    return this.readVerified(key, node[keyHash] ?? this.migrated[keyHash]);
  }

  async commitBatch(batch: Batch): Promise<void> {
    const [writes, changes] = [new Map(batch), { ...this.migrated }];
    for (const [key, value] of batch) {
      changes[computeChecksum(key)] = value === undefined ? undefined : computeChecksum(value);
    }
    const root = await this.updateNode("", this.root, changes, writes);
    await this.store.commitBatch(writes.set(ROOT_KEY, root));
    [this.root, this.migrated] = [root, {}];
  }

  /** Adds the changed nodes under `prefix` to `writes`, and returns its new checksum. */
  private async updateNode(
    prefix: string,
    checksum: string | undefined,
    changes: TrieNode,
    writes: Map<string, string | undefined>,
  ): Promise<string> {
    let node = { ...(await this.readNode(prefix, checksum)), ...changes };
    const entries = Object.entries(node);
    const children = entries.filter(([name]) => name.length === 1);
    if (children.length > 0 || entries.length > MAX_LEAF_ENTRIES) {
      node = Object.fromEntries(children);
      const groups: Record<string, TrieNode> = {};
      for (const [name, value] of entries) {
        if (name.length > 1) (groups[name.charAt(prefix.length)] ??= {})[name] = value;
      }
      for (const [digit, group] of Object.entries(groups)) {
        node[digit] = await this.updateNode(prefix + digit, node[digit], group, writes);
      }
    }
    // JSON omits the removed entries, whose checksums are undefined.
    const text = JSON.stringify(node);
    writes.set(`${ROOT_KEY}/${prefix}`, text);
    return computeChecksum(text);
  }

  private async readNode(prefix: string, checksum: string | undefined): Promise<TrieNode> {
    let node = this.cachedNodes.get(checksum);
    if (!node) {
      const text = await this.readVerified(`${ROOT_KEY}/${prefix}`, checksum);
      node = JSON.parse(text ?? "{}") as TrieNode;
      if (this.cachedNodes.size === MAX_CACHED_NODES) this.cachedNodes.clear();
      this.cachedNodes.set(checksum, node);
    }
    return node;
  }

  private async readVerified(key: string, expected?: string): Promise<string | undefined> {
    const value = await this.store.readValue(key);
    if (value === undefined && expected !== undefined) {
      throw buildCorruptStore(`entry "${key}" is missing`);
    }
    if (value !== undefined && computeChecksum(value) !== expected) {
      throw buildCorruptStore(`entry "${key}" does not match its checksum`);
    }
    return value;
  }
}

/** A store without a root must be empty, or have format 1, which had no checksums. */
async function computeFormat1Checksums(store: Store): Promise<TrieNode> {
  const [header, keys] = [await store.readValue("header"), await store.listKeys?.()];
  if (header === undefined && !keys?.length) return {};
  if (!header?.includes('"version":1,')) throw buildCorruptStore(`entry "${ROOT_KEY}" is missing`);
  if (!keys)
    throw new WalletError("wrong_store", "migrating format 1 needs `listKeys` in the `Store`");
  const checksums: TrieNode = {};
  for (const key of keys) {
    const value = await store.readValue(key);
    if (value === undefined) throw buildCorruptStore(`entry "${key}" is listed but unreadable`);
    checksums[computeChecksum(key)] = computeChecksum(value);
  }
  return checksums;
}

/** Returns 128 bits, so that whoever chooses idempotency keys cannot find a collision. */
function computeChecksum(text: string): string {
  return bytesToHex(sha256(utf8ToBytes(text)).subarray(0, 16));
}
