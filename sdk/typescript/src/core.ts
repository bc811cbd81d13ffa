/** Calls into the Rust core, whose crate `quorumpay-sdk` defines the shapes of arguments and results. */

import * as native from "#core";
import moduleBase64 from "#module";
import { base64 } from "@scure/base";

import {
  FormatError,
  GatewayError,
  type QuorumPayError,
  VerificationError,
  WalletError,
  type WalletErrorCode,
} from "./errors.js";

export type CoreError = { readonly detail: string } & (
  | { readonly type: "format" | "verification" }
  | { readonly type: "gateway"; readonly code: string }
  | { readonly type: "wallet"; readonly code: WalletErrorCode }
);

/** Twice the depth of the most nested argument. */
const MAX_DEPTH = 24;

let isLoaded = false;

export function buildError(error: CoreError): QuorumPayError {
  if (error.type === "gateway") return new GatewayError(error.code, error.detail);
  if (error.type === "wallet") return new WalletError(error.code, error.detail);
  return new (error.type === "format" ? FormatError : VerificationError)(error.detail);
}

/** The module is embedded and compiled at the first call, so it needs no bundler plugin or `await`. */
export function callNative<T>(argument: unknown, call: (module: typeof native) => T): T {
  checkArgument(argument, 0);
  if (!isLoaded) native.initSync({ module: base64.decode(moduleBase64) });
  isLoaded = true;
  try {
    return call(native);
  } catch (error) {
    throw Object.hasOwn(error as object, "detail") ? buildError(error as CoreError) : error;
  }
}

/** Refuses what makes the bindings throw, because an exception leaks the core's stack and memory. */
function checkArgument(value: unknown, depth: number): void {
  if (typeof value !== "object" || value === null) return;
  if (depth > MAX_DEPTH) throw new FormatError(`argument has over ${MAX_DEPTH} levels of nesting`);
  if (value instanceof Uint8Array || value instanceof ArrayBuffer) {
    try {
      if (value.byteLength === 0) value.slice(0);
    } catch {
      throw new FormatError("argument has a detached buffer");
    }
  } else if (Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype) {
    for (const member of Object.values(value)) checkArgument(member, depth + 1);
  }
}

export function evaluateFunction(name: string, values: object): unknown {
  return callNative(values, (module): unknown => module.evaluateFunction({ [name]: values }));
}

/** The core would take a `number` too, which is more often meant as coins than as base units. */
export function checkAmount(amount: bigint): bigint {
  if (typeof amount === "bigint") return amount;
  throw new FormatError(`amount is of type ${typeof amount}, expected bigint`);
}
