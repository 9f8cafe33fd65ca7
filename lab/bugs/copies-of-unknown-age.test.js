// In each of these, a copy looks just like one that means something else. docs/known-issues.md describes them.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

/** Ana's version shows no photos. */
async function crew() {
  const checks = "{type: array, of: {text: string}}";
  const w = await World.start([
    `{create: jobs, fields: {notes: string, due: ${checks}, done: ${checks}, parts: {type: list, of: {sku: string}}}}`,
    "{add: jobs.due.photo, type: string}",
  ]);
  const [ana, bo] = [await w.device(1), await w.device(2)];
  await bo.s.jobs.create({ id: "j", notes: "Gate", due: [{ text: "Seal" }] });
  await w.settle();
  return {
    ana,
    read: () => structuredClone(ana.s.jobs.get("j")),
    async boWrites(values) {
      await bo.s.jobs.update("j", values);
      await w.settle();
    },
    async outcome() {
      await w.settle();
      if (bo.db.conflicts.length > 0) return "told";
      return show(bo.s.jobs.get("j")).includes("seal.jpg") ? "kept" : "gone";
    },
  };
}

const due = [{ text: "Seal", photo: "seal.jpg" }];

knownBug("a fresh deep copy removes an item with an older photo", /needless/, async () => {
  const { ana, read, boWrites, outcome } = await crew();
  await boWrites({ due });
  await ana.s.jobs.update(read(), { due: [] });
  assert.notEqual(await outcome(), "told", "the conflict is needless");
});

knownBug("a fresh whole copy removes an entry that a colleague added", /needless/, async () => {
  const { ana, read, boWrites, outcome } = await crew();
  await boWrites({ parts: [{ sku: "M8" }] });
  await ana.s.jobs.update("j", { ...read(), parts: [] });
  assert.notEqual(await outcome(), "told", "the conflict is needless");
});
