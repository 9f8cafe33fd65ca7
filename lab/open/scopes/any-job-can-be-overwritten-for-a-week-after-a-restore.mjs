// Cy, of the blue crew, has a copy from before a restore. With that she overwrites a job of the red crew, which she has never held.
// CONTROL=1 leaves out the restore. Written by a model.
import {
  BY_CREW,
  CONTROL,
  depot,
  finish,
  inCrew,
  must,
  show,
  sleep,
  update,
} from "./lib/depot.mjs";
const c = await depot(BY_CREW);
await c.post(1, update("jobs", "j", { notes: "Unsafe" }));
const tablet = await c.device(inCrew("cy", "blue"), 1);
await c.backup();
if (!CONTROL) await c.restore();
must(!tablet.s.jobs.get("j"), "she holds the job");
await sleep(1100);
await tablet.s.jobs.create({ id: "j", notes: "All fine" });
await tablet.sync();
const { notes } = await c.get(1, "jobs", "j");
finish(
  notes === "Unsafe",
  "her edit to be refused",
  `the notes ${show(notes)}, with ${tablet.db.rejected.length} refused`,
);
