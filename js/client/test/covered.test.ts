// A colleague's write that reaches a device while a pending edit of its own covers it, so that it is never on the screen.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import WebSocket from "ws";
import { memory } from "../src/storage/memory.js";
import { shapeshift, startCluster, type Cluster } from "./support/cluster.js";
import { doom, launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
let cluster: Cluster;
beforeAll(async () => {
  const steps = [
    "{create: jobs, fields: {note: string, log: {type: string, merge: text}, other: string, address: string, extra: json, hours: {type: int, merge: sum}, parts: {type: array, of: {id: string, qty: int, note: string}}, bins: {type: array, of: {id: string, qty: int}, merge: list}}}",
    '{split: jobs.address, into: [street, city], separator: ", ", rest: street}',
    "{alter: jobs.parts, type: list}",
  ];
  for (const [i, step] of steps.entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  cluster = await startCluster("--migrations", dir);
});
afterAll(() => cluster.stop().then(() => rmSync(dir, { recursive: true })));

let spaces = 0;

/** Ana hears everything, but nothing that she sends arrives until `release` is called. */
async function oneWay(version = 1, bos = 1) {
  let held: (() => void)[] | undefined;
  class Held extends WebSocket {
    override send(message: Uint8Array) {
      if (held) held.push(() => super.send(message));
      else super.send(message);
    }
  }
  const online = { url: cluster.url, spaces: [`north:${++spaces}`] };
  const options = { ...online, schema: generate(version, dir), storage: memory() };
  const ana = await launch(version, { ...options, WebSocket: Held as never });
  const bo = await launch(bos, { ...online, schema: generate(bos, dir) });
  const address = bos === 1 && { address: "Elm, York" };
  const first = { note: "first", ...address, extra: { a: 0, b: 0 }, hours: 0 };
  for (const id of ["j", "gone"]) await bo.jobs.create({ id, ...first });
  for (const { db } of [bo, ana]) await db.synced();
  held = [];
  return {
    ana,
    bo,
    options,
    /** Makes an edit, which is rejected if it is doomed. */
    edit: (values: object, doomed: boolean) =>
      ana.db.transact(online.spaces[0], ({ jobs }) => {
        jobs.update("j", values);
        if (doomed) doom(jobs, `missing ${ana.db.pending.length}`);
      }),
    async hear(values: object) {
      await bo.jobs.update("j", values);
      await bo.jobs.delete("gone");
      await new Promise<void>((resolve) => ana.jobs.watchOne("gone", (job) => job || resolve()));
    },
    /** Returns the values that Bo is told he has lost. */
    async release(device = ana) {
      for (const send of held!.splice(0)) if (device === ana) send();
      held = undefined;
      for (const { db } of [device, bo]) await db.synced();
      const lost = bo.db.conflicts.filter((c) => c.id === "j" && c.outcome === "lost");
      return lost.map((c) => c.lost.value);
    },
  };
}

/** Each has Ana's version, her first edit, Bo's, her second, and whether that replaces something of Bo's which she never saw. */
const CASES = {
  "a plain field": [1, { note: "one" }, { note: "Bo's" }, { note: "two" }, true],
  "a part": [2, { street: "Oak" }, { address: "Ash, York" }, { street: "Yew" }, true],
  "a field with parts": [
    1,
    { address: "Oak, York" },
    { address: "Ash, Hull" },
    { address: "Yew, Hull" },
    true,
  ],
  "a member": [
    1,
    { extra: { a: 1, b: 0 } },
    { extra: { a: 2, b: 0 } },
    { extra: { a: 3, b: 0 } },
    true,
  ],
  "a part that shows beside her edit": [
    1,
    { address: "Oak, York" },
    { address: "Elm, Hull" },
    { address: "Oak, Ely" },
    true,
  ],
  "another part": [2, { street: "Oak" }, { address: "Elm, Hull" }, { street: "Yew" }, false],
  "a field that she saw": [1, { note: "one" }, { other: "Bo's" }, { other: "two" }, false],
  "a sum": [1, { hours: 1 }, { hours: 10 }, { hours: 12 }, false],
} as const;

test.each(Object.keys(CASES).flatMap((name) => [[name, true] as const, [name, false] as const]))(
  "a write on top of a pending edit tells a colleague once of what that covered (%s, rejected: %s)",
  async (name, rejected) => {
    const [version, first, theirs, second, isLost] = CASES[name as keyof typeof CASES];
    const { ana, edit, hear, release } = await oneWay(version);
    await edit(first, rejected);
    await hear(theirs);
    await ana.jobs.update("j", second);
    const lost = await release();
    expect(ana.db.rejected).toHaveLength(Number(rejected));
    const sawIt = name.includes("shows beside") && !rejected;
    expect([...new Set(lost)]).toEqual(isLost && !sawIt ? Object.values(theirs) : []);
  },
);

test("a write on top of a rejected edit replaces all of a JSON value, and tells the colleague", async () => {
  const { ana, edit, hear, release } = await oneWay();
  await edit({ extra: { a: 1, b: 0 } }, true);
  await hear({ extra: { a: 2, b: 0 } });
  await ana.jobs.update("j", { extra: { a: 1, b: 3 } });
  expect([await release(), ana.jobs.get("j").extra]).toEqual([[{ a: 2, b: 0 }], { a: 1, b: 3 }]);
});

test("an item that comes along tells a colleague who had removed it unseen", async () => {
  const { ana, bo, edit, hear, release } = await oneWay();
  await bo.jobs.update("j", { extra: [{ id: "seal", qty: 1 }] });
  await new Promise<void>((resolve) =>
    ana.jobs.watchOne("j", (job) => Array.isArray(job.extra) && resolve()),
  );
  await edit({ extra: [{ id: "seal", qty: 2 }] }, true);
  await hear({ extra: [] });
  await ana.jobs.update("j", { extra: [{ id: "seal", qty: 3 }] });
  expect(await release()).toEqual([[]]);
});

test("an item that only a rejected edit had added tells nobody but its author", async () => {
  const { ana, bo, edit, release } = await oneWay();
  await bo.jobs.update("j", { extra: [] });
  await new Promise<void>((resolve) =>
    ana.jobs.watchOne("j", (job) => Array.isArray(job.extra) && resolve()),
  );
  await edit({ extra: [{ id: "seal", qty: 2 }] }, true);
  await bo.jobs.delete("gone");
  await bo.db.synced();
  await ana.jobs.update("j", { extra: [{ id: "seal", qty: 3 }] });
  expect([await release(), ana.db.conflicts.filter((c) => c.id === "j").length]).toEqual([[], 1]);
});

/** Each has the list that Bo writes over a seal of 1, while Ana's change to 2 is pending, and whether her next change to 3 replaces his. */
const LISTS = {
  "changed the same field": [[{ id: "seal", qty: 9 }], true],
  "changed another field": [[{ id: "seal", qty: 1, note: "Worn" }], false],
  "added another item": [[{ id: "seal", qty: 1 }, { id: "hose" }], false],
} as const;

test.each(Object.keys(LISTS).flatMap((name) => [[name, true] as const, [name, false] as const]))(
  "a change to an item of a list, on top of a pending one, meets a colleague who has %s (rejected: %s)",
  async (name, rejected) => {
    const [parts, isLost] = LISTS[name as keyof typeof LISTS];
    const { ana, bo, edit, hear, release } = await oneWay(3, 3);
    await bo.jobs.update("j", { parts: [{ id: "seal", qty: 1 }] });
    await new Promise<void>((resolve) =>
      ana.jobs.watchOne("j", (job) => job.parts?.length && resolve()),
    );
    await edit({ parts: [{ id: "seal", qty: 2 }] }, rejected);
    await hear({ parts });
    await ana.jobs.update("j", (job) => void (job.parts.find(isSeal).qty = 3));
    expect(await release()).toHaveLength(Number(isLost));
    expect(bo.jobs.get("j").parts.find(isSeal).qty).toBe(3);
  },
);

test.each([
  ["added it too, so that she has seen both", [], [{ id: "seal", qty: 2 }], 0],
  ["removed it", [{ id: "seal", qty: 1 }], [], 1],
])(
  "she overwrites a colleague's item after her rejected edit has %s",
  async (_, start, pending, n) => {
    const { ana, bo, edit, hear, release } = await oneWay(3, 3);
    await bo.jobs.update("j", { parts: start });
    await new Promise<void>((resolve) => ana.jobs.watchOne("j", (job) => job.parts && resolve()));
    await edit({ parts: pending }, true);
    await hear({ parts: [{ id: "seal", qty: 9 }] });
    await ana.jobs.update("j", { parts: [{ id: "seal", qty: 3 }] });
    const told = await release();
    expect([bo.jobs.get("j").parts, told.length]).toMatchObject([[{ qty: 3 }], n]);
  },
);

test.each([1, 3])(
  "he is told if she has removed an item whose field he has cleared, and adds it again (version %d)",
  async (version) => {
    const { ana, bo, edit, hear, release } = await oneWay(version, 3);
    await bo.jobs.update("j", { parts: [{ id: "seal", qty: 1 }] });
    await new Promise<void>((resolve) => ana.jobs.watchOne("j", (job) => job.parts && resolve()));
    await edit({ parts: [] }, true);
    await hear({ parts: [{ id: "seal", qty: null }] });
    await ana.jobs.update("j", { parts: [{ id: "seal", qty: 3 }] });
    expect(await release()).toHaveLength(1);
    await bo.db.conflicts.find(({ id }) => id === "j")!.keep("lost");
    expect(bo.jobs.get("j").parts.map(({ qty }: { qty?: number }) => qty ?? null)).toEqual([null]);
  },
);

test.each([
  ["tells a colleague who had removed it unseen", [{ id: "seal", qty: 1 }], 1],
  ["tells nobody else if only a rejected edit had added it", [], 0],
])("a change to an item that an array no longer has %s", async (_, bins, told) => {
  const { ana, bo, edit, hear, release } = await oneWay();
  await bo.jobs.update("j", { bins });
  await new Promise<void>((resolve) => ana.jobs.watchOne("j", (job) => job.bins && resolve()));
  await edit({ bins: [{ id: "seal", qty: 2 }] }, true);
  const shown = ana.jobs.get("j");
  await hear({ bins: [{ id: "hose", qty: 7 }] });
  await ana.jobs.update(shown, { bins: [{ id: "seal", qty: 3 }] });
  await release();
  expect(bo.jobs.get("j").bins).toEqual([{ id: "hose", qty: 7 }]);
  expect([ana, bo].map(({ db }) => db.conflicts.filter(({ id }) => id === "j").length)).toEqual([
    1,
    told,
  ]);
});

const isSeal = ({ id }: { id: string }) => id === "seal";

test.each([1, 3])(
  "she sees his removal of an item under her pending edits, so to add it anew is no conflict (version %d)",
  async (version) => {
    const { ana, bo, edit, hear, release } = await oneWay(version, 3);
    const until = (length: number) =>
      new Promise<void>((resolve) =>
        ana.jobs.watchOne("j", (job) => job.parts?.length === length && resolve()),
      );
    await bo.jobs.update("j", { parts: [{ id: "hose", qty: 1 }] });
    await until(1);
    await edit({ parts: [{ id: "hose", qty: 2 }] }, true);
    await bo.jobs.update("j", (job) => void job.parts.push({ id: "seal", qty: 1 }));
    await until(2);
    const withSeal = (qty: number) => ({
      parts: [ana.jobs.get("j").parts[0], { id: "seal", qty }],
    });
    await edit(withSeal(2), true);
    await hear({ parts: [{ id: "hose", qty: 1 }] });
    await ana.jobs.update("j", withSeal(3));
    expect(await release()).toEqual([]);
  },
);

test("an item that only a rejected edit had added to a list tells nobody but its author", async () => {
  const { ana, bo, edit, hear, release } = await oneWay(3, 3);
  await bo.jobs.update("j", { parts: [{ id: "hose" }] });
  await new Promise<void>((resolve) =>
    ana.jobs.watchOne("j", (job) => job.parts?.length && resolve()),
  );
  await edit({ parts: [{ id: "hose" }, { id: "seal", qty: 2 }] }, true);
  await hear({ parts: [{ id: "hose", qty: 1 }] });
  await ana.jobs.update("j", (job) => void (job.parts.find(isSeal).qty = 3));
  expect([await release(), ana.db.conflicts.filter((c) => c.id === "j").length]).toEqual([[], 1]);
});

test("a delete on top of a rejected edit tells a colleague of what that covered", async () => {
  const { ana, edit, hear, release } = await oneWay();
  await edit({ note: "one" }, true);
  await hear({ note: "Bo's" });
  await ana.jobs.delete("j");
  expect(await release()).toHaveLength(1);
});

test("such a write does not conflict with its author's earlier launch", async () => {
  const { ana, options, edit, hear, release } = await oneWay();
  await edit({ note: "one" }, true);
  await hear({ note: "Bo's" });
  await ana.db.close();
  const again = await launch(1, { ...options, connect: false });
  for (const note of ["two", "three"]) await again.jobs.update("j", { note });
  again.db.connect();
  expect(await release(again)).toEqual(["Bo's"]);
  expect(again.db.conflicts.filter(({ id }) => id === "j")).toHaveLength(1);
});

test("nor with a write of an earlier launch that a colleague has merged with", async () => {
  const { ana, bo, options, release } = await oneWay();
  await release();
  await ana.db.close();
  const first = await launch(1, options);
  await first.jobs.update("j", { log: "old" });
  for (const { db } of [first, bo]) await db.synced();
  const shown = first.jobs.get("j");
  await (
    await bo.jobs.update("j", { note: "Bo's" })
  ).verdict;
  bo.db.disconnect();
  await bo.jobs.update("j", { log: "his old" });
  await first.jobs.update("j", { log: "old mine" });
  await first.db.synced();
  await first.db.close();
  bo.db.connect();
  await bo.db.synced();
  const again = await launch(1, options);
  await again.db.synced();
  const form = { ...shown, log: "his old mine" };
  await again.jobs.update(form, { ...form, note: "Hers", log: "his old" });
  await again.db.synced();
  expect(again.db.conflicts.map(({ lost }) => lost.value)).toEqual(["Bo's"]);
});

test("nor does a delete with what an earlier launch wrote below its record", async () => {
  const steps = "{create: jobs, fields: {note: string, visits: {type: list, of: {who: string}}}}";
  const files = scratchDir();
  writeFileSync(join(files, "1.yaml"), `{version: 1, steps: [${steps}]}`);
  const { url, stop } = await startCluster("--migrations", files);
  onTestFinished(stop);
  const online = { url, schema: generate(1, files) };
  const options = { ...online, storage: memory() };
  const [first, bo] = [await launch(1, options), await launch(1, online)];
  await bo.jobs.create({ id: "j", note: "first" });
  for (const { db } of [bo, first]) await db.synced();
  first.db.disconnect();
  await first.jobs.update("j", { visits: [{ who: "Ana" }] });
  await first.db.close();

  // An edit to a quarantined space holds up the write behind it, which covers Bo's.
  await shapeshift("space", "quarantine", "north:blocked", "--url", url);
  const again = await launch(1, { ...options, connect: false });
  await again.db.space("north:blocked").jobs.create({ id: "other" });
  await again.jobs.update("j", { note: "Covers" });
  await bo.jobs.update("j", { note: "Bo's" });
  await bo.db.synced();
  again.db.connect();
  await new Promise<void>((resolve) => bo.jobs.watchOne("j", (j) => j.visits.length && resolve()));
  await bo.jobs.create({ id: "last" });
  await new Promise<void>((resolve) => again.jobs.watchOne("last", (job) => job && resolve()));
  await again.jobs.delete("j");
  await shapeshift("space", "release", "north:blocked", "--url", url);
  await again.db.synced();
  expect(again.db.conflicts.map(({ lost }) => lost.value)).toEqual(["Bo's"]);
});

/**
 * Returns what Bo has lost by a write to a job or to a record below it, if Ana then deleted the job. Her rejected edit
 * had written the same record, or else it had deleted one. With `moves`, both give the visit another job, and his is the one that she deletes.
 */
async function deleteOverACoveredWrite(collection: string, deleted?: string, moves = false) {
  const steps = [
    "{create: jobs, fields: {note: string}}",
    "{create: visits, fields: {note: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
    "{create: readings, fields: {note: string, visit: {type: ref, to: visits, on_delete: cascade}}}",
  ];
  const files = scratchDir();
  writeFileSync(join(files, "1.yaml"), `{version: 1, steps: [${steps}]}`);
  const { url, stop } = await startCluster("--migrations", files);
  onTestFinished(stop);
  const online = { url, schema: generate(1, files) };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  const [space] = ana.db.spaces;
  for (const id of ["j", "gone", "first", "hers"]) await bo.jobs.create({ id });
  await bo.db.space(space).visits.create({ id: "j", job: moves ? "first" : "j" });
  await bo.db.space(space).readings.create({ id: "j", visit: "j" });
  for (const { db } of [bo, ana]) await db.synced();

  await shapeshift("space", "quarantine", "north:blocked", "--url", url);
  await ana.db.space("north:blocked").jobs.create({ id: "other" });
  await ana.db.transact(space, (all) => {
    if (deleted) all[deleted].delete("j");
    else all[collection].update("j", moves ? { job: "hers" } : { note: "Covers" });
    doom(all.jobs);
  });
  await bo.db.space(space)[collection].update("j", moves ? { job: "j" } : { note: "Bo's" });
  await bo.jobs.delete("gone");
  await new Promise<void>((resolve) => ana.jobs.watchOne("gone", (job) => job || resolve()));
  await ana.jobs.delete("j");
  await shapeshift("space", "release", "north:blocked", "--url", url);
  for (const { db } of [ana, bo]) await db.synced();
  return bo.db.conflicts.filter(({ id, outcome }) => id === "j" && outcome === "lost");
}

test("a delete tells a colleague of a covered write to its record", async () => {
  expect(await deleteOverACoveredWrite("jobs")).toHaveLength(1);
});

test("a delete tells a colleague of a covered write below its record", async () => {
  expect(await deleteOverACoveredWrite("visits")).toHaveLength(1);
});

test("a delete tells a colleague of a covered write that has put a record below its own", async () => {
  expect(await deleteOverACoveredWrite("visits", undefined, true)).toHaveLength(1);
});

test.each([
  ["visits", "visits", 1],
  ["readings", "visits", 1],
  ["visits", "readings", 0],
])("a write to %s, if a rejected edit had deleted %s, has %d conflicts", async (to, deleted, n) => {
  expect(await deleteOverACoveredWrite(to, deleted)).toHaveLength(n);
});

/** Returns the notes that Bo is told he has lost, if Ana deletes a job after she has seen his. She has a pending edit to its visit. */
async function deleteAfterASeenWrite(deletesVisit: boolean) {
  const steps = [
    "{create: jobs, fields: {note: string}}",
    "{create: visits, fields: {note: string, other: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
  ];
  const files = scratchDir();
  writeFileSync(join(files, "1.yaml"), `{version: 1, steps: [${steps}]}`);
  const { url, stop } = await startCluster("--migrations", files);
  onTestFinished(stop);
  const online = { url, schema: generate(1, files) };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  const [space] = ana.db.spaces;
  const { visits } = bo.db.space(space);
  await bo.jobs.create({ id: "j" });
  await visits.create({ id: "v", job: "j" });
  for (const { db } of [bo, ana]) await db.synced();

  await shapeshift("space", "quarantine", "north:blocked", "--url", url);
  await ana.db.space("north:blocked").jobs.create({ id: "other" });
  await ana.db.space(space).visits.update("v", { note: "Pending" });
  await visits.update("v", { other: "Bo's" });
  if (deletesVisit) await visits.delete("v");
  await bo.jobs.update("j", { note: "Seen" });
  await new Promise<void>((resolve) => ana.jobs.watchOne("j", (job) => job?.note && resolve()));
  await ana.jobs.delete("j");
  await shapeshift("space", "release", "north:blocked", "--url", url);
  for (const { db } of [ana, bo]) await db.synced();
  return bo.db.conflicts.filter((c) => c.outcome === "lost").map(({ lost }) => lost.value);
}

test("a delete is no conflict with writes that a pending edit below it has left on the screen", async () => {
  expect(await deleteAfterASeenWrite(false)).toEqual([]);
});

test("nor is it if a colleague has deleted the record of that pending edit", async () => {
  expect(await deleteAfterASeenWrite(true)).toEqual([]);
});

/** Returns what Bo has lost by a covered write, if he deletes the visit, and restores it before Ana's delete of the job is logged. */
async function deleteOverARestoredVisit(collection: string) {
  const steps = [
    "{create: jobs, fields: {note: string}}",
    "{create: visits, fields: {note: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
    "{create: readings, fields: {note: string, visit: {type: ref, to: visits, on_delete: cascade}}}",
  ];
  const files = scratchDir();
  writeFileSync(join(files, "1.yaml"), `{version: 1, steps: [${steps}]}`);
  const { url, stop } = await startCluster("--migrations", files);
  onTestFinished(stop);
  const online = { url, schema: generate(1, files) };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  const [space] = ana.db.spaces;
  const his = bo.db.space(space);
  for (const id of ["j", "gone"]) await bo.jobs.create({ id });
  await his.visits.create({ id: "j", job: "j" });
  await his.readings.create({ id: "j", visit: "j" });
  for (const { db } of [bo, ana]) await db.synced();

  await shapeshift("space", "quarantine", "north:blocked", "--url", url);
  await ana.db.space("north:blocked").jobs.create({ id: "other" });
  await ana.db.transact(space, (all) => {
    all[collection].update("j", { note: "Covers" });
    doom(all.jobs);
  });
  await his[collection].update("j", { note: "Bo's" });
  await his.visits.delete("j");
  await bo.jobs.delete("gone");
  await new Promise<void>((resolve) => ana.jobs.watchOne("gone", (job) => job || resolve()));
  await ana.jobs.delete("j");
  await his.visits.restore("j");
  await bo.db.synced();
  await shapeshift("space", "release", "north:blocked", "--url", url);
  for (const { db } of [ana, bo]) await db.synced();
  return bo.db.conflicts.filter(({ id, outcome }) => id === "j" && outcome === "lost");
}

test("a delete tells a colleague of a covered write to a record that he has deleted and restored", async () => {
  expect(await deleteOverARestoredVisit("visits")).toHaveLength(2); // the other is with his restore
});

test("a delete tells him of a covered write below such a record", async () => {
  expect(await deleteOverARestoredVisit("readings")).toHaveLength(2);
});
