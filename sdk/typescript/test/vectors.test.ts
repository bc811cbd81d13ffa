/** The formats, against the vectors that every implementation shares. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { hex } from "@scure/base";

import { evaluateFunction } from "../src/core.js";
import * as qp from "../src/index.js";
import { Field } from "./field.js";

function loadVectors(name: string): Field {
  const url = new URL(`../../../../test-vectors/${name}.json`, import.meta.url);
  return new Field(JSON.parse(readFileSync(url, "utf8")));
}

function listCases(file: string, member?: string): Field[] {
  const cases = (member ? loadVectors(file).getMember(member) : loadVectors(file)).getItems();
  assert(cases.length > 0);
  return cases;
}

const getText = (field: Field, name: string) => field.getMember(name).getString();
const getBytes = (field: Field, name: string) => field.getMember(name).getBytes();
const decodeSigned = (encoding: Uint8Array) =>
  evaluateFunction("decode_signed_transfer", { encoding }) as qp.SignedTransfer;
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
    const [publicKey, digest, signature] = ["public_key", "digest", "signature"].map((name) =>
      getBytes(each, name),
    );
    const isValid = evaluateFunction("verify_signature", { publicKey, digest, signature });
    assert.equal(isValid, each.getMember("is_valid").value, getText(each, "name"));
    const text = getText(loadVectors("network"), "network_file");
    const parseNetwork = () =>
      qp.Network.parse(text.replace(/(?<=public_key = ")\w+/, getText(each, "public_key")));
    if (each.getMember("is_valid_validator_key").value) parseNetwork();
    else assert.throws(parseNetwork, /validators\[0\]/);
  }
});

test("transfers", () => {
  const key = new qp.SigningKey(getBytes(loadVectors("transfers"), "sender_seed"));
  for (const each of listCases("transfers", "valid")) {
    const json = JSON.stringify(each.getMember("json").getMember("transfer").value);
    const transfer = network.evaluateFunction("parse_transfer_json", { json }) as qp.Transfer;
    const signed = qp.signTransfer(network, transfer, key);
    assert.deepEqual(qp.computeTransferId(network, transfer), getBytes(each, "transfer_id"));
    assert.deepEqual(
      evaluateFunction("encode_signed_transfer", { signed }),
      getBytes(each, "encoding"),
    );
    const text = network.evaluateFunction("format_transfer_json", { transfer }) as string;
    assert.deepEqual(
      { transfer: JSON.parse(text) as unknown, signature: hex.encode(signed.signature) },
      each.getMember("json").value,
    );
    assert.deepEqual(decodeSigned(getBytes(each, "encoding")), signed);
  }
  for (const each of listCases("transfers", "malformed")) {
    const encoding = getBytes(each, "encoding");
    assert.throws(() => decodeSigned(encoding), qp.FormatError, getText(each, "name"));
  }
});

test("valid certificates", () => {
  for (const each of listCases("certificates", "valid")) {
    const certificate = qp.parseCertificateJson(network, each.getMember("json").value);
    assert.deepEqual(qp.formatCertificateJson(network, certificate), each.getMember("json").value);
    const forms = [certificate, ...qp.extractPayments(certificate)];
    const paymentFiles = each.getMember("payment_files").getItems();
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
    for (const file of [each.getMember("file"), ...each.getMember("payment_files").getItems()]) {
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

test("authorization headers", () => {
  for (const each of listCases("authorization", "queries")) {
    const [key, sequence] = [new qp.SigningKey(getBytes(each, "seed")), each.getMember("sequence")];
    const expiresAt = Number(each.getMember("expires_at").value);
    const options = { expiresAt, ...(sequence.value !== null && { sequence: sequence.getU64() }) };
    assert.equal(qp.signQuery(network, key, options), getText(each, "authorization"));
  }
  for (const each of listCases("authorization", "transfers")) {
    const signed = decodeSigned(getBytes(each, "encoding"));
    assert.equal(qp.buildTransferProof(signed), getText(each, "authorization"));
  }
});

test("gateway order is that of the Rust client", () => {
  const gateways = [0, 1, 2, 3].map((index) => ({
    public_key: `0${index + 1}`.repeat(32),
    endpoint: `gateway-${index}.example:7100`,
    http_url: `https://gateway.example/${index}`,
  }));
  const description = loadVectors("network").getMember("description").value as object;
  const client = new qp.Client(new qp.Network({ ...description, gateways }));
  const keys = [0, 1, 2, 3].map((first) => new Uint8Array(32).map((_, index) => first + index));
  const orders = keys.map((key) => client.rankGateways(key).join("").replace(/\D/g, ""));
  assert.deepEqual(orders, ["1032", "3021", "3012", "3102"]);
});
