// Promised (P1, P12): an acknowledged write stays unless it is superseded, and nothing is overwritten quietly.
//
// An office program reads a template, and creates a job from it, with the list as it was read. The items keep
// their ids, so the create takes them out of the template. The SDK copies such items, and an import refuses them.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a create over HTTP leaves the items of other records where they are", async () => {
  const w = await World.start([
    `{create: jobs, fields: {steps: {type: list, of: {text: string}}}}`,
  ]);
  const create = (id, steps) => w.post(1, { op: "create", collection: "jobs", id, set: { steps } });
  await create("template", [{ text: "Close the valve" }]);
  const { steps } = await w.get(1, "jobs", "template");
  const verdict = await create("copy", steps);
  const template = await w.get(1, "jobs", "template");
  assert.ok(
    template.steps.length === 1,
    `the copy was ${verdict.status}, and the template is ${show(template)}, with ${(await w.conflicts(1)).length} conflicts`,
  );
});
