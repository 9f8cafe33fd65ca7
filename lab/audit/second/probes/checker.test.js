// The checker must notice a recording that has been falsified.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { check, lacksForgotten, load, withLandings } from "../lib/check.js";
import { HERE } from "../lib/util.js";
import { isRough } from "../lib/workload.js";

const args = [...process.execArgv, `${HERE}main.js`, "--calm", "--keep", "--seconds", "12"];
const [, dir] = / in (\S+)/.exec(spawnSync(process.execPath, args, { encoding: "utf8" }).stdout);
const recording = load(dir);
fs.rmSync(dir, { recursive: true });

const last = (events, type, matches = () => true) =>
  events.findLast((event) => event.type === type && !isRough(event.id ?? "t0") && matches(event));
const isHttp = (read) => read.w === undefined;

const falsehoods = {
  "P1 used": (events) => last(events, "state").view.used++,
  "P1 notes": (events) => last(events, "state").view.notes.pop(),
  "P1 place": (events) => (last(events, "state").view.place[1] = "other"),
  P1: (events) => last(events, "space").log.splice(20, 20),
  "P1 crew": (events) => {
    // An edit that may or may not have been made excuses no other.
    const state = last(events, "state", ({ view }) => view.crew.length > 0);
    const w = state.view.stamps.findIndex((n) => n > 1);
    events.push({ type: "edit", at: 0, w, n: 0.5, id: state.id, space: state.space });
    last(events, "options").trim = true;
    state.view.crew.pop();
  },
  "P2 across a move": (events) => {
    const read = last(events, "read", isHttp);
    Object.assign(read, { space: "elsewhere" }).view.stamps.fill(0);
  },
  "P2 crew": (events) => last(events, "read", isHttp).view.crew.push("stranger"),
  P3: (events) => last(events, "space").log.push(last(events, "space").log[0]),
  P5: (events) => last(events, "space").log.reverse(),
  P7: (events) => (last(events, "final").views[0].view.reading = "other"),
  P11: (events) => last(events, "space").log[0].version++,
  P12: (events) => events.forEach((event) => event.conflicts?.splice(0)),
  P16: (events) => events.forEach((event) => event.rejections?.splice(0)),
  "P16 files": (events) => (last(events, "file").status = 404),
  moves: (events) => events.push(last(events, "state", (state) => state.version === 2)),
};

/** Says that a device was put back at `at`, to a copy from `copiedAt`. */
const restore = (events, w, copiedAt, at) =>
  events.push({ type: "restored", w, copiedAt, at, date: Infinity });
const ownerOf = (events, { ref }) =>
  events.find((event) => event.type === "edit" && `${event.photo}${event.scan}`.includes(ref));
const end = recording.find((event) => event.type === "complete").at;

