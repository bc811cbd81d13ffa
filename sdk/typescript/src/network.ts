/** The network file, which is a client's root of trust, and the network's addresses. */

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { parse as parseToml } from "smol-toml";

import { parseAmount } from "./amount.js";
import {
  checkInteger,
  encodeInteger,
  encodeList,
  encodeString,
  encodeVarint,
  joinBytes,
} from "./codec.js";
import { computeHash, Domain, isValidPublicKey, verifySignature } from "./crypto.js";
import { FormatError, reportMalformed } from "./errors.js";
import { Field } from "./json.js";

export const MAX_VALIDATORS = 256;
const MIN_VALIDATORS = 4;
/** Five times the file of 256 validators and gateways with the longest host names. */
const MAX_FILE_LENGTH = 1 << 20;
const ED25519_SCHEME = 0;

/** A committee of validators, and the URLs of its gateways and indexers. */
export class Network {
  readonly name: string;
  readonly addressPrefix: string;
  readonly id: Uint8Array;
  readonly committeeId: Uint8Array;
  readonly validatorKeys: readonly Uint8Array[];
  readonly maxFaulty: number;
  readonly quorum: number;
  readonly gatewayUrls: readonly string[];
  /** The input of rendezvous hashing for each URL. */
  readonly gatewayIdentities = new Map<string, Uint8Array>();
  readonly indexerUrls: readonly string[];

  /** Takes a parsed network file. For the body of `/v1/network`, also compare `id`. */
  constructor(description: unknown) {
    const file = new Field(description, "network");
    checkInteger("network.version", file.getMember("version").getInteger(2 ** 32), 1, 1);
    this.name = file.getMember("name").getString();
    this.addressPrefix = file.getMember("address_prefix").getString();
    if (!/^[a-z]{1,30}$/.test(this.addressPrefix)) {
      throw new FormatError("network.address_prefix is not 1 to 30 lowercase ASCII letters");
    }
    this.validatorKeys = parseValidatorKeys(file.getMember("validators"));
    this.maxFaulty = Math.floor((this.validatorKeys.length - 1) / 3);
    this.quorum = this.validatorKeys.length - this.maxFaulty;
    const [genesis, keys] = [file.getMember("genesis"), encodeList(this.validatorKeys)];
    this.id = computeHash(
      Domain.Network,
      encodeString(this.name),
      encodeString(this.addressPrefix),
      encodeInteger(genesis.getMember("account_count").getU64(), 8),
      encodeVarint(parseAmount(genesis.getMember("supply").getString())),
      genesis.getMember("file_hash").getBytes(32),
      keys,
    );
    const epoch = encodeInteger(file.getMember("epoch").getU64(), 8);
    this.committeeId = computeHash(Domain.Committee, this.id, epoch, keys);
    for (const gateway of file.findMember("gateways")?.getItems(Infinity) ?? []) {
      const url = gateway.findMember("http_url")?.getString();
      if (url !== undefined) this.gatewayIdentities.set(url, parseGatewayIdentity(gateway));
    }
    this.gatewayUrls = [...this.gatewayIdentities.keys()];
    const indexers = file.findMember("indexers")?.getItems(Infinity) ?? [];
    this.indexerUrls = indexers.map((url) => url.getString());
  }

  /** Takes the text of a `network.toml`, of up to 2^20 characters. */
  static parse(text: string): Network {
    if (text.length > MAX_FILE_LENGTH) {
      throw new FormatError(`network file exceeds the limit of ${MAX_FILE_LENGTH} characters`);
    }
    const parse = () => parseToml(text, { integersAsBigInt: true });
    return new Network(reportMalformed("network file", parse));
  }

  formatAddress(publicKey: Uint8Array): string {
    checkInteger("public key length", publicKey.length, 32, 32);
    const words = bech32m.toWords(Uint8Array.of(ED25519_SCHEME, ...publicKey));
    return bech32m.encode(this.addressPrefix, words);
  }

  /** Returns the public key of an address in lowercase or, as QR codes have it, uppercase. */
  parseAddress(text: string): Uint8Array {
    if (typeof text !== "string") {
      throw new FormatError(`address is of type ${typeof text}, expected bech32m text`);
    }
    const reject = (cause: string) => new FormatError(`address ${JSON.stringify(text)} ${cause}`);
    const decoded = /^[0-9a-zA-Z]+$/.test(text) ? bech32m.decodeUnsafe(text) : undefined;
    if (!decoded) throw reject("has an invalid character or checksum");
    if (decoded.prefix !== this.addressPrefix)
      throw reject(`lacks the prefix ${this.addressPrefix}`);
    const payload = bech32m.fromWordsUnsafe(decoded.words);
    if (!payload || payload.length !== 33 || payload[0] !== ED25519_SCHEME) {
      throw reject("has another scheme tag or length than Ed25519");
    }
    return payload.slice(1);
  }

  /** Returns whether the validator at index `signer` has signed `body` in `context`. */
  verifyStatement(
    domain: Domain,
    context: Uint8Array,
    signer: number,
    body: Uint8Array,
    signature: Uint8Array,
  ): boolean {
    const key = this.validatorKeys[signer];
    const digest = computeHash(domain, this.committeeId, context, Uint8Array.of(signer), body);
    return key !== undefined && verifySignature(key, digest, signature);
  }
}

function parseGatewayIdentity(gateway: Field): Uint8Array {
  const endpoint = gateway.findMember("endpoint")?.getString();
  // The body of `/v1/network` has only URLs.
  if (endpoint === undefined) return utf8ToBytes(gateway.getMember("http_url").getString());
  return joinBytes([gateway.getMember("public_key").getBytes(32), utf8ToBytes(endpoint)]);
}

function parseValidatorKeys(validators: Field): Uint8Array[] {
  const items = validators.getItems(MAX_VALIDATORS);
  checkInteger("validator count", items.length, MIN_VALIDATORS, MAX_VALIDATORS);
  const keys = items.map((validator) => validator.getMember("public_key").getBytes(32));
  for (const [index, key] of keys.entries()) {
    if (keys.findIndex((other) => equalBytes(other, key)) < index || !isValidPublicKey(key)) {
      throw new FormatError(`network.validators[${index}].public_key is invalid or repeated`);
    }
  }
  return keys;
}
