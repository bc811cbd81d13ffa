/**
 * A wallet that pays exactly once and never signs two transfers for one sequence.
 *
 * Two signed transfers for one sequence can lock an account for good. These rules prevent that:
 *
 * - A transfer is durable before it is sent, and stays pending until a certificate closes its slot.
 * - A transfer is signed only if a proven lower bound of the balance covers it, so the wallet never
 *   has a reason to replace it.
 * - After opening, the wallet signs nothing until a quorum of validators has signed that its next
 *   sequence is unlocked. A transfer that it does not know proves that this is an outdated copy, which
 *   signs nothing more until it is restored.
 */

import { type AnyCertificate, getSlot, verifyCertificate } from "./certificate.js";
import { type Client, SupersededError } from "./client.js";
import type { SigningKey } from "./crypto.js";
import {
  FormatError,
  GatewayError,
  QuorumPayError,
  requireGatewayError,
  WalletError,
} from "./errors.js";
import { type Account, type Gateway, selectHighest, type SlotReport } from "./gateway.js";
import {
  buildNeedsRestore,
  type KeyOrigin,
  type Payment,
  type Receipt,
  type Result,
  WalletState,
} from "./state.js";
import type { Store } from "./store.js";

/** About the time that validators need to apply a certificate. It doubles after each failure. */
const MIN_RETRY_DELAY_MS = 20;
const MAX_RETRY_DELAY_MS = 2000;
/**
 * The gateway distributes each certificate, and the next transfer's certificate implies the
 * acknowledgment. So a wallet that pays again within this time delivers none itself.
 */
const DELIVERY_DELAY_MS = 1000;
/** The time that `restore` gives the indexers for each transfer, which they may not have stored yet. */
const IMPORT_TIMEOUT_MS = 5000;
const IMPORT_RETRY_DELAY_MS = IMPORT_TIMEOUT_MS / 25;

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

/** A promise with its settlement. A rejection that nobody awaits is not an error. */
class Deferred<T> {
  settle!: (result: T | WalletError) => void;
  readonly promise: Promise<T>;

  constructor() {
    this.promise = new Promise((resolve, reject) => {
      this.settle = (result) => (result instanceof WalletError ? reject(result) : resolve(result));
    });
    this.promise.catch(() => undefined);
  }
}

/**
 * One account's wallet. Concurrent payments leave together as one transfer. It retries in the
 * background until the network answers, after a restart too.
 */
export class Wallet {
  readonly address: string;
  private readonly receipts = new Map<string, Deferred<Receipt>>();
  /** Each condition is evaluated after every commit. */
  private readonly waiters = new Map<Deferred<undefined>, () => boolean>();
  /** The end of the chain of tasks that access the state. */
  private lastTask: Promise<unknown> = Promise.resolve();
  /** The network I/O in flight. */
  private action: Promise<void> | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private stopReason: WalletError | undefined;
  private retryReason: GatewayError | undefined;
  private restorePolicy: "all_validators" | "quorum" | undefined;
  /** A state query is due while the number of the last request exceeds that of the last success. */
  private requestedQuery = 1;
  private completedQuery = 0;
  /** While a transfer stays pending, submissions alternate with queries, which find the cause. */
  private isSubmissionDue = true;
  private retryDelayMs = MIN_RETRY_DELAY_MS;
  private retryTime = 0;
  private deliveryTime = 0;
  /** While it is set, the wallet fetches its missing transfers. */
  private importDeadline: number | undefined;
  private importTime = 0;

  private constructor(
    private readonly client: Client,
    private readonly key: SigningKey,
    private readonly store: Store,
    private readonly state: WalletState,
  ) {
    this.address = state.header.address;
    this.scheduleAction();
  }

  /**
   * Takes ownership of `store`, and resumes its unfinished payments.
   *
   * `origin` matters only for an empty store. Pass "generated" if the key has never signed. With
   * "imported", the wallet signs nothing until `restore` has succeeded.
   */
  static async open(
    client: Client,
    key: SigningKey,
    store: Store,
    { origin = "imported" }: { origin?: KeyOrigin } = {},
  ): Promise<Wallet> {
    try {
      const state = await WalletState.load(client.network, key, store, origin);
      await state.commit();
      return new Wallet(client, key, store, state);
    } catch (error) {
      await store.close();
      throw error;
    }
  }

