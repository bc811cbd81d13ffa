/** Votes, and the rule that decides whether they certify a transfer. */

import { encodeList, joinBytes, type Reader } from "./codec.js";
import { Domain } from "./crypto.js";
import { FormatError, VerificationError } from "./errors.js";
import { MAX_VALIDATORS, type Network } from "./network.js";

export const MAX_BATCH_TRANSFERS = 4096;

/** The indexes from `start` up to, but without, `end`. */
interface Run {
  readonly start: number;
  readonly end: number;
}

/** A validator's acceptance of each transfer of a batch outside `refused`. */
export interface Vote {
  readonly signer: number;
  readonly refused: readonly Run[];
  /** The highest incarnation that the signer knows for each validator. An absent one is 0. */
  readonly view: ReadonlyMap<number, number>;
  /** The signed encoding, which also has the signer's time and log position. */
  readonly ballot: Uint8Array;
  readonly signature: Uint8Array;
}

export function encodeVotes(votes: readonly Vote[]): Uint8Array {
  const encodeVote = (vote: Vote) =>
    joinBytes([Uint8Array.of(vote.signer), vote.ballot, vote.signature]);
  return encodeList(votes.map(encodeVote));
}

export function readVotes(reader: Reader): Vote[] {
  return reader.readList(readVote, MAX_VALIDATORS);
}

/** Throws a `VerificationError` unless `votes` certify the transfer at `index` of the batch. */
export function verifyVotes(
  network: Network,
  votes: readonly Vote[],
  batchId: Uint8Array,
  leafCount: number,
  index: number,
): void {
  if (votes.some((vote, position) => vote.signer <= (votes[position - 1]?.signer ?? -1))) {
    throw new VerificationError("the signers of the votes are repeated or out of order");
  }
  const isAccepting = (vote: Vote) =>
    vote.refused.every((run) => index < run.start || index >= run.end);
  if (votes.filter(isAccepting).length < network.quorum || index >= MAX_BATCH_TRANSFERS) {
    throw new VerificationError(`fewer than ${network.quorum} votes accept index ${index}`);
  }
  for (const { signer, refused, view, ballot, signature } of votes) {
    if (votes.some((other) => (other.view.get(signer) ?? 0) > (view.get(signer) ?? 0))) {
      throw new VerificationError(`validator ${signer} voted in a superseded incarnation`);
    }
    if (refused.some((run) => run.end > leafCount)) {
      throw new VerificationError(`validator ${signer} refused an index beyond ${leafCount}`);
    }
    if (!network.verifyStatement(Domain.Vote, batchId, signer, ballot, signature)) {
      throw new VerificationError(`validator ${signer} did not sign for this transfer and network`);
    }
  }
}

function readVote(reader: Reader): Vote {
  const [signer, ballotOffset] = [reader.readInteger(1), reader.offset];
  const refused = readIndexSet(reader);
  reader.readVarint(); // The timestamp.
  reader.readVarint(); // The log position.
  const [view, ballot] = [readView(reader), reader.copyBytesSince(ballotOffset)];
  return { signer, refused, view, ballot, signature: reader.readBytes(64) };
}

function readIndexSet(reader: Reader): Run[] {
  const readNumber = () => reader.readCount(MAX_BATCH_TRANSFERS);
  let end = 0;
  return Array.from({ length: readNumber() }, (_, position) => {
    const [gap, length] = [readNumber(), readNumber()];
    const start = end + gap;
    end = start + length;
    if (length === 0 || (gap === 0 && position > 0) || end > MAX_BATCH_TRANSFERS) {
      throw new FormatError(`index run ${start}..${end} is empty, adjacent or too high`);
    }
    return { start, end };
  });
}

function readView(reader: Reader): Map<number, number> {
  let previous = -1;
  const entries = Array.from({ length: reader.readCount(MAX_VALIDATORS) }, () => {
    const [validator, incarnation] = [reader.readInteger(1), reader.readInteger(4)];
    if (incarnation === 0 || validator <= previous) {
      throw new FormatError(`view entry ${validator} is zero or out of order`);
    }
    previous = validator;
    return [validator, incarnation] as const;
  });
  return new Map(entries);
}
