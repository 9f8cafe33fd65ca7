// A form that has copied another record's entries goes on from values that still have their ids.

import { randomUUID } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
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
  return { ana, app, saved: structuredClone(saved), copies: ana.jobs.get("j").steps, ends };
}

const ticked = (step: object) => ({ ...step, result: "fine" });
const unticked = (step: object) => ({ ...step, result: null });

/** The office gives a step to another job. */
const giveTo = (url: string, id: string, parent: string, set = {}) =>
  officeMakes(url, { op: "update", id, parent, set });

async function officeMakes(url: string, op: object) {
  const ops = [{ collection: "jobs.steps", ...op }];
  const body = JSON.stringify({ version: 1, writer: randomUUID(), edits: [{ seq: 1, ops }] });
  const reply = await fetch(`${url}/v1/spaces/${SPACE}/edits`, { method: "POST", body });
  expect(await reply.json()).toMatchObject({ verdicts: [{ status: "applied" }] });
}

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

test("once restored, it takes no colleague's equal entry for a copy of one that has moved", async () => {
  const { ana, app } = await withCopies(false);
  const form = structuredClone(ana.jobs.get("j"));
  await ana.db.close();
  const bo = await launch(1, { ...app, storage: memory() });
  await bo.db.synced();
  const [gas, seal] = bo.jobs.get("j").steps;
  await bo.jobs.create({ id: "k" });
  await bo.db.synced();
  await giveTo(app.url, gas.id, "k");
  await bo.db.synced();
  await bo.jobs.update("j", (job: any) => void job.steps.push({ what: "Gas" }));
  await bo.db.synced();
  const again = await launch(1, app);
  await again.db.synced();
  await again.jobs.update(form, { ...form, steps: [ticked(gas), seal] });
  await again.db.synced();
  expect(again.jobs.get("k").steps).toEqual([ticked(gas)]);
  expect(again.jobs.get("j").steps).toEqual(bo.jobs.get("j").steps.map(unticked));
});

test.for([
  ["removed", (url: string, id: string) => officeMakes(url, { op: "delete", id })],
  ["saved again with its parent", (url: string, id: string) => giveTo(url, id, "j")],
  ["changed", (url: string, id: string) => giveTo(url, id, "j", { what: "Gas and water" })],
] as const)("once restored, it spares a moved original whose copy is %s", async ([, change]) => {
  const { ana, app, saved, copies } = await withCopies(false);
  await ana.jobs.create({ id: "k" });
  await ana.db.synced();
  await ana.db.close();
  await giveTo(app.url, saved.steps[0].id, "k");
  await change(app.url, copies[0].id);
  const again = await launch(1, app);
  await again.db.synced();
  await again.jobs.update(saved, { ...saved, steps: [ticked(saved.steps[0]), saved.steps[1]] });
  await again.db.synced();
  expect(again.jobs.get("k").steps).toEqual([saved.steps[0]]);
  const results = again.jobs.get("j").steps.map(({ result }: { result: unknown }) => result);
  expect(results).toEqual(["fine", null]);
});

test("a second copy of one entry does not take the place of the first", async () => {
  const { ana, saved, copies, ends } = await withCopies(false);
  const next = { ...saved, steps: [ticked(saved.steps[0])] };
  await ana.jobs.update(saved, next);
  await ana.jobs.update(next, { ...next, steps: [saved.steps[0], ...next.steps] });
  await ends([{ ...copies[0], id: expect.any(String) }, ticked(copies[0])]);
});
