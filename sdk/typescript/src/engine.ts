/** Performs the I/O of the Rust core. */

import type * as native from "#core";

import type { Certificate, Receipt } from "./certificate.js";
import { buildError, callNative, type CoreError } from "./core.js";
import { WalletError } from "./errors.js";
import { shareConnection } from "./feed-connections.js";
import { fetchDirectly } from "./loopback.js";
import type { Network } from "./network.js";
import { nodeProcess } from "./node-process.js";
import { enableSocketReset } from "./socket-reset.js";

type Entry = [key: string, value: string | undefined];

export type WalletRequest = { wallet: number } & (
  | { type: "read"; keys: string[] }
  | { type: "list_keys" }
  | { type: "commit"; batch: Entry[]; fence?: Entry }
  | { type: "sign"; digest: Uint8Array }
);

interface HttpRequest {
  type: "http";
  url: string;
  isLoopback: boolean;
  headers: [string, string][];
  body?: string;
}

type Event = { id: number } & (
  | { type: "request"; request: HttpRequest | WalletRequest }
  | { type: "cancel" }
  | { type: "return"; value: unknown }
  | { type: "error"; index?: number; error: CoreError }
  | { type: "certificate"; transferId: string; certificate: Certificate }
  | ({ type: "receipt"; index: number } & Omit<Receipt, "certificate">)
);

/** A promise with its settlement. A rejection that nobody awaits is not an error. */
export class Deferred<T> {
  resolve!: (value: T) => void;
  reject!: (error: Error) => void;
  readonly promise = new Promise<T>((resolve, reject) => Object.assign(this, { resolve, reject }));

  constructor() {
    this.promise.catch(() => undefined);
  }
}

export class Engine {
  /** Each answers the requests to one wallet's store and signer. */
  readonly wallets = new Map<number, (request: WalletRequest) => Promise<unknown>>();
  readonly native: native.Engine;
  private lastId = 0;
  private readonly calls = new Map<number, Deferred<unknown>>();
  /** By the call's id and the payment's index. */
  private readonly receipts = new Map<string, Deferred<Receipt>>();
  private readonly requests = new Map<number, AbortController>();
  private timer: ReturnType<typeof setTimeout> | undefined;
  private isPollQueued = false;

  constructor(network: Network, options: { gatewayUrls: readonly string[]; timeoutMs: number }) {
    enableSocketReset();
    this.native = callNative(options, (module, value) => new module.Engine(network.native, value));
  }

  allocateId(): number {
    return ++this.lastId % 2 ** 32;
  }

  /** Returns the call's value. `receipts` get the results of its payments. */
  async executeCall(
    kind: string,
    fields: object,
    receipts: Deferred<Receipt>[] = [],
  ): Promise<unknown> {
    const [id, call] = [this.allocateId(), new Deferred()];
    this.addInput({ [kind]: { id, ...fields } });
    this.calls.set(id, call);
    receipts.forEach((receipt, index) => this.receipts.set(`${id}/${index}`, receipt));
    return call.promise.catch((error: unknown) => {
      receipts.forEach((_, index) => this.receipts.delete(`${id}/${index}`));
      throw error;
    });
  }

  private addInput(input: object): void {
    callNative(input, (_, value) => this.native.addInput(value));
    if (!this.isPollQueued) queueMicrotask(() => this.pollCore());
    this.isPollQueued = true;
  }

  private pollCore(): void {
    this.isPollQueued = false;
    const output: unknown = this.native.poll(performance.now(), Date.now());
    const { events, delayMs } = output as { events: Event[]; delayMs?: number };
    clearTimeout(this.timer);
    if (delayMs) this.timer = setTimeout(() => this.pollCore(), delayMs);
    const certificates: Record<string, Certificate> = {};
    for (const event of events) this.handleEvent(event, certificates);
  }

  private handleEvent(event: Event, certificates: Record<string, Certificate>): void {
    switch (event.type) {
      case "request":
        return void this.performRequest(event.id, event.request);
      case "cancel":
        return takeEntry(this.requests, event.id)?.abort();
      case "return":
        return takeEntry(this.calls, event.id)?.resolve(event.value);
      case "error": {
        const { id, index, error } = event;
        const deferred =
          index === undefined
            ? takeEntry(this.calls, id)
            : takeEntry(this.receipts, `${id}/${index}`);
        return deferred?.reject(buildError(error));
      }
      case "certificate":
        certificates[event.transferId] = event.certificate;
        return;
      case "receipt": {
        const { id, index, transferId, outputIndex, openingFee } = event;
        const receipt = {
          transferId,
          outputIndex,
          openingFee,
          certificate: certificates[transferId],
        };
        return takeEntry(this.receipts, `${id}/${index}`)?.resolve(receipt as Receipt);
      }
    }
  }

  private async performRequest(id: number, request: HttpRequest | WalletRequest): Promise<void> {
    try {
      const response =
        request.type === "http"
          ? this.exchangeHttp(id, request)
          : this.wallets.get(request.wallet)?.(request);
      this.sendResponse(id, await response);
    } catch (error) {
      const isCorrupt = error instanceof WalletError && error.code === "corrupt_store";
      this.sendResponse(id, { failed: { isCorrupt, detail: String(error) } });
    }
    this.requests.delete(id);
  }

  /** The core has the timeouts, and ends a request by cancelling it. */
  private async exchangeHttp(id: number, request: HttpRequest): Promise<"done"> {
    const { url, isLoopback, headers, body } = request;
    const controller = new AbortController();
    this.requests.set(id, controller);
    const [{ signal }, method] = [controller, body ? "POST" : "GET"];
    await shareConnection(url, async (mustEnd) => {
      const response = await (isLoopback && nodeProcess ? fetchDirectly : fetch)(url, {
        method,
        headers,
        body,
        signal,
        redirect: "error",
      });
      this.sendResponse(id, { head: { status: response.status, headers: response.headers } });
      const sink = new WritableStream<Uint8Array>({
        write: async (chunk) => {
          this.sendResponse(id, { chunk });
          if (await mustEnd(chunk)) controller.abort();
        },
      });
      await response.body?.pipeTo(sink, { signal });
    });
    return "done";
  }

  private sendResponse(id: number, response: unknown): void {
    this.addInput({ respond: { id, response } });
  }
}

function takeEntry<K, V>(map: Map<K, V>, key: K): V | undefined {
  const value = map.get(key);
  map.delete(key);
  return value;
}
