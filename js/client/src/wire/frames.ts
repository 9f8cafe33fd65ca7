// The frames of the device protocol. A device encodes its own and decodes the server's. A few go both ways.

import type { Code, Conflict, Follows } from "../lens/index.js";
import { decodeUtf8 } from "../platform.js";
import { readEdits, writeEdits } from "./batch.js";
import { readConflict, readFollows } from "./bodies.js";
import { ProtocolError, Reader, Writer } from "./codec.js";
import { readPacked, unpack } from "./packed.js";
import { checksum, readKey, unpackSegment, type Key } from "./pages.js";

export const PROTOCOL = 7;
export const PATH = "/v1/sync";

export { MAX_EDIT_BYTES } from "./bodies.js";
export const MAX_PUSH_RUNS = 1024;
/** A run of more than one edit that takes more than this, unpacked, is cut up again by the server. */
export const MAX_RUN_BYTES = 64 << 10;
/** How many pushes may be without verdicts. */
export const MAX_PUSHES = 4;
export const MAX_FOLLOWS = 256;
export const MAX_SERVER_FRAME_BYTES = 64 << 20;
/** How many unfinished frames, and how many of its own runs, a device may say that it has. */
export const MAX_HOLDINGS = 16;
export const MAX_KEPT = 256;
/** The size of the ring that a short change refers to. */
export const REMEMBERED_CHANGES = 32;

/** How much of the end of a token is its ticket. */
export const TICKET_BYTES = 24;

export interface Hello {
  kind: "hello";
  protocol: number;
  token: string;
  author: string;
  version: number;
  fingerprint: string;
  level: number;
  cluster: number;
  epoch: number;
  revision: number;
  home: string;
  /** Of the last catalog entry, if it came with one. */
  digest?: number;
}

/** Consecutive edits that one launch made to one space under one version. */
export interface Run {
  space: string;
  launch: number;
  seq: number;
  version: number;
  fingerprint: string;
  edits: Uint8Array[];
}

/** The parts that follow carry another frame, from `offset` on. */
export interface Begin {
  kind: "begin";
  name: string;
  size: number;
  offset: number;
  /** The node that acknowledged the bytes before `offset`. */
  holder?: number;
}

/** These go both ways, and lie below the others: they measure the link, and carry frames too large for it. */
export type LinkFrame =
  | { kind: "ping" }
  | { kind: "pong"; at: number }
  | Begin
  | { kind: "part"; data: Uint8Array }
  | { kind: "holding"; name: string; bytes: number };

/** How many records a device may ask about at a time. */
export const MAX_ERASED_KEYS = 32;

/** A device lists records of a space that it does not follow. The answer has the erased ones, and erased fields with no id. */
export interface Erased {
  kind: "erased";
  id: number;
  space: string;
  keys: Key[];
  /** In an answer, for each record, where an earlier one with its id left the space, or 0. */
  since: number[];
  /** In an answer, the position of the space's last erasure. */
  last?: number;
  /** In an answer, for each record, the `meant` of the op that would announce its erasure. */
  stays?: Follows[];
}

export type DeviceFrame =
  | LinkFrame
  | Erased
  | Hello
  | { kind: "follow"; space: string; cursor: number; resume: string; tail: boolean; time?: number }
  | { kind: "cursor"; space: string; position: number; time: number }
  | { kind: "leave"; space: string }
  | { kind: "push"; runs: Run[] }
  | { kind: "token"; token: string }
  | { kind: "sync"; id: number; spaces?: readonly string[] }
  | { kind: "brief"; ticket: boolean }
  | { kind: "rewind"; skip: boolean }
  | { kind: "drop"; name: string }
  | { kind: "kept"; digests: number[] };

/** A stretch of a space's log. Edit i has position `position + i` and number `seq + i`. */
export interface Change {
  kind: "change";
  space: string;
  position: number;
  revision: number;
  time: number;
  subject: string;
  author: string;
  launch: number;
  seq: number;
  version: number;
  /** An empty body holds the place of a rejected edit. */
  edits: Uint8Array[];
  /** The space in which the edits were numbered, if not this; or, with no author, the other space of a move. */
  via?: string;
}

