// Written by a model. A job's copy of a template's step has been deleted. A program copies the step again, and a colleague restores the first copy.
// The program changes its step, with the list that it last saved as the base. That goes to the restored copy. CONTROL=1 leaves out the restore.
import { CONTROL, create, deadline, end, node, show, update } from "./lib/world.mjs";

deadline(60);
const n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {steps: {type: list, of: {note: string}}}}\n",
  ]),
  SPACE = "north:crew",
  steps = (note) => ({ steps: [{ id: "drain", note }] }),
  read = async () => (await n.get(SPACE, "jobs", "j")).steps;
await n.write(SPACE, [create("jobs", "template", steps("Template"))]);
await n.write(SPACE, [create("jobs", "j", steps("Monday"))]);
const [{ id }] = await read();
await n.write(SPACE, [{ op: "delete", collection: "jobs.steps", id }]);
await n.write(SPACE, [update("jobs", "j", steps("Tuesday"), { steps: [] })]);
if (!CONTROL) await n.write(SPACE, [{ op: "restore", collection: "jobs.steps", id }]);
await n.write(SPACE, [update("jobs", "j", steps("Changed"), steps("Tuesday"))]);
const notes = show((await read()).map(({ note }) => note).toSorted()),
  expected = show(CONTROL ? ["Changed"] : ["Changed", "Monday"]);
end(
  notes === expected,
  `expected the steps ${expected}; came ${notes}, with ${(await n.conflicts(SPACE)).length} conflicts`,
);
