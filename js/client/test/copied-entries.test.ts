// A form that has copied another record's entries goes on from values that still have their ids.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const FIELDS = "{title: string, steps: {type: list, of: {what: string, result: string}}}";

/** Ana's form has saved a template's two steps in the job "j". */
async function withCopies(isRestored: boolean) {
  const dir = scratchDir();
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [{create: jobs, fields: ${FIELDS}}]}`);
  const cluster = await startCluster("--migrations", dir);
  onTestFinished(() => cluster.stop());
  const app = { url: cluster.url, schema: generate(1, dir), storage: memory() };
  let ana = await launch(1, app);
  await ana.jobs.create({ id: "template", steps: [{ what: "Gas" }, { what: "Seal" }] });
  await ana.jobs.create({ id: "j" });
  const [shown, template] = [ana.jobs.get("j"), ana.jobs.get("template")];
  const saved = { ...shown, steps: [...template.steps] };
  await ana.jobs.update(shown, saved);
  await ana.db.synced();
  if (isRestored) {
    await ana.db.close();
    ana = await launch(1, app);
  }
  const ends = async (steps: object[]) => {
    await ana.db.synced();
    expect(ana.jobs.get("template")).toEqual(template);
    expect(ana.jobs.get("j").steps).toEqual(steps);
    expect([ana.db.rejected, ana.db.conflicts]).toEqual([[], []]);
  };
  return { ana, saved: structuredClone(saved), copies: ana.jobs.get("j").steps, ends };
}

const ticked = (step: object) => ({ ...step, result: "fine" });

test.for([false, true])("its next saves change the copies (restored: %s)", async (isRestored) => {
  const { ana, saved, copies, ends } = await withCopies(isRestored);
  const next = { ...saved, steps: [ticked(saved.steps[0]), saved.steps[1]] };
  await ana.jobs.update(saved, next);
  await ends([ticked(copies[0]), copies[1]]);
  await ana.jobs.update(next, { ...next, steps: [next.steps[0]] });
  await ends([ticked(copies[0])]);
});

test("once restored, it leaves alone what has since been done to the copies", async () => {
  const { ana, saved, copies, ends } = await withCopies(true);
  await ana.jobs.update("j", (job: any) => void job.steps.pop());
  await ana.jobs.update(saved, { ...saved, steps: [ticked(saved.steps[0]), saved.steps[1]] });
  await ends([ticked(copies[0])]);
});

test("a second copy of one entry does not take the place of the first", async () => {
  const { ana, saved, copies, ends } = await withCopies(false);
  const next = { ...saved, steps: [ticked(saved.steps[0])] };
  await ana.jobs.update(saved, next);
  await ana.jobs.update(next, { ...next, steps: [saved.steps[0], ...next.steps] });
  await ends([{ ...copies[0], id: expect.any(String) }, ticked(copies[0])]);
});
