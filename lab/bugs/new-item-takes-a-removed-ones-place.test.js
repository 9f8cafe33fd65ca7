// Promised (docs/reference/sdk.md): the SDK knows the objects of a draft, so a change reaches its own item.
import assert from "node:assert";
import { story, World } from "./world.js";

const vent = { text: "Vent" };

/** Has Ana change a job with one step, which Di ticks. Returns what Di then sees of each change. */
async function race(...changes) {
  const w = await World.start([
    `{create: jobs, fields: {steps: {type: array, of: {text: string}}}}`,
    `{add: jobs.steps.done, type: bool}`,
  ]);
  const ids = changes.map((_, i) => `j${i}`);
  for (const id of ids)
    await w.post(1, { op: "create", collection: "jobs", id, set: { steps: [{ text: "Seal" }] } });
  const [ana, di] = [await w.device(1), await w.device(2)];
  ana.off();
  for (const [i, id] of ids.entries()) {
    await ana.s.jobs.update(id, (job) => void changes[i](job.steps));
    await di.s.jobs.update(id, (job) => void (job.steps[0].done = true));
  }
  for (const device of [di, ana, di]) await device.sync();
  assert.equal(di.db.conflicts.length, ids.length);
  return ids.flatMap((id) => di.s.jobs.get(id).steps.map((s) => s.text + (s.done ? "+" : "")));
}

story("a draft's new item does not get the tick of the only other, which it removed", async () => {
  const shown = await race(
    (steps) => [steps.splice(0, 1), steps.push(vent)],
    (steps) => [steps.unshift(vent), steps.pop()],
    (steps) => [steps.push(vent), steps.shift()],
  );
  assert.deepEqual(shown, ["Vent", "Vent", "Vent"]);
});

story("an array that a draft refills from elsewhere keeps what its app cannot see", async () => {
  const shown = await race(
    (steps) => steps.splice(0, 1, vent),
    (steps) => [(steps.length = 0), steps.push(vent)],
    (steps) => [steps.splice(0), steps.push(vent)],
    (steps) => steps.push({ ...steps.pop(), ...vent }),
  );
  assert.deepEqual(shown, ["Vent+", "Vent+", "Vent+", "Vent+"]);
});
