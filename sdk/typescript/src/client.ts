/** Requests to gateways, with failover. Whatever can be verified in a reply is verified. */

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { signQuery } from "./access.js";
import { parseAmount } from "./amount.js";
import {
  type Certificate,
  formatCertificateJson,
  parseCertificateJson,
  verifyCertificate,
} from "./certificate.js";
import { checkInteger, encodeList, encodeVarint, joinBytes } from "./codec.js";
import { computeHash, Domain, type SigningKey } from "./crypto.js";
import {
  FormatError,
  GatewayError,
  QuorumPayError,
  reportMalformed,
  VerificationError,
} from "./errors.js";
import { Field } from "./json.js";
import { MAX_VALIDATORS, type Network } from "./network.js";
import {
  formatSignedTransferJson,
  hasValidSignature,
  isSameSlot,
  isSameTransfer,
  parseSignedTransferJson,
  type SignedTransfer,
} from "./transfer.js";

/** A gateway answers within 2 s. */
const DEFAULT_TIMEOUT_MS = 5000;
/** A slot report with two of the largest transfers takes 2.3 MB. */
const MAX_RESPONSE_BYTES = 4 << 20;
/** The pause after a `Retry-After` header. It is fixed, so that a gateway cannot stall the client. */
const RETRY_AFTER_MS = 1000;

/** Another transfer is final for the sequence, and `certificate` proves that. */
export class SupersededError extends QuorumPayError {
  override name = "SupersededError";

  constructor(readonly certificate: Certificate) {
    super(`another transfer is final for sequence ${certificate.transfer.sequence}`);
  }
}

export interface Account {
  /** Base units. */
  readonly balance: bigint;
  readonly nextSequence: bigint;
  /** The number of outputs that the account has received. */
  readonly creditCount: bigint;
}

/** One sequence of an account at the validators. The counts are the gateway's word. */
export interface SlotReport {
  readonly replyCount: number;
  readonly appliedCount: number;
  readonly gapCount: number;
  /** The locked transfers, whose signatures are verified. */
  readonly transfers: readonly SignedTransfer[];
}

export interface ClientOptions {
  /** The default is those of the network file. */
  readonly gatewayUrls?: readonly string[];
  /** The limit for one request. */
  readonly timeoutMs?: number;
}

interface Request<T> {
  readonly path: string;
  /** Makes the request a POST. */
  readonly body?: object;
  readonly headers?: Record<string, string>;
  readonly parse: (response: Field) => T;
}

/** Each call tries the gateways in turn, and throws a `GatewayError` if none has a result. */
export class Client {
  readonly gatewayUrls: readonly string[];
  private readonly timeoutMs: number;
  private firstIndex: number;

  constructor(
    readonly network: Network,
    { gatewayUrls, timeoutMs = DEFAULT_TIMEOUT_MS }: ClientOptions = {},
  ) {
    this.gatewayUrls = (gatewayUrls ?? network.gatewayUrls).map((url) => url.replace(/\/$/, ""));
    if (this.gatewayUrls.length === 0) {
      throw new FormatError("no gateway: pass `gatewayUrls`, or add `http_url` to the network");
    }
    this.firstIndex = gatewayUrls ? 0 : Math.floor(Math.random() * this.gatewayUrls.length);
    this.timeoutMs = timeoutMs;
  }

  /** Makes further calls start with the next gateway. */
  switchGateway(): void {
    this.firstIndex = (this.firstIndex + 1) % this.gatewayUrls.length;
  }

  /** Returns the transfer's verified certificate. Submitting it again is always safe. */
  async submitTransfer(signed: SignedTransfer): Promise<Certificate> {
    const parse = (response: Field) => {
      const found = parseCertificateJson(this.network, response.getMember("certificate").value);
      if (!isSameSlot(found.transfer, signed.transfer)) {
        throw new VerificationError("the certificate is for another slot");
      }
      verifyCertificate(this.network, found);
      return found;
    };
    const body = formatSignedTransferJson(this.network, signed);
    const certificate = await this.sendWithFailover({ path: "transfers", body, parse });
    if (!isSameTransfer(certificate.transfer, signed.transfer))
      throw new SupersededError(certificate);
    return certificate;
  }

  /** Resolves when a gateway reports that a quorum of validators has stored the certificate. */
  async submitCertificate(certificate: Certificate): Promise<void> {
    const body = formatCertificateJson(this.network, certificate);
    await this.sendWithFailover({ path: "certificates", body, parse: () => undefined });
  }

  /** Returns a quorum read. It is the gateway's word: for display, never for signing. */
  async readAccount(address: string, minSequence = 0n): Promise<Account> {
    const path = `${this.buildAccountPath(address)}?min_sequence=${minSequence}`;
    return this.sendWithFailover({ path, parse: parseAccount });
  }

  /** Returns the fresh, verified statements of more than f distinct validators. */
  async readSignedAccounts(address: string, sequence: bigint): Promise<Account[]> {
    const nonce = randomBytes(16);
    const parse = (response: Field) => {
      const accounts = verifySignedAccounts(
        this.network,
        address,
        nonce,
        response.getMember("replies"),
      );
      if (accounts.length <= this.network.maxFaulty) {
        throw new VerificationError(`only ${accounts.length} replies have a valid signature`);
      }
      return accounts;
    };
    const query = `sequence=${sequence}&nonce=${hex.encode(nonce)}`;
    return this.sendWithFailover({
      path: `${this.buildAccountPath(address)}/signed?${query}`,
      parse,
    });
  }

