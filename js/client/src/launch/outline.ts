// A space's outline says what a launch would otherwise find out by reading the head of every chunk: which table each belongs to, how
// they are sorted, and which of their records have been replaced.
//
// It is a cache, and it never has to be kept in step. A chunk never changes, and a record that has been replaced stays so. An old
// outline is therefore still right about the chunks that are left, and a table takes in the newer ones as it always does.

import { entry } from "../base/data.js";
import type { Slot } from "../lens/index.js";
import {
  Chunk,
  CHUNK_RECORDS,
  encodeChunk,
  jsonMember,
  type FetchHead,
  type ReadWhole,
} from "../store/chunk.js";
import type { Readable } from "../store/buckets.js";
import { chunks as headsOf, OUTLINES } from "../store/layout.js";
import type { Copy, Outline as Described, Outlines, Table } from "../store/table.js";
import { Writer } from "../wire/codec.js";
import { isReplaced, packedMarks } from "./marks.js";

/**
 * What is known of one chunk. `current` counts its records that no later chunk has replaced. A chunk of the sorted ones has its
 * `highest` id. Its bytes in the outline start `at` an offset: one bit for each record unless all are current, and then, unless it is
 * sorted, the hashes of its ids.
 */
type Line = [key: string, table: Slot, count: number, current: number, highest: string, at: number];

const bytesForBits = (count: number) => ((count + 31) >> 5) << 2;

export function encodeOutline(copy: Copy): Uint8Array {
  const tables = new Set(copy.installed.map(({ table }) => copy.table(table)));
  const chunks = [...tables].flatMap((table) => {
    const highest = new Map(table.sorted.map((each) => [each.chunk, each.highest]));
    return Array.from(table.chunks, ([chunk, current]) => {
      return { chunk, current, highest: highest.get(chunk) ?? "" };
    });
  });
  const details = new Writer();
  const lines = chunks.map(({ chunk, current, highest }): Line => {
    const { key, table, count } = chunk;
    const at = details.size;
    if (current < count) {
      const bits = new Uint8Array(bytesForBits(count));
      for (let row = 0, { replaced } = chunk; row < count; row++)
        bits[row >> 3] |= replaced[row] << (row & 7);
      details.raw(bits);
    }
    if (!highest) details.raw(new Uint8Array(chunk.hashes.slice().buffer));
    return [key, table, count, current, highest, at];
  });
  return encodeChunk(0, [jsonMember("lines", lines), ["details", details.finish()]]);
}

export function outlinesIn(committed: Readable): Outlines {
  const of = (space: string) => Outline.of(committed.get(OUTLINES, space));
  return {
    of,
    unread(rows, space, key, readWhole, onDamage) {
      const fetch = () => readHead(rows, space, key, readWhole, onDamage);
      return of(space)?.unread(key, readWhole, fetch) ?? fetch();
    },
  };
}

/** Another process may have deleted the head. But the whole chunk says all that a head does, and stays readable for longer. */
const readHead: Outlines["unread"] = (rows, space, key, readWhole, onDamage) => {
  const bucket = headsOf(space);
  if (!rows.get(bucket, key)) return undefined;
  try {
    const bytes = rows.read(bucket, key);
    const head = bytes && Chunk.read(key, bytes, readWhole);
    if (head) return head;
    onDamage();
  } catch {
    // If the whole chunk is gone too, that throws again.
  }
  const whole = readWhole();
  return whole && Chunk.read(key, whole);
};

/** Does what `Table.append` would for a chunk that has its marks, without reading it. It needs its highest id if it is sorted, and otherwise its hashes. */
function adopt(table: Table, chunk: Chunk, current: number, found: string | Int32Array): void {
  const { places } = table;
  table.lastKey = chunk.key;
  table.chunks.set(chunk, current);
  if (typeof found === "string") return void table.sorted.push({ chunk, highest: found });
  const first = (table.placed.push(chunk) - 1) * CHUNK_RECORDS;
  places.reserve(chunk.count);
  for (let row = 0; row < chunk.count; row++)
    if (!isReplaced(chunk, row)) places.add(found[row], first + row);
}

const outlines = new WeakMap<Uint8Array, Outline>();

export class Outline implements Described {
  private readonly lines = new Map<string, Line>();
  private readonly details: Uint8Array;

  /** A damaged one describes no chunk. */
  private constructor(bytes: Uint8Array) {
    const stored = Chunk.read("", bytes);
    const details = stored?.member("details");
    this.details = new Uint8Array(details ?? []);
    for (const line of (details && stored!.json<Line[]>("lines")) ?? [])
      this.lines.set(line[0], line);
  }

  static of(bytes?: Uint8Array): Outline | undefined {
    return bytes && entry(outlines, bytes, () => new Outline(bytes));
  }

  has(key: string): boolean {
    return this.lines.has(key);
  }

  /** Returns a chunk whose head is fetched only when it is wanted, if it knows that one. */
  unread(key: string, readWhole: ReadWhole, fetch: FetchHead): Chunk | undefined {
    const line = this.lines.get(key);
    return line && new Chunk(key, line[1], line[2], readWhole, undefined, fetch);
  }

  recall(table: Table, chunks: Iterable<Chunk>): void {
    const { details } = this;
    for (const chunk of chunks) {
      const line = this.lines.get(chunk.key);
      if (!line) return;
      const { 2: count, 3: current, 4: highest, 5: at } = line;
      const size = current < count ? bytesForBits(count) : 0;
      chunk.resetMarks(size > 0 ? packedMarks(details.subarray(at, at + size), count) : undefined);
      adopt(table, chunk, current, highest || new Int32Array(details.buffer, at + size, count));
    }
  }
}
