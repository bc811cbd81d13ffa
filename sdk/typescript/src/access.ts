/** Values of the `Authorization` header, which open private data at gateways and indexers. */

import { hex } from "@scure/base";

import { checkInteger, checkU64, encodeInteger, joinBytes } from "./codec.js";
import { computeHash, Domain, type SigningKey } from "./crypto.js";
import type { Network } from "./network.js";
import { buildOutputTree, getHeader, type SignedTransfer } from "./transfer.js";

/** Half of the hour that servers accept, which tolerates the largest clock error in both directions. */
const QUERY_LIFETIME_S = 1800;
const HISTORY_SCOPE = Uint8Array.of(0);
const SLOT_SCOPE = Uint8Array.of(1);
const OUTPUT_COUNT_BITS = 13;

export interface QueryOptions {
  /** Opens this slot alone, instead of the history. */
  readonly sequence?: bigint;
  /** A Unix time in seconds. The default is in 30 minutes. */
  readonly expiresAt?: number;
}

/** Returns the value that opens the account's history. Whoever holds it can use it until it expires. */
export function signQuery(
  network: Network,
  key: SigningKey,
  { sequence, expiresAt = computeExpiry(Date.now()) }: QueryOptions = {},
): string {
  const scope =
    sequence === undefined
      ? [HISTORY_SCOPE]
      : [SLOT_SCOPE, encodeInteger(checkU64("sequence", sequence), 8)];
  const expiry = encodeInteger(checkInteger("expiresAt", expiresAt, 0, Number.MAX_SAFE_INTEGER), 8);
  const digest = computeHash(Domain.AccountQuery, network.id, key.publicKey, ...scope, expiry);
  return `QuorumPay ${expiresAt}.${hex.encode(key.signDigest(digest))}`;
}

/** Returns the value that opens a signed transfer's slot at an indexer. It needs no key. */
export function buildTransferProof({ transfer, signature }: SignedTransfer): string {
  const { kind, outputCount, nonce } = getHeader(transfer);
  const kindAndCount = encodeInteger((kind << OUTPUT_COUNT_BITS) | outputCount, 2);
  const proof = joinBytes([kindAndCount, nonce, buildOutputTree(transfer).root, signature]);
  return `QuorumPay-Transfer ${hex.encode(proof)}`;
}

export function computeExpiry(unixTimeMs: number): number {
  return Math.floor(unixTimeMs / 1000) + QUERY_LIFETIME_S;
}
