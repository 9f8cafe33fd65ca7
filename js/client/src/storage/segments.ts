// A large row of records is encrypted in segments, so that one record can be decrypted without its neighbours. Each segment
// begins with the row's name and its own number, so none can pass for another.

import { concatBytes } from "@noble/ciphers/utils.js";
import { PIECE_BYTES } from "./sql-pieces.js";
import type { ByteRange } from "./storage.js";

export const NONCE_BYTES = 12;
export const TAG_BYTES = 16;
/** A row's name in hex, and a number. */
const LABEL_BYTES = 32 + 6;
/** Once it is sealed, a segment is just one of SQLite's pieces. */
const PLAIN_BYTES = PIECE_BYTES - NONCE_BYTES - TAG_BYTES - LABEL_BYTES;

const labelOf = (name: string, index: number) => name + String(index).padStart(6, "0");

function split(bytes: Uint8Array, size: number): Uint8Array[] {
  const length = Math.ceil(bytes.length / size);
  return Array.from({ length }, (_, i) => bytes.subarray(i * size, (i + 1) * size));
}

/** Returns the segments of a row, ready to be sealed. */
export const plainSegments = (name: string, bytes: Uint8Array): Uint8Array[] =>
  split(bytes, PLAIN_BYTES).map((part, i) =>
    concatBytes(new TextEncoder().encode(labelOf(name, i)), part),
  );

export const sealedSegments = (bytes: Uint8Array) => split(bytes, PIECE_BYTES);

/** Returns where the segments lie that hold a part of a row. The last may end sooner. */
export const sealedRange = ([start, end]: ByteRange): ByteRange => [
  Math.floor(start / PLAIN_BYTES) * PIECE_BYTES,
  Math.ceil(end / PLAIN_BYTES) * PIECE_BYTES,
];

/** Returns a part of a row, or else all of it, given the segments that hold it. It throws if one is out of place. */
export function fromSegments(name: string, segments: Uint8Array[], range?: ByteRange): Uint8Array {
  const first = Math.floor((range?.[0] ?? 0) / PLAIN_BYTES);
  const parts = segments.map((segment, i) => {
    const label = labelOf(name, first + i);
    for (let at = 0; at < LABEL_BYTES; at++)
      if (segment[at] !== label.charCodeAt(at)) throw new Error("a segment is out of place");
    return segment.subarray(LABEL_BYTES);
  });
  const bytes = parts.length === 1 ? parts[0] : concatBytes(...parts);
  return range ? bytes.subarray(...range.map((at) => at - first * PLAIN_BYTES)) : bytes;
}
