/** Payment requests, as `quorumpay:` URIs. */

import { checkAmount } from "./core.js";
import type { Network } from "./network.js";
import { convertExpiry, type Payment, restoreExpiry } from "./wallet.js";

export interface PaymentRequest {
  /** An address. */
  readonly recipient: string;
  /** Base units. */
  readonly amount: bigint;
  /** Up to 64 bytes that become the memo, such as an order number. */
  readonly reference: string;
  readonly expiresAt?: Date;
}

export function formatPaymentRequest(network: Network, request: PaymentRequest): string {
  const { recipient, amount, reference, expiresAt } = request;
  const values = {
    recipient,
    amount: checkAmount(amount),
    reference,
    expiresAtMs: convertExpiry(expiresAt),
  };
  return network.evaluateFunction("format_payment_request", values) as string;
}

/** Returns the payment for `Wallet.pay`. Its key depends on the recipient and the reference. */
export function parsePaymentRequest(
  network: Network,
  uri: string,
): Payment & { readonly memo: Uint8Array } {
  const value = network.evaluateFunction("parse_payment_request", { uri });
  return restoreExpiry(value as Payment & { memo: Uint8Array });
}
