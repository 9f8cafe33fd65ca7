// The frames that a server sends, from their bytes. Unknown frames and further fields are from a later release, and are ignored.

import { decodeUtf8 } from "../base/platform.js";
import { readEdits } from "./batch.js";
import { readResults, type Change } from "./change.js";
import { ProtocolError, Reader } from "./codec.js";
import { MAX_SERVER_FRAME_BYTES } from "./frames.js";
import type { Outcome, ServerFrame, Snapshot, Verdicts } from "./frames.js";
import { readAddress, readCursor, readKey } from "./names.js";
import { readPacked, unpack } from "./packed.js";
import { unpackSegment } from "./pages.js";
import { readConflict } from "./record.js";

export const CHANGE = 67;
const SEGMENT = 80;
/** The tags of a verdict's details. */
const [CODE, REASON, SPACE, STRAY, EARLIER, INEXACT] = [1, 2, 3, 4, 5, 6];

const READERS: Record<number, ((r: Reader) => ServerFrame) | undefined> = {
  32: () => ({ kind: "ping" }),
  33: (r) => ({ kind: "pong", at: r.number() }),
  34: (r) => ({ kind: "begin", name: r.opaque(), size: r.number(), offset: r.number() }),
  35: (r) => ({ kind: "part", data: r.rest() }),
  36: (r) => ({ kind: "holding", name: r.opaque(), bytes: r.number() }),
  37: (r) => ({
    kind: "erased",
    id: r.number(),
    space: r.text(),
    records: r.list(readAddress),
    last: r.number(),
  }),
  65: (r) => ({
    kind: "welcome",
    cluster: r.number(),
    epoch: r.number(),
    subject: r.text(),
    expiresIn: r.number(),
    node: r.number(),
    can: r.number(),
    refusal: r.text(),
  }),
  66: (r) => ({ kind: "catalog", entry: decodeUtf8(readUnpacked(r)) }),
  [CHANGE]: (r) => ({
    kind: "change",
    space: r.text(),
    position: r.number(),
    skipped: r.number(),
    epoch: r.number(),
    revision: r.number(),
    time: r.number(),
    subject: r.text(),
    author: r.text(),
    writer: r.number(),
    seq: r.number(),
    version: r.number(),
    edits: readEdits(r),
    results: readResults(r),
    via: r.text(),
  }),
  68: (r) => ({
    kind: "snapshot",
    space: r.text(),
    first: r.flag(),
    keep: r.flag(),
    total: r.number(),
    page: r.bytes(),
    offset: r.number(),
    pageBytes: r.number(),
    log: r.bytes(),
    cursor: r.number(),
    through: [readKey(r)].find(({ table }) => table),
    conflicts: readConflicts(new Reader(readUnpacked(r))),
    resume: r.opaque(),
    time: r.number(),
  }),
  69: (r) => ({ kind: "caughtUp", space: r.text(), cursor: r.number(), moving: r.flag() }),
  70: (r) => ({
    kind: "verdicts",
    outcomes: new Reader(readUnpacked(r)).list(readOutcome),
    wait: r.number(),
  }),
  71: (r) => ({ kind: "denied", space: r.text(), reason: r.text() }),
  72: (r) => ({ kind: "synced", id: r.number() }),
  73: (r) => ({ kind: "behind", space: r.text(), head: r.number(), moving: r.flag() }),
  77: (r) => ({
    kind: "pace",
    quiet: r.number(),
    spread: r.number(),
    spare: r.more ? r.text() : undefined,
  }),
  74: (r) => ({
    kind: "close",
    cause: r.text(),
    reason: r.text(),
    wait: r.number(),
    url: r.text(),
    epoch: r.number(),
  }),
  75: (r) => ({
    kind: "echo",
    space: r.text(),
    position: r.number(),
    revision: r.number(),
    time: r.number(),
    digest: r.number(),
    results: readResults(r),
  }),
  76: (r) => ({
    kind: "shortChange",
    index: r.number(),
    position: r.number(),
    time: r.number(),
    seq: r.number(),
    edits: readEdits(r),
    results: readResults(r),
  }),
};

/** Returns the changes in the `log` of a snapshot's step. */
export function changesIn(log: Uint8Array): Change[] {
  const frames = decodeFrames(log);
  if (frames.every((frame) => frame.kind === "change")) return frames;
  throw new ProtocolError("a snapshot's log holds something other than changes");
}

/** Returns the frames of a message, still encoded. */
export function splitFrames(message: Uint8Array): Uint8Array[] {
  const frames: Uint8Array[] = [];
  for (const r = new Reader(message); r.more;) {
    const start = r.position;
    r.number();
    r.bytes();
    frames.push(r.since(start));
  }
  return frames;
}

/** Decodes one WebSocket message. A segment gives the changes that are packed in it. */
export function decodeFrames(message: Uint8Array): ServerFrame[] {
  const frames: ServerFrame[] = [];
  for (const outer = new Reader(message); outer.more;) {
    const kind = outer.number();
    if (kind === SEGMENT) {
      for (const frame of decodeFrames(unpackSegment(outer.bytes()))) frames.push(frame);
      continue;
    }
    const read = READERS[kind];
    const fields = outer.bytes();
    if (read) frames.push(read(new Reader(fields)));
  }
  return frames;
}

function readConflicts(r: Reader): Snapshot["conflicts"] {
  const conflicts: Snapshot["conflicts"] = [];
  while (r.more) conflicts.push([readKey(r), readConflict(r)]);
  return conflicts;
}

function readUnpacked(r: Reader): Uint8Array {
  return unpack(readPacked(r), MAX_SERVER_FRAME_BYTES);
}

function readOutcome(r: Reader): Outcome {
  const status = r.number();
  r.number(); // the writer's next number, which only an HTTP writer needs
  return { status, verdicts: r.list(readVerdicts) };
}

function readVerdicts(r: Reader): Verdicts {
  const v: Verdicts = { seq: r.number(), count: r.number(), at: readCursor(r) };
  r.details((tag, field) => {
    if (tag === CODE) v.code = field.restAsText();
    else if (tag === REASON) v.reason = field.restAsText();
    else if (tag === SPACE) v.space = field.restAsText();
    else if (tag === STRAY) v.stray = true;
    else if (tag === INEXACT) v.inexact = true;
    else if (tag === EARLIER) (v.earlier ??= []).push(readCursor(field));
  });
  return v;
}
