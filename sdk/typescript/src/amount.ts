/** Amounts are bigints of base units, each a millionth of a coin. Text uses decimal coins. */

import { checkAmount, evaluateFunction } from "./core.js";

/** Converts decimal coins, such as "12.50", to base units. */
export function parseAmount(text: string): bigint {
  return evaluateFunction("parse_amount", { text }) as bigint;
}

/** Converts base units to decimal coins, such as "12.500000". */
export function formatAmount(units: bigint): string {
  return evaluateFunction("format_amount", { units: checkAmount(units) }) as string;
}
