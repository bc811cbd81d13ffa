/**
 * A wallet's durable state and the rules that change it, without network I/O.
 *
 * Changes are staged until `WalletState.commit`. The store holds JSON under these keys:
 *
 *     header             the `Header`
 *     pending            the signed transfer for the next sequence
 *     received           the received certificates that await acknowledgment
 *     queue/<number>     the idempotency key of an unfinished payment, numbered by arrival
 *     payment/<key>      a payment's output and status
 *     certificate/<n>    the transfer id and the certificate file of sequence n
 */

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { formatAmount } from "./amount.js";
import { type Certificate, decodeCertificateFile, encodeCertificateFile } from "./certificate.js";
import { VerifiedStore } from "./checksums.js";
import { checkInteger, decode } from "./codec.js";
import { isValidPublicKey, type SigningKey } from "./crypto.js";
import { reportMalformed, WalletError } from "./errors.js";
import type { Network } from "./network.js";
import type { Store } from "./store.js";
import {
  buildOutput,
  buildRandomizedTransfer,
  computeTotal,
  computeTransferId,
  type Credit,
  encodeOutput,
  encodeSignedTransfer,
  isSameSlot,
  isSameTransfer,
  MAX_OUTPUTS,
  type Output,
  readOutput,
  readSignedTransfer,
  type SignedTransfer,
  signTransfer,
} from "./transfer.js";

/** Version 1 had the same entries without checksums. */
const FORMAT_VERSION = 2;
/** Enough for a prefix and a hash in hexadecimal. */
const MAX_KEY_BYTES = 128;
/** Ten times a large payroll. The queue is in memory. */
const MAX_QUEUED_PAYMENTS = 1_000_000;
/** Received certificates share one stored value, which this keeps to 56 MB at most. */
const MAX_RECEIVED_CERTIFICATES = 64;

/** Whether a key can have signed a transfer before its wallet was created. */
export type KeyOrigin = "generated" | "imported";

export interface Payment extends Credit {
  /** The caller's name for it, such as an order number. A wallet pays each key at most once. */
  readonly key: string;
}

/** The proof that a payment is final. */
export interface Receipt {
  /** In hexadecimal. */
  readonly transferId: string;
  readonly outputIndex: number;
  /** Discloses all outputs of the transfer. `extractPayments` separates them. */
  readonly certificate: Certificate;
}

export type Result = Receipt | WalletError;

interface Header {
  version: number;
  readonly networkId: string;
  readonly address: string;
  /** While it is set, the queue is empty and the wallet signs nothing. */
  needsRestore: boolean;
  nextSequence: bigint;
  /** A lower bound of the balance at `nextSequence`. */
  provenBalance: bigint;
  /** Earlier certificates need no delivery: a transfer's voters had applied its predecessor. */
  isLastUndelivered: boolean;
  queueStart: number;
  queueEnd: number;
}

type Status =
  | { status: "unfinished" | "indeterminate" }
  | { status: "final"; sequence: string; outputIndex: number };
type StoredPayment = Status & { output: string };
type CertifiedTransfer = Omit<Receipt, "outputIndex">;

export class WalletState {
  /** If it exists, its outputs are the first of the queue, or the queue is empty. */
  pending: SignedTransfer | undefined;
  received: readonly Certificate[] = [];
  /** The unfinished payments, by number and in that order. */
  readonly queue = new Map<number, { key: string; output: Output }>();
  private staged = new Map<string, string | undefined>();
  private committedHeader: string | undefined;
  private results: [key: string, result: Result][] = [];
  /** Thousands of payments can share one certificate. */
  private lastRead: CertifiedTransfer | undefined;

  private constructor(
    private readonly network: Network,
    private readonly key: SigningKey,
    private readonly store: VerifiedStore,
    readonly header: Header,
  ) {}

