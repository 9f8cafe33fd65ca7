// The server's half of the encoding, so that a test can speak for one.

import { readEdits, writeEdits } from "../../src/wire/batch.js";
import { Reader, Writer } from "../../src/wire/codec.js";
import { decodeFrames, splitFrames } from "../../src/wire/decode.js";
import { encodeFrames } from "../../src/wire/encode.js";
import { TALLIES } from "../../src/wire/frames.js";
import type { DeviceFrame, LinkFrame, Run, ServerFrame } from "../../src/wire/frames.js";
import {
  readAddress,
  writeAddress,
  writeCursor,
  writeKey,
  writeOpKey,
} from "../../src/wire/names.js";
import { pack, writePacked } from "../../src/wire/packed.js";
import { checksum } from "../../src/wire/pages.js";
import { encodeRecord } from "../../src/wire/record.js";

const isLinkFrame = (f: ServerFrame): f is LinkFrame =>
  ["ping", "pong", "begin", "part", "holding", "erased"].includes(f.kind);

export function encodeServerFrames(frames: ServerFrame[]): Uint8Array {
  const message = new Writer();
  for (const frame of frames) {
    const fields = new Writer();
    if (isLinkFrame(frame)) message.raw(encodeFrames([frame]));
    else message.number(writeFrame(fields, frame)).bytes(fields.finish());
  }
  return message.finish();
}

/** Returns a page of records, which are in order of key. */
export function encodePage(after, through, asOf, records): Uint8Array {
  const heads = new Writer();
  for (const { table, id, body } of records) heads.number(table).text(id).number(body.length);
  const w = new Writer().number(after.table).text(after.id).number(through.table).text(through.id);
  const content = Buffer.concat([heads.finish(), ...records.map(({ body }) => body)]);
  const page = writePacked(w.number(asOf).number(records.length), pack(content)).finish();
  const sum = Buffer.alloc(4);
  sum.writeUInt32LE(checksum(page));
  return new Uint8Array(Buffer.concat([page, sum]));
}

/** Returns the frame's kind. */
function writeFrame(w: Writer, f: Exclude<ServerFrame, LinkFrame>): number {
  switch (f.kind) {
    case "welcome":
      w.number(f.cluster).number(f.epoch).text(f.subject).number(f.expiresIn).number(f.node);
      w.number(f.can ?? 0).text(f.refusal ?? "");
      return 65;
    case "catalog":
      writePacked(w, pack(new TextEncoder().encode(f.entry)));
      return 66;
    case "change":
      w.text(f.space)
        .number(f.position)
        .number(f.skipped)
        .number(f.epoch)
        .number(f.revision)
        .number(f.time);
      w.text(f.subject).text(f.author).number(f.writer).number(f.seq).number(f.version);
      writeResults(writeEdits(w, f.edits), f.results).text(f.via);
      return 67;
    case "snapshot": {
      w.text(f.space).flag(f.first).flag(f.keep).number(f.total);
      w.bytes(f.page).number(f.offset).number(f.pageBytes).bytes(f.log).number(f.cursor);
      const conflicts = new Writer();
      for (const [key, conflict] of f.conflicts) writeConflict(writeKey(conflicts, key), conflict);
      writePacked(writeKey(w, f.through), pack(conflicts.finish()))
        .opaque(f.resume)
        .number(f.time ?? 0);
      return 68;
    }
    case "caughtUp":
      w.text(f.space).number(f.cursor).flag(!!f.moving);
      return 69;
    case "verdicts":
      writePacked(w, pack(new Writer().list(f.outcomes, writeOutcome).finish())).number(f.wait);
      return 70;
    case "denied":
      w.text(f.space).text(f.reason);
      return 71;
    case "synced":
      w.number(f.id).flag(false);
      return 72;
    case "pace":
      w.number(f.quiet).number(f.spread);
      if (f.spare) w.text(f.spare);
      return 77;
    case "behind":
      w.text(f.space).number(f.head).flag(!!f.moving);
      return 73;
    case "echo":
      w.text(f.space).number(f.position).number(f.revision).number(f.time).number(f.digest);
      writeResults(w, f.results);
      return 75;
    case "shortChange":
      writeEdits(w.number(f.index).number(f.position).number(f.time).number(f.seq), f.edits);
      writeResults(w, f.results);
      return 76;
    case "close":
      w.text(f.cause).text(f.reason).number(f.wait).text(f.url).number(f.epoch);
      return 74;
  }
}

