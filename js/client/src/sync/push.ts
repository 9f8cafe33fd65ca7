// The queue on its way to the server, as pushes.

import { sharedEnds } from "../base/data.js";
import { device, QUEUE, type QueuedEdit } from "../store/layout.js";
import { isPending, undecided } from "../store/queue.js";
import type { Rows } from "../store/rows.js";
import type { Writer } from "../wire/codec.js";
import { encodeEdit, MAX_EDIT_BYTES } from "../wire/edit.js";
import { encodeFrames, encodePush, nameOf } from "../wire/encode.js";
import { CAN_WEAVE, DECIDED, INCOMPLETE, MAX_KEPT, MAX_PUSH_RUNS } from "../wire/frames.js";
import { MAX_PUSHES, MAX_RUN_BYTES, type DeviceFrame } from "../wire/frames.js";
import type { Outcome, Run } from "../wire/frames.js";
import type { Inbox } from "./inbox.js";
import type { Transfer } from "./progress.js";
import type { SentRun } from "./verdicts.js";
import type { Window } from "./window.js";

/**
 * A push holds this many windows of edits before they are compressed, which is a few seconds of a slow
 * link. Smaller pushes would compress worse, for the device and for everyone who follows its spaces.
 */
const WINDOWS_PER_PUSH = 16;
const MAX_PUSH_BYTES = 256 << 10;
/** A server takes more. But a push is built in one block of the main thread, and its verdicts are stored in another. */
const MAX_PUSH_EDITS = 1024;
/** The first of several is smaller, since the code that builds it has yet to be compiled. */
const FIRST_PUSH_EDITS = 512;
/** How often the size of a push is halved at most, which leaves a single part. */
const MAX_LOSSES = 8;
/** Where a run ends. It leaves room for a directory of columns. */
export const RUN_BYTES = MAX_RUN_BYTES - 1024;
/** Bytes that repeat the last edit count this many times less towards that and the size of a push, since they compress to almost nothing. */
const REPEAT_DISCOUNT = 4;
const MIN_REPEAT_BYTES = 512;

/** The main entry puts the code for weaves here. */
export const weaver: {
  weave?(runs: Run[]): Pick<Flight, "frame" | "digests" | "woven"> | undefined;
} = {};

/** One push. */
interface Flight {
  /** One for each outcome. */
  runs: SentRun[];
  /** The fewer and longer runs that are in the frame, if it has a weave. */
  woven?: Run[];
  edits: number;
  /** How many edits of the queue did not fit. */
  left: number;
  frame: Uint8Array;
  digests: number[];
  /** Set once it goes in parts. */
  name?: string;
  /** The bytes that a server is known to hold, and that server's node. */
  acked: number;
  holder?: number;

  /** The bytes that this connection has got through. It is unset until the connection has begun. */
  sent?: number;
  /** How much the Pong with each number acknowledges. */
  checkpoints: { pong: number; bytes: number }[];
}

/**
 * One user's pushes that have no verdicts. They outlive a connection, so that the next continues each
 * from the last byte that was acknowledged. They have no socket, clock or disk.
 */
export class Pushes {
  /** Set by Verdicts that ask for a wait. Whoever has a clock clears it afterwards. */
  paused = false;
  /** Set while the screen is due its turn. No push is built meanwhile. */
  resting = false;
  /** The key of the last edit whose verdict has come and found no room. Pushes go on from there. */
  passedOver = "";

  private flights: Flight[] = [];
  private restores: number;
  /**
   * Rises when a server has lost the start of a push, and falls with each push that is decided. Pushes
   * shrink with it until one fits in a connection, so progress never depends on a server's memory.
   */
  private losses = 0;
  /** One has been lost since the last was decided. The first does not count, since any restart of a node causes one. */
  private hasLost = false;
  /** The server has put off a question about a held edit, as in a quarantine. Questions then wait until nothing else is queued. */
  private editsFirst = false;
  /** What has been decided of the present backlog. */
  private decided = { edits: 0, bytes: 0 };
  /** The last Welcome was from a node that does not read weaves. */
  private avoidsWeaves?: boolean;

  /** The next push must be announced as the front of the queue. */
  private rewind = false;
  /** The push that the last Begin named. */
  private current?: Flight;
  private dropped: DeviceFrame[] = [];
  private pongs = 0;
  /** This connection's Welcome has come, from a node that reads weaves. */
  private readsWeaves = false;

  constructor(
    private readonly rows: Rows,
    readonly user: string,
  ) {
    this.restores = device(rows).restores;
  }

  /** Reports whether the server owes verdicts. */
  get waiting(): boolean {
    return this.flights.length > 0;
  }

  /** It is unset unless there is enough to send that it takes a while. */
  get progress(): Transfer | undefined {
    const { flights, decided } = this;
    if (!flights.some(({ name, left }) => name || left > 0) && !(flights[0] && decided.edits))
      return;
    const sum = (of: (flight: Flight) => number) => flights.reduce((n, f) => n + of(f), 0);
    const edits = decided.edits + sum((f) => f.edits);
    const bytes = decided.bytes + sum((f) => f.frame.length);
    const total = edits + flights.at(-1)!.left;
    return {
      edits: { done: decided.edits, total },
      bytes: {
        done: decided.bytes + sum((f) => f.acked),
        total: Math.round((bytes * total) / edits),
      },
    };
  }