/** One step of a download. The last has no `resume`, and has `marks`. */
export interface Snapshot {
  kind: "snapshot";
  space: string;
  /** Begins the download. The new copy starts empty or, with `keep`, as the present one. */
  first: boolean;
  keep: boolean;
  /** Roughly how many records the space has. */
  total: number;
  /** For `decodePage`, or empty. A large page comes in pieces, each at an offset in its `pageBytes`. */
  page: Uint8Array;
  offset: number;
  pageBytes: number;
  /** Frames for `changesIn`. Their edits after `cursor` are applied to the pages that lack them. */
  log: Uint8Array;
  /** If it is set, the log is only for the records up to this key. The pages of the others are still to come. */
  through?: Key;
  /** On the last step, where the new copy stands. */
  cursor: number;
  conflicts: Conflict[];
  resume: string;
  /** The snapshot holds each launch's edits numbered below `next`. */
  marks: { launch: number; next: number }[];
  /** Of the change at `cursor`, if the server will check it. */
  time?: number;
  /** The device's launches that the server has forgotten wrote nothing after `through`, nor later than `made`. */
  forgotten?: { through: number; made: number };
  /** The marks of the device's other users. */
  shared?: { subject: string; launch: number; next: number }[];
  /** Where the log ended in each backup that was restored, in order. */
  restored?: number[];
}

export const DECIDED = 0;
export const GAP = 1;
export const UNPUBLISHED = 2;
export const INCOMPLETE = 3;
export const NEEDS_BASES = 4;

/** What became of a run. */
export interface Outcome {
  status: number;
  next: number;
  through: number;
  rejections: Rejection[];
}

export interface Rejection {
  seq: number;
  count: number;
  code: Code;
  reason: string;
  /** The records whose ops were rejected, if the edit's other ops were applied. */
  parts?: { table: number; id: string; code: Code }[];
  /** The records that were in the way of its creates, if the code is `id_taken`. */
  taken?: Key[];
}

export interface Close {
  kind: "close";
  cause: string;
  reason: string;
  wait: number;
  url: string;
  epoch: number;
}

export interface Welcome {
  kind: "welcome";
  cluster: number;
  epoch: number;
  subject: string;
  expiresIn: number;
  node: number;
}

/** Stands for a change that is a run of the device's own, which it still has. */
export interface Echo {
  kind: "echo";
  space: string;
  position: number;
  revision: number;
  time: number;
  digest: number;
  patches: Uint8Array;
}

/** Stands for a change whose space, revision, writer and version are those of an earlier one. */
export interface ShortChange extends Pick<Change, "position" | "time" | "seq" | "edits"> {
  kind: "shortChange";
  index: number;
}

export type ServerFrame =
  | LinkFrame
  | Erased
  | Welcome
  | Echo
  | ShortChange
  | { kind: "catalog"; entry: string }
  | Change
  | Snapshot
  | { kind: "caughtUp"; space: string; cursor: number; moving?: boolean }
  | { kind: "verdicts"; outcomes: Outcome[]; wait: number }
  | { kind: "denied"; space: string; reason: string }
  | { kind: "synced"; id: number; early?: boolean }
  | { kind: "behind"; space: string; head: number; moving?: boolean }
  | Close;

const DEVICE_KINDS = {
  hello: 1,
  follow: 2,
  leave: 3,
  push: 4,
  token: 5,
  sync: 6,
  rewind: 7,
  drop: 8,
  kept: 9,
  cursor: 10,
  brief: 11,
  ping: 32,
  pong: 33,
  begin: 34,
  part: 35,
  holding: 36,
  erased: 37,
};
export const CHANGE = 67;

/**
 * Names a frame for its upload, with one character for each byte: the checksums of its thirds, and then its own.
 * The name is only compared with those of this device's other uploads, so it need not stand up to an attacker.
 */
