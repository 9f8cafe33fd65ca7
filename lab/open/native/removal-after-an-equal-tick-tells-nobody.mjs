// Written by a model. Offline, Ana ticks a step in a Go form from an earlier launch, and then removes it. Bo has ticked it meanwhile, and is not
// told that it has gone, although she never saw his tick. `make ordinary` counts this as a silent loss. CONTROL=1 leaves out her tick.
import { CONTROL, create, deadline, end, need, node } from "./lib/world.mjs";
import { device, sdk } from "./lib/apps.mjs";

deadline(100);
const n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {steps: {type: array, of: {text: string, done: bool}}}}\n",
  ]),
  SPACE = "north:crew";
await n.write(SPACE, [create("jobs", "j", { steps: [{ text: "Drain" }, { text: "Fill" }] })]);
const bo = await sdk(n, "bo", { spaces: [SPACE] }),
  boChanges = async (how) => {
    await bo.space(SPACE).jobs.update("j", (job) => void how(job.steps));
    await bo.synced();
  };
await bo.synced();
let ana = await device(n, "ana", { spaces: [SPACE] });
await ana.syncOnce();
const form = await ana.get(SPACE, "jobs", "j"),
  [drain, fill] = form.fields.steps;
await ana.close();
await boChanges((steps) => steps.unshift({ text: "Isolate" }));
ana = await device(n, "ana", { spaces: [SPACE] });
await ana.syncOnce();

if (!CONTROL) await ana.save(SPACE, "jobs", form, { steps: [drain, { ...fill, done: true }] });
await boChanges((steps) => (steps[2].done = true));
const shown = await ana.get(SPACE, "jobs", "j");
await ana.save(SPACE, "jobs", shown, { steps: shown.fields.steps.slice(0, 2) });
await ana.syncOnce();
await bo.synced();
need((await n.get(SPACE, "jobs", "j")).steps.length === 2, "the step was not removed");
end(bo.conflicts.length > 0, `expected a conflict for Bo; came ${bo.conflicts.length}`);
