/** Typed access to parsed JSON or TOML that nobody has checked. */

import { hex } from "@scure/base";

import { checkInteger, checkU64 } from "./codec.js";
import { FormatError, reportMalformed } from "./errors.js";

/** A value and its path, which each `FormatError` names. */
export class Field {
  constructor(
    readonly value: unknown,
    private readonly path: string,
  ) {}

  getMember(name: string): Field {
    if (typeof this.value !== "object" || this.value === null) this.reject("an object");
    return new Field((this.value as Record<string, unknown>)[name], `${this.path}.${name}`);
  }

  findMember(name: string): Field | undefined {
    const member = this.getMember(name);
    return member.value === undefined ? undefined : member;
  }

  getItems(maxLength: number): Field[] {
    if (!Array.isArray(this.value) || this.value.length > maxLength) {
      this.reject(`an array of at most ${maxLength} items`);
    }
    return this.value.map((item, index) => new Field(item, `${this.path}[${index}]`));
  }

  getString(): string {
    return typeof this.value === "string" ? this.value : this.reject("a string");
  }

  getInteger(max: number): number {
    const value = typeof this.value === "bigint" ? Number(this.value) : this.value;
    return checkInteger(this.path, value, 0, max);
  }

  /** Takes a decimal string, as JSON has it, or a `bigint`, as TOML has it. */
  getU64(): bigint {
    const isDecimal = typeof this.value === "string" && /^[0-9]{1,20}$/.test(this.value);
    return checkU64(this.path, isDecimal ? BigInt(this.getString()) : this.value);
  }

  /** Decodes a hexadecimal string. */
  getBytes(length?: number): Uint8Array {
    const bytes = reportMalformed(this.path, () => hex.decode(this.getString()));
    return length === undefined || bytes.length === length ? bytes : this.reject(`${length} bytes`);
  }

  private reject(expected: string): never {
    throw new FormatError(`${this.path} is not ${expected}`);
  }
}
