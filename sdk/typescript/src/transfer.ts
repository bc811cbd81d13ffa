/** Transfers, their ids and their sender signatures. */

import { checkAmount, evaluateFunction } from "./core.js";
import { buildSigned, type Signer, type SyncSigner } from "./crypto.js";
import type { Network } from "./network.js";

/** An output as an application states it. */
export interface Credit {
  /** An address. */
  readonly recipient: string;
  /** Base units. */
  readonly amount: bigint;
  /** Up to 64 bytes. A string stands for its UTF-8 encoding. */
  readonly memo?: string | Uint8Array;
}

/** One credit of `amount` base units to the public key `recipient`. */
export interface Output {
  readonly recipient: Uint8Array;
  readonly amount: bigint;
  readonly memo: Uint8Array;
}

/** One position in the sequence of the public key `sender`. */
export interface Slot {
  readonly sender: Uint8Array;
  readonly sequence: bigint;
}

/** An atomic debit and its credits. */
export interface Transfer extends Slot {
  readonly outputs: readonly Output[];
  /** Only in kind 1 with one output. */
  readonly nonce?: Uint8Array;
  /** Only in kind 1 with several outputs. Their salts are derived from it. */
  readonly seed?: Uint8Array;
}

/** A transfer without its outputs and its seed. */
export interface TransferHeader extends Slot {
  readonly kind: number;
  readonly outputCount: number;
  readonly nonce?: Uint8Array;
}

/** A transfer and its sender's signature over the transfer id. */
export interface SignedTransfer {
  readonly transfer: Transfer;
  readonly signature: Uint8Array;
}

/** Returns the core's form of a credit. */
export function convertCredit({ recipient, amount, memo = "" }: Credit): object {
  const bytes = typeof memo === "string" ? new TextEncoder().encode(memo) : memo;
  return { recipient, amount: checkAmount(amount), memo: bytes };
}

/** Returns kind 1: its id is unique, and one payment's certificate reveals no other. */
export function buildRandomizedTransfer({ sender, sequence, outputs }: Transfer): Transfer {
  const transfer = { sender, sequence, outputs };
  return evaluateFunction("randomize_transfer", { transfer }) as Transfer;
}

/** Returns what the sender signs and validators vote on. */
export function computeTransferId(network: Network, transfer: Transfer): Uint8Array {
  return network.evaluateFunction("compute_transfer_id", { transfer }) as Uint8Array;
}

/** Two signed transfers for one sequence can lock the account for good: prefer `Wallet`. */
export function signTransfer(network: Network, transfer: Transfer, key: SyncSigner): SignedTransfer;
export function signTransfer(
  network: Network,
  transfer: Transfer,
  key: Signer,
): Promise<SignedTransfer> | SignedTransfer;
export function signTransfer(
  network: Network,
  transfer: Transfer,
  key: Signer,
): Promise<SignedTransfer> | SignedTransfer {
  const digest = computeTransferId(network, transfer);
  return buildSigned(key, digest, (signature) => ({ transfer, signature }));
}
