// A figure that is mistyped in an edit which is rejected, and corrected on top of that, on a real node.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { generate } from "./support/schemas.js";

async function correct(figure: number) {
  const dir = scratchDir();
  const step = "{create: jobs, fields: {used: {type: int, merge: sum}}}";
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [${step}]}`);
  const cluster = await startCluster("--migrations", dir);
  onTestFinished(() => cluster.stop());
  const device = () => launch(1, { url: cluster.url, schema: generate(1, dir) });
  const [ana, bo] = [await device(), await device()];
  for (const id of ["j", "gone"]) await bo.jobs.create({ id, used: 10 });
  for (const { db } of [bo, ana]) await db.synced();
  ana.db.disconnect();
  await bo.jobs.delete("gone");
  await bo.db.synced();
  await ana.db.transact(SPACE, ({ jobs }) => {
    jobs.update("gone", { used: 11 });
    jobs.update("j", { used: 500 });
  });
  await ana.jobs.update("j", { used: figure });
  ana.db.connect();
  await ana.db.synced();
  return { ...ana, conflicts: ana.db.conflicts.filter(({ id }) => id === "j") };
}

test("a correction of a rejected figure is a conflict, which can keep it", async () => {
  const { db, jobs, conflicts } = await correct(12);
  expect(conflicts.map(({ lost, won }) => [lost.value, won.value])).toEqual([[12, -478]]);
  await conflicts[0].keep("lost");
  await db.synced();
  expect(jobs.get("j").used).toBe(12);
});

test("an undo of a rejected figure leaves the sum as it was", async () => {
  const { jobs, conflicts } = await correct(10);
  expect([jobs.get("j").used, conflicts]).toEqual([10, []]);
});
