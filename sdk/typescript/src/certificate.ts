/** Certificates of one transfer or one payment, which verify offline. */

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";

import { formatAmount } from "./amount.js";
import { checkLength, decode, encodeInteger, encodeList, joinBytes, type Reader } from "./codec.js";
import { computeHash, computeRoot, Domain } from "./crypto.js";
import { FormatError, reportMalformed, VerificationError } from "./errors.js";
import { Field } from "./json.js";
import type { Network } from "./network.js";
import {
  buildOutput,
  buildOutputTree,
  computeIdFromRoot,
  computeLeaf,
  computeSalt,
  computeTransferId,
  type Credit,
  encodeHeader,
  encodeOutput,
  encodeTransfer,
  formatTransferJson,
  getHeader,
  getSeedLength,
  type Output,
  parseTransferJson,
  readHeader,
  readOutput,
  readTransfer,
  type Slot,
  type Transfer,
  type TransferHeader,
} from "./transfer.js";
import { encodeVotes, readVotes, verifyVotes, type Vote } from "./vote.js";

/** The magic bytes and the format version. Every file of version 1 also decodes as version 2. */
const FILE_HEADER = utf8ToBytes("QPCF\x02");
const VERSION_1_FILE_HEADER = utf8ToBytes("QPCF\x01");
const TRANSFER_VARIANT = 0;
const PAYMENT_VARIANT = 1;
/** The height of a tree whose leaf count has 16 bits. */
const MAX_PATH_LENGTH = 16;

/** A transfer id's Merkle path in a batch, and that batch's votes. */
export interface FinalityProof {
  readonly leafCount: number;
  readonly index: number;
  readonly path: readonly Uint8Array[];
  readonly votes: readonly Vote[];
}

/** One final transfer. Any validator applies it. */
export interface Certificate {
  readonly transfer: Transfer;
  readonly proof: FinalityProof;
}

/** One output of a final transfer, without the other outputs. */
export interface PaymentCertificate {
  readonly header: TransferHeader;
  readonly outputIndex: number;
  /** Only if the transfer has a seed. */
  readonly salt?: Uint8Array;
  readonly output: Output;
  readonly outputPath: readonly Uint8Array[];
  readonly proof: FinalityProof;
}

export type AnyCertificate = Certificate | PaymentCertificate;

/** A final payment. Record `transferId` and `outputIndex` to credit it only once. */
export interface VerifiedPayment {
  /** In hexadecimal. */
  readonly transferId: string;
  readonly outputIndex: number;
  readonly sender: string;
}

export function getSlot(certificate: AnyCertificate): Slot {
  return "transfer" in certificate ? certificate.transfer : certificate.header;
}

export function listOutputs(certificate: AnyCertificate): [index: number, output: Output][] {
  return "transfer" in certificate
    ? [...certificate.transfer.outputs.entries()]
    : [[certificate.outputIndex, certificate.output]];
}

/** Returns the transfer id in hexadecimal, or throws a `VerificationError`. */
export function verifyCertificate(network: Network, certificate: AnyCertificate): string {
  const id =
    "transfer" in certificate
      ? computeTransferId(network, certificate.transfer)
      : computeIdFromPayment(network, certificate);
  const { leafCount, index, path, votes } = certificate.proof;
  const root = computeRoot(Domain.BatchNode, id, index, leafCount, path);
  const batchId = computeHash(Domain.Batch, encodeInteger(leafCount, 2), root);
  verifyVotes(network, votes, batchId, leafCount, index);
  return hex.encode(id);
}

/**
 * Returns the output with exactly the `expected` values if its transfer is final on `network`.
 * Throws a `VerificationError` otherwise, or if several outputs match and `outputIndex` does not
 * select one. It needs no connection.
 */
export function verifyPayment(
  network: Network,
  certificate: AnyCertificate,
  expected: Credit & { readonly outputIndex?: number },
): VerifiedPayment {
  const encoding = encodeOutput(buildOutput(network, expected));
  const { sender } = getSlot(certificate);
  const indexes = listOutputs(certificate)
    .flatMap(([index, output]) => (equalBytes(encodeOutput(output), encoding) ? [index] : []))
    .filter((index) => index === (expected.outputIndex ?? index));
  const [outputIndex] = indexes;
  const payment = `${formatAmount(expected.amount)} to ${expected.recipient} with that memo`;
  if (outputIndex === undefined) {
    const position = expected.outputIndex === undefined ? "" : ` at index ${expected.outputIndex}`;
    throw new VerificationError(`no output${position} pays ${payment}`);
  }
  if (indexes.length > 1) {
    throw new VerificationError(
      `outputs ${indexes.join(", ")} each pay ${payment}: pass \`outputIndex\``,
    );
  }
  const transferId = verifyCertificate(network, certificate);
  return { transferId, outputIndex, sender: network.formatAddress(sender) };
}

