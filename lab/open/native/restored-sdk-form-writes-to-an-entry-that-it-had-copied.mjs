// Written by a model. A step has been given from one template to another. Ana's form copies it into her job, and stores the saved values.
// The office removes the copy. After an upgrade from release 0.4 she ticks the step, and that ticks the template's.
// CONTROL=1 has the present SDK make the copy.
import { CONTROL, ROOT, create, deadline, dir, end, node, show } from "./lib/world.mjs";
import { sdk } from "./lib/apps.mjs";

deadline(120);
const space = "north:crew",
  n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {steps: {type: list, of: {what: string, result: string}}}}\n",
  ]),
  step = (op, id, more) => n.write(space, [{ op, collection: "jobs.steps", id, ...more }]),
  { sqlite } = await import(`${ROOT}/js/client/dist/storage/sqlite.js`),
  launch = (root) => sdk(n, "ana", { root, spaces: [space], storage: sqlite(`${dir}/ana.db`) });
await n.write(
  space,
  ["draft", "template", "j"].map((id) => create("jobs", id, {})),
);
await step("create", "gas", { parent: "draft", set: { what: "Gas" } });
await step("update", "gas", { parent: "template", set: {} });
let ana = await launch(CONTROL ? ROOT : process.env.SHAPESHIFT_04);
await ana.synced();
const { jobs } = ana.space(space),
  shown = jobs.get("j"),
  saved = { ...shown, steps: [...jobs.get("template").steps] };
await jobs.update(shown, saved);
await ana.synced();
await step("delete", jobs.get("j").steps[0].id);
await ana.close();
ana = await launch();
await ana.synced();
const form = structuredClone(saved);
await ana
  .space(space)
  .jobs.update(form, { ...form, steps: [{ ...form.steps[0], result: "fine" }] });
await ana.synced();
const { steps } = await n.get(space, "jobs", "template");
end(
  steps.length === 1 && steps[0].result === null,
  `expected the template's step to have no result; came ${show(steps)} and ${ana.conflicts.length} conflicts`,
);
