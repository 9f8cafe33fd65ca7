// SQLite reads all of a value to give any part of it. So a large row of records is stored in pieces that each fit a page,
// and one record can be read without its neighbours. The row itself is then empty.

import { entry } from "../base/data.js";
import type { SqlRow } from "./pages.js";
import type { SqlDriver } from "./sql-setup.js";
import type { ByteRange, Row } from "./storage.js";

/** With its key, a piece just fits a page of 4,096 bytes. */
export const PIECE_BYTES = 3880;
const DIGITS = 6;

/** Comes before the name of the row's bucket. It sorts last, so that a load can stop short of the pieces. */
const PIECES = "~";

export const isOfPieces = (bucket: string) => `${bucket}`.startsWith(`${PIECES}bodies `);

/** The condition for the pieces that `piecesIn` names. */
export const SOME_PIECES = "bucket=? AND key BETWEEN ? AND ?";

/** The condition for all the pieces of a row, whose bucket and key are given as SQL. */
export const piecesWhere = (bucket: string, key: string) =>
  `bucket = '${PIECES}' || ${bucket} AND key BETWEEN ${key} || ' 0' AND ${key} || ' ~'`;

/** A row that is encrypted as a whole has no colon in the name of its bucket. */
export const isInPieces = (bucket: string) => /^bodies .*:/.test(bucket);

const keyAt = (key: string, offset: number) =>
  `${key} ${String(Math.floor(offset / PIECE_BYTES)).padStart(DIGITS, "0")}`;

/** Returns the parameters of `SOME_PIECES` for a part of a row, or else all of it. */
export const piecesIn = (bucket: string, key: string, range?: ByteRange) => [
  PIECES + bucket,
  keyAt(key, range?.[0] ?? 0),
  range ? keyAt(key, range[1] - 1) : `${key} ~`,
];

const PART_OF_PADDED =
  "SELECT substr(value, ?, ?) AS value FROM shapeshift_padded WHERE bucket=? AND key=?";

/**
 * Returns a part of a row that lies within one or two padded pieces, as nearly every record does. It has SQLite look in one table and
 * copy only those bytes. Beyond the row's end it may give padding, which the SDK's checksums find.
 */
export function partOfPadded(
  driver: SqlDriver,
  bucket: string,
  key: string,
  [start, end]: ByteRange,
) {
  const read = (from: number, to: number) => {
    const parameters = [(from % PIECE_BYTES) + 1, to - from, PIECES + bucket, keyAt(key, from)];
    const value = (driver.querySync!(PART_OF_PADDED, parameters)[0] as SqlRow | undefined)?.value;
    return ArrayBuffer.isView(value) && value.length === to - from ? value : undefined;
  };
  const border = start - (start % PIECE_BYTES) + PIECE_BYTES;
  // A range of whole pieces is that of an encrypted row's segments, which must end where the row does.
  if (end % PIECE_BYTES === 0 || end > border + PIECE_BYTES) return undefined;
  if (end <= border) return read(start, end);
  const second = read(border, end);
  const first = second && read(start, border);
  if (!first) return undefined;
  const bytes = new Uint8Array(end - start);
  bytes.set(first);
  bytes.set(second, first.length);
  return bytes;
}

/** Returns what is stored for a row. */
export function cutUp(bucket: string, key: string, bytes: Uint8Array) {
  const rows: [string, string, Uint8Array][] = [[bucket, key, new Uint8Array()]];
  for (let at = 0; at < bytes.length; at += PIECE_BYTES)
    rows.push([PIECES + bucket, keyAt(key, at), bytes.subarray(at, at + PIECE_BYTES)]);
  return rows;
}

/** Returns a part of a row, given the pieces that cover it. What is missing is zero, and the SDK's checksums find that. */
export function joined(pieces: Omit<SqlRow, "bucket">[], range?: ByteRange): Uint8Array {
  const placed = pieces
    .map(({ key, value }) => ({
      at: +key.slice(-DIGITS) * PIECE_BYTES,
      value: value as Uint8Array,
    }))
    .filter(({ at, value }) => at >= 0 && ArrayBuffer.isView(value));
  const last = Math.max(0, ...placed.map(({ at, value }) => at + value.length));
  const start = range?.[0] ?? 0;
  const end = Math.max(start, Math.min(range?.[1] ?? last, last));
  const [only] = placed;
  if (only?.at <= start && end <= only.at + only.value.length)
    return only.value.subarray(start - only.at, end - only.at);
  const bytes = new Uint8Array(end - start);
  for (const { at, value } of placed)
    bytes.set(value.subarray(Math.max(start - at, 0), end - at), Math.max(at - start, 0));
  return bytes;
}

/** Returns some rows, with any pieces among them put together. */
export function withoutPieces(rows: readonly Row[]): Row[] {
  const pieces = new Map<string, Omit<SqlRow, "bucket">[]>();
  for (const [bucket, key, value] of rows)
    if (ArrayBuffer.isView(value) && isOfPieces(bucket))
      entry(pieces, `${bucket} ${key.slice(0, -DIGITS - 1)}`, () => []).push({
        key,
        value: value as Uint8Array,
      });
  return rows.flatMap((row): Row[] => {
    const [bucket, key] = row;
    const own = pieces.get(`${PIECES}${bucket} ${key}`);
    return isOfPieces(bucket) ? [] : [own ? [bucket, key, joined(own)] : row];
  });
}
