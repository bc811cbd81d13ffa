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
 *     foreign/<hash>     present for each output that another copy of the wallet has paid
 */

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { formatAmount } from "./amount.js";
import {
  type AnyCertificate,
  type Certificate,
  decodeCertificateFile,
  encodeCertificateFile,
  getSlot,
  listOutputs,
} from "./certificate.js";
import { VerifiedStore } from "./checksums.js";
import { checkInteger, decode } from "./codec.js";
import { isValidPublicKey, type SigningKey } from "./crypto.js";
import { reportMalformed, WalletError } from "./errors.js";
import type { Network } from "./network.js";
import type { Store } from "./store.js";
import {
  buildOutput,
  buildRandomizedTransfer,
  computeLeaf,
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
  type Slot,
  type Transfer,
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
  /** The ranges of sequences that another copy used for unknown transfers. */
  missingRanges: (readonly [start: bigint, end: bigint])[];
}

type Status =
  | { status: "unfinished" | "indeterminate" }
  | { status: "final"; sequence: string; outputIndex: number };
type StoredPayment = Status & { output: string };
type CertifiedTransfer = Omit<Receipt, "outputIndex">;

export class WalletState {
  /** If it exists, its outputs are the first of the queue, or the queue is empty. */
  pending: SignedTransfer | undefined;
  received: readonly AnyCertificate[] = [];
  /** The unfinished payments, by number and in that order. */
  readonly queue = new Map<number, { key: string; output: Output }>();
  /** Payments that follow the queue, and are stored only by the commit that signs them. */
  readonly provisional = new Map<string, Output>();
  /** Keys that may repeat a payment of another copy. */
  readonly confirmedKeys = new Set<string>();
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
      missingRanges: [],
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
    header.missingRanges = header.missingRanges.map(
      (range) => range.map(BigInt) as [bigint, bigint],
    );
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
  async enqueuePayments(
    payments: readonly Payment[],
    isProvisional: boolean,
  ): Promise<[key: string, result?: Result][]> {
    const unstored = new Map<string, Output>();
    const results: [string, Result?][] = [];
    for (const payment of payments) {
      const { key } = payment;
      checkKey(key);
      const output = buildOutput(this.network, payment);
      const entry = await this.readValue<StoredPayment | null>(`payment/${key}`, null);
      const earlier = unstored.get(key) ?? this.provisional.get(key) ?? output;
      if ((entry?.output ?? formatOutput(earlier)) !== formatOutput(output)) {
        throw new WalletError("key_conflict", `"${key}" has another recipient, amount or memo`);
      }
      if (!entry) {
        await this.checkNewPayment(payment, output);
        unstored.set(key, earlier);
      }
      results.push([key, entry ? await this.readResult(key, entry) : undefined]);
    }
    const newCount = [...unstored.keys()].filter((key) => !this.provisional.has(key)).length;
    if (this.countUnfinished() + newCount > MAX_QUEUED_PAYMENTS) {
      throw new WalletError("queue_full", `the limit is ${MAX_QUEUED_PAYMENTS} payments`);
    }
    if (isProvisional) for (const [key, output] of unstored) this.provisional.set(key, output);
    else this.storePayments(unstored);
    return results;
  }

  /** Ends the payment with `error` and frees its key, unless it is stored. */
  dropProvisional(key: string, error: WalletError): void {
    if (this.provisional.delete(key)) this.results.push([key, error]);
  }

  countUnfinished(): number {
    return this.queue.size + this.provisional.size;
  }

