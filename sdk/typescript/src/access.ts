/** Values of the `Authorization` header, which open private data at gateways and indexers. */

import { evaluateFunction } from "./core.js";
import type { SigningKey } from "./crypto.js";
import type { Network } from "./network.js";
import type { SignedTransfer } from "./transfer.js";

export interface QueryOptions {
  /** Opens this slot alone, instead of the history. */
  readonly sequence?: bigint;
  /** A Unix time in seconds. The default is in 30 minutes. */
  readonly expiresAt?: number;
}

/** Returns the value that opens the account's history. Whoever holds it can use it until it expires. */
export function signQuery(network: Network, key: SigningKey, options: QueryOptions = {}): string {
  const { sequence, expiresAt } = options;
  const values = {
    sequence,
    expiresAt,
    seed: key.exportSeed(),
    now: Math.floor(Date.now() / 1000),
  };
  return network.evaluateFunction("sign_query", values) as string;
}

/** Returns the value that opens a signed transfer's slot at an indexer. It needs no key. */
export function buildTransferProof(signed: SignedTransfer): string {
  return evaluateFunction("build_transfer_proof", { signed }) as string;
}
