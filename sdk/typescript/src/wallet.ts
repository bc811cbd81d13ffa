/** A wallet that pays exactly once and never signs two transfers for one sequence. */

import { type AnyCertificate, type Receipt, tagCertificate } from "./certificate.js";
import type { Client } from "./client.js";
import { buildError, checkAmount, type CoreError } from "./core.js";
import { type Signer, SigningKey } from "./crypto.js";
import { Deferred, type WalletRequest } from "./engine.js";
import { FormatError, GatewayError, type QuorumPayError, WalletError } from "./errors.js";
import type { Store } from "./store.js";
import { convertCredit, type Credit } from "./transfer.js";

/** Whether a key can have signed a transfer before its wallet was created. */
export type KeyOrigin = "generated" | "imported";

export interface WalletOptions {
  /**
   * It matters only for an empty store. Pass "generated" if the key has never signed and has no
   * other store. With "imported", the default, the wallet signs nothing until `restore` has succeeded.
   */
  readonly origin?: KeyOrigin;
  /**
   * A number from 0 to 255 that replaces this store's automatic device number for good. Such a
   * store agrees on every transfer with the others, which adds up to three round trips, so even its
   * copy cannot lock the account by paying simultaneously.
   */
  readonly device?: number;
}

export interface Payment extends Credit {
  /** The caller's name for it, such as an order number. A wallet pays each key at most once. */
  readonly key: string;
  /** From then on, the wallet ends the payment with the code `expired` if it still can. */
  readonly expiresAt?: Date;
}

/** A request to return a received payment, which `certificate` proves, to its sender. */
export interface Refund {
  readonly certificate: AnyCertificate;
  /** The default is the certificate's first output. */
  readonly outputIndex?: number;
  /** The default names the received payment. Each partial refund needs its own. */
  readonly key?: string;
  /** The default is the whole payment. */
  readonly amount?: bigint;
  /** An address that replaces the sender. */
  readonly recipient?: string;
}

/** A payment that the wallet holds. */
export interface UnfinishedPayment extends Payment {
  readonly memo: Uint8Array;
  readonly isSigned: boolean;
}

/** A stored payment that has ended with `error`. */
export interface FailedPayment extends Payment {
  readonly memo: Uint8Array;
  readonly error: QuorumPayError;
}

/** What a payment to one recipient would cost now, and what the account can spend. */
export interface PaymentQuote {
  /** It is 0 if the recipient has an account. */
  readonly openingFee: bigint;
  /** The balance, before the unfinished payments. */
  readonly provenBalance: bigint;
}

/** A summary of a wallet's state. */
export interface Progress {
  readonly nextSequence: bigint;
  /** A lower bound of the balance, before the unfinished payments. */
  readonly provenBalance: bigint;
  readonly unfinishedCount: number;
  /** Certificates that a quorum has not applied yet. */
  readonly undeliveredCount: number;
  readonly needsRestore: boolean;
  /** Why the last attempt achieved nothing. The wallet retries. */
  readonly obstacle: GatewayError | undefined;
  /** Transfers of another copy whose payments are unknown. `restore` fetches them from an indexer. */
  readonly missingTransferCount: number;
}

export interface WaitOptions {
  /** The code `timeout` ends only the caller's wait: a stored payment is still made. */
  readonly timeoutMs?: number;
}

/** The stores of the open wallets. */
const ownedStores = new WeakSet<Store>();

/**
 * One account's wallet. Concurrent payments leave together as one transfer. It retries in the
 * background until the network answers, after a restart too.
 */
export class Wallet {
  readonly address: string;
  private readonly id: number;

  private constructor(
    private readonly client: Client,
    private readonly signer: Signer,
    private readonly store: Store,
  ) {
    this.address = client.network.formatAddress(signer.publicKey);
    this.id = client.engine.allocateId();
    client.engine.wallets.set(this.id, (request) => this.handleRequest(request));
  }

  /** Takes ownership of `store`, and resumes its unfinished payments. */
  static async open(
    client: Client,
    key: Signer,
    store: Store,
    { origin, device }: WalletOptions = {},
  ): Promise<Wallet> {
    const hasFencing = store.commitFencedBatch !== undefined;
    if (ownedStores.has(store) && !hasFencing) {
      throw new WalletError("in_use", "another wallet owns this store object");
    }
    const wallet = new Wallet(client, key, store);
    ownedStores.add(store);
    const options = {
      key: key instanceof SigningKey ? { seed: key.exportSeed() } : { signer: key.publicKey },
      isGenerated: origin === "generated",
      device,
      hasFencing,
      storeIdentity: store.identity,
    };
    try {
      await client.engine.executeCall("open_wallet", { wallet: wallet.id, options });
    } catch (error) {
      await wallet.close();
      throw error;
    }
    return wallet;
  }

