// The frames of the device protocol, and its limits. encode.ts writes a device's, and decode.ts reads a server's.

import type { Address, Code, Conflict, Cursor, Key } from "../lens/index.js";
import type { Change } from "./change.js";

export type { Change };

export const PROTOCOL = 8;
export const PATH = "/v1/sync";
/** Names this library and its release, for operators. A test holds it to the release of the server. */
export const SDK = "js/0.5.0";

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
/** How many records a device may ask about at a time. */
export const MAX_ERASED_RECORDS = 32;
/** How many questions about erasures may have no answer, if the node has the capability below. */
export const MAX_QUESTIONS = 256;
export const CAN_ASK_TOGETHER = 1;
/** The device shows a copy of a scope only to the user for whom it was sent. */
export const CAN_KEEP_SCOPES_APART = 2;
/** A node reads the weave of a Push. */
export const CAN_WEAVE = 4;

/** Reports whether the `time` of a cursor is a mark, and so says that the copy is of one user's scope. */
export const isMark = (time = 0) => time >= 2 ** 52;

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
  /** If it is set, a token for anybody else is refused. */
  subject?: string;
  sdk: string;
  /** A bit for each optional feature that the device has. There are none yet. */
  can?: number;
}

/** Some work that a device holds, with the age of the oldest in seconds. */
export interface Tally {
  count: number;
  age: number;
}

/** In the order of their encoding. The last two are of the device's other users. */
export const TALLIES = ["pending", "rejected", "files", "othersPending", "othersFiles"] as const;

/** Tells operators how the device stands. */
export interface WorkReport extends Record<(typeof TALLIES)[number], Tally> {
  kind: "report";
  synced: boolean;
  /** Milliseconds from dialling to being synced, in one report of a connection, and otherwise 0. */
  took: number;
}

/** Consecutive edits of one writer, made under one version. */
export interface Run {
  space: string;
  writer: number;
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

/** A device lists records of a space that it does not follow. The answer has the erased ones, and erased fields with no id. */
export interface Erased {
  kind: "erased";
  id: number;
  space: string;
  records: Address[];
  /** In an answer, the position of the space's last erasure. */
  last?: number;
}

export type DeviceFrame =
  | LinkFrame
  | Erased
  | { kind: "questions"; questions: Erased[] }
  | Hello
  | WorkReport
  | {
      kind: "follow";
      space: string;
      cursor: number;
      resume: string;
      tail: boolean;
      time?: number;
      replaces?: boolean;
    }
  | { kind: "cursor"; space: string; position: number; time: number }
  | { kind: "leave"; space: string }
  | { kind: "push"; runs: Run[] }
  | { kind: "token"; token: string }
  | { kind: "sync"; id: number; spaces?: readonly string[] }
  | { kind: "brief"; ticket: boolean }
  | { kind: "rewind" }
  | { kind: "drop"; name: string }
  | { kind: "kept"; digests: number[] };

/** One step of a download. The last has no `resume`. */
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
  /** On the last step, where the new copy stands. */
  cursor: number;
  /** If it is set, the log is only for the records up to this key. The pages of the others are still to come. */
  through?: Key;
  /** Those of the page that concern the device. They come with its last piece. */
  conflicts: [Key, Conflict][];
  resume: string;
  /** Of the change at `cursor`, if the server will check it. */
  time: number;
}

/** The statuses of a run. One that this SDK does not know also means that the run was not decided. */
export const DECIDED = 0;
export const UNPUBLISHED = 2;
export const INCOMPLETE = 3;

/** What became of a run. */
export interface Outcome {
  status: number;
  /** In order of number. They cover every edit of a run that is decided. */
  verdicts: Verdicts[];
}

/** What became of `count` edits, numbered from `seq`, which have consecutive positions. */
export interface Verdicts {
  seq: number;
  count: number;
  /** Where the first was decided. Its position is 0 if they took none, or if the server has forgotten it. */
  at: Cursor;
  /** These two are set if the edits were rejected. */
  code?: Code;
  reason?: string;
  /** Where they were decided, if they followed their records out of the run's space. */
  space?: string;
  /** A change found no item. */
  stray?: boolean;
  /** Where each op was applied, if a record already had one of them. */
  earlier?: Cursor[];
  /** The position may be later than their own. */
  inexact?: boolean;
}

/** How a device is to spare a busy cluster, in milliseconds. */
export interface Pace {
  kind: "pace";
  quiet: number;
  spread: number;
  /** The base URL of the node that would lead the device's shard if this one were lost. */
  spare?: string;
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
  /** The bits of the Hello's `can` that the cluster has too. */
  can?: number;
  /** Unless it is empty, why this SDK is too old to do more than deliver its queue. */
  refusal?: string;
}

/** Stands for a change that is a run of the device's own, which it still has. */
export interface Echo extends Pick<Change, "space" | "position" | "revision" | "time" | "results"> {
  kind: "echo";
  digest: number;
}

/** Stands for a change that skips nothing, and whose space, epoch, revision, writer and version are those of an earlier one. */
export interface ShortChange extends Pick<
  Change,
  "position" | "time" | "seq" | "edits" | "results"
> {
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
  | { kind: "synced"; id: number }
  | Pace
  | { kind: "behind"; space: string; head: number; moving?: boolean }
  | Close;

const SPACE_NAME = /^(?=.{1,128}$)[\w.@+=~-]+:[\w.:@+=~-]+$/;

/** A server closes the connection over a bad name, so none may reach the queue. */
export function isSpaceName(name: string): boolean {
  return SPACE_NAME.test(name);
}