function writeOutcome(w, { status, verdicts }) {
  w.number(status).number(0);
  w.list(verdicts, (_, { seq, count, at, code, reason, space }) =>
    writeCursor(w.number(seq).number(count), at).sized(() => {
      if (code) w.number(1).text(code).number(2).text(reason);
      if (space) w.number(3).text(space);
    }),
  );
}

function writeResults(outer, results) {
  const w = new Writer();
  let next = 0;
  results.forEach(({ code = "", effects = [] }, index) => {
    w.number(index - next)
      .text(code)
      .list(effects, writeEffect);
    next = index + 1;
  });
  return writePacked(outer, pack(w.finish()));
}

function writeEffect(w, { kind, op = 0, record, overwrote, opened = [], whole, space }) {
  w.number(kind).number(op);
  w.sized(() => {
    if (record) w.field(1, () => writeAddress(w, record));
    if (overwrote) w.field(3, () => w.list(overwrote, (_, slot) => w.number(slot)));
    if (whole) w.number(7).bytes(encodeRecord(whole));
    for (const conflict of opened) w.field(whole ? 8 : 5, () => writeConflict(w, conflict));
    if (space) w.number(9).text(space);
  });
}

function writeConflict(w, { kind, lost, won }) {
  w.number(kind);
  for (const { stamp, sets } of [lost, won]) {
    w.number(stamp.position)
      .number(stamp.epoch)
      .number(stamp.version)
      .text(stamp.subject)
      .text(stamp.author);
    writeOpKey(w, stamp.op).number(stamp.time);
    w.list(sets, (_, { slot, value }) => w.number(slot).value(value)).flag(false);
  }
  w.number(0);
}

const READERS: Record<number, (r: Reader) => DeviceFrame> = {
  1: (r) => ({
    kind: "hello",
    protocol: r.number(),
    token: r.text(),
    author: r.text(),
    version: r.number(),
    fingerprint: r.text(),
    level: r.number(),
    cluster: r.number(),
    epoch: r.number(),
    revision: r.number(),
    home: r.text(),
    digest: r.number() || undefined,
  }),
  2: (r) => ({
    kind: "follow",
    space: r.text(),
    cursor: r.number(),
    resume: r.opaque(),
    tail: r.flag(),
    time: r.number(),
  }),
  3: (r) => ({ kind: "leave", space: r.text() }),
  4: (r) => ({ kind: "push", runs: r.list(readRun) }),
  5: (r) => ({ kind: "token", token: r.text() }),
  6: (r) => ({ kind: "sync", id: r.number(), spaces: r.list(() => r.text()) }),
  7: () => ({ kind: "rewind" }),
  8: (r) => ({ kind: "drop", name: r.opaque() }),
  9: (r) => ({ kind: "kept", digests: r.list(() => r.number()) }),
  10: (r) => ({ kind: "cursor", space: r.text(), position: r.number(), time: r.number() }),
  11: (r) => ({ kind: "brief", ticket: r.flag() }),
  12: (r) => ({
    kind: "report",
    synced: r.flag(),
    took: r.number(),
    ...Object.fromEntries(TALLIES.map((name) => [name, { count: r.number(), age: r.number() }])),
  }),
  13: (r) => ({
    kind: "questions",
    questions: r.list(() => ({
      kind: "erased",
      id: r.number(),
      space: r.text(),
      records: r.list(readAddress),
      last: r.number(),
    })),
  }),
  34: (r) => ({
    kind: "begin",
    name: r.opaque(),
    size: r.number(),
    offset: r.number(),
    holder: r.number(),
  }),
};

function readRun(r: Reader): Run {
  const head = { space: r.text(), writer: r.number(), seq: r.number(), version: r.number() };
  return { ...head, fingerprint: r.text(), edits: readEdits(r) };
}

export function decodeDeviceFrames(message: Uint8Array): DeviceFrame[] {
  return splitFrames(message).map((frame) => {
    const r = new Reader(frame);
    return READERS[r.number()]?.(new Reader(r.bytes())) ?? (decodeFrames(frame)[0] as LinkFrame);
  });
}
