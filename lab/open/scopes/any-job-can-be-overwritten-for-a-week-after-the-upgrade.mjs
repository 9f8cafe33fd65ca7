// Cy, of the blue crew, has synced under release 0.4. After the upgrade the red crew is given a new job, which she has never held. She syncs, and then overwrites it.
// CONTROL=1 has her first sync only after the upgrade. It needs $SHAPESHIFT_04. Written by a model.
import { BY_CREW, CONTROL, create, depot, finish, inCrew, must, show } from "./lib/depot.mjs";
const c = await depot(BY_CREW, { isOld: true }),
  tablet = await c.device(inCrew("cy", "blue"), 1, { synced: !CONTROL });
await c.upgrade();
await c.post(1, create("jobs", "k", { crew: "red", notes: "Unsafe" }));
await tablet.sync();
must(!tablet.s.jobs.get("k"), "she holds the job");
await tablet.s.jobs.create({ id: "k", notes: "All fine" });
await tablet.sync();
const { notes } = await c.get(1, "jobs", "k");
finish(
  notes === "Unsafe",
  "her edit to be refused",
  `the notes ${show(notes)}, with ${tablet.db.rejected.length} refused`,
);
