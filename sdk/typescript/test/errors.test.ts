/** Errors that quote untrusted input. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import * as qp from "../src/index.js";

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