  /**
   * Makes `payment` unless its key is used, and returns its receipt once it is final. A new payment
   * that is still unsigned after `timeoutMs` is dropped, with the code `not_sent`. The code is
   * `unavailable` if the wallet could not check for a newer copy of its store. One with `expiresAt`
   * is stored at once instead, and `timeoutMs` ends only the wait.
   */
  async pay(payment: Payment, { timeoutMs }: WaitOptions = {}): Promise<Receipt> {
    const receipt = new Deferred<Receipt>();
    await this.executeCall("pay", { timeoutMs, payment: convertPayment(payment) }, [receipt]);
    return receipt.promise;
  }

  /**
   * Like `pay`, but throws `refund_exceeded` if the refunds would exceed their payment. The refund
   * is stored at once, and `timeoutMs` ends only the wait.
   */
  async refund(
    { certificate, outputIndex, key, amount, recipient }: Refund,
    { timeoutMs }: WaitOptions = {},
  ): Promise<Receipt> {
    const refund = {
      certificate: tagCertificate(certificate),
      outputIndex,
      key: key === undefined ? key : checkKey(key),
      amount: amount === undefined ? amount : checkAmount(amount),
      recipient,
    };
    const receipt = new Deferred<Receipt>();
    await this.executeCall("refund", { timeoutMs, refund }, [receipt]);
    return receipt.promise;
  }

  /** Durably queues all of `payments` or none, and returns the promise of each one's receipt. */
  async enqueue(payments: readonly Payment[]): Promise<Promise<Receipt>[]> {
    const receipts = payments.map(() => new Deferred<Receipt>());
    await this.executeCall("enqueue", { payments: payments.map(convertPayment) }, receipts);
    return receipts.map(({ promise }) => promise);
  }

  /** Checks the balance and `recipient` in advance. It signs no transfer. */
  preparePayment(recipient: string, { timeoutMs }: WaitOptions = {}): Promise<PaymentQuote> {
    return this.executeCall("prepare_payment", { recipient, timeoutMs });
  }

  /** Returns the payments that the wallet holds, in the order in which it will make them. */
  async listUnfinished(): Promise<UnfinishedPayment[]> {
    return (await this.executeCall<UnfinishedPayment[]>("list_unfinished")).map(restoreExpiry);
  }

  /**
   * Drops these payments and frees their keys, or throws `already_signed` if one is final, or is
   * signed and becomes final after all. The others are cancelled all the same, and one whose expiry
   * time has passed ends as `expired`. After dropping one that an unknown transfer may have made,
   * it throws `indeterminate`. So it does for an unused key that another copy of the wallet may have
   * paid. Without a quorum it throws `unavailable`, and completes the cancellation later.
   */
  cancelPayments(keys: readonly string[]): Promise<void> {
    return this.sendKeys("cancel_payments", keys);
  }

  /** Returns the stored payments that have failed, even while no call waited, oldest first. */
  async listFailed(): Promise<FailedPayment[]> {
    const values: (Omit<FailedPayment, "error"> & { error: CoreError })[] =
      await this.executeCall("list_failed");
    return values.map((value) => ({ ...restoreExpiry(value), error: buildError(value.error) }));
  }

  /** Removes these payments from `listFailed`, as storing a payment with their key does. */
  forgetFailed(keys: readonly string[]): Promise<void> {
    return this.sendKeys("forget_failed", keys);
  }

  /** Waits until no payment is unfinished and the proven balance is fresh. */
  synchronize(options: WaitOptions = {}): Promise<Progress> {
    return this.readProgress("synchronize", options);
  }

  /**
   * Finds the account's sequence, and completes a transfer that a validator has locked.
   *
   * It needs a signed reply from every validator. `acceptQuorum` is the user's confirmation to go on
   * with fewer, which may miss a pending transfer. Then it fetches what other copies paid from the
   * indexers, and succeeds even if `missingTransferCount` stays above 0.
   */
  restore({
    acceptQuorum = false,
    timeoutMs,
  }: WaitOptions & { acceptQuorum?: boolean } = {}): Promise<Progress> {
    return this.readProgress("restore", { acceptQuorum, timeoutMs });
  }

