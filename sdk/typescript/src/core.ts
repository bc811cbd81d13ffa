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

let isLoaded = false;

export function buildError(error: CoreError): QuorumPayError {
  if (error.type === "gateway") return new GatewayError(error.code, error.detail);
  if (error.type === "wallet") return new WalletError(error.code, error.detail);
  return new (error.type === "format" ? FormatError : VerificationError)(error.detail);
}

/** The module is embedded and compiled at the first call, so it needs no bundler plugin or `await`. */
export function callNative<T>(call: (module: typeof native) => T): T {
  if (!isLoaded) native.initSync({ module: base64.decode(moduleBase64) });
  isLoaded = true;
  try {
    return call(native);
  } catch (error) {
    throw Object.hasOwn(error as object, "detail") ? buildError(error as CoreError) : error;
  }
}

export function evaluateFunction(name: string, values: object): unknown {
  return callNative((module): unknown => module.evaluateFunction({ [name]: values }));
}

/** The core would take a `number` too, which is more often meant as coins than as base units. */
export function checkAmount(amount: bigint): bigint {
  if (typeof amount === "bigint") return amount;
  throw new FormatError(`amount is of type ${typeof amount}, expected bigint`);
}