  /**
   * Signs the longest prefix of the queue that the proven balance covers, unless it is empty or a
   * transfer is pending. This is the only use of the key.
   */
  signFundedPayments(): void {
    if (this.pending) return;
    const outputs: Output[] = [];
    let balance = this.header.provenBalance;
    const addOutput = (output: Output) => {
      balance -= output.amount;
      return balance >= 0n && outputs.length < MAX_OUTPUTS && outputs.push(output) > 0;
    };
    for (const { output } of this.queue.values()) if (!addOutput(output)) break;
    for (const [key, output] of this.provisional) {
      if (!addOutput(output)) break;
      this.storePayments([[key, output]]);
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
    if (this.queue.size === 0) this.stageForeignOutputs(transfer);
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
   * it. `queueEnd` and `provisional` are from before the proof. A payment that arrived during it may
   * rely on a later credit.
   */
  recordBalance(balance: bigint, queueEnd: number, provisional: ReadonlyMap<string, Output>): void {
    if (balance > this.header.provenBalance) this.header.provenBalance = balance;
    const { provenBalance } = this.header;
    for (const [number, payment] of this.queue) {
      if (number >= queueEnd || payment.output.amount <= provenBalance) return;
      this.finishPayment(payment, undefined, buildInsufficientFunds(payment.output, provenBalance));
    }
    for (const [key, output] of this.provisional) {
      if (provisional.get(key) !== output || output.amount <= provenBalance) return;
      this.dropProvisional(key, buildInsufficientFunds(output, provenBalance));
    }
  }

  /** Takes the proof that another copy has used the sequences before `sequence`. */
  skipToSequence(sequence: bigint): void {
    this.markOutdated();
    this.setPending(undefined);
    this.header.missingRanges.push([this.header.nextSequence, sequence]);
    [this.header.nextSequence, this.header.isLastUndelivered] = [sequence, false];
  }

  /** Takes the verified transfer of the first missing sequence. */
  recordMissingTransfer(transfer: Transfer): void {
    this.stageForeignOutputs(transfer);
    const first = transfer.sequence + 1n;
    this.header.missingRanges = this.header.missingRanges
      .filter(([, end]) => end > first)
      .map(([start, end]) => [start > first ? start : first, end]);
  }

  countMissingTransfers(): number {
    return this.header.missingRanges.reduce(
      (count, [start, end]) => count + Number(end - start),
      0,
    );
  }

  /** If another copy has signed for the next sequence, makes a locked transfer pending. */
  adoptLockedTransfers(transfers: readonly SignedTransfer[]): void {
    if (transfers.some((signed) => !isSameTransfer(signed.transfer, this.pending?.transfer))) {
      this.markOutdated();
      this.setPending(transfers[0]);
    }
  }

  /** Keeps the verified certificate of a payment to this account until it is applied. */
  receiveCertificate(certificate: AnyCertificate): void {
    const { publicKey } = this.key;
    if (!listOutputs(certificate).some(([, output]) => equalBytes(output.recipient, publicKey))) {
      throw new WalletError("not_recipient", `no output is for ${this.header.address}`);
    }
    const earlier = this.received.find((other) => isSameSlot(getSlot(other), getSlot(certificate)));
    // Validators can apply a whole certificate even if they have no lock.
    if (earlier && "transfer" in earlier) return;
    if (!earlier && this.received.length === MAX_RECEIVED_CERTIFICATES) {
      throw new WalletError("queue_full", `${this.received.length} certificates are undelivered`);
    }
    this.setReceived([...this.received.filter((other) => other !== earlier), certificate]);
  }

  countUndelivered(): number {
    return this.received.length + Number(this.header.isLastUndelivered);
  }

  async readUndelivered(): Promise<readonly AnyCertificate[]> {
    if (!this.header.isLastUndelivered) return this.received;
    const { certificate } = await this.readCertificate(this.header.nextSequence - 1n);
    return [...this.received, certificate];
  }

  recordDelivery(slot: Slot): void {
    const lastSlot = { sender: this.key.publicKey, sequence: this.header.nextSequence - 1n };
    if (isSameSlot(slot, lastSlot)) this.header.isLastUndelivered = false;
    this.setReceived(this.received.filter((other) => !isSameSlot(getSlot(other), slot)));
  }

  private async checkNewPayment({ key, recipient }: Payment, output: Output): Promise<void> {
    if (!isValidPublicKey(output.recipient)) {
      const detail = `nobody or anybody can spend from ${recipient}, in payment "${key}"`;
      throw new WalletError("invalid_recipient", detail);
    }
    if (this.header.needsRestore) throw buildNeedsRestore();
    if (this.confirmedKeys.has(key)) return;
    if (await this.readValue(buildForeignKey(output), false)) {
      throw new WalletError(
        "possible_repeat",
        `another copy of this wallet has paid the recipient, amount and memo of "${key}"; ` +
          "to pay them again, call `confirmRepeats`",
      );
    }
    const missingCount = this.countMissingTransfers();
    if (missingCount > 0) {
      throw new WalletError(
        "possible_repeat",
        `${missingCount} transfers of another copy are unknown, and may include "${key}"; ` +
          "call `restore` with an indexer, `confirmRepeats` or `acceptMissingHistory`",
      );
    }
  }

  private storePayments(payments: Iterable<[key: string, output: Output]>): void {
    for (const [key, output] of payments) {
      this.provisional.delete(key);
      this.stageValue(`queue/${this.header.queueEnd}`, key);
      this.stagePayment(key, output, { status: "unfinished" });
      this.queue.set(this.header.queueEnd++, { key, output });
    }
  }

  private stageForeignOutputs({ outputs }: Transfer): void {
    for (const output of outputs) this.stageValue(buildForeignKey(output), true);
  }

  /** Another copy has signed. It may have spent the balance and made the queued payments. */
  private markOutdated(): void {
    [this.header.needsRestore, this.header.provenBalance] = [true, 0n];
    this.confirmedKeys.clear();
    this.storePayments(this.provisional);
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
      this.lastRead = { transferId, certificate: decodeCertificate(file) as Certificate };
    }
    return this.lastRead;
  }

  private setPending(signed: SignedTransfer | undefined): void {
    this.pending = signed;
    this.stageValue("pending", signed && hex.encode(encodeSignedTransfer(signed)));
  }

  private setReceived(certificates: readonly AnyCertificate[]): void {
    this.received = certificates;
    this.stageValue("received", certificates.map(encodeCertificate));
  }

  private stagePayment(key: string, output: Output, status: Status | undefined): void {
    this.stageValue(`payment/${key}`, status && { output: formatOutput(output), ...status });
  }

  private stageValue(key: string, value: unknown): void {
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

function buildInsufficientFunds(output: Output, balance: bigint): WalletError {
  const [needed, available] = [formatAmount(output.amount), formatAmount(balance)];
  const detail = `${needed} is needed and the balance is ${available}; nothing was signed`;
  return new WalletError("insufficient_funds", detail);
}

function buildForeignKey(output: Output): string {
  return `foreign/${hex.encode(computeLeaf(output))}`;
}

function checkKey(key: string): void {
  // It throws for a lone surrogate, with which two keys would share one UTF-8 encoding.
  reportMalformed("idempotency key", () => encodeURIComponent(key));
  const length = reportMalformed("idempotency key", () => utf8ToBytes(key).length);
  checkInteger("idempotency key length", length, 1, MAX_KEY_BYTES);
}

function formatJson(value: unknown): string {
  return JSON.stringify(value, (_, item: unknown) =>
    typeof item === "bigint" ? String(item) : item,
  );
}

function formatOutput(output: Output): string {
  return hex.encode(encodeOutput(output));
}

function encodeCertificate(certificate: AnyCertificate): string {
  return hex.encode(encodeCertificateFile(certificate));
}

function decodeCertificate(fileHex: string): AnyCertificate {
  return decodeCertificateFile(hex.decode(fileHex));
}
