// Promised (spec/arrays.md): a colleague is told if to keep a side replaces another value of hers.
import assert from "node:assert";
import { show, story, World } from "./world.js";

story("a colleague is told when a kept list removes her ticked item again", async () => {
  const w = await World.start([
    `{create: jobs, fields: {steps: {type: array, of: {text: string}}}}`,
    `{add: jobs.steps.done, type: bool}`,
  ]);
  const steps = [{ text: "Seal" }, { text: "Valve" }];
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { steps } });
  const [ana, cy, di] = [await w.device(1), await w.device(1), await w.device(2)];
  await di.off().s.jobs.update("j", (job) => void (job.steps[1].done = true));
  await cy.off().s.jobs.update("j", (job) => void job.steps.pop());
  await ana.off().s.jobs.update("j", (job) => void job.steps.push({ text: "Vent" }));
  // Ana's list wins and brings Valve back, which closes Di's conflict with Cy.
  for (const device of [di, cy, ana, cy]) await device.sync();
  await cy.db.conflicts[0].keep("lost");
  await w.settle();
  const shown = di.s.jobs.get("j").steps;
  assert.ok(
    shown.some((step) => step.done) || di.db.conflicts.length > 0,
    `Di has no conflict, and sees ${show(shown)}`,
  );
});
