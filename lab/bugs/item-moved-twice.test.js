// Promised (P12): when two edits race and one cannot take effect as meant, both authors are told.
//
// An array has become a collection. Two devices, both offline, move one part from job a: one to job b, and
// the other to job c. Today the part ends in both jobs (as p@b and p@c), with no conflict. It should be in
// one, or the two should be told. In the control only one device moves it.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an item that two people move ends in one place, or they are told", async () => {
  async function play(targets) {
    const w = await World.start([
      `{create: jobs, fields: {parts: {type: array, of: {name: string}}}}`,
      `{extract: jobs.parts, into: parts, parent: job}`,
    ]);
    const devices = [await w.device(2), await w.device(2)];
    for (const id of ["a", "b", "c"]) await devices[0].s.jobs.create({ id });
    await devices[0].s.parts.create({ id: "p", job: "a", name: "seal" });
    await w.settle();
    for (const [i, job] of targets.entries()) await devices[i].off().s.parts.update("p", { job });
    await w.settle();
    const got = {
      jobs: (await w.list(2, "parts")).map((part) => part.job),
      conflicts: (await w.conflicts(2)).length,
    };
    return got;
  }
  const [control, got] = [await play(["b"]), await play(["b", "c"])];
  if (show(control) !== show({ jobs: ["b"], conflicts: 0 }))
    throw new Error(`the control failed: ${show(control)}`);
  assert.ok(
    got.jobs.length === 1 || got.conflicts > 0,
    `one part is in the jobs ${show(got.jobs)}, with ${got.conflicts} conflicts`,
  );
});
