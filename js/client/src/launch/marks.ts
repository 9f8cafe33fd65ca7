// The marks of a chunk's replaced records, as an outline has them. A launch reads a few of each chunk's, and so leaves them as bits.

import type { Chunk, PackedMarks } from "../store/chunk.js";

const bitAt = (bits: Uint8Array, row: number) => (bits[row >> 3] >> (row & 7)) & 1;

export const packedMarks = (bits: Uint8Array, count: number): PackedMarks => ({
  bits,
  unpack() {
    const marks = new Uint8Array(count);
    for (let row = 0; row < count; row++) marks[row] = bitAt(bits, row);
    return marks;
  },
});

/** Returns one of `Chunk.replaced`, without unpacking the others. */
export const isReplaced = ({ marks, packedMarks: packed }: Chunk, row: number): number =>
  marks ? marks[row] : packed ? bitAt(packed.bits, row) : 0;
