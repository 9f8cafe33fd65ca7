// A server that says only what a test tells it to, on a clock that moves only when told.

import { onTestFinished, vi } from "vitest";
import type { Socket } from "../../src/index.js";
import {
  DELETED,
  makeCell,
  MAX_OPS,
  missingRecord,
  NOBODY,
  START,
  Translator,
} from "../../src/lens/index.js";
import type { Fields, Op } from "../../src/lens/index.js";
import { Inbox } from "../../src/sync/inbox.js";
import { encodeEdit } from "../../src/wire/edit.js";
import type { Change, Close, DeviceFrame, Hello } from "../../src/wire/frames.js";
import type { Run, ServerFrame, Snapshot } from "../../src/wire/frames.js";
import { compareKeys } from "../../src/wire/pages.js";
import { encodeRecord } from "../../src/wire/record.js";
import { SPACE } from "./device.js";
import { fernhollow } from "./schemas.js";
import { decodeDeviceFrames, encodePage, encodeServerFrames } from "./wire.js";

/** Lets the device do all that it can in this much time. */
export const pass = (ms = 0) => vi.advanceTimersByTimeAsync(ms);

type Sent<K> = Extract<DeviceFrame, { kind: K }>;

export class Line implements Socket {
  binaryType = "";
  closed = false;
  readonly openedAt = Date.now();
  readonly messages: DeviceFrame[][] = [];
  private epoch = 1;
  /** The runs of each push that has no verdicts. */
  private unanswered: Run[][] = [];
  private readonly parts = new Inbox();
  private readonly listeners: [string, (event: { data: unknown }) => void][] = [];

  constructor(readonly url: string) {}

  addEventListener(type: string, listener: (event: { data: unknown }) => void): void {
    this.listeners.push([type, listener]);
  }

  send(message: Uint8Array): void {
    const frames = decodeDeviceFrames(message);
    this.messages.push(frames.flatMap((frame) => this.join(frame)));
    for (const frame of this.messages.at(-1)!) {
      if (frame.kind === "rewind") this.unanswered = [];
      if (frame.kind === "push") this.unanswered.push(frame.runs);
    }
    // A Ping by itself tests for silence, and is left for the test to answer.
    if (frames.length > 1 && frames.at(-1)!.kind === "ping") {
      setTimeout(() =>
        this.deliver("message", encodeServerFrames([{ kind: "pong", at: 0 }]).buffer),
      );
    }
  }

  /** Puts a push in the place of its last part. */
  private join(frame: DeviceFrame): DeviceFrame[] {
    if (frame.kind !== "begin" && frame.kind !== "part") return [frame];
    const whole = frame.kind === "begin" ? this.parts.begin(frame) : this.parts.part(frame.data);
    return whole ? decodeDeviceFrames(whole) : [];
  }

  private deliver(type: string, data: unknown): void {
    for (const [wanted, listener] of this.listeners) if (wanted === type) listener({ data });
  }

  close(): void {
    this.closed = true;
  }

  /** Returns all the frames of one kind that the device has sent. */
  sent<K extends DeviceFrame["kind"]>(kind: K): Sent<K>[] {
    return this.messages.flat().filter((frame): frame is Sent<K> => frame.kind === kind);
  }

  get hello(): Hello {
    return this.sent("hello")[0];
  }

  /** Of the last Push. */
  get runs(): Run[] {
    return this.sent("push").at(-1)?.runs ?? [];
  }

  async emit(type: "open" | "message" | "close", data?: unknown): Promise<void> {
    this.deliver(type, data);
    await pass();
  }

  say(...frames: ServerFrame[]): Promise<void> {
    return this.emit(
      "message",
      encodeServerFrames(frames.map((frame) => this.complete(frame))).buffer,
    );
  }

  /** Fills in what only the line knows: its epoch, and the edits that some verdicts are on. */
  private complete(frame) {
    if (frame.kind === "change") return { ...frame, epoch: this.epoch };
    if (frame.kind !== "verdicts") return frame;
    const runs = this.unanswered.shift()!;
    const outcomes = frame.outcomes.map(
      ({ status = 0, through = 0, rejections = [], space }, i) => {
        const verdictOn = (_, n) => {
          const position = through && through - runs[i].edits.length + 1 + n;
          const seq = runs[i].seq + n;
          return {
            ...rejections.find((each) => each.seq <= seq && seq < each.seq + (each.count ?? 1)),
            seq,
            count: 1,
            at: { epoch: this.epoch, position },
            space,
          };
        };
        return { status, verdicts: status ? [] : runs[i].edits.map(verdictOn) };
      },
    );
    return { ...frame, outcomes };
  }

  /** Welcomes the device, and sends what it lacks of a schema's versions. */
  welcome({
    epoch = 1,
    subject = "",
    expiresIn = 0,
    schema = fernhollow(5),
    can = 0,
  } = {}): Promise<void> {
    const entries = schema.versions.map((version): ServerFrame => {
      const { number } = version;
      const entry = JSON.stringify({ revision: number, kind: "publish", number, version });
      return { kind: "catalog", entry };
    });
    this.epoch = epoch;
    const welcome = {
      kind: "welcome",
      cluster: 1,
      epoch,
      subject,
      expiresIn,
      node: 1,
      can,
    } as const;
    return this.say(welcome, ...entries.slice(this.hello.revision));
  }

