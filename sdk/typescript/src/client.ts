/** Requests to gateways and indexers, with failover. No result rests on a server's word. */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { computeExpiry, signQuery } from "./access.js";
import {
  type AnyCertificate,
  type Certificate,
  getSlot,
  verifyCertificate,
} from "./certificate.js";
import type { SigningKey } from "./crypto.js";
import { FormatError, GatewayError, QuorumPayError, requireGatewayError } from "./errors.js";
import { type Account, Gateway, type SlotReport, verifySlotCertificate } from "./gateway.js";
import type { Network } from "./network.js";
import { computeGatewayScore } from "./ranking.js";
import { isSameTransfer, type SignedTransfer } from "./transfer.js";
import { Transport } from "./transport.js";

const PROTOCOL_VERSION = "3";
/** A gateway answers within 2 s. */
const DEFAULT_TIMEOUT_MS = 5000;
/** A slot report with two of the largest transfers takes 2.3 MB. */
const MAX_RESPONSE_BYTES = 4 << 20;
/**
 * The statements of 256 validators take 80 KB. A longer response earns a longer timeout, so a gateway
 * may exceed its request by more only after the others have failed.
 */
const USUAL_RESPONSE_BYTES = 96 << 10;
/** A gateway that has failed goes last for this time, so that few calls wait for its timeout. */
const DEMOTION_MS = 6 * DEFAULT_TIMEOUT_MS;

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
  private readonly timeoutMs: number;
  private readonly identities = new Map<string, Uint8Array>();
  private readonly demotionEndTimes = new Map<string, number>();

  constructor(
    readonly network: Network,
    { gatewayUrls, timeoutMs = DEFAULT_TIMEOUT_MS }: ClientOptions = {},
  ) {
    for (const url of gatewayUrls ?? network.gatewayUrls) {
      this.identities.set(trimUrl(url), network.gatewayIdentities.get(url) ?? utf8ToBytes(url));
    }
    this.gatewayUrls = [...this.identities.keys()];
    if (this.gatewayUrls.length === 0) {
      throw new FormatError("no gateway: pass `gatewayUrls`, or add `http_url` to the network");
    }
    this.timeoutMs = timeoutMs;
  }

  /** Returns the URLs in the order that the account of `publicKey` prefers. */
  rankGateways(publicKey: Uint8Array): string[] {
    return [...this.identities]
      .map(([url, identity]) => ({ url, score: computeGatewayScore(identity, publicKey) }))
      .sort((left, right) => Number(right.score - left.score))
      .map(({ url }) => url);
  }

  /** Returns the transfer's verified certificate. Submitting it again is always safe. */
  async submitTransfer(signed: SignedTransfer): Promise<Certificate> {
    const { sender } = signed.transfer;
    const certificate = await this.tryGateways(sender, (gateway) => gateway.submitTransfer(signed));
    if (isSameTransfer(certificate.transfer, signed.transfer)) return certificate;
    throw new SupersededError(certificate);
  }

  /** Resolves when a quorum of validators has signed that the transfer is applied. */
  async submitCertificate(certificate: AnyCertificate): Promise<void> {
    verifyCertificate(this.network, certificate);
    const { sender } = getSlot(certificate);
    await this.tryGateways(sender, (gateway) => gateway.deliverCertificate(certificate));
  }

  /** Returns the medians of a quorum's fresh statements: for display, never for signing. */
  async readAccount(address: string, minSequence = 0n): Promise<Account> {
    const key = this.network.parseAddress(address);
    return this.tryGateways(key, (gateway) => gateway.readAccount(key, minSequence));
  }

  /** Returns the fresh, verified statements of at least a quorum of validators. */
  async readSignedAccounts(address: string, sequence: bigint): Promise<Account[]> {
    const key = this.network.parseAddress(address);
    return this.tryGateways(key, (gateway) => gateway.readSignedAccounts(key, sequence));
  }

  /** Asks every validator about one sequence of the account of `key`. */
  async querySlot(key: SigningKey, sequence: bigint): Promise<SlotReport> {
    return this.tryGateways(key.publicKey, (gateway) => gateway.querySlot(key, sequence));
  }

  /** Returns the verified certificate of one of the account's transfers, from an indexer. */
  async fetchCertificate(key: SigningKey, sequence: bigint): Promise<Certificate> {
    const [{ network }, slot] = [this, { sender: key.publicKey, sequence }];
    let lastError = new GatewayError("unreachable", "the network file lists no indexer");
    for (const url of network.indexerUrls) {
      try {
        return await new Transport(trimUrl(url), this.timeoutMs, MAX_RESPONSE_BYTES).sendRequest({
          path: `accounts/${network.formatAddress(key.publicKey)}/transfers/${sequence}`,
          authorize: (now) => signQuery(network, key, { expiresAt: computeExpiry(now) }),
          parse: (response) => verifySlotCertificate(network, slot, response),
        });
      } catch (error) {
        lastError = requireGatewayError(error);
      }
    }
    throw lastError;
  }

  /** Runs an account's `operation` on one gateway at a time, until it has a result. */
  async tryGateways<T>(
    publicKey: Uint8Array,
    operation: (gateway: Gateway) => Promise<T>,
  ): Promise<T> {
    const now = performance.now();
    const isDemoted = (url: string) => (this.demotionEndTimes.get(url) ?? now) > now;
    const attempts = this.rankGateways(publicKey)
      .sort((left, right) => Number(isDemoted(left)) - Number(isDemoted(right)))
      .map((url) => ({ url, limit: USUAL_RESPONSE_BYTES }));
    const errors: GatewayError[] = [];
    for (const { url, limit } of attempts) {
      try {
        const transport = new Transport(url, this.timeoutMs, limit, PROTOCOL_VERSION);
        const result = await operation(new Gateway(this.network, transport));
        this.demotionEndTimes.delete(url);
        return result;
      } catch (cause) {
        const error = requireGatewayError(cause);
        this.demotionEndTimes.set(url, performance.now() + DEMOTION_MS);
        if (error.code === "reply_too_large" && limit < MAX_RESPONSE_BYTES) {
          attempts.push({ url, limit: MAX_RESPONSE_BYTES });
        } else {
          errors.push(error);
        }
      }
    }
    // A gateway's own answer says more than a failed connection.
    throw errors.reduce((first, next) => (first.code === "unreachable" ? next : first));
  }
}

function trimUrl(url: string): string {
  return url.replace(/\/$/, "");
}
