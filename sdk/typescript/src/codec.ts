/** The canonical binary encoding. Each value has exactly one. */

import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import { FormatError } from "./errors.js";

export const MAX_U64 = 2n ** 64n - 1n;
const MAX_LIST_LENGTH = 4096;

/** Returns `value` if it is an integer `number` within the bounds. */
export function checkInteger(name: string, value: unknown, min: number, max: number): number {
  if (typeof value !== "number" || !Number.isInteger(value) || value < min || value > max) {
    throw new FormatError(`${name} is ${String(value)}, expected an integer from ${min} to ${max}`);
  }
  return value;
}

/** Returns `value` if it is a `bigint` from `min` that fits in 64 bits. A `number` is refused. */
export function checkU64(name: string, value: unknown, min = 0n): bigint {
  if (typeof value !== "bigint" || value < min || value > MAX_U64) {
    throw new FormatError(
      `${name} is ${String(value)}, expected a bigint from ${min} to ${MAX_U64}`,
    );
  }
  return value;
}

/** Absent `bytes` have the length 0. */
export function checkLength(name: string, bytes: Uint8Array | undefined, expected: number): void {
  if ((bytes?.length ?? 0) !== expected) throw new FormatError(`${name} is not ${expected} bytes`);
}

/** Takes an array, because spreading the outputs of a large transfer could overflow the stack. */
export function joinBytes(optionalParts: readonly (Uint8Array | undefined)[]): Uint8Array {
  const parts = optionalParts.filter((part) => part !== undefined);
  const bytes = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

export function encodeInteger(value: number | bigint, byteCount: number): Uint8Array {
  return numberToBytesLE(value, byteCount);
}

export function encodeVarint(value: number | bigint): Uint8Array {
  const bytes = [];
  let rest = BigInt(value);
  for (; rest >= 0x80n; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
  return Uint8Array.of(...bytes, Number(rest));
}

export function encodeList(encodedItems: readonly Uint8Array[]): Uint8Array {
  return joinBytes([encodeInteger(encodedItems.length, 4), ...encodedItems]);
}

export function encodeString(text: string): Uint8Array {
  const bytes = utf8ToBytes(text);
  return joinBytes([encodeInteger(bytes.length, 4), bytes]);
}

/** A cursor over an encoding. */
export class Reader {
  offset = 0;

  constructor(private readonly encoding: Uint8Array) {}

  readBytes(length: number): Uint8Array {
    if (this.offset + length > this.encoding.length) {
      throw new FormatError(`encoding ends within the ${length} bytes at offset ${this.offset}`);
    }
    this.offset += length;
    return this.copyBytesSince(this.offset - length);
  }

  /** Reads a field that is absent if its `length` is 0. */
  readOptionalBytes(length: number): Uint8Array | undefined {
    return length === 0 ? undefined : this.readBytes(length);
  }

  copyBytesSince(startOffset: number): Uint8Array {
    return Uint8Array.from(this.encoding.subarray(startOffset, this.offset));
  }

  readInteger(byteCount: 1 | 2 | 4): number {
    return Number(bytesToNumberLE(this.readBytes(byteCount)));
  }

  readVarint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.readInteger(1);
      value |= BigInt(byte & 0x7f) << shift;
      if (byte === 0 && shift > 0n) break;
      if (byte < 0x80) return checkU64("varint", value);
    }
    throw new FormatError(`varint before offset ${this.offset} is padded or too long`);
  }

  /** Reads a varint that is a count or an index. */
  readCount(max: number): number {
    return checkInteger("count", Number(this.readVarint()), 0, max);
  }

  readList<T>(readItem: (reader: Reader) => T, maxLength = MAX_LIST_LENGTH): T[] {
    const length = checkInteger("list length", this.readInteger(4), 0, maxLength);
    return Array.from({ length }, () => readItem(this));
  }
}

/** Decodes a value that spans all of `encoding`. */
export function decode<T>(encoding: Uint8Array, readValue: (reader: Reader) => T): T {
  const reader = new Reader(encoding);
  const value = readValue(reader);
  if (reader.offset < encoding.length) {
    throw new FormatError(`encoding has ${encoding.length - reader.offset} trailing bytes`);
  }
  return value;
}