  /** Asks every validator about one sequence of the account of `key`, through one gateway. */
  async querySlot(key: SigningKey, sequence: bigint): Promise<SlotReport> {
    return this.sendWithFailover(this.buildSlotQuery(key, sequence));
  }

  /** Returns the report of each gateway that has one, so that no single one can hide a lock. */
  async querySlotAtAllGateways(key: SigningKey, sequence: bigint): Promise<SlotReport[]> {
    const request = this.buildSlotQuery(key, sequence);
    const results = await Promise.all(
      this.gatewayUrls.map((url) => this.sendRequest(url, request)),
    );
    return results.flatMap((result) => (result instanceof GatewayError ? [] : [result]));
  }

  private buildAccountPath(address: string): string {
    this.network.parseAddress(address);
    return `accounts/${address}`;
  }

  private buildSlotQuery(key: SigningKey, sequence: bigint): Request<SlotReport> {
    const { network } = this;
    const slot = { sender: key.publicKey, sequence };
    const parseTransfer = (json: Field) => {
      const signed = parseSignedTransferJson(network, json);
      if (!isSameSlot(signed.transfer, slot) || !hasValidSignature(network, signed)) {
        throw new VerificationError("a locked transfer is forged or for another slot");
      }
      return signed;
    };
    const parse = (response: Field) => {
      const getCount = (name: string) =>
        response.getMember(name).getInteger(network.validatorKeys.length);
      return {
        replyCount: getCount("reply_count"),
        appliedCount: getCount("applied_count"),
        gapCount: getCount("gap_count"),
        transfers: response.getMember("transfers").getItems(2).map(parseTransfer),
      };
    };
    const path = `accounts/${network.formatAddress(key.publicKey)}/slots/${sequence}`;
    return { path, headers: { authorization: signQuery(network, key, { sequence }) }, parse };
  }

  private async sendWithFailover<T>(request: Request<T>): Promise<T> {
    const errors: GatewayError[] = [];
    const entries = [...this.gatewayUrls.entries()];
    for (const [index, url] of [...entries.splice(this.firstIndex), ...entries]) {
      const result = await this.sendRequest(url, request);
      if (!(result instanceof GatewayError)) {
        this.firstIndex = index;
        return result;
      }
      errors.push(result);
    }
    // A gateway's own answer says more than a failed connection.
    throw errors.reduce((first, next) => (first.code === "unreachable" ? next : first));
  }

  private async sendRequest<T>(url: string, request: Request<T>): Promise<T | GatewayError> {
    try {
      const response = await fetch(`${url}/v1/${request.path}`, {
        headers: {
          ...request.headers,
          ...(request.body && { "content-type": "application/json" }),
        },
        redirect: "error",
        signal: AbortSignal.timeout(this.timeoutMs),
        ...(request.body && { method: "POST", body: JSON.stringify(request.body) }),
      });
      const json = await readJson(response);
      const code = response.ok ? undefined : json.getMember("code").getString();
      if (code === undefined || code === "superseded") return request.parse(json);
      const retryAfterMs = response.headers.has("retry-after") ? RETRY_AFTER_MS : 0;
      return new GatewayError(code, JSON.stringify(json.getMember("detail").value), retryAfterMs);
    } catch (error) {
      const code = error instanceof QuorumPayError ? "invalid_reply" : "unreachable";
      return new GatewayError(code, `${url}: ${String(error)}`);
    }
  }
}

/** Returns the account in each validly signed reply, counting each validator once. */
export function verifySignedAccounts(
  network: Network,
  address: string,
  nonce: Uint8Array,
  replies: Field,
): Account[] {
  const context = computeHash(
    Domain.ReadRequest,
    nonce,
    encodeList([network.parseAddress(address)]),
  );
  const accounts = new Map<number, Account>();
  for (const reply of replies.getItems(MAX_VALIDATORS)) {
    const account = parseAccount(reply.getMember("account"));
    const signer = reply.getMember("validator").getInteger(MAX_VALIDATORS - 1);
    const fields = [account.balance, account.nextSequence, account.creditCount];
    const body = encodeList([joinBytes(fields.map(encodeVarint))]);
    const signature = reply.getMember("signature").getBytes(64);
    if (network.verifyStatement(Domain.ReadReply, context, signer, body, signature)) {
      accounts.set(signer, account);
    }
  }
  return [...accounts.values()];
}

function parseAccount(json: Field): Account {
  return {
    balance: parseAmount(json.getMember("balance").getString()),
    nextSequence: json.getMember("next_sequence").getU64(),
    creditCount: json.getMember("credit_count").getU64(),
  };
}

async function readJson(response: Response): Promise<Field> {
  let length = 0;
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      length = checkInteger("response length", length + chunk.length, 0, MAX_RESPONSE_BYTES);
      controller.enqueue(chunk);
    },
  });
  const text = await new Response(response.body?.pipeThrough(limiter)).text();
  return new Field(
    reportMalformed("response", (): unknown => text && JSON.parse(text)),
    "response",
  );
}
