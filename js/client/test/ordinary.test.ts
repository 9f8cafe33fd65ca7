// What the check of ordinary use (lab/checks/ordinary) has found, each as a short story on real nodes.

import { expect, test } from "vitest";
import { crew, items, texts } from "./support/crew.js";
import { doom, SPACE } from "./support/device.js";

test.each([
  ["an addition", ["a", "x", "b"], ["a", "x", "y", "b"]],
  ["a reordering", ["b", "a"], ["b", "a", "y"]],
])(
  "an item keeps its place if it returns from a restore before %s that its author had seen",
  async (_, anas, bos) => {
    const { ana, bo, backUp } = await crew({ parts: items("a", "b") });
    const restore = await backUp();
    await ana.jobs.update("j", { parts: items(...anas) });
    for (const { db } of [ana, bo]) await db.synced();
    await bo.jobs.update("j", { parts: items(...bos) });
    await bo.db.synced();
    const reopen = await restore();
    await reopen("bo");
    const { jobs } = await reopen("ana");
    expect(texts(jobs.get("j").parts)).toEqual(bos);
  },
);

test("a retried note does not conflict with its author's later note", async () => {
  const { ana, bo } = await crew({ notes: "Valve." });
  const append = (words: string) => (job) => void (job.notes += words);
  await ana.db.transact(SPACE, ({ jobs }) => {
    doom(jobs);
    jobs.update("j", append(" Seal."));
  });
  await ana.db.synced();
  await bo.jobs.update("j", append(" Pump."));
  await bo.db.synced();
  await ana.jobs.create({ id: "missing" });
  await ana.db.synced();
  await ana.jobs.update("j", append(" Meter."));
  await ana.db.synced();
  await ana.db.rejected[0].retry();
  await ana.db.synced();
  const words = ana.jobs.get("j").notes.split(" ").sort();
  expect([words, ana.db.conflicts]).toEqual([["Meter.", "Pump.", "Seal.", "Valve."], []]);
});

test("a program that ticks an item which a colleague has ticked gets no conflict", async () => {
  const { cluster, ana } = await crew({ steps: items("a", "b") });
  const at = `${cluster.url}/v1/spaces/${SPACE}`;
  const { cursor } = await (await fetch(`${at}/records/jobs?version=1`)).json();
  await ana.jobs.update("j", (job) => void (job.steps[1].done = true));
  await ana.db.synced();
  const [base, set] = [items("a", "b"), [...items("a"), { text: "b", done: true }]];
  const op = {
    op: "update",
    collection: "jobs",
    id: "j",
    set: { steps: set },
    base: { steps: base },
  };
  const body = JSON.stringify({
    version: 1,
    writer: "office",
    edits: [{ seq: 1, seen: cursor, ops: [op] }],
  });
  const { verdicts } = await (await fetch(`${at}/edits`, { method: "POST", body })).json();
  await ana.db.synced();
  expect([verdicts, ana.db.conflicts]).toMatchObject([[{ status: "applied" }], []]);
});

test("a figure that was typed before a restore adds to a sum with no conflict", async () => {
  const { ana, bo, backUp } = await crew({ hours: 10 });
  const restore = await backUp();
  ana.db.disconnect();
  await ana.jobs.update("j", { hours: 14 });
  await bo.jobs.increment("j", "hours", 1);
  await bo.db.synced();
  const reopen = await restore();
  await reopen("bo");
  const { db, jobs } = await reopen("ana");
  expect([jobs.get("j").hours, db.conflicts]).toEqual([15, []]);
});

test("a keep that returns from a restore does not silently undo a newer reordering", async () => {
  const { ana, bo, cy, backUp } = await crew({ steps: items("a", "b") });
  const restore = await backUp();
  for (const { db } of [bo, cy]) db.disconnect();
  await cy.jobs.update("j", { steps: items("b", "a") });
  await ana.jobs.update("j", { steps: items("a", "b", "x") });
  await bo.jobs.update("j", { steps: items("a", "b", "y") });
  await ana.db.synced();
  bo.db.connect();
  for (const { db } of [bo, ana]) await db.synced();
  await ana.db.conflicts[0].keep("lost");
  await ana.db.synced();
  const reopen = await restore();
  const { db, jobs } = await reopen("cy");
  for (const name of ["bo", "ana"] as const) await reopen(name);
  await db.synced();
  const isTold = db.conflicts.some(({ outcome }) => outcome === "lost");
  expect([jobs.get("j").steps[0].text, isTold]).not.toEqual(["a", false]);
});

test("a retried addition to a plain list leaves its author's later item in its place", async () => {
  const { ana, bo } = await crew({ steps: items("a", "b", "c") });
  await ana.db.transact(SPACE, ({ jobs }) => {
    doom(jobs);
    jobs.update("j", { steps: items("a", "x", "b", "c") });
  });
  await ana.db.synced();
  await bo.jobs.update("j", { steps: items("b", "c") });
  for (const { db } of [bo, ana]) await db.synced();
  await ana.jobs.create({ id: "missing" });
  await ana.jobs.update("j", { steps: items("b", "c", "y") });
  await ana.db.synced();
  await ana.db.rejected[0].retry();
  await ana.db.synced();
  expect(texts(ana.jobs.get("j").steps).join(" ")).toMatch(/x b c y$/);
});