// Each of these was once excused.
const subtler = [
  [
    "P12 needless conflict",
    "a typed withdrawal that had missed nothing is a conflict",
    (events) => {
      const { id, w, total } = last(events, "edit", ({ delta }) => delta < 0);
      Object.assign(total, { figure: 700_007, stamps: total.stamps.map(() => Infinity) });
      const [lost, won] = [700_007, 700_004].map((used_cm) => ({
        subject: `user${w}`,
        set: { used_cm },
      }));
      last(events, "space").conflicts.push({
        id,
        kind: "overwrite",
        fields: ["used_cm"],
        won,
        lost,
      });
    },
  ],
  [
    "P2 device place",
    "a pending write of the whole hides a colleague's part",
    (events) => {
      const part = ({ w, view }) =>
        view.place.findIndex((p) => p.length > 1 && !p.startsWith(`w${w}n`));
      const read = last(events, "read", (each) => !isHttp(each) && part(each) >= 0);
      read.view.place[part(read)] = "sbh"[part(read)];
      const { w, id, space, at, view } = read;
      events.push({ type: "edit", at: at - 0.001, w, n: 0.5, id, space, typed: view });
    },
  ],
  [
    "P16 files",
    "a confirmed file is lost, and its device is later put back",
    (events) => {
      const confirmed = events.filter((event) => event.type === "confirmed");
      const file = last(events, "file", ({ ref }) => confirmed.some((c) => c.ref.includes(ref)));
      restore(events, ownerOf(events, file).w, 0, end);
      file.status = 404;
    },
  ],
  [
    "P16 files",
    "a file that another device has fetched is lost, and its own device is later put back",
    (events) => {
      const file = last(events, "file");
      const { w } = ownerOf(events, file);
      for (const event of events) if (event.type === "confirmed") event.ref = "";
      events.push({ type: "fetched", w: w + 1, ref: file.ref, hash: file.hash });
      restore(events, w, 0, end);
      file.status = 404;
    },
  ],
  [
    "P12 needless conflict",
    "the winner of a conflict has removed a moved word, but in another edit",
    (events) => {
      const { id, space } = last(events, "state");
      const { log, conflicts } = last(events, "space", (each) => each.space === space);
      const edit = { type: "edit", at: 0, w: 0, id, space };
      events.push({ ...edit, n: 0.25, dropWord: "a", sawNotes: ["a", "b"] }, { ...edit, n: 0.5 });
      log.push({ stamp: "0/0.25", position: -2 }, { stamp: "0/0.5", position: -1 });
      const won = { subject: "user0", field: "notes", value: "b", position: -1 };
      const lost = { subject: "user1", field: "notes", value: "b a" };
      conflicts.push({ id, kind: "overwrite", fields: ["notes"], won, lost });
    },
  ],
  [
    "P2 device notes",
    "a device that has synced still shows a text as it typed it",
    (events) => {
      const isTypedBy = (read) => (e) =>
        e.w === read.w && e.id === read.id && e.typed?.notes && e.at < read.at;
      const isDecided = ({ w, n }, at) =>
        events.some((e) => e.type === "verdict" && e.w === w && e.n === n && e.at < at);
      const typedIn = (read) => last(events, "edit", isTypedBy(read));
      const read = last(
        events,
        "read",
        (r) => r.began && typedIn(r) && isDecided(typedIn(r), r.began),
      );
      read.view.notes = typedIn(read).typed.notes = ["typed"];
    },
  ],
  [
    "feed",
    "the feed leaves out the values of an edit to a live ticket",
    (events) =>
      Object.assign(
        last(events, "change", ({ stamp }) => stamp),
        { stamp: undefined, deleted: [] },
      ),
  ],
  [
    "P2 device used",
    "a device shows its pending addition twice",
    (events) => {
      const readBefore = (edit) =>
        last(events, "read", ({ w, id, at }) => w === edit.w && id === edit.id && at < edit.at);
      const edit = last(events, "edit", (each) => each.delta === 20 && readBefore(each));
      const read = readBefore(edit);
      const view = { stamps: read.view.stamps.with(edit.w, edit.n), used: read.view.used + 40 };
      events.push({ ...read, at: edit.at + 0.001, began: undefined, view });
    },
  ],
  [
    "P2 absent",
    "a rough ticket is absent before anybody has deleted it",
    (events) => events.push({ type: "absent", id: "t6", began: 0, at: 1 }),
  ],
  [
    "P2 device notes",
    "a device that has just been put back shows a word that nobody wrote",
    (events) => {
      const read = last(events, "read", ({ w, began }) => w !== undefined && !began);
      restore(events, read.w, read.at - 0.002, read.at - 0.001);
      read.view.notes.push("stranger");
    },
  ],
  [
    "P3",
    "a device that was put back has dropped a rejected edit that its copy had",
    (events) => {
      const drained = last(events, "drained", ({ rejected }) => rejected.some(([stamp]) => stamp));
      restore(events, drained.w, end - 1, end);
      drained.rejected = [];
    },
  ],
  [
    "P12",
    "a value is overwritten quietly on a ticket that has a write on top of a rejected one",
    (events) => {
      const { id, space } = last(events, "state");
      const write = (w, n, more) => events.push({ type: "edit", at: 0, w, n, id, space, ...more });
      write(0, 0.25, { reading: "rejected" });
      write(0, 0.5, { reading: "on top", saw: "rejected" });
      write(99, 1, { reading: "unseen" });
      last(events, "space").log.push({ stamp: "0/0.5" }, { stamp: "99/1" });
    },
  ],
  [
    "P5",
    "two edits of a replaced device land late, and the second one first",
    (events) => {
      const { space, log } = last(events, "space");
      events.push({ type: "restored", w: 0, copiedAt: -3, at: 0, date: 0 });
      for (const n of [0.2, 0.1]) {
        events.push({ type: "edit", at: n - 1, w: 0, n, id: "t0", space });
        log.push({ stamp: `0/${n}` });
      }
    },
  ],
  [
    "feed",
    "a feed of a trimmed log has an edit twice",
    (events) => {
      last(events, "options").trim = true;
      events.push(last(events, "change", ({ stamp }) => stamp));
    },
  ],
  [
    "P14",
    "an edit waits a minute for a paused node",
    (events) => {
      const batch = last(events, "bulk");
      events.push({ type: "fault", name: "pause", began: batch.began - 1, at: batch.at });
      batch.at += 60_000;
    },
  ],
];

const count = (events, promise) =>
  check(events).violations.filter((v) => v.promise === promise).length;

const plain = Object.entries(falsehoods).map(([promise, falsify]) => [promise, "", falsify]);

for (const [promise, how, falsify] of [...plain, ...subtler]) {
  test(`the checker notices a breach of ${promise}${how && `: ${how}`}`, () => {
    const events = structuredClone(recording);
    falsify(events);
    assert.ok(count(events, promise) > count(recording, promise));
  });
}

test("an edit that a node has held up landed no sooner than those before it in its log", () => {
  const entry = (space, ms) => ({ space, time: new Date(ms).toISOString() });
  const logs = [entry("a", 5), entry("a", 9), entry("a", 6), entry("a", 10), entry("b", 7)];
  assert.deepEqual(
    withLandings(logs).map(({ landed }) => landed),
    [5, 9, 9, 10, 7],
  );
});

test("a second old copy may lack a forgotten edit only if it was taken before the device synced", () => {
  const restores = [
    { w: 2, copiedAt: 10, at: 16 },
    { w: 2, copiedAt: 19, at: 28 },
  ];
  const edit = { w: 2, at: 14, forgotten: restores[0] };
  const lacksAt = (time, began) => lacksForgotten(edit, time, restores, [{ began, at: began + 1 }]);
  assert.deepEqual(
    [15, 18, 27, 30].map((time) => lacksAt(time, 25)),
    [false, true, false, true],
  );
  assert.equal(lacksAt(30, 17), false, "it synced before the second copy was taken");
  assert.equal(lacksAt(31, 29), false, "it has synced since");
});
