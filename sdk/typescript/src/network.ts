/** The network file, which is a client's root of trust, and the network's addresses. */

import type * as native from "#core";

import { callNative } from "./core.js";
import { FormatError } from "./errors.js";

/** A committee of validators, and the URLs of its gateways and indexers. */
export class Network {
  readonly name!: string;
  readonly addressPrefix!: string;
  readonly id!: Uint8Array;
  readonly committeeId!: Uint8Array;
  readonly validatorKeys!: readonly Uint8Array[];
  readonly maxFaulty!: number;
  readonly quorum!: number;
  readonly gatewayUrls!: readonly string[];
  readonly indexerUrls!: readonly string[];
  /** @internal */
  readonly native: native.Network;

  /** Takes a parsed network file, or its bytes. For the body of `/v1/network`, also compare `id`. */
  constructor(description: unknown) {
    const convertValue = (_: string, value: unknown) =>
      typeof value === "bigint" ? Number(value) : value;
    const source = ArrayBuffer.isView(description)
      ? { toml: description }
      : { json: JSON.stringify(description, convertValue) };
    this.native = callNative(source, (module, value) => new module.Network(value));
    Object.assign(this, this.evaluateFunction("get_summary", {}));
  }

  /** Takes the text of a `network.toml` of up to 1 MiB. */
  static parse(text: string): Network {
    return new Network(new TextEncoder().encode(text));
  }

  formatAddress(publicKey: Uint8Array): string {
    return this.evaluateFunction("format_address", { publicKey }) as string;
  }

  /** Returns the public key of an address in lowercase or, as QR codes have it, uppercase. */
  parseAddress(text: string): Uint8Array {
    if (typeof text !== "string") {
      throw new FormatError(`address is of type ${typeof text}, expected bech32m text`);
    }
    return this.evaluateFunction("parse_address", { text }) as Uint8Array;
  }

  /** @internal */
  evaluateFunction(name: string, values: object): unknown {
    return callNative({ [name]: values }, (_, call): unknown => this.native.evaluateFunction(call));
  }
}
