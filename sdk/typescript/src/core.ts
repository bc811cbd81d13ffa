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
  | { readonly type: "expired"; readonly proof?: Uint8Array }
);

/** Twice the depth of the most nested argument. */
const MAX_DEPTH = 24;
/** No type of the core deserializes from a symbol. */
const INVALID_VALUE = Symbol("invalid");

let isLoaded = false;

export function buildError(error: CoreError): QuorumPayError {
  if (error.type === "gateway") return new GatewayError(error.code, error.detail);
  if (error.type === "wallet") return new WalletError(error.code, error.detail);
  if (error.type === "expired") return new WalletError("expired", error.detail, error.proof);
  return new (error.type === "format" ? FormatError : VerificationError)(error.detail);
}

/** The module is embedded and compiled at the first call, so it needs no bundler plugin or `await`. */
export function callNative<T>(
  argument: unknown,
  call: (module: typeof native, guardedArgument: unknown) => T,
): T {
  if (!isLoaded) native.initSync({ module: base64.decode(moduleBase64) });
  isLoaded = true;
  const errors: unknown[] = [];
  try {
    return call(
      native,
      guardValue(() => argument, 0, errors),
    );
  } catch (error) {
    if (errors.length > 0) throw errors[0];
    throw Object.hasOwn(error as object, "detail") ? buildError(error as CoreError) : error;
  }
}

/**
 * Returns a view of the result of `read` that never throws, because an exception inside the core
 * leaks its stack and memory. A failure goes to `errors`, and the core gets `INVALID_VALUE`.
 */
function guardValue(read: () => unknown, depth: number, errors: unknown[]): unknown {
  if (errors.length > 0) return INVALID_VALUE;
  try {
    const value = read();
    if (typeof value !== "object" || value === null) return value;
    if (depth > MAX_DEPTH)
      throw new FormatError(`argument has over ${MAX_DEPTH} levels of nesting`);
    if (value instanceof Uint8Array || value instanceof ArrayBuffer) return checkBuffer(value);
    if (Symbol.iterator in value) {
      const items = value as Iterable<unknown>;
      return Array.from(items, (item) => guardValue(() => item, depth + 1, errors));
    }
    // Only the members that the core reads are evaluated. A frozen target would forbid the views.
    return new Proxy(
      {},
      {
        get: (_, name) => guardValue(() => Reflect.get(value, name), depth + 1, errors),
        has: (_, name) => name in value,
        ownKeys: () => Object.keys(value),
        getOwnPropertyDescriptor: () => ({ configurable: true, enumerable: true }),
      },
    );
  } catch (error) {
    errors.push(error);
    return INVALID_VALUE;
  }
}

function checkBuffer(buffer: Uint8Array | ArrayBuffer): Uint8Array | ArrayBuffer {
  try {
    return buffer.byteLength === 0 ? buffer.slice(0) : buffer;
  } catch {
    throw new FormatError("argument has a detached buffer");
  }
}

export function evaluateFunction(name: string, values: object): unknown {
  return callNative({ [name]: values }, (module, call): unknown => module.evaluateFunction(call));
}

/** The core would take a `number` too, which is more often meant as coins than as base units. */
export function checkAmount(amount: bigint): bigint {
  if (typeof amount === "bigint") return amount;
  throw new FormatError(`amount is of type ${typeof amount}, expected bigint`);
}
