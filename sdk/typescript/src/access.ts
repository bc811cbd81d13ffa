/** Values of the `Authorization` header, which open private data at gateways and indexers. */

import { evaluateFunction } from "./core.js";
import { buildSigned, type Signer, type SyncSigner } from "./crypto.js";
import type { Network } from "./network.js";
import type { SignedTransfer } from "./transfer.js";

export interface QueryOptions {
  /** Opens this slot alone, instead of the history. */
  readonly sequence?: bigint;
  /** A Unix time in seconds. The default is in 30 minutes. */
  readonly expiresAt?: number;
}

/** Returns the value that opens the account's history. Whoever holds it can use it until it expires. */
export function signQuery(network: Network, key: SyncSigner, options?: QueryOptions): string;
export function signQuery(
  network: Network,
  key: Signer,
  options?: QueryOptions,
): Promise<string> | string;
export function signQuery(
  network: Network,
  key: Signer,
  options: QueryOptions = {},
): Promise<string> | string {
  const { sequence, expiresAt } = options;
  const query = {
    publicKey: key.publicKey,
    sequence,
    expiresAt,
    now: Math.floor(Date.now() / 1000),
  };
  const digest = network.evaluateFunction("compute_query_digest", { query }) as Uint8Array;
  return buildSigned(
    key,
    digest,
    (signature) => network.evaluateFunction("format_query", { query, signature }) as string,
  );
}

/** Returns the value that opens a signed transfer's slot at an indexer. It needs no key. */
export function buildTransferProof(signed: SignedTransfer): string {
  return evaluateFunction("build_transfer_proof", { signed }) as string;
}
