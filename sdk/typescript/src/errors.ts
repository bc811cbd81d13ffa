/** The package's errors. */

/** A message can quote a file or a server. Its own text fits in this length. */
const MAX_MESSAGE_LENGTH = 1024;

/** The base class of the package's errors. */
export class QuorumPayError extends Error {
  override name = "QuorumPayError";

  constructor(message = "", options?: ErrorOptions) {
    if (message.length > MAX_MESSAGE_LENGTH) {
      const half = MAX_MESSAGE_LENGTH / 2;
      message = `${message.slice(0, half)}[truncated]${message.slice(-half)}`;
    }
    const escapeCharacter = (text: string) => `\\u{${(text.codePointAt(0) ?? 0).toString(16)}}`;
    super(message.replace(/(?!\n)[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, escapeCharacter), options);
  }
}

/** Text, bytes or a value that violates a rule of the format. */
export class FormatError extends QuorumPayError {
  override name = "FormatError";
}

/** Well-formed evidence that does not prove what it claims. */
export class VerificationError extends QuorumPayError {
  override name = "VerificationError";
}

/** A request without a result. A transfer that it carried stays valid and may become final. */
export class GatewayError extends QuorumPayError {
  override name = "GatewayError";

  /** @param code The gateway's, or the client's own, such as `unreachable` or `invalid_reply`. */
  constructor(
    readonly code: string,
    detail: string,
  ) {
    super(`${code}: ${detail}`);
  }
}

export type WalletErrorCode =
  | "account_locked"
  | "already_signed"
  | "blocked"
  | "cancelled"
  | "corrupt_store"
  | "expired"
  | "in_use"
  | "indeterminate"
  | "insufficient_funds"
  | "invalid_recipient"
  | "key_conflict"
  | "needs_restore"
  | "not_recipient"
  | "not_sent"
  | "possible_repeat"
  | "queue_full"
  | "refund_exceeded"
  | "restore_unconfirmed"
  | "signer_failed"
  | "stopped"
  | "timeout"
  | "unavailable"
  | "wrong_store";

/** A failed wallet operation. */
export class WalletError extends QuorumPayError {
  override name = "WalletError";

  /**
   * @param proof If a payment has `expired` after it was signed, the certificate file that closes
   *   its sequence without it.
   */
  constructor(
    readonly code: WalletErrorCode,
    detail: string,
    readonly proof?: Uint8Array,
  ) {
    super(`${code}: ${detail}`);
  }
}
