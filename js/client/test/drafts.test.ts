// A device of `shapeshift dev`, while its cluster is rebuilt for a changed draft.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { generate } from "./support/schemas.js";

const JOBS = "{create: jobs, fields: {title: string, used: {type: int, merge: sum}}}";

test("a rebuild counts each edit once, and keeps the side of a conflict that was kept", async () => {
  const dir = scratchDir();
  const draft = (version, step) =>
    writeFileSync(join(dir, `${version}.yaml`), `{version: ${version}, steps: [${step}]}`);
  draft(1, JOBS);
  draft(2, "{add: jobs.due, type: int, default: 7}");
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const online = { url, schema: generate(1, dir) };
  const [ana, bo] = [await launch(1, online), await launch(1, online)];
  await ana.jobs.create({ id: "j", title: "Pump", used: 1 });
  for (const { db } of [ana, bo]) await db.synced();
  ana.db.disconnect();
  await ana.jobs.update("j", { title: "Ana's", used: 11 });
  await bo.jobs.update("j", { title: "Bo's" });
  await bo.jobs.increment("j", "used", 100);
  await bo.db.synced();
  ana.db.connect();
  for (const { db } of [ana, bo]) await db.synced();
  await bo.db.conflicts[0].keep("lost");
  await bo.db.synced();

  draft(2, "{add: jobs.owner, type: string, default: nobody}");
  const read = async () =>
    (await fetch(`${url}/v1/spaces/${SPACE}/records/jobs/j?version=2`)).json();
  await expect.poll(read, { timeout: 60_000 }).toMatchObject({ owner: "nobody" });
  for (const { db, jobs } of [ana, bo]) {
    await jobs.increment("j", "used", 1000);
    await db.synced();
  }
  expect(await read()).toMatchObject({ title: "Bo's", used: 2111 });
}, 120_000);