  static async load(
    network: Network,
    key: SigningKey,
    store: Store,
    origin: KeyOrigin,
  ): Promise<WalletState> {
    const state = new WalletState(network, key, await VerifiedStore.open(store), {
      version: FORMAT_VERSION,
      networkId: hex.encode(network.id),
      address: network.formatAddress(key.publicKey),
      needsRestore: origin !== "generated",
      nextSequence: 0n,
      provenBalance: 0n,
      isLastUndelivered: false,
      queueStart: 0,
      queueEnd: 0,
    });
    const { header } = state;
    const stored = await state.readValue("header", header);
    stored.version = Math.max(stored.version, FORMAT_VERSION);
    for (const name of ["version", "networkId", "address"] as const) {
      if (stored[name] !== header[name]) {
        throw new WalletError("wrong_store", `${name} is ${stored[name]}, not ${header[name]}`);
      }
    }
    // JSON holds each bigint as a string.
    const [nextSequence, provenBalance] = [stored.nextSequence, stored.provenBalance].map(BigInt);
    Object.assign(header, stored, { nextSequence, provenBalance });
    const pending = await state.readValue("pending", "");
    state.pending = pending ? decode(hex.decode(pending), readSignedTransfer) : undefined;
    state.received = (await state.readValue<string[]>("received", [])).map(decodeCertificate);
    for (let number = header.queueStart; number < header.queueEnd; number++) {
      const paymentKey = await state.readValue<string>(`queue/${number}`);
      const { output } = await state.readValue<StoredPayment>(`payment/${paymentKey}`);
      state.queue.set(number, { key: paymentKey, output: decode(hex.decode(output), readOutput) });
    }
    return state;
  }

  /** Makes every change durable, and then returns the payments that have finished. */
  async commit(): Promise<[key: string, result: Result][]> {
    const header = formatJson(this.header);
    if (header !== this.committedHeader) this.staged.set("header", header);
    if (this.staged.size > 0) await this.store.commitBatch(this.staged);
    [this.committedHeader, this.staged] = [header, new Map<string, string | undefined>()];
    return this.results.splice(0);
  }

  /** Queues all payments whose keys are unused, or none. Returns the results that exist. */
  async enqueuePayments(payments: readonly Payment[]): Promise<[key: string, result?: Result][]> {
    const newOutputs = new Map<string, Output>();
    const results: [string, Result?][] = [];
    for (const { key, ...credit } of payments) {
      checkKey(key);
      const output = buildOutput(this.network, credit);
      const entry = await this.readValue<StoredPayment | null>(`payment/${key}`, null);
      if ((entry?.output ?? formatOutput(newOutputs.get(key) ?? output)) !== formatOutput(output)) {
        throw new WalletError("key_conflict", `"${key}" has another recipient, amount or memo`);
      }
      if (!entry && !isValidPublicKey(output.recipient)) {
        const detail = `nobody or anybody can spend from ${credit.recipient}, in payment "${key}"`;
        throw new WalletError("invalid_recipient", detail);
      }
      if (!entry) newOutputs.set(key, output);
      results.push([key, entry ? await this.readResult(key, entry) : undefined]);
    }
    if (newOutputs.size > 0 && this.header.needsRestore) throw buildNeedsRestore();
    if (this.queue.size + newOutputs.size > MAX_QUEUED_PAYMENTS) {
      throw new WalletError("queue_full", `the limit is ${MAX_QUEUED_PAYMENTS} payments`);
    }
    for (const [key, output] of newOutputs) {
      this.stageValue(`queue/${this.header.queueEnd}`, key);
      this.stagePayment(key, output, { status: "unfinished" });
      this.queue.set(this.header.queueEnd++, { key, output });
    }
    return results;
  }

  /**
   * Signs the longest prefix of the queue that the proven balance covers, unless it is empty or a
   * transfer is pending. This is the only use of the key.
   */
  signFundedPayments(): void {
    if (this.pending) return;
    const outputs = [];
    let balance = this.header.provenBalance;
    for (const { output } of this.queue.values()) {
      balance -= output.amount;
      if (balance < 0n || outputs.length === MAX_OUTPUTS) break;
      outputs.push(output);
    }
    if (outputs.length > 0) {
      const transfer = { sender: this.key.publicKey, sequence: this.header.nextSequence, outputs };
      this.setPending(signTransfer(this.network, buildRandomizedTransfer(transfer), this.key));
    }
  }

