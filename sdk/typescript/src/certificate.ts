/** Certificates of one transfer or one payment, which verify offline. */

import { evaluateFunction } from "./core.js";
import type { Network } from "./network.js";
import {
  convertCredit,
  type Credit,
  type Output,
  type Transfer,
  type TransferHeader,
} from "./transfer.js";

/** A transfer id's Merkle path in a batch, and the encoding of that batch's votes. */
export interface FinalityProof {
  readonly leafCount: number;
  readonly index: number;
  readonly path: readonly Uint8Array[];
  readonly votes: Uint8Array;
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

/** The proof that a payment is final. */
export interface Receipt {
  /** In hexadecimal. */
  readonly transferId: string;
  readonly outputIndex: number;
  /** Discloses all outputs of the transfer. `extractPayments` separates them. */
  readonly certificate: Certificate;
  /** In base units, for all accounts that the transfer opened. */
  readonly openingFee: bigint;
}

/** A final payment. Record `transferId` and `outputIndex` to credit it only once. */
export interface VerifiedPayment {
  /** In hexadecimal. */
  readonly transferId: string;
  readonly outputIndex: number;
  readonly sender: string;
}

type Disclosure = Omit<PaymentCertificate, "proof">;
type TaggedCertificate = { transfer: Certificate } | { payment: [Disclosure, FinalityProof] };

/** Returns the core's form of either kind of certificate. */
export function tagCertificate(certificate: AnyCertificate): TaggedCertificate {
  return "transfer" in certificate
    ? { transfer: certificate }
    : { payment: [certificate, certificate.proof] };
}

/** Returns the transfer id in hexadecimal, or throws a `VerificationError`. */
export function verifyCertificate(network: Network, certificate: AnyCertificate): string {
  const values = { certificate: tagCertificate(certificate) };
  return network.evaluateFunction("verify_certificate", values) as string;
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
  return network.evaluateFunction("verify_payment", {
    certificate: tagCertificate(certificate),
    expected: convertCredit(expected),
    outputIndex: expected.outputIndex,
  }) as VerifiedPayment;
}

/** Returns a certificate for each output that discloses that output alone. */
export function extractPayments(certificate: Certificate): PaymentCertificate[] {
  const disclosures = evaluateFunction("extract_payments", { certificate }) as Disclosure[];
  return disclosures.map((disclosure) => ({ ...disclosure, proof: certificate.proof }));
}

/** Returns the bytes that `quorumpay certificate verify` reads. */
export function encodeCertificateFile(certificate: AnyCertificate): Uint8Array {
  const values = { certificate: tagCertificate(certificate) };
  return evaluateFunction("encode_certificate_file", values) as Uint8Array;
}

/** Decodes a certificate file, without verifying it. */
export function decodeCertificateFile(contents: Uint8Array): AnyCertificate {
  const tagged = evaluateFunction("decode_certificate_file", { contents }) as TaggedCertificate;
  if ("transfer" in tagged) return tagged.transfer;
  const [disclosure, proof] = tagged.payment;
  return { ...disclosure, proof };
}

/** Returns the JSON form of the HTTP API. */
export function formatCertificateJson(network: Network, certificate: Certificate): object {
  const json = network.evaluateFunction("format_certificate_json", { certificate }) as string;
  return JSON.parse(json) as object;
}

/** Converts the JSON form of the HTTP API, without verifying it. */
export function parseCertificateJson(network: Network, value: unknown): Certificate {
  const json = JSON.stringify(value);
  return network.evaluateFunction("parse_certificate_json", { json }) as Certificate;
}
