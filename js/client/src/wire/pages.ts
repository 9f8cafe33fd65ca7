// Pages of records and segments of the log. A server stores them packed, with a checksum, and sends
// them as they are.

import { search } from "../base/data.js";
import { compareText } from "../expr/index.js";
import type { Key, Slot } from "../lens/index.js";
import { ProtocolError, Reader } from "./codec.js";
import { readKey } from "./names.js";
import { readPacked, unpack, type Packed } from "./packed.js";

/** Only a page with one enormous record comes near this. */
export const MAX_UNPACKED_BYTES = 1 << 30;

export interface KeyedRecord extends Key {
  /** For `decodeRecord`. */
  body: Uint8Array;
}

/** The keys after one and through another. */
export interface Range {
  after: Key;
  through: Key;
}

/** All the records in a range, as they were at position `asOf`. */
export interface Page extends Range {
  asOf: number;
  count: number;
  records: Packed;
}

/** Checks a page and reads its header, without unpacking its records. */
export function decodePage(encoded: Uint8Array): Page {
  const r = new Reader(cutChecksum(encoded));
  const after = readKey(r);
  const through = readKey(r);
  const asOf = r.number();
  const count = r.number();
  const page = { after, through, asOf, count, records: readPacked(r) };
  r.done();
  return page;
}

/** Returns a page's records in order of key. Their bodies are views of one buffer. */
export function unpackPage({ count, records }: Page): KeyedRecord[] {
  const r = new Reader(unpack(records, MAX_UNPACKED_BYTES));
  const heads: [Slot, string, number][] = [];
  while (heads.length < count) heads.push([r.number(), r.text(), r.number()]);
  const unpacked = heads.map(([table, id, length]) => ({ table, id, body: r.bytes(length) }));
  r.done();
  return unpacked;
}

/** Checks the fields of a Segment frame, and returns the frames that are packed in it. */
export function unpackSegment(fields: Uint8Array): Uint8Array {
  const r = new Reader(cutChecksum(fields));
  r.number(); // a size that only servers use
  return unpack(readPacked(r), MAX_UNPACKED_BYTES);
}

/** Orders keys as a server does: by table, and then by the UTF-8 bytes of the id. */
export function compareKeys(a: Key, b: Key): number {
  return a.table - b.table || compareText(a.id, b.id);
}

/** Lays a span over others, which are in order of key. It also reports whether it covers any of them. */
export function cover<T extends Range>(spans: readonly T[], span: T): [T[], boolean] {
  const first = search(spans, ({ through }) => compareKeys(through, span.after) > 0);
  const end = search(spans, ({ after }) => compareKeys(after, span.through) >= 0);
  const middle = [span];
  if (first < end && compareKeys(spans[first].after, span.after) < 0) {
    middle.unshift({ ...spans[first], through: span.after });
  }
  if (first < end && compareKeys(spans[end - 1].through, span.through) > 0) {
    middle.push({ ...spans[end - 1], after: span.through });
  }
  return [[...spans.slice(0, first), ...middle, ...spans.slice(end)], first < end];
}

/** Returns the span that has a key in its range, if there is one. */
export function spanOf<T extends Range>(spans: readonly T[], key: Key): T | undefined {
  const span = spans[search(spans, ({ through }) => compareKeys(through, key) >= 0)];
  return span && compareKeys(span.after, key) < 0 ? span : undefined;
}

/** Returns the spans that have any key from `first` to `last`. */
export function spansOver<T extends Range>(spans: readonly T[], first: Key, last: Key): T[] {
  const start = search(spans, ({ through }) => compareKeys(through, first) >= 0);
  const end = search(spans, ({ after }) => compareKeys(after, last) >= 0);
  return spans.slice(start, end);
}

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, n) => {
  for (let bit = 0; bit < 8; bit++) n = n & 1 ? 0xedb88320 ^ (n >>> 1) : n >>> 1;
  return n;
});

/** The CRC-32 that zip and PNG use. */
export function checksum(bytes: Uint8Array): number {
  let crc = -1;
  for (let i = 0; i < bytes.length; i++) crc = CRC_TABLE[(crc ^ bytes[i]) & 255] ^ (crc >>> 8);
  return ~crc >>> 0;
}

/** Returns the bytes before their checksum, which is the last four, low byte first. */
function cutChecksum(bytes: Uint8Array): Uint8Array {
  const content = bytes.subarray(0, -4);
  const stated = bytes.subarray(-4).reduceRight((sum, byte) => sum * 256 + byte, 0);
  if (bytes.length >= 4 && checksum(content) === stated) return content;
  throw new ProtocolError("a checksum is wrong");
}
