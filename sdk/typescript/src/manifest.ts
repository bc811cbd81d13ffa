/** Reads which tables a LevelDB manifest names. LevelDB verifies its checksums afterwards. */

import { Cursor } from "./tables.js";

const BLOCK_BYTES = 32_768;
/** A fragment's header has a checksum, a length and a type. */
const HEADER_BYTES = 7;
/** The types of a whole record and of a last fragment. */
const FINAL_TYPES = [1, 4];
const NEW_TABLE_TAG = 7;
/** The numbers of integers and of strings after a tag. Every other tag has one integer. */
const FIELD_COUNTS: Record<number, [integers: number, strings: number]> = {
  1: [0, 1],
  5: [1, 1],
  6: [2, 0],
  [NEW_TABLE_TAG]: [3, 2],
};

/** Returns whether a complete record of `manifest` adds the table `tableNumber`. */
export function hasTable(manifest: Buffer, tableNumber: number): boolean {
  const records = joinRecords(manifest);
  for (const cursor = new Cursor(records, 0); cursor.offset < records.length;) {
    const tag = cursor.readVarint();
    const [integerCount, stringCount] = FIELD_COUNTS[tag] ?? [1, 0];
    const integers = Array.from({ length: integerCount }, () => cursor.readVarint());
    if (tag === NEW_TABLE_TAG && integers[1] === tableNumber) return true;
    for (let index = 0; index < stringCount; index++) {
      const length = cursor.readVarint();
      cursor.offset += length;
    }
  }
  return false;
}

function joinRecords(manifest: Buffer): Buffer {
  const fragments = [];
  let completeCount = 0;
  for (let start = 0; start < manifest.length; start += BLOCK_BYTES) {
    let block = manifest.subarray(start, start + BLOCK_BYTES);
    while (block.length >= HEADER_BYTES) {
      const end = HEADER_BYTES + block.readUInt16LE(4);
      if (end > block.length) break;
      fragments.push(block.subarray(HEADER_BYTES, end));
      if (FINAL_TYPES.includes(block.readUInt8(6))) completeCount = fragments.length;
      block = block.subarray(end);
    }
  }
  return Buffer.concat(fragments.slice(0, completeCount));
}
