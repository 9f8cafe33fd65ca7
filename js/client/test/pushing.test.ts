// How a return spends its round trips and its commits.

import { expect, test, vi } from "vitest";
import { firstWindowAfter } from "../src/files/pipe.js";
import { memory } from "../src/storage/memory.js";
import { Window } from "../src/sync/window.js";
import { CAN_WEAVE } from "../src/wire/frames.js";
import { compressor } from "../src/wire/packed.js";
import { intercept, launch, SPACE } from "./support/device.js";
import { change, CREATE, op, pass, scripted, verdicts } from "./support/script.js";

/** Returns a device with a backlog, whose socket has been opening for a while. */
async function dialling() {
  const server = scripted();
  const { db, inspections } = await launch(1, { ...server.options, connect: false });
  await Promise.all(Array.from({ length: 100 }, (_, i) => inspections.create({ title: `${i}` })));
  db.connect();
  await pass(100);
  return { server, db, inspections };
}

test("a push is built while the socket opens", async () => {
  const { server } = await dialling();
  const deflate = vi.spyOn(compressor, "deflate");
  const line = await server.accept();
  expect([line.runs[0].edits.length, deflate.mock.calls.length]).toEqual([100, 0]);
});

test("an edit that is made while the socket opens goes with that push", async () => {
  const { server, inspections } = await dialling();
  await inspections.create({ title: "One more" });
  expect((await server.accept()).runs[0].edits).toHaveLength(101);
});

test("so does one that is made after the socket has failed to open", async () => {
  const { server, db, inspections } = await dialling();
  db.disconnect();
  await inspections.create({ title: "One more" });
  db.connect();
  await pass(100);
  await server.lines[1].emit("open");
  expect(server.lines[1].runs[0].edits).toHaveLength(101);
});

test("edits that repeat a long text fill a push by what they add", async () => {
  const server = scripted();
  const { db, inspections } = await launch(1, { ...server.options, connect: false });
  await inspections.create({ id: "a", title: "Valve" });
  const type = (_, i: number) => inspections.update("a", { notes: "x".repeat(2000 + i) });
  await Promise.all(Array.from({ length: 200 }, type));
  db.connect();
  const line = await server.accept();
  await pass(100);
  expect(line.sent("push")).toHaveLength(1);
});

/** Returns the open line of a device with more than a push of edits to two spaces in turn. Its last node could read weaves. */
async function weaving() {
  const server = scripted();
  const { db } = await launch(1, server.options);
  await (await server.accept()).welcome({ can: CAN_WEAVE });
  db.disconnect();
  const spaces = [db.space(SPACE), db.space("north:depot")];
  const create = (_, i: number) => spaces[i % 2].inspections.create({ id: `${i}`, title: "Valve" });
  await Promise.all(Array.from({ length: 1100 }, create));
  db.connect();
  const line = await server.accept();
  await pass(100);
  return line;
}

test("a push follows a weave only once that connection's node is known to read it", async () => {
  const line = await weaving();
  expect(line.sent("push").map(({ runs }) => runs.length)).toEqual([1]);
  await line.welcome({ can: CAN_WEAVE });
  await pass(100);
  expect(line.sent("push").map(({ runs }) => runs.length)).toEqual([1, 1]);
});

test("what a node has ignored of a weave goes again as runs", async () => {
  const line = await weaving();
  await line.welcome();
  await pass(100);
  expect(line.sent("push")).toHaveLength(1);
  await line.say(verdicts([{ through: 1 }]));
  await pass(100);
  const { runs } = line.sent("push")[1];
  expect([runs.length, runs[0].space, runs[0].seq]).toEqual([512, "north:depot", 1]);
});

test("messages that follow each other closely share a commit while a device catches up", async () => {
  const server = scripted();
  let [commits, skewMs] = [0, 0];
  const now = performance.now.bind(performance);
  vi.spyOn(performance, "now").mockImplementation(() => now() + skewMs);
  const storage = intercept(memory(), (commit) => (commits++, (skewMs += 2), commit()));
  const { inspections } = await launch(1, { ...server.options, storage });
  const line = await server.accept();
  await line.welcome();
  await pass(20);
  commits = 0;
  for (let i = 1; i <= 40; i++) {
    await line.say(change(i, [op(CREATE, `${i}`, { title: "Valve" })]));
    if (i % 4 === 0) await pass(1);
  }
  await pass(20);
  expect(inspections.list()).toHaveLength(40);
  expect(commits).toBeLessThan(10);
});

test("an upload starts with a larger window only if a backlog has found the link quick", () => {
  const startAt = (bytesPerMs: number) => {
    const window = new Window();
    for (let i = 0; i < 12; i++) window.seal(1024, 0, true);
    for (let i = 1; i <= 12; i++) {
      const sentAt = (i * 1024) / bytesPerMs;
      window.pong(30 + sentAt, 60 + sentAt);
    }
    return firstWindowAfter(window);
  };
  expect(startAt(32)).toBe(firstWindowAfter());
  expect(startAt(2500)).toBeGreaterThanOrEqual(12 << 10);
});