export function nameOf(frame: Uint8Array): string {
  const third = Math.ceil(frame.length / 3);
  const thirds = [0, 1, 2].map((i) => frame.subarray(i * third, (i + 1) * third));
  return [...thirds, frame].map(checksumText).join("");
}

/** Reports whether a frame has the checksum that a name ends with. */
export const fits = (name: string, frame: Uint8Array) => name.endsWith(checksumText(frame));

function checksumText(bytes: Uint8Array): string {
  const sum = checksum(bytes);
  return String.fromCharCode(...[0, 8, 16, 24].map((shift) => (sum >>> shift) & 255));
}

/** Returns a Push, and the digest by which an echo would name each of its runs. */
export function encodePush(runs: readonly Run[], trimmed = false) {
  const fields = new Writer().number(runs.length);
  const digests = runs.map((run) => writeRun(fields, run));
  if (trimmed) fields.flag(trimmed);
  return { frame: new Writer().number(DEVICE_KINDS.push).bytes(fields.finish()).finish(), digests };
}

/** Returns one WebSocket message. */
export function encodeFrames(frames: readonly DeviceFrame[]): Uint8Array {
  const message = new Writer();
  for (const frame of frames) {
    message.number(DEVICE_KINDS[frame.kind]).bytes(writeFields(new Writer(), frame).finish());
  }
  return message.finish();
}

function writeFields(w: Writer, f: DeviceFrame): Writer {
  switch (f.kind) {
    case "hello":
      w.number(f.protocol).text(f.token).text(f.author).number(f.version).text(f.fingerprint);
      w.number(f.level).number(f.cluster).number(f.epoch).number(f.revision).text(f.home);
      return w.number(f.digest ?? 0);
    case "follow":
      w.text(f.space).number(f.cursor).opaque(f.resume).flag(f.tail);
      return f.time ? w.number(f.time) : w;
    case "cursor":
      return w.text(f.space).number(f.position).number(f.time);
    case "leave":
      return w.text(f.space);
    case "push":
      return w.list(f.runs, writeRun);
    case "token":
      return w.text(f.token);
    case "sync":
      w.number(f.id);
      return f.spaces ? w.list(f.spaces, (_, space) => w.text(space)) : w;
    case "brief":
      return w.flag(f.ticket);
    case "rewind":
      return w.flag(f.skip);
    case "drop":
      return w.opaque(f.name);
    case "kept":
      return w.list(f.digests, (_, digest) => w.number(digest));
    case "ping":
      return w;
    case "pong":
      return w.number(f.at);
    case "begin":
      w.opaque(f.name).number(f.size).number(f.offset);
      return f.holder ? w.number(f.holder) : w;
    case "part":
      return w.raw(f.data);
    case "holding":
      return w.opaque(f.name).number(f.bytes);
    case "erased":
      return w
        .number(f.id)
        .text(f.space)
        .list(f.keys, (_, { table, id }) => w.number(table).text(id))
        .list(f.since, (_, position) => w.number(position));
  }
}

/** Returns the run's digest: the checksum of all but its fingerprint, and the end of launch + seq. */
function writeRun(w: Writer, run: Run): number {
  const head = new Writer().text(run.space).number(run.launch).number(run.seq).number(run.version);
  const edits = writeEdits(new Writer(), run.edits).finish();
  w.raw(head.finish()).text(run.fingerprint).raw(edits);
  const numbers = ((run.launch & 0xffff) + (run.seq & 0xffff)) & 0xffff;
  return checksum(head.raw(edits).finish()) * 2 ** 16 + numbers;
}

