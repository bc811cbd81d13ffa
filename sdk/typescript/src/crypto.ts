/** Domain-separated SHA-256, Merkle trees, and Ed25519 by the rules of ZIP 215. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";

import { checkInteger, joinBytes } from "./codec.js";
import { VerificationError } from "./errors.js";

/** The first byte of every hashed message. */
export enum Domain {
  Network = 1,
  Committee = 2,
  Output = 3,
  OutputNode = 4,
  Transfer = 5,
  BatchNode = 6,
  Batch = 7,
  Vote = 8,
  ReadRequest = 11,
  ReadReply = 12,
  AccountQuery = 17,
  SlotState = 23,
  OutputSalt = 24,
  SaltedOutput = 25,
}

export function computeHash(domain: Domain, ...parts: Uint8Array[]): Uint8Array {
  return sha256(joinBytes([Uint8Array.of(domain), ...parts]));
}

/** A tree over at least one leaf. An unpaired node moves up unchanged. */
export class MerkleTree {
  readonly root: Uint8Array;
  /** The levels below the root, from the leaves. */
  private readonly levels: Uint8Array[][] = [];

  constructor(domain: Domain, leaves: Uint8Array[]) {
    let level = leaves;
    while (level.length > 1) {
      this.levels.push(level);
      level = level.flatMap((left, index, nodes) => {
        if (index % 2 === 1) return [];
        const right = nodes[index + 1];
        return [right ? computeHash(domain, left, right) : left];
      });
    }
    this.root = joinBytes(level);
  }

  getPath(index: number): Uint8Array[] {
    const siblings = this.levels.map((level, height) => level[(index >> height) ^ 1]);
    return siblings.filter((sibling) => sibling !== undefined);
  }
}

/** Returns the root that `path` leads to from the leaf at `index`. */
export function computeRoot(
  domain: Domain,
  leaf: Uint8Array,
  index: number,
  leafCount: number,
  path: readonly Uint8Array[],
): Uint8Array {
  if (!Number.isInteger(index) || index < 0 || index >= leafCount) {
    throw new VerificationError(`leaf index ${index} is not below the leaf count ${leafCount}`);
  }
  const isRightChild: boolean[] = [];
  for (let last = leafCount - 1, position = index; last > 0; last >>= 1, position >>= 1) {
    if ((position ^ 1) <= last) isRightChild.push(position % 2 === 1);
  }
  if (path.length !== isRightChild.length) {
    const expected = isRightChild.length;
    throw new VerificationError(`Merkle path has ${path.length} hashes, expected ${expected}`);
  }
  return path.reduce(
    (node, sibling, step) =>
      isRightChild[step] ? computeHash(domain, sibling, node) : computeHash(domain, node, sibling),
    leaf,
  );
}

export function verifySignature(
  publicKey: Uint8Array,
  digest: Uint8Array,
  signature: Uint8Array,
): boolean {
  return ed25519.verify(signature, digest, publicKey, { zip215: true });
}

/** Returns whether the key is a point that is not of small order, for which anyone can sign. */
export function isValidPublicKey(publicKey: Uint8Array): boolean {
  const isPoint = ed25519.utils.isValidPublicKey(publicKey, true);
  return isPoint && !ed25519.Point.fromBytes(publicKey, true).isSmallOrder();
}

/** An account's Ed25519 key. */
export class SigningKey {
  readonly publicKey: Uint8Array;
  readonly #seed: Uint8Array;

  constructor(seed: Uint8Array) {
    checkInteger("seed length", seed.length, 32, 32);
    this.publicKey = ed25519.getPublicKey(seed);
    this.#seed = Uint8Array.from(seed);
  }

  /** Returns a key from the platform's random source. */
  static generate(): SigningKey {
    return new SigningKey(ed25519.utils.randomSecretKey());
  }

  /** Returns the 32-byte secret to store and back up. */
  exportSeed(): Uint8Array {
    return this.#seed.slice();
  }

  signDigest(digest: Uint8Array): Uint8Array {
    return ed25519.sign(digest, this.#seed);
  }
}
