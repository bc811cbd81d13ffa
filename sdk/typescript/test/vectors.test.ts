/** The formats, against the vectors that every implementation shares. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { hex } from "@scure/base";

import { decode } from "../src/codec.js";
import { isValidPublicKey, verifySignature } from "../src/crypto.js";
import { verifySignedAccounts, verifySlotStates } from "../src/gateway.js";
import * as qp from "../src/index.js";
import { Field } from "../src/json.js";
import {
  encodeSignedTransfer,
  formatSignedTransferJson,
  parseTransferJson,
  readSignedTransfer,
} from "../src/transfer.js";

function loadVectors(name: string): Field {
  const url = new URL(`../../../../test-vectors/${name}.json`, import.meta.url);
  return new Field(JSON.parse(readFileSync(url, "utf8")), name);
}

function listCases(file: string, member?: string): Field[] {
  const cases = (member ? loadVectors(file).getMember(member) : loadVectors(file)).getItems(100);
  assert(cases.length > 0);
  return cases;
}

const getText = (field: Field, name: string) => field.getMember(name).getString();
const getBytes = (field: Field, name: string) => field.getMember(name).getBytes();
const network = new qp.Network(loadVectors("network").getMember("description").value);

test("network file and description give the same ids", () => {
  const vectors = loadVectors("network");
  for (const each of [network, qp.Network.parse(getText(vectors, "network_file"))]) {
    assert.deepEqual(each.id, getBytes(vectors, "network_id"));
    assert.deepEqual(each.committeeId, getBytes(vectors, "committee_id"));
    assert.equal(each.maxFaulty, vectors.getMember("max_faulty").value);
    assert.equal(each.quorum, vectors.getMember("quorum").value);
  }
});

test("committee with a repeated or small-order key is refused", () => {
  const [first = "", second = ""] = network.validatorKeys.map((key) => hex.encode(key));
  for (const key of [first, "00".repeat(32)]) {
    const text = getText(loadVectors("network"), "network_file").replace(second, key);
    assert.throws(() => qp.Network.parse(text), /validators\[1\]/);
  }
});

test("amounts", () => {
  for (const each of listCases("amounts", "valid")) {
    const units = each.getMember("units").getU64();
    assert.equal(qp.parseAmount(getText(each, "text")), units);
    assert.equal(qp.formatAmount(units), getText(each, "canonical"));
  }
  for (const text of listCases("amounts", "invalid").map((each) => each.getString())) {
    assert.throws(() => qp.parseAmount(text), qp.FormatError, text);
  }
});

test("addresses", () => {
  for (const each of listCases("addresses", "valid")) {
    const [text, key] = [getText(each, "text"), getBytes(each, "public_key")];
    assert.deepEqual(network.parseAddress(text), key);
    assert.equal(network.formatAddress(key), text.toLowerCase());
  }
  for (const text of listCases("addresses", "invalid").map((each) => getText(each, "text"))) {
    assert.throws(() => network.parseAddress(text), qp.FormatError, text);
  }
  const publicKey = new Uint8Array(32) as unknown as string;
  assert.throws(() => network.parseAddress(publicKey), /of type object, expected bech32m text/);
});

test("signature validity follows ZIP 215", () => {
  for (const each of listCases("signatures")) {
    const key = getBytes(each, "public_key");
    const isValid = verifySignature(key, getBytes(each, "digest"), getBytes(each, "signature"));
    assert.equal(isValid, each.getMember("is_valid").value, getText(each, "name"));
    assert.equal(isValidPublicKey(key), each.getMember("is_valid_validator_key").value);
  }
});

test("transfers", () => {
  const key = new qp.SigningKey(getBytes(loadVectors("transfers"), "sender_seed"));
  for (const each of listCases("transfers", "valid")) {
    const transfer = parseTransferJson(network, each.getMember("json").getMember("transfer"));
    const signed = qp.signTransfer(network, transfer, key);
    assert.deepEqual(qp.computeTransferId(network, transfer), getBytes(each, "transfer_id"));
    assert.deepEqual(encodeSignedTransfer(signed), getBytes(each, "encoding"));
    assert.deepEqual(formatSignedTransferJson(network, signed), each.getMember("json").value);
    assert.deepEqual(decode(getBytes(each, "encoding"), readSignedTransfer), signed);
  }
  for (const each of listCases("transfers", "malformed")) {
    const encoding = getBytes(each, "encoding");
    assert.throws(
      () => decode(encoding, readSignedTransfer),
      qp.FormatError,
      getText(each, "name"),
    );
  }
});

test("valid certificates", () => {
  for (const each of listCases("certificates", "valid")) {
    const certificate = qp.parseCertificateJson(network, each.getMember("json").value);
    assert.deepEqual(qp.formatCertificateJson(network, certificate), each.getMember("json").value);
    const forms = [certificate, ...qp.extractPayments(certificate)];
    const paymentFiles = each.getMember("payment_files").getItems(3);
    const files = [each.getMember("file"), ...paymentFiles].map((file) => file.getBytes());
    assert.deepEqual(forms.map(qp.encodeCertificateFile), files);
    assert.deepEqual(files.map(qp.decodeCertificateFile), forms);
    for (const form of forms) {
      assert.equal(qp.verifyCertificate(network, form), getText(each, "transfer_id"));
    }
  }
});

test("certificates of version 1", () => {
  for (const each of listCases("certificates-v1", "valid")) {
    for (const file of [each.getMember("file"), ...each.getMember("payment_files").getItems(3)]) {
      const certificate = qp.decodeCertificateFile(file.getBytes());
      assert.equal(qp.verifyCertificate(network, certificate), getText(each, "transfer_id"));
    }
  }
});

test("expanded vote list", () => {
  const vector = loadVectors("certificates").getMember("expanded");
  const certificate = qp.decodeCertificateFile(getBytes(vector, "file"));
  assert.equal(qp.verifyCertificate(network, certificate), getText(vector, "transfer_id"));
  assert.deepEqual(qp.encodeCertificateFile(certificate), getBytes(vector, "canonical_file"));
});

test("invalid and malformed certificates", () => {
  for (const each of ["certificates", "certificates-v1"].flatMap((file) =>
    listCases(file, "invalid"),
  )) {
    const certificate = qp.decodeCertificateFile(getBytes(each, "file"));
    assert.throws(
      () => qp.verifyCertificate(network, certificate),
      qp.VerificationError,
      getText(each, "name"),
    );
  }
  for (const each of listCases("certificates", "malformed")) {
    const file = getBytes(each, "file");
    assert.throws(() => qp.decodeCertificateFile(file), qp.FormatError, getText(each, "name"));
  }
});

test("payment verifies only with its recipient, amount and memo", () => {
  const [[valid], [invalid]] = [
    listCases("certificates", "valid"),
    listCases("certificates", "invalid"),
  ];
  assert(valid && invalid);
  const certificate = qp.parseCertificateJson(network, valid.getMember("json").value);
  const payment = qp.extractPayments(certificate)[2];
  assert(payment);
  const sender = network.formatAddress(certificate.transfer.sender);
  const recipient = network.formatAddress(payment.output.recipient);
  const expected = { recipient, amount: 300n, memo: Uint8Array.of(0xff) };
  for (const form of [certificate, payment]) {
    const transferId = getText(valid, "transfer_id");
    assert.deepEqual(qp.verifyPayment(network, form, expected), {
      transferId,
      outputIndex: 2,
      sender,
    });
    for (const change of [{ recipient: sender }, { amount: 299n }, { memo: "" }]) {
      assert.throws(
        () => qp.verifyPayment(network, form, { ...expected, ...change }),
        qp.VerificationError,
      );
    }
  }
  const unproven = qp.decodeCertificateFile(getBytes(invalid, "file"));
  assert.throws(() => qp.verifyPayment(network, unproven, expected), qp.VerificationError);
});

test("signed read counts once and only if valid", () => {
  const [address, nonce] = [
    getText(loadVectors("reads"), "address"),
    getBytes(loadVectors("reads"), "nonce"),
  ];
  const account = { balance: 12_500_000n, nextSequence: 300n, creditCount: 2n };
  for (const each of listCases("reads", "replies")) {
    const replies = new Field(Array(2).fill(each.getMember("json").value), "replies");
    const expected = each.getMember("is_valid").value ? [account] : [];
    assert.deepEqual(verifySignedAccounts(network, address, nonce, replies), expected);
  }
});

test("slot state counts once and only if valid", () => {
  const vectors = loadVectors("slots");
  const sender = network.parseAddress(getText(vectors, "address"));
  const slot = { sender, sequence: vectors.getMember("sequence").getU64() };
  for (const each of listCases("slots", "states")) {
    const json = each.getMember("json");
    const replies = new Field([json.value, json.value], "states");
    const expected = each.getMember("is_valid").value ? [getText(json, "state")] : [];
    assert.deepEqual(
      verifySlotStates(network, slot, getBytes(vectors, "nonce"), replies),
      expected,
    );
  }
});

test("authorization headers", () => {
  for (const each of listCases("authorization", "queries")) {
    const [key, sequence] = [new qp.SigningKey(getBytes(each, "seed")), each.getMember("sequence")];
    const expiresAt = each.getMember("expires_at").getInteger(Number.MAX_SAFE_INTEGER);
    const options = { expiresAt, ...(sequence.value !== null && { sequence: sequence.getU64() }) };
    assert.equal(qp.signQuery(network, key, options), getText(each, "authorization"));
  }
  for (const each of listCases("authorization", "transfers")) {
    const signed = decode(getBytes(each, "encoding"), readSignedTransfer);
    assert.equal(qp.buildTransferProof(signed), getText(each, "authorization"));
  }
});

test("gateway order is that of the Rust client", () => {
  const gateways = [0, 1, 2, 3].map((index) => ({
    public_key: `0${index + 1}`.repeat(32),
    endpoint: `gateway-${index}.example:7100`,
    http_url: String(index),
  }));
  const description = loadVectors("network").getMember("description").value as object;
  const client = new qp.Client(new qp.Network({ ...description, gateways }));
  const keys = [0, 1, 2, 3].map((first) => new Uint8Array(32).map((_, index) => first + index));
  const orders = keys.map((key) => client.rankGateways(key).join(""));
  assert.deepEqual(orders, ["1032", "3021", "3012", "3102"]);
});
