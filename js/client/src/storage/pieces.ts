// Firefox keeps a value of over 1 MiB in a file of its own, and reports the loss of that just as it does a passing fault.
// So a large row is stored in pieces, which stay in the database itself.

import { UNREADABLE, type Row, type RowValue } from "./storage.js";

/** In bytes, or in characters of JSON. A browser's encoding of an object can take twelve bytes for each of those. */
const PIECE_SIZE = 64 << 10;

export type Key = [bucket: string, key: string, piece?: number];

/** A piece of bytes is bytes, and a piece of an object is some of its JSON. */
export type Stored = readonly [
  bucket: string,
  key: string,
  value: RowValue | string,
  pieces?: number,
];

/** Returns what is stored for a row, with the keys. */
export function cut(row: Row): [Stored, Key][] {
  const [bucket, key, value] = row;
  const whole = ArrayBuffer.isView(value) ? (value as Uint8Array) : JSON.stringify(value);
  const count = Math.ceil(whole.length / PIECE_SIZE);
  // A view would be stored with all of its buffer.
  if (count <= 1)
    return [[typeof whole === "string" ? row : [bucket, key, whole.slice()], [bucket, key]]];
  return Array.from({ length: count }, (_, i) => [
    [bucket, key, whole.slice(i * PIECE_SIZE, (i + 1) * PIECE_SIZE), count],
    [bucket, key, i],
  ]);
}

/** Returns the rows, given all that is stored, in order. What could not be read is null. */
export function join(keys: Key[], stored: (Stored | null)[]): Row[] {
  const rows: Row[] = [];
  for (let start = 0, end = 0; start < keys.length; start = end) {
    const [bucket, key, piece] = keys[start];
    while (keys[end]?.[0] === bucket && keys[end][1] === key) end++;
    const value = piece === undefined ? stored[start]?.[2] : joinValue(stored.slice(start, end));
    rows.push([bucket, key, typeof value === "object" && value ? value : UNREADABLE]);
  }
  return rows;
}

function joinValue(stored: (Stored | null)[]): RowValue | undefined {
  if (stored.some((each) => each?.[3] !== stored.length)) return undefined;
  const pieces = stored.map((each) => each![2]);
  try {
    if (typeof pieces[0] === "string") return JSON.parse(pieces.join(""));
  } catch {
    return undefined;
  }
  const parts = pieces as Uint8Array[];
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.forEach((part, i) => whole.set(part, i * parts[0].length));
  return whole;
}
