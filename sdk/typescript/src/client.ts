/** Requests to gateways and indexers, with failover. No result rests on a server's word. */

import { type AnyCertificate, type Certificate, tagCertificate } from "./certificate.js";
import { callNative } from "./core.js";
import type { Signer } from "./crypto.js";
import { Engine } from "./engine.js";
import { QuorumPayError } from "./errors.js";
import type { Network } from "./network.js";
import { computeTransferId, type SignedTransfer } from "./transfer.js";

/** A gateway answers within 2 s. */
const DEFAULT_TIMEOUT_MS = 5000;

export interface Account {
  /** Base units. */
  readonly balance: bigint;
  readonly nextSequence: bigint;
  /** The number of outputs that the account has received. */
  readonly creditCount: bigint;
}

/** One sequence of an account, as counts of the validators' fresh, verified statements. */
export interface SlotReport {
  readonly replyCount: number;
  readonly appliedCount: number;
  readonly gapCount: number;
  readonly unlockedCount: number;
  /** The locked transfers, whose signatures are verified. */
  readonly transfers: readonly SignedTransfer[];
}

/** Another transfer is final for the sequence, and `certificate` proves that. */
export class SupersededError extends QuorumPayError {
  override name = "SupersededError";

  constructor(readonly certificate: Certificate) {
    super(`another transfer is final for sequence ${certificate.transfer.sequence}`);
  }
}

export interface ClientOptions {
  /** The default is those of the network file. */
  readonly gatewayUrls?: readonly string[];
  /** For one request. It grows by the time that its bytes take at 64 kbit/s. */
  readonly timeoutMs?: number;
}

/** Each call tries the gateways in turn, and throws a `GatewayError` if none has a result. */
export class Client {
  readonly gatewayUrls: readonly string[];
  /** @internal */
  readonly engine: Engine;

  constructor(
    readonly network: Network,
    { gatewayUrls = network.gatewayUrls, timeoutMs = DEFAULT_TIMEOUT_MS }: ClientOptions = {},
  ) {
    this.gatewayUrls = gatewayUrls;
    this.engine = new Engine(network, { gatewayUrls, timeoutMs });
  }

  /** Returns the URLs in the order that the account of `publicKey` prefers. */
  rankGateways(publicKey: Uint8Array): string[] {
    return callNative(publicKey, (_, key) => this.engine.native.rankGateways(key));
  }

  /** Returns the transfer's verified certificate. Submitting it again is always safe. */
  async submitTransfer(signed: SignedTransfer): Promise<Certificate> {
    const certificate = await this.executeCall<Certificate>("submit_transfer", { signed });
    const [actual, expected] = [certificate, signed].map(({ transfer }) =>
      computeTransferId(this.network, transfer).join(),
    );
    if (actual !== expected) throw new SupersededError(certificate);
    return certificate;
  }

  /** Resolves when a quorum of validators has signed that the transfer is applied. */
  async submitCertificate(certificate: AnyCertificate): Promise<void> {
    await this.executeCall("submit_certificate", { certificate: tagCertificate(certificate) });
  }

  /** Returns a fresh state that validators have signed: for display, never for signing. */
  async readAccount(address: string, minSequence = 0n): Promise<Account> {
    const key = this.network.parseAddress(address);
    return this.executeCall("read_account", { address: key, sequence: minSequence });
  }

  /** Returns the fresh, verified statements of at least a quorum of validators. */
  async readSignedAccounts(address: string, sequence: bigint): Promise<Account[]> {
    const key = this.network.parseAddress(address);
    return this.executeCall("read_signed_accounts", { address: key, sequence });
  }

  /** Asks every validator about one sequence of the account of `key`. */
  async querySlot(key: Signer, sequence: bigint): Promise<SlotReport> {
    return this.executeSignedCall("query_slot", key, { sequence });
  }

  /** Returns the verified certificate of one of the account's transfers, from an indexer. */
  async fetchCertificate(key: Signer, sequence: bigint): Promise<Certificate> {
    return this.executeSignedCall("fetch_certificate", key, { sequence });
  }

  /**
   * Answers the core's requests to sign with `key`, until `id` is deleted from `engine.wallets`.
   * @internal
   */
  registerSigner(key: Signer): { id: number; publicKey: Uint8Array } {
    const signer = { id: this.engine.allocateId(), publicKey: key.publicKey };
    this.engine.wallets.set(signer.id, async (request) =>
      request.type === "sign" ? { signature: await key.signDigest(request.digest) } : undefined,
    );
    return signer;
  }

  private async executeSignedCall<T>(name: string, key: Signer, values: object): Promise<T> {
    const signer = this.registerSigner(key);
    try {
      return await this.executeCall(name, { ...values, signer });
    } finally {
      this.engine.wallets.delete(signer.id);
    }
  }

  private executeCall<T>(name: string, values: object): Promise<T> {
    return this.engine.executeCall("call_client", { call: { [name]: values } }) as Promise<T>;
  }
}
