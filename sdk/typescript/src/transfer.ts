/** Transfers, their ids and their sender signatures. */

import { abytes, copyBytes, equalBytes } from "@noble/curves/utils.js";
import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { formatAmount, parseAmount } from "./amount.js";
import {
  checkInteger,
  checkLength,
  checkU64,
  encodeInteger,
  encodeVarint,
  joinBytes,
  type Reader,
} from "./codec.js";
import { computeHash, Domain, MerkleTree, type SigningKey, verifySignature } from "./crypto.js";
import { reportMalformed } from "./errors.js";
import type { Field } from "./json.js";
import type { Network } from "./network.js";

export const MAX_OUTPUTS = 4096;
const MAX_MEMO_BYTES = 64;
const NONCE_BYTES = 4;
/** Also the length of each salt. */
const SEED_BYTES = 16;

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

export function buildOutput(network: Network, { recipient, amount, memo = "" }: Credit): Output {
  const copyMemo = () => (typeof memo === "string" ? utf8ToBytes(memo) : copyBytes(abytes(memo)));
  const memoBytes = reportMalformed("memo", copyMemo);
  return checkOutput({ recipient: network.parseAddress(recipient), amount, memo: memoBytes });
}

/** Returns kind 1: its id is unique, and one payment's certificate reveals no other. */
export function buildRandomizedTransfer({ sender, sequence, outputs }: Transfer): Transfer {
  return outputs.length === 1
    ? { sender, sequence, outputs, nonce: randomBytes(NONCE_BYTES) }
    : { sender, sequence, outputs, seed: randomBytes(SEED_BYTES) };
}

function getNonceLength({ kind, outputCount }: TransferHeader): number {
  return kind === 1 && outputCount === 1 ? NONCE_BYTES : 0;
}

export function getSeedLength({ kind, outputCount }: TransferHeader): number {
  return kind === 1 && outputCount > 1 ? SEED_BYTES : 0;
}

function checkOutput(output: Output): Output {
  checkInteger("recipient length", output.recipient.length, 32, 32);
  checkU64("amount", output.amount, 1n);
  checkInteger("memo length", output.memo.length, 0, MAX_MEMO_BYTES);
  return output;
}

function checkTransfer(transfer: Transfer): Transfer {
  checkInteger("sender length", transfer.sender.length, 32, 32);
  checkU64("sequence", transfer.sequence);
  checkInteger("output count", transfer.outputs.length, 1, MAX_OUTPUTS);
  checkLength("nonce", transfer.nonce, getNonceLength(getHeader(transfer)));
  checkLength("seed", transfer.seed, getSeedLength(getHeader(transfer)));
  transfer.outputs.forEach(checkOutput);
  checkU64("sum of the outputs", computeTotal(transfer));
  return transfer;
}

export function computeTotal(transfer: Transfer): bigint {
  return transfer.outputs.reduce((total, output) => total + output.amount, 0n);
}

export function getHeader({ sender, sequence, outputs, nonce, seed }: Transfer): TransferHeader {
  return { kind: (nonce ?? seed) ? 1 : 0, sender, sequence, outputCount: outputs.length, nonce };
}

export function isSameSlot(left: Slot, right: Slot): boolean {
  return equalBytes(left.sender, right.sender) && left.sequence === right.sequence;
}

export function isSameTransfer(left: Transfer, right: Transfer | undefined): boolean {
  return right !== undefined && equalBytes(encodeTransfer(left), encodeTransfer(right));
}

export function computeSalt({ seed }: Transfer, outputIndex: number): Uint8Array | undefined {
  return (
    seed && computeHash(Domain.OutputSalt, seed, encodeInteger(outputIndex, 2)).slice(0, SEED_BYTES)
  );
}

export function computeLeaf({ recipient, amount, memo }: Output, salt?: Uint8Array): Uint8Array {
  const parts = [recipient, encodeInteger(amount, 8), memo];
  return salt
    ? computeHash(Domain.SaltedOutput, salt, ...parts)
    : computeHash(Domain.Output, ...parts);
}

export function buildOutputTree(transfer: Transfer): MerkleTree {
  const leaves = transfer.outputs.map((output, index) =>
    computeLeaf(output, computeSalt(transfer, index)),
  );
  return new MerkleTree(Domain.OutputNode, leaves);
}

export function computeIdFromRoot(
  network: Network,
  header: TransferHeader,
  outputRoot: Uint8Array,
): Uint8Array {
  const numbers = [encodeInteger(header.sequence, 8), encodeInteger(header.outputCount, 2)];
  const parts = [Uint8Array.of(header.kind), header.sender, ...numbers, outputRoot, header.nonce];
  return computeHash(Domain.Transfer, network.id, joinBytes(parts));
}

