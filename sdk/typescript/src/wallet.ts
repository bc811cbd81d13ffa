/**
 * A wallet that pays exactly once and never signs two transfers for one sequence.
 *
 * Two signed transfers for one sequence can lock an account for good. These rules prevent that:
 *
 * - A transfer is durable before it is sent, and stays pending until a certificate closes its slot.
 * - A transfer is signed only if a proven lower bound of the balance covers it, so the wallet never
 *   has a reason to replace it.
 * - After opening, the wallet signs nothing until a survey of a quorum of validators shows no
 *   transfer that it does not know. Such a transfer proves that this is an outdated copy, which signs
 *   nothing more until it is restored.
 */

import { type Certificate, verifyCertificate } from "./certificate.js";
import { type Account, type Client, type SlotReport, SupersededError } from "./client.js";
import type { SigningKey } from "./crypto.js";
import { GatewayError, QuorumPayError, WalletError } from "./errors.js";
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

/** A summary of a wallet's state. */
export interface Progress {
  readonly nextSequence: bigint;
  /** A lower bound of the balance, before the unfinished payments. */
  readonly provenBalance: bigint;
  readonly unfinishedCount: number;
  /** Certificates that a quorum has not acknowledged yet. */
  readonly undeliveredCount: number;
  readonly needsRestore: boolean;
  /** Why the last attempt achieved nothing. The wallet retries. */
  readonly obstacle: GatewayError | undefined;
}

export interface WaitOptions {
  /** Ends only the caller's wait, with the code `timeout`. A queued payment is still made. */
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
  private obstacle: GatewayError | undefined;
  private restorePolicy: "all_validators" | "quorum" | undefined;
  /** A survey is due while the number of the last request exceeds that of the last success. */
  private requestedSurvey = 1;
  private completedSurvey = 0;
  /** While a transfer stays pending, submissions alternate with surveys, which find the cause. */
  private isSubmissionDue = true;
  private retryDelayMs = MIN_RETRY_DELAY_MS;
  private retryTime = 0;
  private deliveryTime = 0;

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

  /** Makes `payment` unless its key is used, and returns its receipt once it is final. */
  async pay(payment: Payment, options: WaitOptions = {}): Promise<Receipt> {
    return this.limitWait(Promise.race(await this.enqueue([payment])), options);
  }

  /** Durably queues all of `payments` or none, and returns the promise of each one's receipt. */
  async enqueue(payments: readonly Payment[]): Promise<Promise<Receipt>[]> {
    // Reading a malformed argument may throw, which must not stop the wallet.
    const copies = payments.map((payment) => ({ ...payment }));
    const receipts = await this.runExclusive(async () => {
      const results = await this.state.enqueuePayments(copies);
      return results.map(([key, result]) => this.trackReceipt(key, result));
    });
    // A separate task, so that concurrent calls share one commit.
    await this.runExclusive(() => this.commitState());
    return receipts;
  }

  /** Waits until no payment is unfinished and the proven balance is fresh. */
  async synchronize(options: WaitOptions = {}): Promise<Progress> {
    await this.waitUntil(() => this.state.queue.size === 0, options);
    const number = ++this.requestedSurvey;
    await this.waitUntil(
      () => this.completedSurvey >= number || this.state.header.needsRestore,
      options,
    );
    const progress = await this.getProgress();
    if (progress.needsRestore) throw buildNeedsRestore();
    return progress;
  }

  /**
   * Finds the account's sequence, and completes a transfer that a validator has locked.
   *
   * It needs a reply from every validator through every gateway. `acceptQuorum` is the user's
   * confirmation to go on with fewer, which may miss a pending transfer.
   */
  async restore(options: WaitOptions & { acceptQuorum?: boolean } = {}): Promise<Progress> {
    this.restorePolicy = options.acceptQuorum ? "quorum" : "all_validators";
    await this.waitUntil(() => this.restorePolicy === undefined, options);
    const progress = await this.getProgress();
    if (progress.needsRestore) {
      const detail = "a validator or gateway did not answer, and may know a pending transfer";
      throw new WalletError("restore_unconfirmed", detail);
    }
    return progress;
  }

  /** Stores the certificate of a payment to this account, and waits until it is delivered. */
  async receiveCertificate(certificate: Certificate, options: WaitOptions = {}): Promise<void> {
    verifyCertificate(this.client.network, certificate);
    await this.updateState((state) => state.receiveCertificate(certificate));
    await this.deliverCertificates(options);
  }

  /** Waits until a quorum has acknowledged every certificate. Call it before exiting. */
  async deliverCertificates(options: WaitOptions = {}): Promise<void> {
    this.deliveryTime = 0;
    await this.waitUntil(() => this.state.countUndelivered() === 0, options);
  }

  async getProgress(): Promise<Progress> {
    return this.updateState((state) => ({
      nextSequence: state.header.nextSequence,
      provenBalance: state.header.provenBalance,
      unfinishedCount: state.queue.size,
      undeliveredCount: state.countUndelivered(),
      needsRestore: state.header.needsRestore,
      obstacle: this.obstacle,
    }));
  }