  /** Returns the runs of the push that so many others are ahead of. */
  runs(ahead: number): readonly SentRun[] | undefined {
    return this.flights[ahead]?.runs;
  }

  reconnect(): void {
    this.rewind = false;
    this.dropped = [];
    this.pongs = 0;
    this.paused = this.resting = this.readsWeaves = false;
    this.restart();
    if (this.flights.length === 0) this.passedOver = "";
  }

  welcomed(can = 0): void {
    this.avoidsWeaves = !(can & CAN_WEAVE);
    this.readsWeaves = !this.avoidsWeaves;
  }

  /** Forgets pushes of which nothing has been sent. */
  discard(): void {
    this.flights = [];
  }

  /** Comes before `answered`, for outcomes that could not be made durable. */
  passOver(outcomes: readonly Outcome[]): void {
    const decided = outcomes.filter(({ status }) => status === DECIDED).length;
    this.passedOver = this.flights[0].runs[decided - 1]?.keys.at(-1) ?? this.passedOver;
  }

  /** Returns the frames that let the server forget pushes which have been decided. */
  drops(): DeviceFrame[] {
    return this.dropped.splice(0);
  }

  /** Adds a push to a message, or as much of one as fits. Returns false if none may go now. */
  write(message: Writer, window: Window, inbox: Inbox): boolean {
    if (this.paused) return false;
    // A node that ignores a weave would decide the next push too early (P5).
    if (!this.readsWeaves && this.flights.find((f) => f.sent === f.frame.length && f.woven))
      return false;
    const flight = this.flights.find((f) => f.sent !== f.frame.length) ?? this.build(window);
    if (!flight) return false;
    const { frame, runs, digests, holder, woven = runs } = flight;
    if (flight.sent === undefined)
      woven.slice(0, MAX_KEPT).forEach((run, i) => inbox.keep(run, digests[i]));
    if (this.rewind) message.raw(encodeFrames([{ kind: "rewind" }]));
    this.rewind = false;
    if (!flight.name && frame.length <= window.cut) {
      message.raw(frame);
      flight.sent = frame.length;
      return true;
    }
    const name = (flight.name ??= nameOf(frame));
    const offset = Math.max(flight.sent ?? 0, flight.acked);
    const data = frame.subarray(offset, offset + Math.max(window.cut - message.size, 1));
    if (this.current !== flight || offset !== flight.sent) {
      message.raw(encodeFrames([{ kind: "begin", name, size: frame.length, offset, holder }]));
    }
    if (data.length > 0) message.raw(encodeFrames([{ kind: "part", data }]));
    [this.current, flight.sent] = [flight, offset + data.length];
    flight.checkpoints.push({ pong: this.pongs + window.pings + 1, bytes: flight.sent });
    return true;
  }

  /** Takes note of a Pong. */
  acknowledged(node: number): void {
    this.pongs++;
    for (const flight of this.flights) {
      while (flight.checkpoints[0]?.pong <= this.pongs) {
        [flight.acked, flight.holder] = [
          Math.max(flight.acked, flight.checkpoints.shift()!.bytes),
          node,
        ];
      }
    }
  }

  /** Skips what a node says that it has, which is what arrived but was never acknowledged. */
  holding(name: string, bytes: number, node: number): void {
    const flight = this.flights.find((f) => f.name === name);
    if (flight) [flight.acked, flight.holder] = [Math.min(bytes, flight.frame.length), node];
  }

  /**
   * Takes the outcomes of the first push, once they are durable. Unless they decide all of it, the server
   * ignores the pushes behind it, and they all go again.
   */
  answered(outcomes: readonly Outcome[]): void {
    const [first] = this.flights;
    const status = outcomes.at(-1)?.status;
    if (status === INCOMPLETE) {
      if (this.hasLost) this.losses = Math.min(this.losses + 2, MAX_LOSSES);
      this.hasLost = true;
    }
    if (status !== DECIDED || outcomes.length < first.runs.length) {
      const asks = status === undefined && this.rows.get(QUEUE, first.runs[0].keys[0])?.asks;
      if (asks) this.editsFirst = true;
      // If it has only asked for a wait, the server still has their bytes.
      if (status !== undefined || asks) this.flights = [];
      this.rewind = true;
      return this.restart();
    }
    if (first.name) this.dropped.push({ kind: "drop", name: first.name });
    this.flights.shift();
    this.losses = Math.max(this.losses - 1, 0);
    this.hasLost = false;
    this.count(first);
  }

  private count(done: Flight): void {
    const { edits, bytes } = this.decided;
    this.decided =
      done.left > 0
        ? { edits: edits + done.edits, bytes: bytes + done.frame.length }
        : { edits: 0, bytes: 0 };
  }

