/**
 * A QuorumPay wallet that pays exactly once, and offline verification of payments.
 *
 * The stores are in `quorumpay/node` and `quorumpay/browser`.
 */

export { buildTransferProof, signQuery } from "./access.js";
export type { QueryOptions } from "./access.js";
export { formatAmount, parseAmount } from "./amount.js";
export {
  decodeCertificateFile,
  encodeCertificateFile,
  extractPayments,
  formatCertificateJson,
  parseCertificateJson,
  verifyCertificate,
  verifyPayment,
} from "./certificate.js";
export type { Certificate, PaymentCertificate, Receipt, VerifiedPayment } from "./certificate.js";
export { Client, SupersededError } from "./client.js";
export type { Account, ClientOptions, SlotReport } from "./client.js";
export { SigningKey } from "./crypto.js";
export type { Signer, SyncSigner } from "./crypto.js";
export {
  FormatError,
  GatewayError,
  QuorumPayError,
  VerificationError,
  WalletError,
} from "./errors.js";
export type { WalletErrorCode } from "./errors.js";
export { Network } from "./network.js";
export { formatPaymentRequest, parsePaymentRequest } from "./payment-request.js";
export type { PaymentRequest } from "./payment-request.js";
export { followFeed, readDailyTotals, readHistory, searchPayments } from "./readers.js";
export type {
  DailyTotals,
  DateOptions,
  FeedEvent,
  FeedOptions,
  FinalPayment,
  HistoryOptions,
  IndexerOptions,
  SearchOptions,
} from "./readers.js";
export type { Store } from "./store.js";
export { buildRandomizedTransfer, computeTransferId, signTransfer } from "./transfer.js";
export type { Credit, Output, SignedTransfer, Transfer } from "./transfer.js";
export { Wallet } from "./wallet.js";
export type {
  FailedPayment,
  KeyOrigin,
  Payment,
  PaymentQuote,
  Progress,
  Refund,
  UnfinishedPayment,
  WaitOptions,
  WalletOptions,
} from "./wallet.js";
