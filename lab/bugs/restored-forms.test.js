// Promised (docs/reference/sdk.md): a form that is restored after a relaunch writes what its user has changed, and undoes nothing in silence.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const VALVE = { id: "p", name: "Valve", note: "Stiff", tags: ["old"], checks: [{ text: "Seal" }] };

/** Ana's form adds an entry with an id of its own. `save` relaunches her app, and saves the form again from the record that it showed. */
async function crew(part = VALVE, isOffline = false) {
  const w = await World.start([
    `{create: jobs, fields: {parts: {type: list, of: {name: string, note: string, tags: {type: array, of: string, merge: set},
      checks: {type: array, of: {text: string}}, bolts: {type: list, of: {size: string}}}}}}`,
  ]);
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await bo.s.jobs.create({ id: "j" });
  await w.settle();
  const shown = structuredClone(ana.s.jobs.get("j"));
  if (isOffline) ana.off();
  const save = async (changes) => {
    if (!isOffline) await w.settle();
    await ana.launch();
    await ana.s.jobs.update(shown, { parts: [{ ...part, ...changes }] });
    if (!isOffline) await w.settle();
  };
  await save();
  const change = (device, how) => device.s.jobs.update("j", (job) => void how(job.parts[0]));
  return { w, ana, bo, save, change, parts: () => bo.s.jobs.get("j").parts };
}

for (const [name, changes] of Object.entries({
  "leaves the items of": {},
  "clears a field of": { note: null },
  "takes a member out of": { tags: [] },
  "adds an item to": { checks: [{ text: "Seal" }, { text: "Vent" }] },
}))
  for (const isOffline of [false, true])
    story(`a restored form ${name} its entry${isOffline ? ", offline" : ""}`, async () => {
      const { w, ana, save, parts } = await crew(VALVE, isOffline);
      await save(changes);
      await save(changes);
      await w.settle();
      assert.deepEqual([parts(), ana.db.conflicts], [[{ ...VALVE, bolts: [], ...changes }], []]);
    });

const LATER = {
  "a field": (part) => (part.note = "Loose"),
  "a member": (part) => part.tags.push("Loose"),
  "an item": (part) => part.checks.push({ text: "Loose" }),
  "an item's field": (part) => (part.checks[0].text = "Loose"),
  "an inner entry": (part) => part.bolts.push({ size: "Loose" }),
};
for (const [name, how] of Object.entries(LATER))
  for (const who of ["ana", "bo"])
    story(`a restored form does not silently undo ${name} that ${who} has written`, async () => {
      const { save, change, parts, ...devices } = await crew({ ...VALVE, bolts: [] });
      await change(devices[who], how);
      await save().catch(({ code }) => assert.equal(code, "invalid"));
      const result = JSON.stringify(parts());
      assert.ok(result.includes("Loose") || devices[who].db.conflicts.length > 0, result);
      assert.ok(result.split("Seal").length <= 2, result);
    });

for (const who of ["ana", "bo"])
  story(`a restored form brings back an entry that ${who} has removed`, async () => {
    const { save, parts, ...devices } = await crew();
    await devices[who].s.jobs.update("j", (job) => void job.parts.pop());
    await save();
    assert.deepEqual(parts(), [{ ...VALVE, bolts: [] }]);
    assert.equal(devices[who].db.conflicts.length, who === "bo" ? 1 : 0);
  });
