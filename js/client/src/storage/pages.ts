// Reads a SQLite file without SQLite, for when that cannot find its way to the data.
//
// Each leaf of a table says what it is, and holds its rows, or their starts and the number of the page on which each goes
// on. So no header, root or index is needed. What somebody has typed cannot pass for a leaf: a page that continues a row
// begins with a page number. Nor can a freed page, since `secure_delete` zeroes it. https://sqlite.org/fileformat.html

import { decodeUtf8 } from "../base/platform.js";

/** A row of the tables in which the SDK keeps its rows. */
export interface SqlRow {
  bucket: string;
  key: string;
  value: string | Uint8Array;
}

/** The bucket under which the padded table has the parts of files. */
export const FILE_PARTS = "~files";

/** A file that can be read in pieces. */
export interface Bytes {
  readonly length: number;
  subarray(start: number, end: number): Uint8Array;
}

/** SQLite's default, which the SDK does not change. */
export const PAGE_BYTES = 4096;
const TABLE_LEAF = 13;
const [JOURNAL_HEADER_BYTES, FRAME_HEADER_BYTES] = [32, 24];
/** The most and the least of a row that its leaf holds, if the rest is on other pages. */
const [MAX_LOCAL, MIN_LOCAL] = [PAGE_BYTES - 35, Math.floor(((PAGE_BYTES - 12) * 32) / 255) - 23];

export class Pages {
  private count: number;
  /** By page, where the journal has its last committed copy. */
  private readonly newer = new Map<number, number>();

  constructor(
    private readonly file: Bytes,
    private readonly journal: Bytes = new Uint8Array(),
  ) {
    this.count = Math.ceil(file.length / PAGE_BYTES);
    const salt = journal.subarray(16, 24).join();
    const frames: [page: number, at: number][] = [];
    for (let at = JOURNAL_HEADER_BYTES; at < journal.length; at += PAGE_BYTES) {
      const header = journal.subarray(at, (at += FRAME_HEADER_BYTES));
      if (header.subarray(8, 16).join() !== salt || at + PAGE_BYTES > journal.length) break;
      frames.push([integer(header, 0, 4), at]);
      const count = integer(header, 4, 4); // only a commit's last frame has it
      if (count === 0) continue;
      for (const [page, at] of frames.splice(0)) this.newer.set(page, at);
      this.count = Math.min(count, Math.ceil((file.length + journal.length) / PAGE_BYTES));
    }
  }

  *rows(): Iterable<SqlRow> {
    for (const row of this.stored()) if (row.bucket !== FILE_PARTS) yield row;
  }

  /** Yields the parts of files. */
  *parts(): Iterable<{ key: string; part: Uint8Array }> {
    for (const { bucket, key, value } of this.stored())
      if (bucket === FILE_PARTS && typeof value !== "string") yield { key, part: value };
  }

  /** Tells the tables apart by their columns: two for files, three for small rows, and four for padded ones. */
  private *stored(): Iterable<SqlRow> {
    for (const record of this.records()) {
      const [bucket, key, ...rest] = record.length === 2 ? [FILE_PARTS, ...record] : record;
      if (typeof bucket !== "string" || typeof key !== "string") continue;
      if (rest.length === 1) yield { bucket, key, value: rest[0] };
      else if (rest.length === 2 && +rest[0] <= rest[1].length && typeof rest[1] !== "string")
        yield { bucket, key, value: rest[1].subarray(0, +rest[0]) };
    }
  }

  /** Yields the records whose columns are all of text or bytes. */
  private *records(): Iterable<(string | Uint8Array)[]> {
    for (let number = 2; number <= this.count; number++) {
      const page = this.page(number);
      const cells = page[0] === TABLE_LEAF ? Math.min(integer(page, 3, 2), PAGE_BYTES / 4) : 0;
      for (let i = 0; i < cells; i++) {
        let record;
        try {
          record = decodeRecord(this.payload(page, integer(page, 8 + 2 * i, 2)));
        } catch {
          continue; // this one is damaged
        }
        yield record;
      }
    }
  }

  private payload(leaf: Uint8Array, cell: number): Uint8Array {
    const [size, rowid] = varint(leaf, cell);
    const [, start] = varint(leaf, rowid);
    if (size <= MAX_LOCAL) return leaf.subarray(start, start + size);
    if (size > this.count * PAGE_BYTES) throw new RangeError("it is larger than the file");
    const surplus = MIN_LOCAL + ((size - MIN_LOCAL) % (PAGE_BYTES - 4));
    const local = surplus <= MAX_LOCAL ? surplus : MIN_LOCAL;
    const payload = new Uint8Array(size);
    payload.set(leaf.subarray(start, start + local));
    for (let at = local, next = integer(leaf, start + local, 4); at < size; at += PAGE_BYTES - 4) {
      if (!(next > 1 && next <= this.count)) throw new RangeError("the rest of it is lost");
      const page = this.page(next);
      payload.set(page.subarray(4, 4 + size - at), at);
      next = integer(page, 0, 4);
    }
    return payload;
  }

  private page(number: number): Uint8Array {
    const at = this.newer.get(number);
    if (at !== undefined) return this.journal.subarray(at, at + PAGE_BYTES);
    return this.file.subarray((number - 1) * PAGE_BYTES, number * PAGE_BYTES);
  }
}

function decodeRecord(payload: Uint8Array): (string | Uint8Array)[] {
  const [headerBytes, first] = varint(payload, 0);
  const columns = [];
  for (let at = first, start = headerBytes, type; at < headerBytes;) {
    [type, at] = varint(payload, at);
    if (type < 12) return []; // a number or a null
    const bytes = payload.subarray(start, (start += Math.floor((type - 12) / 2)));
    if (start > payload.length) throw new RangeError("it is cut short");
    columns.push(type % 2 ? decodeUtf8(bytes) : new Uint8Array(bytes));
  }
  return columns;
}

const integer = (bytes: Uint8Array, at: number, length: number) =>
  bytes.subarray(at, at + length).reduce((sum, byte) => sum * 256 + byte, 0);

/** Returns a number of seven bits a byte, and where it ends. */
function varint(bytes: Uint8Array, at: number): [value: number, end: number] {
  for (let value = 0; at < bytes.length; at++) {
    value = value * 128 + (bytes[at] & 127);
    if (bytes[at] < 128) return [value, at + 1];
  }
  throw new RangeError("it is cut short");
}