  /** Says that the device has all there is: CaughtUp, and an answer to its last Sync. */
  level(cursor: number, space = SPACE): Promise<void> {
    const { id } = this.sent("sync").at(-1)!;
    return this.say({ kind: "caughtUp", space, cursor }, { kind: "synced", id });
  }

  /** Makes the queue wait, until the device sends it again. */
  async stall(): Promise<void> {
    await this.say(verdicts([], 100));
    await pass(1000);
  }

  /** Returns a run of the device's own as the log would carry it. */
  echo(run: Run, position: number, subject = ""): Change {
    return { ...change(position, []), ...run, subject, author: this.hello.author };
  }
}

export function scripted() {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const lines: Line[] = [];
  class WebSocket extends Line {
    constructor(url: string) {
      super(url);
      lines.push(this);
    }
  }
  let accepted = 0;
  return {
    lines,
    options: { url: "http://a.example", WebSocket },
    /** Waits for the device's next attempt, and opens it. */
    async accept(): Promise<Line> {
      await pass();
      while (lines.length === accepted) {
        if (vi.getTimerCount() === 0) throw new Error("the device has stopped trying");
        await vi.advanceTimersToNextTimerAsync();
      }
      const line = lines[accepted++];
      await line.emit("open");
      return line;
    },
  };
}

const version1 = () => new Translator(fernhollow(1).versions);

export const [CREATE, UPDATE, DELETE, RESTORE] = ["create", "update", "delete", "restore"];

/** An op with some values, in ascending order of slot. */
export function opOn(kind: string, table: number, id: string, sets = []): Op {
  const hides = kind === DELETE || kind === RESTORE;
  const writes = hides
    ? [{ slot: DELETED, value: kind === DELETE }]
    : sets.toSorted((a, b) => a.slot - b.slot);
  return { table, id, create: kind === CREATE, writes, seen: { cursor: START } };
}

/** An op on an inspection, in version 1's words. */
export function op(kind: string, id: string, set: Fields = {}): Op {
  const { slot: table, fields } = version1().shape(1, "inspections")!;
  const sets = fields
    .filter((f) => f.path in set)
    .map((f) => ({ slot: f.slot, value: set[f.path] }));
  return opOn(kind, table, id, sets);
}

/** One edit for each op, by another device. */
export function change(position: number, ops: Op[]): Change {
  const edits = ops.map((each) => encodeEdit({ time: 0, ops: [each] }));
  const writer = { subject: "", author: "office", writer: 7, seq: position, version: 1 };
  const place = { space: SPACE, position, skipped: 0, epoch: 1, revision: 5, time: 0, via: "" };
  return { kind: "change", ...place, ...writer, edits, results: [] };
}

/** An entry of the server's own. */
export function effects(position: number, ...all): Change {
  return {
    ...change(position, []),
    author: "",
    writer: 0,
    edits: [new Uint8Array()],
    results: [{ effects: all }],
  };
}

/** The record that a create makes at position 1. */
export function recordOf({ writes }: Op) {
  const stamp = { ...NOBODY, epoch: 1, position: 1, version: 1, author: "office" };
  return {
    ...missingRecord(),
    born: MAX_OPS,
    cells: writes.map(({ slot, value }) => makeCell(stamp, slot, value)),
  };
}

/** A whole snapshot of inspections by id, unless `rest` says otherwise. */
export function page(titles: Record<string, string>, rest: Partial<Snapshot>, asOf = 1): Snapshot {
  const records = Object.entries(titles).map(([id, title]) => {
    const create = op(CREATE, id, { title });
    return { table: create.table, id, body: encodeRecord(recordOf(create)) };
  });
  // It covers from just before its first id through its last.
  const { table } = op(CREATE, "", {});
  const ids = records.sort(compareKeys).map(({ id }) => id);
  const before = (id = "a") =>
    `${id.slice(0, -1)}${String.fromCharCode(id.charCodeAt(id.length - 1) - 1)}~`;
  const range = [before(ids[0]), ids.at(-1) ?? "a"].map((id) => ({ table, id }));
  const encoded = encodePage(range[0], range[1], asOf, records);
  const whole = { first: true, keep: false, total: records.length, resume: "", cursor: 0 };
  const content = { page: encoded, offset: 0, pageBytes: encoded.length, log: new Uint8Array() };
  return {
    kind: "snapshot",
    space: SPACE,
    conflicts: [],
    ...content,
    ...whole,
    ...rest,
  };
}

/** Each outcome has a `status`, the position of the run's last edit as `through`, and its `rejections` by number. */
export function verdicts(outcomes: object[], wait = 0): ServerFrame {
  return { kind: "verdicts", outcomes, wait };
}

export function close(cause: string, rest: Partial<Close> = {}): Close {
  return { kind: "close", cause, reason: "because", wait: 0, url: "", epoch: 0, ...rest };
}
