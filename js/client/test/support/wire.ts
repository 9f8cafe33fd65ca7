// The server's half of the encoding, so that a test can speak for one.

import { readEdits, writeEdits } from "../../src/wire/batch.js";
import { writeConflict } from "../../src/wire/bodies.js";
import { Reader, Writer } from "../../src/wire/codec.js";
import { decodeFrames, encodeFrames, splitFrames } from "../../src/wire/frames.js";
import type { DeviceFrame, LinkFrame, Outcome, Run, ServerFrame } from "../../src/wire/frames.js";
import { pack, writePacked } from "../../src/wire/packed.js";
import { checksum, type Key, type KeyedRecord } from "../../src/wire/pages.js";

const isLinkFrame = (f: ServerFrame): f is LinkFrame =>
  ["ping", "pong", "begin", "part", "holding"].includes(f.kind);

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
export function encodePage(
  after: Key,
  through: Key,
  asOf: number,
  records: KeyedRecord[],
): Uint8Array {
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
      return 65;
    case "catalog":
      writePacked(w, pack(new TextEncoder().encode(f.entry)));
      return 66;
    case "change":
      w.text(f.space).number(f.position).number(f.revision).number(f.time).text(f.subject);
      w.text(f.author).number(f.launch).number(f.seq).number(f.version);
      writeEdits(w, f.edits);
      if (f.via) w.text(f.via);
      return 67;
    case "snapshot": {
      w.text(f.space).flag(f.first).flag(f.keep).number(f.total);
      w.bytes(f.page).number(f.offset).number(f.pageBytes).bytes(f.log).number(f.cursor);
      const conflicts = new Writer();
      for (const conflict of f.conflicts) writeConflict(conflicts, conflict);
      w.number(0).bytes(conflicts.finish()); // not compressed
      w.opaque(f.resume);
      w.list(f.marks, (_, mark) => w.number(mark.launch).number(mark.next));
      if (f.time || f.forgotten || f.shared || f.through || f.restored) w.number(f.time ?? 0);
      if (f.forgotten || f.shared || f.through || f.restored) {
        w.number(f.forgotten?.through ?? 0).number(f.forgotten?.made ?? 0);
        w.list(f.shared ?? [], (_, m) => w.text(m.subject).number(m.launch).number(m.next));
      }
      if (f.through || f.restored) w.number(f.through?.table ?? 0).text(f.through?.id ?? "");
      if (f.restored) w.list(f.restored, (_, point) => w.number(point));
      return 68;
    }
    case "caughtUp":
      w.text(f.space).number(f.cursor);
      if (f.moving) w.flag(true);
      return 69;
    case "erased":
      w.number(f.id)
        .text(f.space)
        .list(f.keys, (_, { table, id }) => w.number(table).text(id))
        .list(f.since, (_, position) => w.number(position));
      if (f.last) w.number(f.last);
      return 37;
    case "verdicts":
      writePacked(w, pack(new Writer().list(f.outcomes, writeOutcome).finish())).number(f.wait);
      for (const { taken } of f.outcomes.flatMap(({ rejections }) => rejections))
        if (taken) w.list(taken, (w, { table, id }) => w.number(table).text(id));
      return 70;
    case "denied":
      w.text(f.space).text(f.reason);
      return 71;
    case "synced":
      w.number(f.id);
      if (f.early) w.flag(true);
      return 72;
    case "behind":
      w.text(f.space).number(f.head);
      if (f.moving) w.flag(true);
      return 73;
    case "echo":
      w.text(f.space).number(f.position).number(f.revision).number(f.time);
      w.number(f.digest).bytes(f.patches);
      return 75;
    case "shortChange":
      writeEdits(w.number(f.index).number(f.position).number(f.time).number(f.seq), f.edits);
      return 76;
    case "close":
      w.text(f.cause).text(f.reason).number(f.wait).text(f.url).number(f.epoch);
      return 74;
  }
}

function writeOutcome(w: Writer, { status, next, through, rejections }: Outcome): void {
  w.number(status).number(next).number(through);
  w.list(rejections, (_, r) => w.number(r.seq).number(r.count).text(r.code).text(r.reason));
}

const READERS: ((r: Reader) => DeviceFrame)[] = [
  (r) => ({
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
  (r) => ({
    kind: "follow",
    space: r.text(),
    cursor: r.number(),
    resume: r.opaque(),
    tail: r.flag(),
    time: r.more ? r.number() : undefined,
  }),
  (r) => ({ kind: "leave", space: r.text() }),
  (r) => ({ kind: "push", runs: r.list(readRun) }),
  (r) => ({ kind: "token", token: r.text() }),
  (r) => ({ kind: "sync", id: r.number(), ...(r.more && { spaces: r.list(() => r.text()) }) }),
  (r) => ({ kind: "rewind", skip: r.flag() }),
  (r) => ({ kind: "drop", name: r.opaque() }),
  (r) => ({ kind: "kept", digests: r.list(() => r.number()) }),
  (r) => ({ kind: "cursor", space: r.text(), position: r.number(), time: r.number() }),
  (r) => ({ kind: "brief", ticket: r.flag() }),
];

function readRun(r: Reader): Run {
  const head = { space: r.text(), launch: r.number(), seq: r.number(), version: r.number() };
  return { ...head, fingerprint: r.text(), edits: readEdits(r) };
}

export function decodeDeviceFrames(message: Uint8Array): DeviceFrame[] {
  return splitFrames(message).map((frame) => {
    const r = new Reader(frame);
    return (
      READERS[r.number() - 1]?.(new Reader(r.bytes())) ?? (decodeFrames(frame)[0] as LinkFrame)
    );
  });
}
