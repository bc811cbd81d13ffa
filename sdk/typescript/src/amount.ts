/** Amounts are bigints of base units, each a millionth of a coin. Text uses decimal coins. */

import { checkU64 } from "./codec.js";
import { FormatError } from "./errors.js";

const DECIMAL_PLACES = 6;
const AMOUNT_PATTERN = /^0*([0-9]{1,14})(?:\.([0-9]{1,6}))?$/;

/** Converts decimal coins, such as "12.50", to base units. */
export function parseAmount(text: string): bigint {
  const [, coins, fraction = ""] = AMOUNT_PATTERN.exec(text) ?? [];
  if (coins === undefined) {
    const quoted = JSON.stringify(text);
    throw new FormatError(`amount ${quoted} is not a number of up to 14 digits and 6 decimals`);
  }
  return checkU64("amount in base units", BigInt(coins + fraction.padEnd(DECIMAL_PLACES, "0")));
}

/** Converts base units to decimal coins, such as "12.500000". */
export function formatAmount(units: bigint): string {
  const digits = String(checkU64("units", units)).padStart(DECIMAL_PLACES + 1, "0");
  return `${digits.slice(0, -DECIMAL_PLACES)}.${digits.slice(-DECIMAL_PLACES)}`;
}