  /** Takes the verified certificate of the next sequence. */
  recordCertificate(certificate: Certificate): void {
    const [{ transfer }, { header }] = [certificate, this];
    if (!isSameTransfer(transfer, this.pending?.transfer)) this.markOutdated();
    const transferId = hex.encode(computeTransferId(this.network, transfer));
    const sequence = String(transfer.sequence);
    this.stageValue(`certificate/${sequence}`, [transferId, encodeCertificate(certificate)]);
    this.setPending(undefined);
    const balance = header.provenBalance - computeTotal(transfer);
    header.provenBalance = balance > 0n ? balance : 0n;
    [header.nextSequence, header.isLastUndelivered] = [transfer.sequence + 1n, true];
    // The queue is empty if the transfer is another copy's.
    let outputIndex = 0;
    for (const payment of this.queue.values()) {
      if (outputIndex === transfer.outputs.length) break;
      const receipt = { transferId, outputIndex, certificate };
      this.finishPayment(
        payment,
        { status: "final", sequence, outputIndex: outputIndex++ },
        receipt,
      );
    }
  }

  /**
   * Takes a proven balance while nothing is pending, and refuses the leading payments that exceed
   * it. Payments from number `queueEnd` arrived during the proof and may rely on a later credit.
   */
  recordBalance(balance: bigint, queueEnd: number): void {
    if (balance > this.header.provenBalance) this.header.provenBalance = balance;
    for (const [number, payment] of this.queue) {
      const amounts = [payment.output.amount, this.header.provenBalance] as const;
      if (number >= queueEnd || amounts[0] <= amounts[1]) break;
      const [needed, available] = [formatAmount(amounts[0]), formatAmount(amounts[1])];
      const detail = `${needed} is needed and the balance is ${available}; nothing was signed`;
      this.finishPayment(payment, undefined, new WalletError("insufficient_funds", detail));
    }
  }

  /** Takes the proof that another copy has used the sequences before `sequence`. */
  skipToSequence(sequence: bigint): void {
    this.markOutdated();
    this.setPending(undefined);
    [this.header.nextSequence, this.header.isLastUndelivered] = [sequence, false];
  }

  /** If another copy has signed for the next sequence, makes a locked transfer pending. */
  adoptLockedTransfers(transfers: readonly SignedTransfer[]): void {
    if (transfers.some((signed) => !isSameTransfer(signed.transfer, this.pending?.transfer))) {
      this.markOutdated();
      this.setPending(transfers[0]);
    }
  }

  /** Keeps the verified certificate of a payment to this account until it is acknowledged. */
  receiveCertificate(certificate: Certificate): void {
    const { transfer } = certificate;
    if (!transfer.outputs.some((output) => equalBytes(output.recipient, this.key.publicKey))) {
      throw new WalletError("not_recipient", `no output is for ${this.header.address}`);
    }
    if (this.received.some((other) => isSameSlot(other.transfer, transfer))) return;
    if (this.received.length === MAX_RECEIVED_CERTIFICATES) {
      throw new WalletError("queue_full", `${this.received.length} certificates are undelivered`);
    }
    this.setReceived([...this.received, certificate]);
  }

  countUndelivered(): number {
    return this.received.length + Number(this.header.isLastUndelivered);
  }

  async readUndelivered(): Promise<readonly Certificate[]> {
    if (!this.header.isLastUndelivered) return this.received;
    const { certificate } = await this.readCertificate(this.header.nextSequence - 1n);
    return [...this.received, certificate];
  }