  /** Keeps the pushes that still say what the queue says, to be sent again from what was acknowledged. */
  private restart(): void {
    const { rows } = this;
    const edits = ({ runs }: Flight) =>
      runs.flatMap(({ keys }) => keys.map((key) => rows.get(QUEUE, key)));
    const isOutdated = ({ keys, writer }: SentRun) =>
      keys.some(
        (key) => rows.get(QUEUE, key)?.aside || (rows.get(QUEUE, key)?.writer ?? writer) !== writer,
      );
    const { restores } = device(rows);
    if (restores !== this.restores || this.flights.some(({ runs }) => runs.some(isOutdated))) {
      this.flights = [];
    }
    this.flights = this.flights.filter((f) => {
      const waits = edits(f).some((edit) => edit && isPending(edit));
      if (!waits) this.count(f); // the feed has brought all of it, and its verdicts were lost
      return waits;
    });
    this.restores = restores;
    this.current = undefined;
    for (const flight of this.flights) [flight.sent, flight.checkpoints] = [undefined, []];
  }

  /**
   * Adds the next push, if there should be one. A backlog is sent as several at once. But edits that are
   * made while a small push is in flight wait for its verdicts, and then share the next.
   */
  build(window: Window): Flight | undefined {
    const last = this.flights.at(-1);
    if (this.resting || this.flights.length === MAX_PUSHES || last?.left === 0) return undefined;
    const limit = Math.min(WINDOWS_PER_PUSH * window.size, MAX_PUSH_BYTES >> this.losses);
    const after = last?.runs.at(-1)!.keys.at(-1) ?? this.passedOver;
    const unsent = this.rows.backlog.unsent.get(this.user) ?? 0;
    const isCold = !last && this.decided.edits === 0 && unsent > MAX_PUSH_EDITS;
    const most = isCold ? FIRST_PUSH_EDITS : MAX_PUSH_EDITS;
    const { runs, edits, passed, isLast } = cut(this.due(), after, limit, most, this.losses === 0);
    const left = isLast ? 0 : Math.max(unsent - passed - edits, 1);
    if (edits === 0) {
      if (last) last.left = 0;
      else this.decided = { edits: 0, bytes: 0 };
      return undefined;
    }
    this.flights.push({
      runs,
      edits,
      left,
      ...((!this.avoidsWeaves && weaver.weave?.(runs)) || encodePush(runs)),
      acked: 0,
      checkpoints: [],
    });
    return this.flights.at(-1);
  }

  private due(): Iterable<[string, QueuedEdit]> {
    const all = () => undecided(this.rows, this.user);
    const edits = this.editsFirst ? [...all()].filter(([, { asks }]) => !asks) : [];
    this.editsFirst = edits.length > 0;
    return this.editsFirst ? edits : all();
  }
}

/** Takes the edits whose keys follow `after`, up to so many bytes but at least one, and counts those that it has passed. */
function cut(
  queue: Iterable<[string, QueuedEdit]>,
  after: string,
  limit: number,
  mostEdits: number,
  discountsRepeats: boolean,
) {
  const runs: SentRun[] = [];
  let edits = 0;
  let passed = 0;
  let bytes = 0;
  let runBytes = 0;
  let previous: QueuedEdit | undefined;
  for (const { 0: key, 1: edit } of queue) {
    if (key <= after) {
      passed++;
      continue;
    }
    let body = encodeEdit(edit);
    if (body.length > MAX_EDIT_BYTES) body = new Uint8Array();
    const size = body.length + 3; // with its length
    const weight = size - repeatedBytes(edit, previous, size) * (1 - 1 / REPEAT_DISCOUNT);
    previous = edit;
    const joins = continues(runs.at(-1), edit) && runBytes + weight <= RUN_BYTES;
    const full = edits === mostEdits || (!joins && runs.length === MAX_PUSH_RUNS);
    bytes += joins && discountsRepeats ? weight : size;
    if (full || (edits > 0 && bytes > limit)) return { runs, edits, passed, isLast: false };
    const { space, writer, seq, version, fingerprint } = edit;
    if (!joins) runs.push({ space, writer, seq, version, fingerprint, edits: [], keys: [] });
    runs.at(-1)!.edits.push(body);
    runs.at(-1)!.keys.push(key);
    edits++;
    runBytes = joins ? runBytes + weight : size;
  }
  return { runs, edits, passed, isLast: true };
}

/** Estimates how many of an edit's bytes are those of a long text or array that the edit before it wrote too. */
function repeatedBytes(
  { ops }: QueuedEdit,
  previous: QueuedEdit | undefined,
  size: number,
): number {
  if (size < MIN_REPEAT_BYTES || ops.length > 1 || ops[0].writes.length > 1) return 0;
  const [value, earlier] = [ops[0], previous?.ops[0]].map((op): ArrayLike<unknown> => {
    const written = op?.writes[0]?.value;
    return typeof written === "string" || Array.isArray(written) ? written : "";
  });
  const [start, end] = sharedEnds(value, earlier);
  return (size * (start + end)) / (Math.max(value.length, earlier.length) + 1);
}

export function continues(run: Run | undefined, edit: Omit<Run, "edits">): boolean {
  return (
    run?.space === edit.space &&
    run.writer === edit.writer &&
    run.seq + run.edits.length === edit.seq &&
    run.fingerprint === edit.fingerprint
  );
}
