// Written by a model. The office adds a part to a job. A Go app then downloads both, and deletes the job with a copy of its record as Base.
// That is a conflict with the part, although nothing came after the copy. `make ordinary` counts this as needless. CONTROL=1 gives no Base.
import { CONTROL, create, deadline, end, need, node } from "./lib/world.mjs";
import { device } from "./lib/apps.mjs";

deadline(100);
const n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {title: string, parts: {type: array, of: {text: string}}}}\n",
    "version: 2\nsteps:\n  - {extract: jobs.parts, into: parts, parent: job}\n",
  ]),
  SPACE = "north:crew";
await n.write(SPACE, [create("jobs", "j", { title: "Pump" })]);
await n.write(SPACE, [create("parts", "p", { job: "j", text: "Seal" })]);
const tablet = await device(n, "ana", { spaces: [SPACE] });
await tablet.syncOnce();
const { fields } = await tablet.get(SPACE, "jobs", "j"),
  shown = CONTROL ? undefined : { fields };
await tablet.edit(SPACE, { op: "delete", collection: "jobs", id: "j", shown });
await tablet.syncOnce();
need(!(await n.get(SPACE, "jobs", "j")), "the job was not deleted");
const conflicts = await n.conflicts(SPACE);
end(conflicts.length === 0, `expected no conflict; came ${conflicts.length}`);
