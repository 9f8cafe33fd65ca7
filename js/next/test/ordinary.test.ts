// What the check of ordinary use (lab/checks/ordinary) has found, each as a short story on real nodes.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { shapeshift, startCluster, type Cluster } from "./support/cluster.js";
import { doom, launch, scratchDir, SPACE } from "./support/device.js";
import { generate } from "./support/schemas.js";

const JOBS = `{create: jobs, fields: {
  notes: {type: string, merge: text},
  hours: {type: int, merge: sum},
  parts: {type: array, of: {text: string, done: bool}},
  steps: {type: array, of: {text: string, done: bool}}}}`;
const EXTRACT = "{extract: jobs.parts, into: parts, parent: job_id, position: rank}";

const items = (...texts: string[]) => texts.map((text) => ({ text, done: false }));
const texts = (list: { text: string }[]) => list.map(({ text }) => text);

async function start(...flags: string[]) {
  const cluster = await startCluster(...flags);
  onTestFinished(() => cluster.stop());
  return cluster;
}

/** Ana and Bo have both seen the job "j". `parts` is extracted, and `steps` is a plain array. */
async function crew(job: object) {
  const dir = scratchDir();
  for (const [i, step] of [JOBS, EXTRACT].entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  const cluster = await start("--migrations", dir);
  const storages = { ana: memory(), bo: memory() };
  const open = (name: "ana" | "bo", { url }: Cluster) =>
    launch(1, { url, schema: generate(1, dir), storage: storages[name] });
  const [ana, bo] = [await open("ana", cluster), await open("bo", cluster)];
  await ana.jobs.create({ id: "j", ...job });
  for (const { db } of [ana, bo]) await db.synced();

  /** Takes a backup. The result restores it, and returns a way to open each device on the new cluster. */
  async function backUp() {
    const backup = scratchDir();
    await shapeshift("backup", backup, "--url", cluster.url);
    return async () => {
      await Promise.all([ana.db.close(), bo.db.close()]);
      const restored = await start();
      await shapeshift("restore", backup, "--url", restored.url);
      return async (name: "ana" | "bo") => {
        const device = await open(name, restored);
        await device.db.synced();
        return device;
      };
    };
  }
  return { cluster, ana, bo, backUp };
}

test.fails.each([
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

test.fails("a retried note does not conflict with its author's later note", async () => {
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

test.fails(
  "a program that ticks an item which a colleague has ticked gets no conflict",
  async () => {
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
  },
);

test.fails("a figure that was typed before a restore adds to a sum with no conflict", async () => {
  const { ana, bo, backUp } = await crew({ hours: 10 });
  const restore = await backUp();
  ana.db.disconnect();
  await ana.jobs.update("j", { hours: 14 });
  await bo.jobs.update("j", { hours: 11 });
  await bo.db.synced();
  const reopen = await restore();
  await reopen("bo");
  const { db, jobs } = await reopen("ana");
  expect([jobs.get("j").hours, db.conflicts]).toEqual([15, []]);
});
