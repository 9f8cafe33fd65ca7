// Version 2 adds a job's `summary`, an array that starts from its notes. Ana, who is offline, adds to it. The office then takes a note off the
// job. The cluster is backed up and restored, and nothing is lost. Her edit is held for something that will never return, and her retry leaves
// out the note that she had on show. With no restore it is applied as she made it. With CONTROL=1 the note stays. Written by a model.
import { restorable } from "./lib/restores.mjs";
import { CONTROL, finish } from "./lib/world.mjs";

const SPACE = "north:depot";
const w = await restorable({
  steps:
    "  - {create: jobs, fields: {title: string}}\n  - {create: notes, fields: {job: {type: ref, to: jobs}, text: string}}\n",
});
await w.c.publish(
  2,
  "  - {add: jobs.summary, type: array, of: string, join: {own: notes.job == id}, from: own.text}\n",
);
await w.c.create(SPACE, "j", { title: "Valve" });
const note = (op, set) => w.c.apply(SPACE, { op, collection: "notes", id: "n", set });
await note("create", { job: "j", text: "leaks" });
const ana = await w.device("ana", [SPACE], undefined, { version: 2 });
await ana.jobs(SPACE).update("j", { summary: ["leaks", "fenced"] });
if (!CONTROL) await note("update", { job: null });

await w.backup();
await w.restore();
await w.settle();
const got = (await w.c.get(SPACE, "j", { version: 2 })).json.summary.join();
finish(
  got === "leaks,fenced",
  `expected the summary "leaks,fenced"; it is "${got}", and the users were told ${JSON.stringify(w.told())}`,
);