  /**
   * Makes `payment` unless its key is used, and returns its receipt once it is final. A new payment
   * that is still unsigned after `timeoutMs` is dropped, with the code `not_sent`.
   */
  async pay(payment: Payment, { timeoutMs }: WaitOptions = {}): Promise<Receipt> {
    const copy = { ...payment };
    const receipts = await this.addPayments([copy], timeoutMs !== undefined);
    return this.limitWait(Promise.race(receipts), { timeoutMs }).catch(async (error: unknown) => {
      await this.updateState((state) => {
        // Another call may have ended this payment, and a third may have reused its key.
        const isCurrent = this.receipts.get(copy.key)?.promise === receipts[0];
        const detail = `nothing was signed ${this.describeDelay(timeoutMs)}`;
        if (isCurrent) state.dropProvisional(copy.key, new WalletError("not_sent", detail));
      });
      // The payment's result, if it has one now, takes precedence over the timeout.
      return Promise.race([...receipts, Promise.reject(error as WalletError)]);
    });
  }

  /**
   * Durably queues all of `payments` or none, and returns the promise of each one's receipt. They
   * never expire.
   */
  async enqueue(payments: readonly Payment[]): Promise<Promise<Receipt>[]> {
    // Reading a malformed argument may throw, which must not stop the wallet.
    const copies = payments.map((payment) => ({ ...payment }));
    return this.addPayments(copies, false);
  }

  /** Waits until no payment is unfinished and the proven balance is fresh. */
  async synchronize(options: WaitOptions = {}): Promise<Progress> {
    await this.waitUntil(() => this.state.countUnfinished() === 0, options);
    const number = ++this.requestedQuery;
    await this.waitUntil(
      () => this.completedQuery >= number || this.state.header.needsRestore,
      options,
    );
    const progress = await this.getProgress();
    if (progress.needsRestore) throw buildNeedsRestore();
    return progress;
  }

  /**
   * Finds the account's sequence, and completes a transfer that a validator has locked.
   *
   * It needs a signed reply from every validator. `acceptQuorum` is the user's confirmation to go on
   * with fewer, which may miss a pending transfer. Then it fetches what other copies paid from the
   * indexers, and succeeds even if `missingTransferCount` stays above 0.
   */
  async restore(options: WaitOptions & { acceptQuorum?: boolean } = {}): Promise<Progress> {
    this.restorePolicy = options.acceptQuorum ? "quorum" : "all_validators";
    await this.waitUntil(() => !this.restorePolicy && !this.importDeadline, options);
    const progress = await this.getProgress();
    if (progress.needsRestore) {
      const detail = "a validator did not answer, and may know a pending transfer";
      throw new WalletError("restore_unconfirmed", detail);
    }
    return progress;
  }

  /** Exempts these idempotency keys from `possible_repeat`. The exemption is not stored. */
  async confirmRepeats(keys: readonly string[]): Promise<void> {
    if (typeof keys === "string") throw new FormatError("keys is one string, expected an array");
    const copies = [...keys];
    await this.updateState((state) => copies.forEach((key) => state.confirmedKeys.add(key)));
  }

  /** Forgets the missing transfers for good, at the risk of repeating their payments. */
  async acceptMissingHistory(): Promise<void> {
    await this.updateState((state) => (state.header.missingRanges = []));
  }

  /** Stores the certificate of a payment to this account, and waits until it is delivered. */
  async receiveCertificate(certificate: AnyCertificate, options: WaitOptions = {}): Promise<void> {
    verifyCertificate(this.client.network, certificate);
    await this.updateState((state) => state.receiveCertificate(certificate));
    await this.deliverCertificates(options);
  }

  /** Waits until a quorum has applied every certificate. Call it before exiting. */
  async deliverCertificates(options: WaitOptions = {}): Promise<void> {
    this.deliveryTime = 0;
    await this.waitUntil(() => this.state.countUndelivered() === 0, options);
  }

  async getProgress(): Promise<Progress> {
    return this.updateState((state) => ({
      nextSequence: state.header.nextSequence,
      provenBalance: state.header.provenBalance,
      unfinishedCount: state.countUnfinished(),
      undeliveredCount: state.countUndelivered(),
      needsRestore: state.header.needsRestore,
      obstacle: this.retryReason,
      missingTransferCount: state.countMissingTransfers(),
    }));
  }

  /** Waits for the request in flight and closes the store. Unfinished payments stay queued. */
  async close(): Promise<void> {
    this.stop(new WalletError("stopped", "the wallet is closed"));
    await Promise.all([this.action, this.lastTask]);
    await this.store.close();
  }

  private async addPayments(
    payments: readonly Payment[],
    isProvisional: boolean,
  ): Promise<Promise<Receipt>[]> {
    const receipts = await this.runExclusive(async () => {
      const results = await this.state.enqueuePayments(payments, isProvisional);
      return results.map(([key, result]) => this.trackReceipt(key, result));
    });
    // A separate task, so that concurrent calls share one commit.
    await this.runExclusive(() => this.commitState());
    return receipts;
  }

