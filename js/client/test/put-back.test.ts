// An entry of a list that is taken out in one save, and put back in a later one.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const STEP = "{note: string, checks: {type: list, of: {text: string}}}";

async function crew(bosVersion = 1) {
  const dir = scratchDir();
  const jobs = `{create: jobs, fields: {steps: {type: list, of: ${STEP}}}}`;
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [${jobs}]}`);
  writeFileSync(
    join(dir, "002.yaml"),
    "{version: 2, steps: [{add: jobs.steps.serial, type: string}]}",
  );
  const cluster = await startCluster("--migrations", dir);
  onTestFinished(() => cluster.stop());
  const app = (version: number) => ({ url: cluster.url, schema: generate(version, dir) });
  const [ana, bo] = [await launch(1, app(1)), await launch(1, app(bosVersion))];
  const checks = [{ text: "a" }, { text: "b" }];
  await ana.jobs.create({ id: "j", steps: [{ note: "Drain", checks }, { note: "Fill" }] });
  await ana.db.synced();
  await bo.db.synced();
  return { ana, bo };
}

test("a step that is put back leaves a check where the form has since put it", async () => {
  const { ana } = await crew();
  let shown = ana.jobs.get("j");
  const [drain, fill] = shown.steps;
  const [a, b] = drain.checks;
  const withCheck = { ...fill, checks: [a] };
  for (const steps of [[fill], [withCheck], [{ ...drain, checks: [b] }, withCheck]])
    await ana.jobs.update(shown, (shown = { ...shown, steps }));
  await ana.db.synced();
  expect(ana.jobs.get("j")).toEqual(shown);
});

test("a paste leaves alone the work that its cut has hidden", async () => {
  const { ana, bo } = await crew();
  bo.db.disconnect();
  await bo.jobs.update("j", (job: any) => void (job.steps[0].note = "Gas smell"));
  const shown = ana.jobs.get("j");
  await ana.jobs.update(shown, { steps: [shown.steps[1]] });
  await ana.db.synced();
  bo.db.connect();
  await bo.db.synced();
  await ana.db.synced();
  await ana.jobs.create({ id: "k", steps: [shown.steps[0]] });
  await ana.db.synced();
  await bo.db.synced();
  expect(bo.jobs.get("k").steps).toMatchObject([{ note: "Drain" }]);
  await bo.db.conflicts[0].keep("lost");
  await bo.db.synced();
  expect(bo.jobs.get("j").steps).toMatchObject([{ note: "Gas smell" }, { note: "Fill" }]);
});

test("a paste takes along the work that only a newer version shows", async () => {
  const { ana, bo } = await crew(2);
  bo.db.disconnect();
  await bo.jobs.update("j", (job: any) => void (job.steps[0].serial = "SN2"));
  const shown = ana.jobs.get("j");
  await ana.jobs.update(shown, { steps: [shown.steps[1]] });
  await ana.db.synced();
  bo.db.connect();
  await bo.db.synced();
  await ana.db.synced();
  await ana.jobs.create({ id: "k", steps: [shown.steps[0]] });
  await ana.db.synced();
  await bo.db.synced();
  expect(bo.jobs.get("k").steps).toMatchObject([{ note: "Drain", serial: "SN2" }]);
  expect(bo.db.conflicts).toEqual([]);
});
