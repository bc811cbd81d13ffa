/** Typed access to the JSON of a test vector. */

import assert from "node:assert/strict";

import { hex } from "@scure/base";

export class Field {
  constructor(readonly value: unknown) {}

  getMember(name: string): Field {
    return new Field((this.value as Record<string, unknown>)[name]);
  }

  getItems(): Field[] {
    assert(Array.isArray(this.value));
    return this.value.map((item) => new Field(item));
  }

  getString(): string {
    assert(typeof this.value === "string");
    return this.value;
  }

  getU64(): bigint {
    return BigInt(this.getString());
  }

  getBytes(): Uint8Array {
    return hex.decode(this.getString());
  }
}
