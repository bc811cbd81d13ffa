/** The feed, history, search and totals of indexers. A certificate proves each payment. */

import type { Client } from "./client.js";
import type { Signer } from "./crypto.js";
import { FormatError } from "./errors.js";

/** One output of a final transfer. `transferId` and `outputIndex` identify it. */
export interface FinalPayment {
  readonly direction: "debit" | "credit";
  /** In hexadecimal. */
  readonly transferId: string;
  readonly outputIndex: number;
  readonly sender: string;
  readonly sequence: bigint;
  readonly recipient: string;
  /** Base units. */
  readonly amount: bigint;
  readonly memo: Uint8Array;
  /** The median timestamp of the votes that accept the transfer. */
  readonly date: Date;
  /** For a credit, the input of `decodeCertificateFile`. */
  readonly certificateFile: Uint8Array | undefined;
}

/** A feed has one at its start, and at least one every 2 s. */
export interface FeedEvent {
  readonly payments: readonly FinalPayment[];
  /** Continues the feed after `payments`, at any indexer. */
  readonly cursor: string;
  /** The indexer's claim that it has reached the end of the validators' archives. */
  readonly isCurrent: boolean;
  /** The indexer's claim that it lacks a credit of these accounts, which validators have pruned. */
  readonly hasMissingCredits: boolean;
}

export interface IndexerOptions {
  /** The default is those of the network file. */
  readonly indexerUrls?: readonly string[];
  /** The token of the operator of `indexerUrls`. */
  readonly token?: string;
}

export interface FeedOptions extends IndexerOptions {
  readonly cursor?: string;
  /** Where to start without a cursor. The default is "oldest". */
  readonly start?: "oldest" | "latest";
}

export interface HistoryOptions extends IndexerOptions {
  /** Accepts an indexer's claim that some payments have expired or are missing. */
  readonly acceptMissingHistory?: boolean;
}

export interface DateOptions extends HistoryOptions {
  /** The first time, or a day such as "2027-01-31". */
  readonly from?: Date | string;
  /** The last time or day, which is included. */
  readonly to?: Date | string;
  /** The time zone of days, in minutes east of UTC. The default is 0. */
  readonly utcOffsetMinutes?: number;
}

export interface SearchOptions extends DateOptions {
  /** The whole memo. Without it, any memo matches. */
  readonly reference?: string | Uint8Array;
}

/** An indexer's claim of one day's payments. Amounts are base units. */
export interface DailyTotals {
  /** Such as "2027-01-31". */
  readonly day: string;
  readonly creditCount: bigint;
  readonly creditAmount: bigint;
  readonly debitCount: bigint;
  readonly debitAmount: bigint;
}

type CorePayment = Omit<FinalPayment, "date"> & { dateMs: number };

/**
 * Iterates over the incoming payments, and throws a `GatewayError` once every indexer has failed.
 * `account` is a key, or addresses at a public indexer or with a `token`. Store an event's cursor
 * with its payments, and discard a payment that you have: they can repeat.
 */
export async function* followFeed(
  client: Client,
  account: Signer | string | readonly string[],
  { cursor, start = "oldest", ...options }: FeedOptions = {},
): AsyncGenerator<FeedEvent, void> {
  type CoreEvent = Omit<FeedEvent, "payments"> & { payments: CorePayment[] };
  const kind = { feed: { cursor, start } };
  for await (const event of readValues<CoreEvent>(client, account, { ...options, kind })) {
    yield { ...event, payments: event.payments.map(convertPayment) };
  }
}

/** Iterates over the debits and credits, newest first, and throws unless they are complete. */
export async function* readHistory(
  client: Client,
  account: Signer | string,
  { acceptMissingHistory = false, ...options }: HistoryOptions = {},
): AsyncGenerator<FinalPayment, void> {
  const kind = { history: { acceptMissingHistory } };
  for await (const page of readValues<CorePayment[]>(client, account, { ...options, kind })) {
    yield* page.map(convertPayment);
  }
}

/**
 * Iterates over the matching debits and credits, newest first. The indexer must claim the
 * validators' counts, but it can omit a match unnoticed.
 */
export async function* searchPayments(
  client: Client,
  account: Signer | string,
  { reference: memo, acceptMissingHistory = false, ...options }: SearchOptions = {},
): AsyncGenerator<FinalPayment, void> {
  const reference = typeof memo === "string" ? new TextEncoder().encode(memo) : memo;
  const kind = { search: { reference, dates: encodeDates(options), acceptMissingHistory } };
  for await (const page of readValues<CorePayment[]>(client, account, { ...options, kind })) {
    yield* page.map(convertPayment);
  }
}

/** Iterates over the days with payments, newest first. No certificate proves these sums. */
export async function* readDailyTotals(
  client: Client,
  account: Signer | string,
  { acceptMissingHistory = false, ...options }: DateOptions = {},
): AsyncGenerator<DailyTotals, void> {
  type AmountName = "creditAmount" | "debitAmount";
  type CoreTotals = Omit<DailyTotals, AmountName> & Record<AmountName, string>;
  const kind = { totals: { dates: encodeDates(options), acceptMissingHistory } };
  for await (const days of readValues<CoreTotals[]>(client, account, { ...options, kind })) {
    for (const { creditAmount, debitAmount, ...totals } of days) {
      yield { ...totals, creditAmount: BigInt(creditAmount), debitAmount: BigInt(debitAmount) };
    }
  }
}

function encodeDates({ from, to, utcOffsetMinutes = 0 }: DateOptions): object {
  const encodeBound = (name: string, bound?: Date | string) => {
    if (!(bound instanceof Date)) return bound;
    if (Number.isNaN(bound.getTime())) throw new FormatError(`${name} is an invalid Date`);
    return bound.toISOString();
  };
  return { from: encodeBound("from", from), to: encodeBound("to", to), utcOffsetMinutes };
}

async function* readValues<T>(
  client: Client,
  account: Signer | string | readonly string[],
  readerOptions: object,
): AsyncGenerator<T, void> {
  const { engine, network } = client;
  const source = typeof account === "string" ? [account] : account;
  const addresses = "publicKey" in source ? [network.formatAddress(source.publicKey)] : source;
  const signer = "publicKey" in source ? client.registerSigner(source) : undefined;
  const [reader, options] = [engine.allocateId(), { ...readerOptions, addresses, signer }];
  try {
    await engine.executeCall("open_reader", { reader, options });
    let value: unknown;
    while ((value = await engine.executeCall("read_next", { reader }))) yield value as T;
  } finally {
    if (signer) engine.wallets.delete(signer.id);
    await engine.executeCall("close_reader", { reader });
  }
}

function convertPayment({ dateMs, ...payment }: CorePayment): FinalPayment {
  return { ...payment, date: new Date(dateMs) };
}