test("a change to an item can be kept although the item's new job has left the space", async () => {
  const { cluster, ana, newApp } = await crew({ parts: items("a", "b") });
  const { db, jobs } = await newApp();
  await jobs.create({ id: "k" });
  await db.synced();
  ana.db.disconnect();
  await ana.jobs.update("j", (job) => void (job.parts[0].done = true));
  const { parts } = db.space(SPACE);
  await parts.update(parts.list({ where: { text: "a" } })[0].id, { job_id: "k" });
  await db.synced();
  await jobs.move("k", "south:crew-1");
  ana.db.connect();
  await ana.db.synced();
  await ana.db.conflicts[0].keep("lost");
  await ana.db.synced();
  expect([ana.db.rejected, ana.db.conflicts]).toEqual([[], []]);
  const there = await fetch(`${cluster.url}/v1/spaces/south:crew-1/records/jobs/k?version=1`);
  expect(await there.json()).toMatchObject({ parts: [{ text: "a", done: true }] });
});

test("a kept tick on an item that a refused save has replaced is there once after the retry", async () => {
  const { ana } = await crew({ steps: items("a", "b", "c") });
  ana.db.disconnect();
  await ana.db.transact(SPACE, ({ jobs }) => {
    doom(jobs);
    // Nothing says whether this rewords "b", or removes it and adds another item.
    jobs.update("j", { steps: items("c", "a", "new") });
  });
  await ana.jobs.update("j", (job) => void (job.steps[2].done = true));
  ana.db.connect();
  await ana.db.synced();
  await ana.db.conflicts[0].keep("lost");
  await ana.db.synced();
  const ticked = { text: "new", done: true };
  expect(ana.jobs.get("j").steps).toEqual([...items("a", "b", "c"), ticked]);
  await ana.jobs.create({ id: "missing" });
  await ana.db.rejected[0].retry();
  await ana.db.synced();
  expect([ana.jobs.get("j").steps, ana.db.conflicts]).toEqual([[...items("c", "a"), ticked], []]);
});

test("an item's move cannot be kept while the item is in another space, and can once it is back", async () => {
  const { newApp } = await crew({ parts: items("a") });
  const [ana, bo] = [await newApp(), await newApp()];
  for (const id of ["k", "l"]) await bo.jobs.create({ id });
  for (const { db } of [bo, ana]) await db.synced();
  ana.db.disconnect();
  const give = ({ db }: typeof ana, job_id: string) => {
    const { parts } = db.space(SPACE);
    return parts.update(parts.list()[0].id, { job_id });
  };
  await give(ana, "l");
  await give(bo, "k");
  await bo.db.synced();
  await bo.jobs.move("k", "south:crew-1");
  ana.db.connect();
  await ana.db.synced();
  await expect(ana.db.conflicts[0].keep("lost")).rejects.toThrow(/"k", in another space/);
  await bo.db.follow("south:crew-1");
  await bo.db.synced();
  await bo.db.space("south:crew-1").jobs.move("k", SPACE);
  await ana.db.synced();
  await ana.db.conflicts[0].keep("lost");
  await ana.db.synced();
  expect(ana.db.space(SPACE).parts.list()).toMatchObject([{ text: "a", job_id: "l" }]);
});

test("a keep does not silently undo a colleague's keep of another conflict", async () => {
  const { ana, bo, cy } = await crew({ status: "open" });
  const devices = Object.entries({ ana, bo, cy });
  for (const [status, { db, jobs }] of devices) {
    db.disconnect();
    await jobs.update("j", { status });
  }
  for (const [, { db }] of devices) {
    db.connect();
    await db.synced();
  }
  // Ana's first keep meets Cy's later status, and gives her a conflict with him.
  for (const { db } of [ana, bo, ana]) {
    await db.synced();
    await db.conflicts.find(({ outcome }) => outcome === "lost")!.keep("lost");
    await db.synced();
  }
  await bo.db.synced();
  const isTold = bo.db.conflicts.some(({ outcome }) => outcome === "lost");
  expect([bo.jobs.get("j").status, isTold]).not.toEqual(["ana", false]);
});

test("a retry does not bring back a tag that its author has since removed", async () => {
  const { newApp } = await crew({}, "{add: jobs.tags, type: array, of: string, merge: set}");
  const { db, jobs } = await newApp();
  await db.synced();
  db.disconnect();
  await db.transact(SPACE, (tx) => {
    doom(tx.jobs);
    tx.jobs.update("j", { tags: ["gas", "urgent"] });
  });
  await jobs.update("j", { tags: ["gas"] });
  db.connect();
  await db.synced();
  await jobs.create({ id: "missing" });
  await db.rejected[0].retry();
  await db.synced();
  expect([jobs.get("j").tags, db.conflicts]).toEqual([["gas"], []]);
});
