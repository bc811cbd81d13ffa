/** Rendezvous hashing, which gives an account the same order of gateways in every client. */

import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";

import { MAX_U64 } from "./codec.js";

/** The account of `publicKey` prefers the gateway with the highest score. */
export function computeGatewayScore(identity: Uint8Array, publicKey: Uint8Array): bigint {
  const seed = bytesToNumberLE(sha256(identity).subarray(0, 8));
  let score = seed ^ bytesToNumberLE(publicKey.subarray(0, 8));
  // The finalizer of SplitMix64.
  score = ((score ^ (score >> 30n)) * 0xbf58476d1ce4e5b9n) & MAX_U64;
  score = ((score ^ (score >> 27n)) * 0x94d049bb133111ebn) & MAX_U64;
  return score ^ (score >> 31n);
}