/** Returns what the sender signs and validators vote on. */
export function computeTransferId(network: Network, transfer: Transfer): Uint8Array {
  const { root } = buildOutputTree(checkTransfer(transfer));
  return computeIdFromRoot(network, getHeader(transfer), root);
}

/** Two signed transfers for one sequence can lock the account for good: prefer `Wallet`. */
export function signTransfer(
  network: Network,
  transfer: Transfer,
  key: SigningKey,
): SignedTransfer {
  return { transfer, signature: key.signDigest(computeTransferId(network, transfer)) };
}

export function hasValidSignature(
  network: Network,
  { transfer, signature }: SignedTransfer,
): boolean {
  return verifySignature(transfer.sender, computeTransferId(network, transfer), signature);
}

export function encodeOutput({ recipient, amount, memo }: Output): Uint8Array {
  return joinBytes([recipient, encodeVarint(amount), Uint8Array.of(memo.length), memo]);
}

export function readOutput(reader: Reader): Output {
  const [recipient, amount] = [reader.readBytes(32), reader.readVarint()];
  return checkOutput({ recipient, amount, memo: reader.readBytes(reader.readInteger(1)) });
}

export function encodeHeader(header: TransferHeader): Uint8Array {
  const numbers = [header.sequence, header.outputCount].map(encodeVarint);
  return joinBytes([Uint8Array.of(header.kind), header.sender, ...numbers, header.nonce]);
}

export function readHeader(reader: Reader): TransferHeader {
  const kind = checkInteger("transfer kind", reader.readInteger(1), 0, 1);
  const [sender, sequence] = [reader.readBytes(32), reader.readVarint()];
  const header = { kind, sender, sequence, outputCount: reader.readCount(MAX_OUTPUTS) };
  return { ...header, nonce: reader.readOptionalBytes(getNonceLength(header)) };
}

export function encodeTransfer(transfer: Transfer): Uint8Array {
  return joinBytes([
    encodeHeader(getHeader(transfer)),
    transfer.seed,
    ...transfer.outputs.map(encodeOutput),
  ]);
}

export function readTransfer(reader: Reader): Transfer {
  const header = readHeader(reader);
  const { sender, sequence, outputCount, nonce } = header;
  const seed = reader.readOptionalBytes(getSeedLength(header));
  const outputs = Array.from({ length: outputCount }, () => readOutput(reader));
  return checkTransfer({ sender, sequence, outputs, nonce, seed });
}

export function encodeSignedTransfer({ transfer, signature }: SignedTransfer): Uint8Array {
  return joinBytes([encodeTransfer(transfer), signature]);
}

export function readSignedTransfer(reader: Reader): SignedTransfer {
  return { transfer: readTransfer(reader), signature: reader.readBytes(64) };
}

export function formatTransferJson(network: Network, transfer: Transfer): object {
  const outputs = transfer.outputs.map((output) => ({
    recipient: network.formatAddress(output.recipient),
    amount: formatAmount(output.amount),
    memo_hex: hex.encode(output.memo),
  }));
  const sender = network.formatAddress(transfer.sender);
  return {
    sender,
    sequence: String(transfer.sequence),
    outputs,
    ...(transfer.nonce && { nonce: hex.encode(transfer.nonce) }),
    ...(transfer.seed && { seed: hex.encode(transfer.seed) }),
  };
}

export function parseTransferJson(network: Network, json: Field): Transfer {
  const parseOutput = (output: Field) => ({
    recipient: network.parseAddress(output.getMember("recipient").getString()),
    amount: parseAmount(output.getMember("amount").getString()),
    memo: output.getMember("memo_hex").getBytes(),
  });
  return checkTransfer({
    sender: network.parseAddress(json.getMember("sender").getString()),
    sequence: json.getMember("sequence").getU64(),
    outputs: json.getMember("outputs").getItems(MAX_OUTPUTS).map(parseOutput),
    nonce: json.findMember("nonce")?.getBytes(NONCE_BYTES),
    seed: json.findMember("seed")?.getBytes(SEED_BYTES),
  });
}

export function formatSignedTransferJson(network: Network, signed: SignedTransfer): object {
  const transfer = formatTransferJson(network, signed.transfer);
  return { transfer, signature: hex.encode(signed.signature) };
}

export function parseSignedTransferJson(network: Network, json: Field): SignedTransfer {
  const transfer = parseTransferJson(network, json.getMember("transfer"));
  return { transfer, signature: json.getMember("signature").getBytes(64) };
}
