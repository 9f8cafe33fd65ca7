// A copy has no date. In each of these, a fresh one makes the very call of an old one that would destroy a colleague's unseen work.
// So both are a conflict, which keeps that work.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

/** Ana's version shows whole hours, and no photos. She copies the job before and after Bo changes it. */
async function crew(change) {
  const w = await World.start([
    "{create: jobs, fields: {hours: int, due: {type: array, of: {text: string}}, parts: {type: list, of: {sku: string}}}}",
    [
      "{add: jobs.due.photo, type: string}",
      "{convert: jobs.hours, to: {minutes: int}, up: hours * 60, down: minutes / 60}",
    ],
  ]);
  const [ana, bo] = [await w.device(1), await w.device(2)];
  await bo.s.jobs.create({ id: "j", minutes: 60, due: [{ text: "Seal" }] });
  await w.settle();
  const old = structuredClone(ana.s.jobs.get("j"));
  await bo.s.jobs.update("j", change);
  await w.settle();
  const fresh = structuredClone(ana.s.jobs.get("j"));
  const keepBos = async () => {
    await w.settle();
    assert.equal(bo.db.conflicts.length, 1);
    await bo.db.conflicts[0].keep("lost");
    await w.settle();
    return bo.s.jobs.get("j");
  };
  return { ana, old, fresh, keepBos };
}

story("a deep copy that overwrites a finer figure has a conflict", async () => {
  const { ana, old, fresh, keepBos } = await crew({ minutes: 90 });
  assert.deepEqual(fresh, old);
  await ana.s.jobs.update(fresh, { hours: 2 });
  assert.equal((await keepBos()).minutes, 90);
});

story("a deep copy that removes an item with a photo has a conflict", async () => {
  const due = [{ text: "Seal", photo: "seal.jpg" }];
  const { ana, old, fresh, keepBos } = await crew({ due });
  assert.deepEqual(fresh, old);
  await ana.s.jobs.update(fresh, { due: [] });
  assert.deepEqual((await keepBos()).due, due);
});

story("a whole copy that lacks a colleague's entry has a conflict", async () => {
  const { ana, old, fresh, keepBos } = await crew({ parts: [{ sku: "M8" }] });
  const values = { ...fresh, parts: [] };
  assert.deepEqual(values, old);
  await ana.s.jobs.update("j", values);
  assert.equal((await keepBos()).parts[0].sku, "M8");
});