/** Returns a certificate for each output that discloses that output alone. */
export function extractPayments({ transfer, proof }: Certificate): PaymentCertificate[] {
  const [header, tree] = [getHeader(transfer), buildOutputTree(transfer)];
  return transfer.outputs.map((output, outputIndex) => {
    const salt = computeSalt(transfer, outputIndex);
    return { header, outputIndex, salt, output, outputPath: tree.getPath(outputIndex), proof };
  });
}

/** Returns the bytes that `quorumpay certificate verify` reads. */
export function encodeCertificateFile(certificate: AnyCertificate): Uint8Array {
  const subject =
    "transfer" in certificate
      ? [Uint8Array.of(TRANSFER_VARIANT), encodeTransfer(certificate.transfer)]
      : [
          Uint8Array.of(PAYMENT_VARIANT),
          encodeHeader(certificate.header),
          encodeInteger(certificate.outputIndex, 2),
          certificate.salt,
          encodeOutput(certificate.output),
          encodeList(certificate.outputPath),
        ];
  const { leafCount, index, path, votes } = certificate.proof;
  const numbers = [encodeInteger(leafCount, 2), encodeInteger(index, 2)];
  return joinBytes([FILE_HEADER, ...subject, ...numbers, encodeList(path), encodeVotes(votes)]);
}

/** Decodes a certificate file, without verifying it. */
export function decodeCertificateFile(contents: Uint8Array): AnyCertificate {
  return decode(contents, (reader) => {
    const [fileHeader, variant] = [reader.readBytes(FILE_HEADER.length), reader.readInteger(1)];
    if (!equalBytes(fileHeader, FILE_HEADER) && !equalBytes(fileHeader, VERSION_1_FILE_HEADER)) {
      throw new FormatError(
        `${hex.encode(fileHeader)} does not start a certificate file of version 1 or 2`,
      );
    }
    if (variant === TRANSFER_VARIANT) {
      return { transfer: readTransfer(reader), proof: readProof(reader) };
    }
    if (variant !== PAYMENT_VARIANT) {
      throw new FormatError(`certificate file variant ${variant} is unknown`);
    }
    const header = readHeader(reader);
    return {
      header,
      outputIndex: reader.readInteger(2),
      salt: reader.readOptionalBytes(getSeedLength(header)),
      output: readOutput(reader),
      outputPath: readPath(reader),
      proof: readProof(reader),
    };
  });
}

/** Returns the JSON form of the HTTP API. */
export function formatCertificateJson(network: Network, { transfer, proof }: Certificate): object {
  return {
    transfer: formatTransferJson(network, transfer),
    leaf_count: proof.leafCount,
    index: proof.index,
    path: proof.path.map((node) => hex.encode(node)),
    votes: base64.encode(encodeVotes(proof.votes)),
  };
}

/** Converts the JSON form of the HTTP API, without verifying it. */
export function parseCertificateJson(network: Network, value: unknown): Certificate {
  const json = new Field(value, "certificate");
  const votes = reportMalformed("votes", () => base64.decode(json.getMember("votes").getString()));
  const path = json.getMember("path").getItems(MAX_PATH_LENGTH);
  const proof = {
    leafCount: json.getMember("leaf_count").getInteger(0xffff),
    index: json.getMember("index").getInteger(0xffff),
    path: path.map((node) => node.getBytes(32)),
    votes: decode(votes, readVotes),
  };
  return { transfer: parseTransferJson(network, json.getMember("transfer")), proof };
}

function computeIdFromPayment(network: Network, payment: PaymentCertificate): Uint8Array {
  const { header, outputIndex, salt, output, outputPath } = payment;
  checkLength("salt", salt, getSeedLength(header));
  const leaf = computeLeaf(output, salt);
  const root = computeRoot(Domain.OutputNode, leaf, outputIndex, header.outputCount, outputPath);
  return computeIdFromRoot(network, header, root);
}

function readProof(reader: Reader): FinalityProof {
  const [leafCount, index] = [reader.readInteger(2), reader.readInteger(2)];
  return { leafCount, index, path: readPath(reader), votes: readVotes(reader) };
}

function readPath(reader: Reader): Uint8Array[] {
  return reader.readList(() => reader.readBytes(32));
}