  recordAcknowledgment({ transfer }: Certificate): void {
    const lastSlot = { sender: this.key.publicKey, sequence: this.header.nextSequence - 1n };
    if (isSameSlot(transfer, lastSlot)) this.header.isLastUndelivered = false;
    this.setReceived(this.received.filter((other) => !isSameSlot(other.transfer, transfer)));
  }

  /** Another copy has signed. It may have spent the balance and made the queued payments. */
  private markOutdated(): void {
    [this.header.needsRestore, this.header.provenBalance] = [true, 0n];
    for (const payment of this.queue.values()) {
      this.finishPayment(payment, { status: "indeterminate" }, buildIndeterminate(payment.key));
    }
  }

  /** Removes `payment`, which is the first of the queue. Without a `status`, its key becomes unused. */
  private finishPayment(
    payment: { key: string; output: Output },
    status: Status | undefined,
    result: Result,
  ): void {
    this.stageValue(`queue/${this.header.queueStart}`, undefined);
    this.stagePayment(payment.key, payment.output, status);
    this.queue.delete(this.header.queueStart++);
    this.results.push([payment.key, result]);
  }

  private async readResult(key: string, entry: Status): Promise<Result | undefined> {
    if (entry.status === "final") {
      const certified = await this.readCertificate(BigInt(entry.sequence));
      return { ...certified, outputIndex: entry.outputIndex };
    }
    return entry.status === "indeterminate" ? buildIndeterminate(key) : undefined;
  }

  private async readCertificate(sequence: bigint): Promise<CertifiedTransfer> {
    if (this.lastRead?.certificate.transfer.sequence !== sequence) {
      const [transferId, file] = await this.readValue<[string, string]>(`certificate/${sequence}`);
      this.lastRead = { transferId, certificate: decodeCertificate(file) };
    }
    return this.lastRead;
  }

  private setPending(signed: SignedTransfer | undefined): void {
    this.pending = signed;
    this.stageValue("pending", signed && hex.encode(encodeSignedTransfer(signed)));
  }

  private setReceived(certificates: readonly Certificate[]): void {
    this.received = certificates;
    this.stageValue("received", certificates.map(encodeCertificate));
  }

  private stagePayment(key: string, output: Output, status: Status | undefined): void {
    this.stageValue(`payment/${key}`, status && { output: formatOutput(output), ...status });
  }

  private stageValue(key: string, value: object | string | undefined): void {
    this.staged.set(key, value === undefined ? undefined : formatJson(value));
  }

  /** Without a `defaultValue`, the entry must exist. */
  private async readValue<T>(key: string, defaultValue?: T): Promise<T> {
    const text = this.staged.has(key) ? this.staged.get(key) : await this.store.readValue(key);
    return (text === undefined ? defaultValue : JSON.parse(text)) as T;
  }
}

export function buildNeedsRestore(): WalletError {
  return new WalletError("needs_restore", "the wallet is an outdated copy or an imported key");
}

function buildIndeterminate(key: string): WalletError {
  return new WalletError(
    "indeterminate",
    `another copy of this wallet has signed a transfer, and may have made payment "${key}"; ` +
      "restore the wallet, and check the account's history before paying under a new key",
  );
}

function checkKey(key: string): void {
  // It throws for a lone surrogate, with which two keys would share one UTF-8 encoding.
  reportMalformed("idempotency key", () => encodeURIComponent(key));
  const length = reportMalformed("idempotency key", () => utf8ToBytes(key).length);
  checkInteger("idempotency key length", length, 1, MAX_KEY_BYTES);
}

function formatJson(value: object | string): string {
  return JSON.stringify(value, (_, item: unknown) =>
    typeof item === "bigint" ? String(item) : item,
  );
}

function formatOutput(output: Output): string {
  return hex.encode(encodeOutput(output));
}

function encodeCertificate(certificate: Certificate): string {
  return hex.encode(encodeCertificateFile(certificate));
}

function decodeCertificate(fileHex: string): Certificate {
  return decodeCertificateFile(hex.decode(fileHex)) as Certificate;
}
