// Writes to a sum on top of one that is rejected, on a real node.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { doom, launch, scratchDir, SPACE } from "./support/device.js";
import { generate } from "./support/schemas.js";

/** Starts Ana's device, and takes it offline. The job "j" has used 10, of at most 100. */
async function start() {
  const [dir, rules] = [scratchDir(), join(scratchDir(), "rules.yaml")];
  const step = "{create: jobs, fields: {used: {type: int, merge: sum}}}";
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [${step}]}`);
  writeFileSync(rules, "{version: 1, rules: [{name: cap, collection: jobs, valid: used <= 100}]}");
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  await shapeshift("rules", "publish", rules, "--url", url);
  const options = { url, schema: generate(1, dir), storage: memory() };
  const [ana, bo] = [await launch(1, options), await launch(1, { ...options, storage: memory() })];
  await bo.jobs.create({ id: "j", used: 10 });
  for (const { db } of [bo, ana]) await db.synced();
  ana.db.disconnect();
  return { ...ana, options };
}

type Device = Awaited<ReturnType<typeof launch>>;

async function sidesAfterSync({ db }: Device) {
  db.connect();
  await db.synced();
  return db.conflicts
    .filter(({ id }) => id === "j")
    .map(({ lost, won }) => [lost.value, won.value]);
}

async function mustKeep(ana: Device, figure: number) {
  expect(await sidesAfterSync(ana)).toEqual([[figure, figure - 490]]);
  for (const conflict of ana.db.conflicts) await conflict.keep("lost");
  await ana.db.synced();
  expect([ana.jobs.get("j").used, ana.db.conflicts]).toEqual([figure, []]);
  expect(ana.db.rejected.length).toBe(1);
}

test.each([12, 10])(
  "to correct a refused figure to %i is a conflict, which can keep it",
  async (used) => {
    const ana = await start();
    await ana.jobs.update("j", { used: 500 });
    await ana.jobs.update("j", { used });
    await mustKeep(ana, used);
  },
);

test("so is a correction in a form that was opened before the refusal", async () => {
  const ana = await start();
  await ana.jobs.update("j", { used: 500 });
  const shown = ana.jobs.get("j");
  await sidesAfterSync(ana);
  await ana.jobs.update(shown, { ...shown, used: 12 });
  await mustKeep(ana, 12);
});

test.each([12, 10])("so is a correction to %i that is sent again after a restore", async (used) => {
  const [before, restored, backup] = [await start(), await startCluster(), scratchDir()];
  onTestFinished(() => restored.stop());
  await shapeshift("backup", backup, "--url", before.options.url);
  await before.jobs.update("j", { used: 500 });
  await before.jobs.update("j", { used });
  await sidesAfterSync(before);
  await before.db.close();
  await shapeshift("restore", backup, "--url", restored.url);

  const ana = await launch(1, { ...before.options, url: restored.url });
  await ana.db.synced();
  await mustKeep(ana, used);
});

test.each([11, 4])(
  "an increment of %i counts once on top of a rejected subtraction",
  async (by) => {
    const ana = await start();
    await ana.db.transact(SPACE, ({ jobs }) => {
      doom(jobs);
      jobs.update("j", { used: -1 });
    });
    await ana.jobs.increment("j", "used", by);
    expect([await sidesAfterSync(ana), ana.jobs.get("j").used]).toEqual([[], 10 + by]);
  },
);
