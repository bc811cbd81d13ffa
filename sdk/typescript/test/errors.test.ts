/** Errors that quote untrusted input. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import * as qp from "../src/index.js";

const OUTPUT = {
  recipient: new qp.SigningKey(new Uint8Array(32)).publicKey,
  amount: 1n,
  memo: new Uint8Array(),
};

test("a long network file gets a short error", () => {
  assert.throws(() => qp.Network.parse("x".repeat(1e7)), /exceeds the limit/);
  assert.throws(
    () => qp.Network.parse("x".repeat(1e6)),
    (error) => error instanceof qp.FormatError && inspect(error).length < 4000,
  );
});

test("a server's text is escaped", () => {
  assert.equal(new qp.GatewayError("code", "é\x9b\u202e").message, "code: é\\u{9b}\\u{202e}");
});

test("getters that throw leave the core usable", () => {
  const transfer = { sender: new Uint8Array(32), sequence: 0n, outputs: [OUTPUT] };
  class BrokenOutput {
    recipient = OUTPUT.recipient;
    memo = OUTPUT.memo;
    get amount(): bigint {
      return BigInt("not a number");
    }
  }
  for (let index = 0; index < 5000; index++) {
    const outputs = [new BrokenOutput()];
    assert.throws(() => qp.buildRandomizedTransfer({ ...transfer, outputs }), SyntaxError);
  }
  assert.deepEqual(qp.buildRandomizedTransfer(transfer).outputs, [OUTPUT]);
});

test("an unused member of an argument may be cyclic", () => {
  const output = { ...OUTPUT, order: {} };
  output.order = { output };
  const transfer = { sender: new Uint8Array(32), sequence: 0n, outputs: [Object.freeze(output)] };
  assert.deepEqual(qp.buildRandomizedTransfer(transfer).outputs, [OUTPUT]);
});
