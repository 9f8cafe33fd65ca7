// Adding to a sum, whatever its figure is.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { generate, inline } from "./support/schemas.js";

const JOBS = "{create: jobs, fields: {used: {type: int, merge: sum}, depth: int}}";

test("increments show at once, and add up on every device with no conflict", async () => {
  const dir = scratchDir();
  writeFileSync(join(dir, "1.yaml"), `{version: 1, steps: [${JOBS}]}`);
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const online = { url, schema: generate(1, dir) };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  await ana.jobs.create({ id: "j" });
  for (const { db } of [ana, bo]) await db.synced();
  ana.db.disconnect();
  await ana.db.transact(SPACE, ({ jobs }) => [2, 3].forEach((n) => jobs.increment("j", "used", n)));
  expect(ana.jobs.get("j").used).toBe(5);
  await (
    await bo.jobs.increment("j", "used", -30)
  ).verdict;
  ana.db.connect();
  for (const { db } of [ana, bo]) await db.synced();
  for (const { db, jobs } of [ana, bo])
    expect([jobs.get("j").used, db.conflicts]).toEqual([-25, []]);
});

test.each([
  ["j", "depth", 1, /merge: sum/],
  ["j", "colour", 1, /no field/],
  ["j", "used", "1", /by a number/],
  ["j", "used", 0.5, /used/],
  ["j", "used", NaN, /used/],
  ["k", "used", 1, /not on this device/],
])("an increment of %s's %s by %s is refused", async (id, field, by, why) => {
  const { db, jobs } = await launch(1, { schema: inline(JOBS) });
  await jobs.create({ id: "j" });
  await expect(jobs.increment(id, field, by)).rejects.toThrow(why);
  expect(db.pending).toHaveLength(1);
});
