// The checker must notice a recording that has been falsified.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { check, load } from "../lib/check.js";
import { HERE } from "../lib/util.js";
import { isRough } from "../lib/workload.js";

const args = [`${HERE}main.js`, "--calm", "--keep", "--seconds", "12"];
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

const count = (events, promise) =>
  check(events).violations.filter((v) => v.promise === promise).length;

for (const [promise, falsify] of Object.entries(falsehoods)) {
  test(`the checker notices a breach of ${promise}`, () => {
    const events = structuredClone(recording);
    falsify(events);
    assert.ok(count(events, promise) > count(recording, promise));
  });
}