  /** Commits before any change is visible outside. */
  private updateState<T>(update: (state: WalletState) => T | Promise<T>): Promise<T> {
    return this.runExclusive(async () => {
      const value = await update(this.state);
      await this.commitState();
      return value;
    });
  }

  /**
   * The package's own errors precede any change. After another, the state in memory may differ from
   * the store, so the wallet stops.
   */
  private runExclusive<T>(task: () => T | Promise<T>): Promise<T> {
    const result = this.lastTask.then(async () => {
      if (this.stopReason) throw this.stopReason;
      try {
        return await task();
      } catch (error) {
        const isCorrupt = error instanceof WalletError && error.code === "corrupt_store";
        throw error instanceof QuorumPayError && !isCorrupt ? error : this.stop(error);
      }
    });
    this.lastTask = result.catch(() => undefined);
    return result;
  }

  private async commitState(): Promise<void> {
    const results = await this.state.commit().catch((error: unknown) => {
      throw this.stop(error);
    });
    for (const [key, result] of results) {
      this.receipts.get(key)?.settle(result);
      this.receipts.delete(key);
    }
    for (const [waiter, isDone] of this.waiters) if (isDone()) waiter.settle(undefined);
    this.scheduleAction();
  }

  private trackReceipt(key: string, result: Result | undefined): Promise<Receipt> {
    const receipt = this.receipts.get(key) ?? new Deferred<Receipt>();
    if (result) receipt.settle(result);
    else this.receipts.set(key, receipt);
    return receipt.promise;
  }

  private stop(cause: unknown): WalletError {
    this.stopReason ??=
      cause instanceof WalletError ? cause : new WalletError("stopped", String(cause));
    clearTimeout(this.timer);
    for (const each of [...this.receipts.values(), ...this.waiters.keys()])
      each.settle(this.stopReason);
    return this.stopReason;
  }

  private async waitUntil(isDone: () => boolean, options: WaitOptions): Promise<void> {
    const waiter = new Deferred<undefined>();
    try {
      await this.updateState(() => this.waiters.set(waiter, isDone));
      await this.limitWait(waiter.promise, options);
    } finally {
      this.waiters.delete(waiter);
    }
  }

  private async limitWait<T>(promise: Promise<T>, { timeoutMs }: WaitOptions): Promise<T> {
    if (timeoutMs === undefined) return promise;
    const timeout = new Deferred<never>();
    const timer = setTimeout(() => {
      timeout.settle(new WalletError("timeout", `not finished ${this.describeDelay(timeoutMs)}`));
    }, timeoutMs);
    return Promise.race([promise, timeout.promise]).finally(() => clearTimeout(timer));
  }

  private describeDelay(timeoutMs: number | undefined): string {
    return `in ${String(timeoutMs)} ms: ${this.retryReason?.message ?? "no gateway has answered yet"}`;
  }

  /** Starts the action that is due, or sets the timer for the next, unless one is in flight. */
  private scheduleAction(): void {
    if (this.action || this.stopReason) return;
    clearTimeout(this.timer);
    const [{ state }, now] = [this, performance.now()];
    const needsQuery = this.completedQuery < this.requestedQuery;
    const hasWork = !state.header.needsRestore && (needsQuery || state.countUnfinished() > 0);
    const schedule: [dueTime: number, action: () => Promise<void>][] = [];
    if (state.countUndelivered() > 0) {
      schedule.push([this.deliveryTime, () => this.submitCertificates()]);
    }
    if (hasWork || this.restorePolicy) schedule.push([this.retryTime, () => this.advanceQueue()]);
    if (this.importDeadline) schedule.push([this.importTime, () => this.importTransfer()]);
    const dueTime = Math.min(...schedule.map(([time]) => time));
    const action = schedule.find(([time]) => time <= now)?.[1];
    if (action) {
      this.action = action()
        .catch((error: unknown) => this.handleFailure(error))
        .finally(() => {
          this.action = undefined;
          this.scheduleAction();
        });
    } else if (dueTime < Infinity) {
      this.timer = setTimeout(() => this.scheduleAction(), dueTime - now);
    }
  }

  private handleFailure(error: unknown): void {
    if (error instanceof GatewayError) {
      this.retryReason = error;
      this.retryTime = performance.now() + Math.max(this.retryDelayMs, error.retryAfterMs);
      this.retryDelayMs = Math.min(2 * this.retryDelayMs, MAX_RETRY_DELAY_MS);
    } else {
      this.stop(error);
    }
  }

  private clearRetryReason(): void {
    [this.retryReason, this.retryDelayMs] = [undefined, MIN_RETRY_DELAY_MS];
  }

