/**
 * Verifies the checksums of a LevelDB table file. `classic-level` reads tables without doing so, and a
 * corrupt one can abort the process.
 */

import crc32c from "crc-32/crc32c.js";
import { uncompress } from "snappyjs";

/** The footer has two block handles, padding, and the magic number. */
const FOOTER_BYTES = 48;
const MAGIC_NUMBER = 0xdb4775248b80fb57n;
/** LevelDB stores a checksum rotated right by 15 bits, plus this. */
const CHECKSUM_MASK_DELTA = 0xa282ead8;

export class Cursor {
  constructor(
    private readonly bytes: Buffer,
    public offset: number,
  ) {}

  readVarint(): number {
    for (let value = 0, weight = 1; ; weight *= 0x80) {
      const byte = this.bytes.readUInt8(this.offset++);
      value += (byte % 0x80) * weight;
      if (byte < 0x80) return value;
    }
  }
}

/** Throws if the footer of `table` is missing, or a block is corrupt. */
export function verifyTable(table: Buffer): void {
  if (table.length < FOOTER_BYTES || table.readBigUInt64LE(table.length - 8) !== MAGIC_NUMBER)
    throw new Error("the footer is missing");
  const footer = new Cursor(table, table.length - FOOTER_BYTES);
  // These are the indexes of the filter blocks and of the data blocks. Each value is a handle.
  for (const block of [readBlock(table, footer), readBlock(table, footer)]) {
    const contents = block.subarray(0, -1);
    const index = block.at(-1) ? Buffer.from(uncompress(contents)) : contents;
    const restartCount = index.readUInt32LE(index.length - 4);
    for (
      const cursor = new Cursor(index, 0);
      cursor.offset < index.length - 4 * (restartCount + 1);
    ) {
      const [, keySuffixLength] = [cursor.readVarint(), cursor.readVarint(), cursor.readVarint()];
      cursor.offset += keySuffixLength;
      readBlock(table, cursor);
    }
  }
}

/** Returns the verified block whose handle is at `cursor`, with its last byte: the compression type. */
function readBlock(table: Buffer, cursor: Cursor): Buffer {
  const start = cursor.readVarint();
  const end = start + cursor.readVarint() + 1;
  const block = table.subarray(start, end);
  const checksum = crc32c.buf(block);
  const masked = (((checksum >>> 15) | (checksum << 17)) + CHECKSUM_MASK_DELTA) >>> 0;
  if (masked !== table.readUInt32LE(end)) throw new Error(`block ${start} fails its checksum`);
  return block;
}
