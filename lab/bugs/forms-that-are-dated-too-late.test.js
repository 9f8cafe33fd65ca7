// Promised (P12): a save has seen only what its form had when it was opened, and that form's own saves.
import assert from "node:assert/strict";
import { knownBug, World } from "./world.js";

/** Both have a job with one check. Only Bo's version has the last step. */
async function crew(container, step) {
  const w = await World.start([
    `{create: jobs, fields: {notes: string, checks: {type: ${container}, of: {text: string}}}}`,
    step,
  ]);
  const set = { notes: "Gate", checks: [{ text: "Seal" }] };
  await w.post(1, { op: "create", collection: "jobs", id: "j", set });
  return { w, ana: await w.device(1), bo: await w.device(2) };
}

knownBug("a form's second save hides no removal of a photo", /nobody is told/, async () => {
  const { w, ana, bo } = await crew("array", "{add: jobs.checks.photo, type: string}");
  const shown = ana.s.jobs.get("j");
  const saved = { ...shown, notes: "Side gate" };
  await ana.s.jobs.update(shown, saved);
  await w.settle();
  await bo.s.jobs.update("j", (job) => void (job.checks[0].photo = "seal.jpg"));
  await w.settle();
  await ana.s.jobs.update(saved, { ...saved, checks: [] });
  await w.settle();
  assert.ok(bo.db.conflicts.length > 0, "the photo is gone, and nobody is told");
});

knownBug("a sync behind a form hides no removal of an item's list", /nobody is told/, async () => {
  const { w, ana, bo } = await crew(
    "list",
    "{add: jobs.checks.photos, type: list, of: {url: string}}",
  );
  const shown = ana.s.jobs.get("j");
  await bo.s.jobs.update("j", (job) => void job.checks[0].photos.push({ url: "seal.jpg" }));
  await bo.sync();
  await w.post(1, { op: "update", collection: "jobs", id: "j", set: { notes: "Gate" } });
  await w.settle();
  assert.equal(ana.s.jobs.get("j"), shown);
  await ana.s.jobs.update(shown, { checks: [] });
  await w.settle();
  assert.ok(bo.db.conflicts.length > 0, "the photo is gone, and nobody is told");
});
