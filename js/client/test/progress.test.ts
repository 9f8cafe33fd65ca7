// P13, on the code that has no socket, clock or disk: over any link whose connections last a few round
// trips, everything gets through, in order and unchanged. The server here is a model.

import fc from "fast-check";
import { expect, test } from "vitest";
import { DEVICE, numbered, QUEUE, type QueuedEdit } from "../src/store/layout.js";
import { Rows } from "../src/store/rows.js";
import { Channel } from "../src/sync/channel.js";
import { Inbox } from "../src/sync/inbox.js";
import { Pushes } from "../src/sync/push.js";
import { Window } from "../src/sync/window.js";
import { encodeEdit } from "../src/wire/edit.js";
import { nameOf } from "../src/wire/encode.js";
import { DECIDED, INCOMPLETE } from "../src/wire/frames.js";
import type { Begin, DeviceFrame, Hello, Run, ServerFrame } from "../src/wire/frames.js";
import { noise } from "./support/noise.js";
import { opOn, UPDATE, verdicts } from "./support/script.js";
import { decodeDeviceFrames, encodeServerFrames } from "./support/wire.js";

const hello = {
  kind: "hello",
  protocol: 3,
  token: "x".repeat(300),
  author: "ana",
  version: 1,
  fingerprint: "",
  level: 1,
  cluster: 1,
  epoch: 1,
  revision: 0,
  home: "",
  sdk: "",
} satisfies Hello;

/** What all of the model's nodes know. */
class Cluster {
  readonly uploads = new Map<string, Uint8Array>();
  /** How many of the device's edits are decided. */
  decided = 0;
  private pushes = 0;

  constructor(
    private readonly queue: QueuedEdit[],
    private readonly hiccupEvery: number,
  ) {}

  /** Returns how many runs it decides. Now and then it gives up half way, as a node does when a shard is slow. */
  decide(runs: Run[]): number {
    const taken = ++this.pushes % this.hiccupEvery === 0 ? runs.slice(0, runs.length >> 1) : runs;
    for (const { space, seq, edits } of taken) {
      const first = this.queue.findIndex((edit) => edit.space === space && edit.seq === seq);
      expect(first).toBeLessThanOrEqual(this.decided);
      const same = edits.every((body, i) =>
        Buffer.from(body).equals(encodeEdit(this.queue[first + i])),
      );
      expect(same).toBe(true);
      this.decided = Math.max(this.decided, first + edits.length);
    }
    return taken.length;
  }
}

/** The server's end of one connection. */
class Visit {
  private readonly window = new Window();
  private answers: ServerFrame[];
  private upload?: Begin;
  private halted = false;
  private asked = false;
  private begun = false;
  private sent = 0;

  /** `download` is the frames that the device lacks. */
  constructor(
    private readonly cluster: Cluster,
    private readonly node: number,
    private readonly download: { frame: Uint8Array; name: string }[],
  ) {
    this.answers = [{ kind: "welcome", cluster: 1, epoch: 1, subject: "", expiresIn: 0, node }];
  }

  handle(frame: DeviceFrame, now: number): void {
    if (frame.kind === "ping") this.answers.push({ kind: "pong", at: Math.floor(now) });
    if (frame.kind === "pong") this.window.pong(frame.at, now);
    if (frame.kind === "holding" && frame.name === this.download[0]?.name) this.sent = frame.bytes;
    if (frame.kind === "sync") this.asked = true;
    if (frame.kind === "rewind") this.halted = false;
    if (frame.kind === "push") this.decide(frame.runs);
    if (frame.kind === "begin") this.begin(frame);
    if (frame.kind === "part") this.part(frame.data);
  }

  *messages(now: number): Iterable<Uint8Array> {
    if (this.answers.length > 0) yield encodeServerFrames(this.answers.splice(0));
    while (this.asked && this.download.length > 0 && this.window.open) {
      const [{ frame, name }] = this.download;
      const data = frame.subarray(this.sent, this.sent + this.window.part);
      const frames: ServerFrame[] = [{ kind: "part", data }];
      if (!this.begun)
        frames.unshift({ kind: "begin", name, size: frame.length, offset: this.sent });
      if (this.window.seal(data.length, now, false)) frames.push({ kind: "ping" });
      this.begun = (this.sent += data.length) < frame.length;
      if (!this.begun) [this.sent] = [0, this.download.shift()];
      yield encodeServerFrames(frames);
    }
  }

  private held(node: number | undefined, name: string): Uint8Array {
    return this.cluster.uploads.get(`${node} ${name}`) ?? new Uint8Array();
  }

  private begin(begin: Begin): void {
    const [ours, theirs] = [this.node, begin.holder].map((node) => this.held(node, begin.name));
    const held = theirs.length > ours.length ? theirs : ours;
    this.cluster.uploads.set(`${this.node} ${begin.name}`, held);
    if (held.length > begin.offset)
      this.answers.push({ kind: "holding", name: begin.name, bytes: held.length });
    this.upload = begin;
    this.part(new Uint8Array());
  }

  private part(data: Uint8Array): void {
    if (!this.upload) return;
    const { name, size, offset } = this.upload;
    let held = this.held(this.node, name);
    this.upload =
      offset > held.length ? undefined : { ...this.upload, offset: offset + data.length };
    if (!this.upload) return this.answer([INCOMPLETE], false);
    held = Buffer.concat([held, data.subarray(held.length - offset)]);
    this.cluster.uploads.set(`${this.node} ${name}`, held);
    if (this.upload.offset === size) this.handle(decodeDeviceFrames(held)[0], 0);
  }

  private decide(runs: Run[]): void {
    const decided = this.halted ? 0 : this.cluster.decide(runs);
    this.answer(Array(decided).fill(DECIDED), decided === runs.length);
  }

