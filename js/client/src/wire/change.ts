// A stretch of a space's log: edits as they were written, with what the leader decided.

import type { Effect, LogEntry } from "../lens/index.js";
import { PUT } from "../lens/index.js";
import { ProtocolError, Reader } from "./codec.js";
import { decodeLoggedEdit } from "./edit.js";
import { readAddress, readConflictId } from "./names.js";
import { readPacked, unpack } from "./packed.js";
import { MAX_UNPACKED_BYTES } from "./pages.js";
import { readCells, readConflict, readRecord } from "./record.js";

/** Edit i has position `position + i` and number `seq + i`. A change with no author is the server's own. */
export interface Change {
  kind: "change";
  space: string;
  position: number;
  /** How many positions before this one no entry has. */
  skipped: number;
  epoch: number;
  revision: number;
  time: number;
  subject: string;
  author: string;
  writer: number;
  seq: number;
  version: number;
  edits: Uint8Array[];
  /** By the index of the edit. One that has none is applied as it was written. */
  results: (Result | undefined)[];
  /** The space to which the edits were sent, if they have followed their records here. */
  via: string;
}

/** The leader's decision on one edit. Its values stay encoded. */
export interface Result {
  /** It is "" unless the edit was rejected. */
  code: string;
  effects: Effect[];
}

/** The tags of an effect's details. */
const [RECORD, OMITTED, OVERWROTE, CELLS, OPENED] = [1, 2, 3, 4, 5];
const [CLOSED, WHOLE, WHOLE_CONFLICT, SPACE, NOTICE] = [6, 7, 8, 9, 10];

export function readResults(outer: Reader): Change["results"] {
  const r = new Reader(unpack(readPacked(outer), MAX_UNPACKED_BYTES), 0, true);
  const results: Change["results"] = [];
  while (r.more)
    results[results.length + r.number()] = { code: r.text(), effects: r.list(readEffect) };
  return results;
}

function readEffect(r: Reader): Effect {
  const e: Effect = { kind: r.number(), op: r.number() };
  r.details((tag, field) => {
    if (tag === RECORD) e.record = readAddress(field);
    else if (tag === OMITTED) e.omitted = field.list(() => field.number());
    else if (tag === OVERWROTE) e.overwrote = field.list(() => field.number());
    else if (tag === CELLS) e.cells = readCells(field);
    else if (tag === OPENED || tag === WHOLE_CONFLICT) (e.opened ??= []).push(readConflict(field));
    else if (tag === CLOSED) (e.closed ??= []).push(readConflictId(field));
    else if (tag === WHOLE) e.whole = readRecord(field);
    else if (tag === NOTICE) (e.notices ??= []).push(readConflict(field));
    else if (tag === SPACE) e.space = field.restAsText();
  });
  if (e.kind === PUT && !e.whole) throw new ProtocolError("an effect puts no record");
  return e;
}

/** Returns one edit of a change, unless it was rejected. */
export function entryOf(change: Change, index: number): LogEntry | undefined {
  const body = change.edits[index];
  const result = change.results[index];
  if (result?.code) return undefined;
  const { time, ops } = body.length > 0 ? decodeLoggedEdit(body) : { time: 0, ops: [] };
  const { epoch, position, version, subject, author, writer, seq } = change;
  const op = { writer, seq: seq + index, index: 0 };
  const stamp = {
    epoch,
    position: position + index,
    version,
    subject,
    author,
    op,
    time: time || change.time,
  };
  return { stamp, ops, effects: result?.effects ?? [] };
}
