/** Votes, and the rule that decides whether they certify a transfer. */

import { hex } from "@scure/base";

import { encodeList, encodeVarint, joinBytes, type Reader } from "./codec.js";
import { Domain } from "./crypto.js";
import { FormatError, VerificationError } from "./errors.js";
import { MAX_VALIDATORS, type Network } from "./network.js";

export const MAX_BATCH_TRANSFERS = 4096;
/** In place of a run count, this value plus n refers to the list's n-th distinct non-empty set. */
const FIRST_REFERENCE = 4096;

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
  /** The signed encoding after `refused`: the signer's time, its log position and `view`. */
  readonly metadata: Uint8Array;
  readonly signature: Uint8Array;
}

export function encodeVotes(votes: readonly Vote[]): Uint8Array {
  const references = new Map<string, Uint8Array>();
  const encodeVote = ({ signer, refused, metadata, signature }: Vote) => {
    const encoding = encodeIndexSet(refused);
    const reference = references.get(hex.encode(encoding));
    if (!reference && refused.length > 0) {
      references.set(hex.encode(encoding), encodeVarint(FIRST_REFERENCE + references.size));
    }
    return joinBytes([Uint8Array.of(signer), reference ?? encoding, metadata, signature]);
  };
  return encodeList(votes.map(encodeVote));
}

/** Also accepts the form of version 1, which repeats each refused set instead of a reference. */
export function readVotes(reader: Reader): Vote[] {
  const sets = new Map<string, Run[]>();
  const repetitionForms = new Set<boolean>();
  const readRefused = () => {
    const number = reader.readCount(FIRST_REFERENCE + sets.size - 1);
    const referenced = [...sets.values()][number - FIRST_REFERENCE];
    const refused = referenced ?? readRuns(reader, number);
    if (referenced || sets.has(JSON.stringify(refused))) repetitionForms.add(!referenced);
    else if (refused.length > 0) sets.set(JSON.stringify(refused), refused);
    if (repetitionForms.size > 1) {
      throw new FormatError("vote list has both a reference and a repeated refused set");
    }
    return refused;
  };
  return reader.readList(() => readVote(reader, readRefused), MAX_VALIDATORS);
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
  for (const { signer, refused, view, metadata, signature } of votes) {
    if (votes.some((other) => (other.view.get(signer) ?? 0) > (view.get(signer) ?? 0))) {
      throw new VerificationError(`validator ${signer} voted in a superseded incarnation`);
    }
    if (refused.some((run) => run.end > leafCount)) {
      throw new VerificationError(`validator ${signer} refused an index beyond ${leafCount}`);
    }
    const body = joinBytes([encodeIndexSet(refused), metadata]);
    if (!network.verifyStatement(Domain.Vote, batchId, signer, body, signature)) {
      throw new VerificationError(`validator ${signer} did not sign for this transfer and network`);
    }
  }
}

function readVote(reader: Reader, readRefused: () => Run[]): Vote {
  const [signer, refused, metadataOffset] = [reader.readInteger(1), readRefused(), reader.offset];
  reader.readVarint(); // The timestamp.
  reader.readVarint(); // The log position.
  const [view, metadata] = [readView(reader), reader.copyBytesSince(metadataOffset)];
  return { signer, refused, view, metadata, signature: reader.readBytes(64) };
}

function encodeIndexSet(runs: readonly Run[]): Uint8Array {
  const numbers = runs.flatMap(({ start, end }, position) => [
    start - (runs[position - 1]?.end ?? 0),
    end - start,
  ]);
  return joinBytes([runs.length, ...numbers].map(encodeVarint));
}

function readRuns(reader: Reader, runCount: number): Run[] {
  const readNumber = () => reader.readCount(MAX_BATCH_TRANSFERS);
  let end = 0;
  return Array.from({ length: runCount }, (_, position) => {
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