  private answer(statuses: number[], whole: boolean): void {
    if (!this.halted)
      this.answers.push(verdicts(statuses.map((status) => ({ status, verdicts: [] }))));
    this.halted ||= !whole;
  }
}

interface Link {
  kbit: [up: number, down: number];
  roundTripMs: number;
  /** How long each connection lasts in turn, in units of three round trips and the time that 3 KB takes. */
  lives: number[];
  stallMs: number;
}

/** Runs one connection. What would arrive after its end is lost. */
function connect(
  link: Link,
  life: number,
  channel: Channel,
  visit: Visit,
  take: (frame: ServerFrame) => void,
) {
  const endsAt = life * (3 * link.roundTripMs + 24_000 / Math.min(...link.kbit));
  const ways = link.kbit.map((kbit) => ({ kbit, free: 0, queue: [] as [number, Uint8Array][] }));
  const [up, down] = ways;
  let now = 0;
  const send = (way: typeof up, messages: Iterable<Uint8Array>) => {
    for (const message of messages) {
      const stalls = life > 2 && way.free < endsAt / 2 && now >= endsAt / 2;
      way.free =
        Math.max(way.free, now) + (8 * message.length) / way.kbit + (stalls ? link.stallMs : 0);
      way.queue.push([way.free + link.roundTripMs / 2, message]);
    }
  };
  const next = (way: typeof up) => way.queue[0]?.[0] ?? Infinity;
  send(up, [channel.open(now), ...channel.messages([{ kind: "sync", id: 1 }], () => now)]);
  while ((now = Math.min(next(up), next(down))) < endsAt) {
    if (now === next(up)) {
      for (const frame of decodeDeviceFrames(up.queue.shift()![1])) visit.handle(frame, now);
      send(down, visit.messages(now));
    } else {
      channel.receive(down.queue.shift()![1], now).forEach(take);
      send(
        up,
        channel.messages([], () => now),
      );
    }
  }
}

interface Job {
  edits: number;
  largestEdit: number;
  /** The sizes of the frames to download. */
  download: number[];
  hiccupEvery: number;
  /** The servers keep no parts from one connection to the next. */
  forgetful: boolean;
}

function sync(job: Job, link: Link): void {
  const made = new Map<string, number>();
  const queue = Array.from({ length: job.edits }, (_, i): QueuedEdit => {
    const space = `s:${Math.floor(i / 97) % 3}`;
    const value = noise(i === job.edits >> 1 && !job.forgetful ? job.largestEdit : 30, i);
    const seq = made.set(space, (made.get(space) ?? 0) + 1).get(space)!;
    const ops = [opOn(UPDATE, 1, `${i}`, [{ slot: 2, value }])];
    return { space, user: "", version: 1, fingerprint: "", time: i, writer: 1, seq, ops };
  });
  const rows = new Rows();
  rows.apply([
    [DEVICE, "", { restores: 0 }],
    ...queue.map((edit, i) => [QUEUE, numbered(i), edit] as const),
  ]);
  const entries = job.download.map((size, i) => noise(size, i));
  const download = entries.map((entry) => {
    const frame = encodeServerFrames([{ kind: "catalog", entry }]);
    return { frame, name: nameOf(frame) };
  });
  const [cluster, pushes, inbox] = [
    new Cluster(queue, job.hiccupEvery),
    new Pushes(rows, ""),
    new Inbox(),
  ];

  let received = 0;
  const take = (frame: ServerFrame) => {
    if (frame.kind === "catalog") expect(frame.entry === entries[received++]).toBe(true);
    if (frame.kind !== "verdicts") return;
    const decided = pushes.runs(0)!.filter((_, i) => frame.outcomes[i]?.status === DECIDED);
    rows.apply(decided.flatMap(({ keys }) => keys.map((key) => [QUEUE, key, undefined] as const)));
    pushes.answered(frame.outcomes);
  };
  // On the worst of these links a connection achieves about a kilobyte each way.
  const bytes = 60 * job.edits + job.largestEdit + job.download.reduce((a, b) => a + b, 0);
  for (let n = 0; rows.all(QUEUE).size > 0 || received < entries.length; n++) {
    expect(n).toBeLessThan(20 + bytes / 250);
    if (job.forgetful) cluster.uploads.clear();
    const visit = new Visit(cluster, 1 + (n % 3), download.slice(received));
    connect(
      link,
      link.lives[n % link.lives.length],
      new Channel(hello, pushes, inbox),
      visit,
      take,
    );
  }
  expect(cluster.decided).toBe(job.edits);
}

const scale = (least: number, doublings: number) => fc.nat(doublings).map((n) => least << n);
const anyLink = fc.record({
  kbit: fc.tuple(scale(32, 8), scale(32, 8)),
  roundTripMs: scale(20, 6),
  lives: fc.array(scale(1, 3), { minLength: 1, maxLength: 5 }),
  stallMs: fc.constantFrom(0, 500, 4000),
});

test("a backlog and a download get through any link that keeps dropping", () => {
  const anyJob = fc.record({
    edits: scale(3, 9),
    largestEdit: scale(256, 8),
    download: fc.array(scale(256, 8), { maxLength: 3 }),
    hiccupEvery: fc.integer({ min: 3, max: 30 }),
    forgetful: fc.boolean(),
  });
  fc.assert(fc.property(anyJob, anyLink, sync), { seed: 1, numRuns: 60 });
});

test("so does the largest edit that there can be", () => {
  const job = {
    edits: 3,
    largestEdit: (1 << 20) - 100,
    download: [1 << 20],
    hiccupEvery: 9,
    forgetful: false,
  };
  fc.assert(
    fc.property(anyLink, (link) => sync(job, link)),
    { seed: 1, numRuns: 3 },
  );
});