const READERS: Record<number, ((r: Reader) => ServerFrame) | undefined> = {
  32: () => ({ kind: "ping" }),
  33: (r) => ({ kind: "pong", at: r.number() }),
  34: (r) => ({
    kind: "begin",
    name: r.opaque(),
    size: r.number(),
    offset: r.number(),
    holder: r.more ? r.number() : undefined,
  }),
  35: (r) => ({ kind: "part", data: r.rest() }),
  36: (r) => ({ kind: "holding", name: r.opaque(), bytes: r.number() }),
  37: (r) => ({
    kind: "erased",
    id: r.number(),
    space: r.text(),
    keys: r.list(readKey),
    since: r.list(() => r.number()),
    last: r.more ? r.number() : undefined,
    stays: r.more ? r.list(readFollows) : undefined,
  }),
  65: (r) => ({
    kind: "welcome",
    cluster: r.number(),
    epoch: r.number(),
    subject: r.text(),
    expiresIn: r.number(),
    node: r.number(),
  }),
  66: (r) => ({ kind: "catalog", entry: decodeUtf8(readUnpacked(r)) }),
  67: (r) => ({
    kind: "change",
    space: r.text(),
    position: r.number(),
    revision: r.number(),
    time: r.number(),
    subject: r.text(),
    author: r.text(),
    launch: r.number(),
    seq: r.number(),
    version: r.number(),
    edits: readEdits(r),
    via: r.more ? r.text() : undefined,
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
    conflicts: readConflicts(new Reader(readUnpacked(r))),
    resume: r.opaque(),
    marks: r.list(() => ({ launch: r.number(), next: r.number() })),
    time: r.more ? r.number() : undefined,
    ...(r.more && {
      forgotten: { through: r.number(), made: r.number() },
      shared: r.list(() => ({ subject: r.text(), launch: r.number(), next: r.number() })),
    }),
    ...(r.more && { through: [readKey(r)].find(({ table }) => table) }),
    ...(r.more && { restored: r.list(() => r.number()) }),
  }),
  69: (r) => ({ kind: "caughtUp", space: r.text(), cursor: r.number(), ...readMoving(r) }),
  70: (r) => {
    const [outcomes, wait] = [new Reader(readUnpacked(r)).list(readOutcome), r.number()];
    const all = outcomes.flatMap(({ rejections }) => rejections);
    for (const each of all) {
      if (each.code === "partly_applied")
        each.parts = r.list(() => ({ table: r.number(), id: r.text(), code: r.text() as Code }));
    }
    for (const each of all)
      if (each.code === "id_taken" && r.more) each.taken = r.list(() => readKey(r));
    return { kind: "verdicts", outcomes, wait };
  },
  71: (r) => ({ kind: "denied", space: r.text(), reason: r.text() }),
  72: (r) => ({ kind: "synced", id: r.number(), ...(r.more && { early: r.flag() }) }),
  73: (r) => ({ kind: "behind", space: r.text(), head: r.number(), ...readMoving(r) }),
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
    patches: r.bytes(),
  }),
  76: (r) => ({
    kind: "shortChange",
    index: r.number(),
    position: r.number(),
    time: r.number(),
    seq: r.number(),
    edits: readEdits(r),
  }),
};

/** Says that a move out of the space is under way. */
const readMoving = (r: Reader) => (r.more ? { moving: r.flag() } : {});

const SEGMENT = 80;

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
    if (!read) throw new ProtocolError(`no frame from a server has kind ${kind}`);
    const fields = new Reader(outer.bytes());
    frames.push(read(fields));
    fields.done();
  }
  return frames;
}

function readConflicts(r: Reader): Conflict[] {
  const conflicts = [];
  while (r.more) conflicts.push(readConflict(r));
  return conflicts;
}

function readUnpacked(r: Reader): Uint8Array {
  return unpack(readPacked(r), MAX_SERVER_FRAME_BYTES);
}

function readOutcome(r: Reader): Outcome {
  return {
    status: r.number(),
    next: r.number(),
    through: r.number(),
    rejections: r.list(() => ({
      seq: r.number(),
      count: r.number(),
      code: r.text() as Code,
      reason: r.text(),
    })),
  };
}

const SPACE_NAME = /^(?=.{1,128}$)[\w.@+=~-]+:[\w.:@+=~-]+$/;

/** A server closes the connection over a bad name, so none may reach the queue. */
export function isSpaceName(name: string): boolean {
  return SPACE_NAME.test(name);
}