  /** Waits for the request in flight and closes the store. Unfinished payments stay queued. */
  async close(): Promise<void> {
    this.stop(new WalletError("stopped", "the wallet is closed"));
    await Promise.all([this.action, this.lastTask]);
    await this.store.close();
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
      const detail = `not finished after ${timeoutMs} ms; the last obstacle was ${String(this.obstacle)}`;
      timeout.settle(new WalletError("timeout", detail));
    }, timeoutMs);
    return Promise.race([promise, timeout.promise]).finally(() => clearTimeout(timer));
  }

  /** Starts the action that is due, or sets the timer for the next, unless one is in flight. */
  private scheduleAction(): void {
    if (this.action || this.stopReason) return;
    clearTimeout(this.timer);
    const [{ state }, now] = [this, performance.now()];
    const needsSurvey = this.completedSurvey < this.requestedSurvey;
    const hasWork = !state.header.needsRestore && (needsSurvey || state.queue.size > 0);
    const deliveryTime = state.countUndelivered() > 0 ? this.deliveryTime : Infinity;
    const dueTime = Math.min(
      deliveryTime,
      hasWork || this.restorePolicy ? this.retryTime : Infinity,
    );
    if (dueTime <= now) {
      this.action = (deliveryTime <= now ? this.submitCertificates() : this.advanceQueue())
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
      this.client.switchGateway();
      this.obstacle = error;
      this.retryTime = performance.now() + Math.max(this.retryDelayMs, error.retryAfterMs);
      this.retryDelayMs = Math.min(2 * this.retryDelayMs, MAX_RETRY_DELAY_MS);
    } else {
      this.stop(error);
    }
  }

  private clearObstacle(): void {
    [this.obstacle, this.retryDelayMs] = [undefined, MIN_RETRY_DELAY_MS];
  }

  private async advanceQueue(): Promise<void> {
    const signed = await this.updateState((state) => {
      if (!state.pending && this.completedSurvey === this.requestedSurvey) {
        state.signFundedPayments();
        this.isSubmissionDue = true;
      }
      return this.isSubmissionDue ? state.pending : undefined;
    });
    this.isSubmissionDue = !signed;
    if (!signed) return this.surveyValidators();
    const certificate = await this.client.submitTransfer(signed).catch((error: unknown) => {
      if (error instanceof SupersededError) return error.certificate;
      throw error;
    });
    await this.updateState((state) => {
      state.recordCertificate(certificate);
      this.clearObstacle();
      if (state.received.length === 0) this.deliveryTime = performance.now() + DELIVERY_DELAY_MS;
    });
  }

  private async surveyValidators(): Promise<void> {
    const { client, address, requestedSurvey, restorePolicy } = this;
    const { nextSequence, queueEnd } = this.state.header;
    const accounts = await client.readSignedAccounts(address, nextSequence);
    const reports = restorePolicy
      ? await client.querySlotAtAllGateways(this.key, nextSequence)
      : [await client.querySlot(this.key, nextSequence)];
    const isStalled = await this.updateState((state) => {
      const balance = this.applyFindings(accounts, reports);
      if (balance !== undefined && !state.pending) {
        state.recordBalance(balance, queueEnd);
        this.completedSurvey = requestedSurvey;
        this.clearObstacle();
        if (restorePolicy === "quorum" || (restorePolicy && this.isComplete(reports))) {
          state.header.needsRestore = false;
        }
        if (restorePolicy === this.restorePolicy) this.restorePolicy = undefined;
      }
      return balance === undefined && state.header.nextSequence === nextSequence;
    });
    if (isStalled) {
      const detail = `fewer than a quorum of validators are at sequence ${nextSequence}`;
      throw new GatewayError("sequence_not_reached", detail);
    }
  }

  /** Records what other copies did. Returns the proven balance if a quorum is at the slot. */
  private applyFindings(accounts: Account[], reports: SlotReport[]): bigint | undefined {
    const [{ state }, { maxFaulty, quorum }] = [this, this.client.network];
    // At least one of the f + 1 highest values is an honest validator's.
    const findProven = (values: bigint[]) => values.sort((a, b) => Number(b - a))[maxFaulty] ?? 0n;
    const sequence = state.header.nextSequence;
    const provenSequence = findProven(accounts.map((account) => account.nextSequence));
    // The pending transfer may have used one sequence, and its resubmission will tell.
    if (provenSequence > sequence + (state.pending ? 1n : 0n)) {
      state.skipToSequence(provenSequence);
      return undefined;
    }
    state.adoptLockedTransfers(reports.flatMap((report) => report.transfers));
    const current = accounts.filter((account) => account.nextSequence === sequence);
    const isOpen = reports.some(
      (each) => each.replyCount - each.appliedCount - each.gapCount >= quorum,
    );
    const hasQuorum = isOpen && current.length >= quorum;
    return hasQuorum ? findProven(current.map((account) => account.balance)) : undefined;
  }

  private isComplete(reports: SlotReport[]): boolean {
    const validatorCount = this.client.network.validatorKeys.length;
    const complete = reports.filter(
      (each) => each.replyCount - each.appliedCount === validatorCount,
    );
    return complete.length === this.client.gatewayUrls.length;
  }

  private async submitCertificates(): Promise<void> {
    for (const certificate of await this.updateState((state) => state.readUndelivered())) {
      await this.client.submitCertificate(certificate).catch((error: unknown) => {
        this.deliveryTime = performance.now() + DELIVERY_DELAY_MS;
        throw error;
      });
      await this.updateState((state) => state.recordAcknowledgment(certificate));
    }
  }
}