  private async advanceQueue(): Promise<void> {
    const signed = await this.updateState((state) => {
      if (!state.pending && this.completedQuery === this.requestedQuery) {
        state.signFundedPayments();
        this.isSubmissionDue = true;
      }
      return this.isSubmissionDue ? state.pending : undefined;
    });
    this.isSubmissionDue = !signed;
    if (!signed) return this.queryState();
    const certificate = await this.client.submitTransfer(signed).catch((error: unknown) => {
      if (error instanceof SupersededError) return error.certificate;
      throw error;
    });
    await this.updateState((state) => {
      state.recordCertificate(certificate);
      this.clearRetryReason();
      if (state.received.length === 0) this.deliveryTime = performance.now() + DELIVERY_DELAY_MS;
    });
  }

  private async queryState(): Promise<void> {
    const { client, key, requestedQuery, restorePolicy } = this;
    const { nextSequence, queueEnd } = this.state.header;
    const provisional = new Map(this.state.provisional);
    const balances: bigint[] = [];
    const queryGateway = async (gateway: Gateway) => {
      const accounts = await gateway.readSignedAccounts(key.publicKey, nextSequence);
      const report = await gateway.querySlot(key, nextSequence);
      const balance = await this.updateState(() => this.applyVerifiedState(accounts, report));
      if (balance === undefined) return;
      balances.push(balance);
      const openCount = report.unlockedCount + report.gapCount;
      if (restorePolicy && openCount < client.network.validatorKeys.length) {
        throw new GatewayError("incomplete", `only ${openCount} validators have no lock`);
      }
    };
    let isRestored = restorePolicy !== undefined;
    try {
      await client.tryGateways(key.publicKey, queryGateway);
    } catch (error) {
      if (balances.length === 0 || !(error instanceof GatewayError)) throw error;
      isRestored = restorePolicy === "quorum";
    }
    await this.updateState((state) => {
      if (state.pending || state.header.nextSequence !== nextSequence) return;
      const balance = balances.reduce((left, right) => (left > right ? left : right));
      state.recordBalance(balance, queueEnd, provisional);
      this.completedQuery = requestedQuery;
      this.clearRetryReason();
      if (isRestored) {
        state.header.needsRestore = false;
        this.resetImportDeadline();
      }
      if (restorePolicy === this.restorePolicy) this.restorePolicy = undefined;
    });
  }

  /** Records what other copies did. Returns the proven balance, unless the slot is in use. */
  private applyVerifiedState(accounts: Account[], report: SlotReport): bigint | undefined {
    const [{ state }, { maxFaulty, quorum }] = [this, this.client.network];
    const sequence = state.header.nextSequence;
    // At least one of the f + 1 highest values is an honest validator's.
    const provenSequence = selectHighest(accounts, "nextSequence", maxFaulty);
    // The pending transfer may have used one sequence, and its resubmission will tell.
    if (provenSequence > sequence + (state.pending ? 1n : 0n)) {
      state.skipToSequence(provenSequence);
      return undefined;
    }
    state.adoptLockedTransfers(report.transfers);
    if (state.pending) return undefined;
    const current = accounts.filter((account) => account.nextSequence === sequence);
    if (Math.min(current.length, report.unlockedCount) < quorum) {
      const detail = `fewer than a quorum of validators are unlocked at sequence ${sequence}`;
      throw new GatewayError("sequence_not_reached", detail);
    }
    return selectHighest(current, "balance", maxFaulty);
  }

  private resetImportDeadline(): void {
    const hasWork =
      this.state.countMissingTransfers() > 0 && this.client.network.indexerUrls.length > 0;
    this.importDeadline = hasWork ? performance.now() + IMPORT_TIMEOUT_MS : undefined;
  }

  private async importTransfer(): Promise<void> {
    const range = this.state.header.missingRanges[0];
    const result =
      range && (await this.client.fetchCertificate(this.key, range[0]).catch(requireGatewayError));
    await this.updateState((state) => {
      if (result instanceof GatewayError) {
        const now = performance.now();
        [this.retryReason, this.importTime] = [result, now + IMPORT_RETRY_DELAY_MS];
        if (this.importDeadline && now > this.importDeadline) this.importDeadline = undefined;
      } else {
        if (result) state.recordMissingTransfer(result.transfer);
        this.retryReason = undefined;
        this.resetImportDeadline();
      }
    });
  }

  /** A failure delays neither the other certificates nor the queue. */
  private async submitCertificates(): Promise<void> {
    for (const certificate of await this.updateState((state) => state.readUndelivered())) {
      const error = await this.client.submitCertificate(certificate).catch(requireGatewayError);
      await this.updateState((state) => {
        if (!error) state.recordDelivery(getSlot(certificate));
        else [this.retryReason, this.deliveryTime] = [error, performance.now() + DELIVERY_DELAY_MS];
      });
    }
  }
}