  /** Exempts these idempotency keys from `possible_repeat`. The exemption is not stored. */
  confirmRepeats(keys: readonly string[]): Promise<void> {
    return this.sendKeys("confirm_repeats", keys);
  }

  /** Forgets the missing transfers for good, at the risk of repeating their payments. */
  acceptMissingHistory(): Promise<void> {
    return this.executeCall("accept_missing_history");
  }

  /** Stores the certificate of a payment to this account, and waits until it is delivered. */
  async receiveCertificate(
    certificate: AnyCertificate,
    { timeoutMs }: WaitOptions = {},
  ): Promise<void> {
    const values = { timeoutMs, certificate: tagCertificate(certificate) };
    await this.executeCall("receive_certificate", values);
  }

  /** Waits until a quorum has applied every certificate. Call it before exiting. */
  deliverCertificates(options: WaitOptions = {}): Promise<void> {
    return this.executeCall("deliver_certificates", options);
  }

  getProgress(): Promise<Progress> {
    return this.readProgress("get_progress");
  }

  /** Waits for a commit in progress and closes the store. Unfinished payments stay queued. */
  async close(): Promise<void> {
    const { engine } = this.client;
    await engine.executeCall("close_wallet", { wallet: this.id });
    if (engine.wallets.delete(this.id)) ownedStores.delete(this.store);
    await this.store.close();
  }

  private async sendKeys(name: string, keys: readonly string[]): Promise<void> {
    if (typeof keys === "string") throw new FormatError("keys is one string, expected an array");
    await this.executeCall(name, { keys: [...keys].map(checkKey) });
  }

  private async readProgress(name: string, values: object = {}): Promise<Progress> {
    const { obstacle, ...progress } = await this.executeCall<
      Omit<Progress, "obstacle"> & { obstacle?: { code: string; detail: string } }
    >(name, values);
    return { ...progress, obstacle: obstacle && new GatewayError(obstacle.code, obstacle.detail) };
  }

  private executeCall<T>(
    name: string,
    values: object = {},
    receipts: Deferred<Receipt>[] = [],
  ): Promise<T> {
    const fields = { wallet: this.id, call: { [name]: values } };
    return this.client.engine.executeCall("call_wallet", fields, receipts) as Promise<T>;
  }

  private async handleRequest(request: WalletRequest): Promise<object> {
    const { store } = this;
    switch (request.type) {
      case "sign":
        return { signature: await this.signer.signDigest(request.digest) };
      case "list_keys":
        return { keys: await store.listKeys?.() };
      case "read": {
        const values = [];
        for (const key of request.keys) values.push(await store.readValue(key));
        return { values };
      }
      case "commit": {
        const [batch, { fence }] = [new Map(request.batch), request];
        if (fence) return { committed: await store.commitFencedBatch?.(batch, ...fence) };
        await store.commitBatch(batch);
        return { committed: true };
      }
    }
  }
}

function convertPayment(payment: Payment | undefined): [string, object, number | undefined] {
  if (!payment) throw new FormatError(`payment is ${String(payment)}, expected an object`);
  return [checkKey(payment.key), convertCredit(payment), convertExpiry(payment.expiresAt)];
}

/** Returns the milliseconds since the Unix epoch. */
export function convertExpiry(expiresAt: Date | undefined): number | undefined {
  if (expiresAt !== undefined && !(expiresAt instanceof Date))
    throw new FormatError(`expiresAt is of type ${typeof expiresAt}, expected Date`);
  return expiresAt?.getTime();
}

/** Replaces `expiresAtMs` in the core's form of a payment. */
export function restoreExpiry<T extends Payment>(value: T & { expiresAtMs?: number }): T {
  const { expiresAtMs, ...payment } = value;
  return (
    expiresAtMs === undefined ? payment : { ...payment, expiresAt: new Date(expiresAtMs) }
  ) as T;
}

/** With a lone surrogate, two keys would share one UTF-8 encoding. */
function checkKey(key: string): string {
  if (typeof key !== "string")
    throw new FormatError(`key is of type ${typeof key}, expected string`);
  if (/\p{Surrogate}/u.test(key)) throw new FormatError("idempotency key has a lone surrogate");
  return key;
}
