/** The routes of one gateway. Each returns only what validators or the sender have signed. */

import { randomBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";

import { computeExpiry, signQuery } from "./access.js";
import { parseAmount } from "./amount.js";
import {
  type AnyCertificate,
  type Certificate,
  encodeCertificateFile,
  formatCertificateJson,
  getSlot,
  parseCertificateJson,
  verifyCertificate,
} from "./certificate.js";
import { encodeList, encodeVarint, joinBytes } from "./codec.js";
import { computeHash, Domain, type SigningKey } from "./crypto.js";
import { GatewayError, VerificationError } from "./errors.js";
import type { Field } from "./json.js";
import { MAX_VALIDATORS, type Network } from "./network.js";
import {
  formatSignedTransferJson,
  hasValidSignature,
  isSameSlot,
  parseSignedTransferJson,
  type SignedTransfer,
  type Slot,
} from "./transfer.js";
import type { Transport } from "./transport.js";

/** A fresh nonce in each query keeps a gateway from replaying old statements. */
const NONCE_BYTES = 16;
/** In the order of their encodings. */
const SLOT_STATES = ["applied", "sequence_gap", "unlocked", "locked"];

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

export class Gateway {
  constructor(
    private readonly network: Network,
    private readonly transport: Transport,
  ) {}

  /** Returns the certificate of the transfer's slot, which may be another transfer's. */
  submitTransfer(signed: SignedTransfer): Promise<Certificate> {
    return this.transport.sendRequest({
      path: "transfers",
      body: formatSignedTransferJson(this.network, signed),
      parse: (response) => verifySlotCertificate(this.network, signed.transfer, response),
    });
  }

  /** Resolves once a quorum has applied the slot. The gateway's own 204 proves nothing. */
  async deliverCertificate(certificate: AnyCertificate): Promise<void> {
    const { sender, sequence } = getSlot(certificate);
    const accounts = await this.readSignedAccounts(sender, sequence + 1n);
    const appliedCount = accounts.filter((account) => account.nextSequence > sequence).length;
    if (appliedCount >= this.network.quorum) return;
    const request =
      "transfer" in certificate
        ? { path: "certificates", body: formatCertificateJson(this.network, certificate) }
        : {
            path: "certificates/payment",
            body: { certificate_file: base64.encode(encodeCertificateFile(certificate)) },
          };
    await this.transport.sendRequest({ ...request, parse: () => undefined });
    await this.readAccount(sender, sequence + 1n);
  }

  async readAccount(publicKey: Uint8Array, minSequence: bigint): Promise<Account> {
    const accounts = await this.readSignedAccounts(publicKey, minSequence);
    const current = accounts.filter((account) => account.nextSequence >= minSequence);
    if (current.length < this.network.quorum) {
      const detail = `only ${current.length} validators have reached sequence ${minSequence}`;
      throw new GatewayError("sequence_not_reached", detail);
    }
    const findMedian = (name: keyof Account) =>
      selectHighest(current, name, (current.length - 1) >> 1);
    return {
      balance: findMedian("balance"),
      nextSequence: findMedian("nextSequence"),
      creditCount: findMedian("creditCount"),
    };
  }

  readSignedAccounts(publicKey: Uint8Array, sequence: bigint): Promise<Account[]> {
    const { network } = this;
    const [address, nonce] = [network.formatAddress(publicKey), randomBytes(NONCE_BYTES)];
    return this.transport.sendRequest({
      path: `accounts/${address}/signed?sequence=${sequence}&nonce=${hex.encode(nonce)}`,
      parse: (response) =>
        this.checkQuorum(
          verifySignedAccounts(network, address, nonce, response.getMember("replies")),
        ),
    });
  }

  querySlot(key: SigningKey, sequence: bigint): Promise<SlotReport> {
    const [{ network }, slot] = [this, { sender: key.publicKey, sequence }];
    const [address, nonce] = [network.formatAddress(key.publicKey), randomBytes(NONCE_BYTES)];
    const parseTransfer = (json: Field) => {
      const signed = parseSignedTransferJson(network, json);
      if (!isSameSlot(signed.transfer, slot) || !hasValidSignature(network, signed)) {
        throw new VerificationError("a locked transfer is forged or for another slot");
      }
      return signed;
    };
    const parse = (response: Field) => {
      const states = verifySlotStates(network, slot, nonce, response.getMember("states"));
      const countStates = (name: string) => states.filter((state) => state === name).length;
      return {
        replyCount: this.checkQuorum(states).length,
        appliedCount: countStates("applied"),
        gapCount: countStates("sequence_gap"),
        unlockedCount: countStates("unlocked"),
        transfers: response.getMember("transfers").getItems(2).map(parseTransfer),
      };
    };
    return this.transport.sendRequest({
      path: `accounts/${address}/slots/${sequence}?nonce=${hex.encode(nonce)}`,
      authorize: (now) => signQuery(network, key, { sequence, expiresAt: computeExpiry(now) }),
      parse,
    });
  }

  private checkQuorum<T>(statements: T[]): T[] {
    if (statements.length >= this.network.quorum) return statements;
    throw new VerificationError(`only ${statements.length} replies have a valid signature`);
  }
}

/** Returns the value of the field `name` at `index` in descending order. */
export function selectHighest(accounts: Account[], name: keyof Account, index: number): bigint {
  return accounts.map((account) => account[name]).sort((a, b) => Number(b - a))[index] ?? 0n;
}

/** Returns the member `certificate` of a response if it is valid and for `slot`. */
export function verifySlotCertificate(network: Network, slot: Slot, response: Field): Certificate {
  const certificate = parseCertificateJson(network, response.getMember("certificate").value);
  if (!isSameSlot(certificate.transfer, slot)) {
    throw new VerificationError("the certificate is for another slot");
  }
  verifyCertificate(network, certificate);
  return certificate;
}

/** Returns the account in each validly signed reply, counting each validator once. */
export function verifySignedAccounts(
  network: Network,
  address: string,
  nonce: Uint8Array,
  replies: Field,
): Account[] {
  const addresses = encodeList([network.parseAddress(address)]);
  const context = computeHash(Domain.ReadRequest, nonce, addresses);
  const getAccount = (reply: Field) => parseAccount(reply.getMember("account"));
  const encodeBody = (reply: Field) => {
    const { balance, nextSequence, creditCount } = getAccount(reply);
    return encodeList([joinBytes([balance, nextSequence, creditCount].map(encodeVarint))]);
  };
  return filterStatements(network, Domain.ReadReply, context, replies, encodeBody).map(getAccount);
}

/** Returns the state in each validly signed reply, counting each validator once. */
export function verifySlotStates(
  network: Network,
  slot: Slot,
  nonce: Uint8Array,
  replies: Field,
): string[] {
  const context = joinBytes([nonce, slot.sender, encodeVarint(slot.sequence)]);
  const getState = (reply: Field) => reply.getMember("state").getString();
  const encodeBody = (reply: Field) => Uint8Array.of(SLOT_STATES.indexOf(getState(reply)));
  return filterStatements(network, Domain.SlotState, context, replies, encodeBody).map(getState);
}

function filterStatements(
  network: Network,
  domain: Domain,
  context: Uint8Array,
  replies: Field,
  encodeBody: (reply: Field) => Uint8Array,
): Field[] {
  const valid = new Map<number, Field>();
  for (const reply of replies.getItems(MAX_VALIDATORS)) {
    const signer = reply.getMember("validator").getInteger(MAX_VALIDATORS - 1);
    const signature = reply.getMember("signature").getBytes(64);
    if (network.verifyStatement(domain, context, signer, encodeBody(reply), signature)) {
      valid.set(signer, reply);
    }
  }
  return [...valid.values()];
}

function parseAccount(json: Field): Account {
  return {
    balance: parseAmount(json.getMember("balance").getString()),
    nextSequence: json.getMember("next_sequence").getU64(),
    creditCount: json.getMember("credit_count").getU64(),
  };
}
