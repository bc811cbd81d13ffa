/** Ed25519 keys. */

import { evaluateFunction } from "./core.js";

/** A key outside the process, such as in an HSM. */
export interface Signer {
  readonly publicKey: Uint8Array;
  /** Returns the RFC 8032 signature of the 32-byte message `digest`. */
  signDigest(digest: Uint8Array): Promise<Uint8Array> | Uint8Array;
}

/** A `Signer` whose signature is no promise. A function that takes one returns no promise either. */
export interface SyncSigner extends Signer {
  signDigest(digest: Uint8Array): Uint8Array;
}

/** @internal Passes the signature of `digest` to `build`, after waiting if `key` is asynchronous. */
export function buildSigned<T>(
  key: Signer,
  digest: Uint8Array,
  build: (signature: Uint8Array) => T,
): Promise<T> | T {
  const signature = key.signDigest(digest);
  return ArrayBuffer.isView(signature) ? build(signature) : Promise.resolve(signature).then(build);
}

/** An account's Ed25519 key. */
export class SigningKey implements SyncSigner {
  readonly publicKey: Uint8Array;
  readonly #seed: Uint8Array;

  constructor(seed: Uint8Array) {
    this.publicKey = evaluateFunction("derive_public_key", { seed }) as Uint8Array;
    this.#seed = Uint8Array.from(seed);
  }

  /** Returns a key from the platform's random source. */
  static generate(): SigningKey {
    return new SigningKey(crypto.getRandomValues(new Uint8Array(32)));
  }

  /** Returns the 32-byte secret to store and back up. */
  exportSeed(): Uint8Array {
    return this.#seed.slice();
  }

  signDigest(digest: Uint8Array): Uint8Array {
    return evaluateFunction("sign_digest", { seed: this.#seed, digest }) as Uint8Array;
  }
}
