// Promised (docs/moves.md): a device shows one copy of a moved record, with all of its own edits.
//
// In both cases the backup has all that the cluster had, and the restore loses nothing. Ana's first edit is to a space in
// quarantine, so the edit behind it stays pending.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

const [NORTH, SOUTH, WEST, BLOCKED] = ["north:s", "south:s", "west:s", "blocked:s"];

const start = () => World.start([`{create: jobs, fields: {title: string, notes: string}}`]);
const write = (w, op, space, title, more) =>
  w.post(
    1,
    { op, collection: "jobs", id: "x", set: { title } },
    { space, writer: `office-${space.split(":")[0]}`, ...more },
  );
const move = (w, space, to) => w.http("records/jobs/x/move?version=1", { to }, { space });

/** Waits until a device shows the job in a space with a title. */
const shows = (device, space, title) =>
  new Promise((resolve) =>
    device.db.space(space).jobs.watchOne("x", (job) => job?.title === title && resolve(job)),
  );

async function editOffline(w, ana, space) {
  await write(w, "create", BLOCKED, "Other");
  await ana.off().db.space(BLOCKED).jobs.create({ title: "Blocks the queue" });
  await ana.db.space(space).jobs.update("x", { notes: "Leaks" });
}

// Two jobs have one id, and each has moved into the space that has it now. Ana edits the valve.
knownBug("after a restore, a pending edit stays off a namesake in another space", async () => {
  const w = await start();
  await write(w, "create", WEST, "Pump");
  const { left } = await move(w, WEST, SOUTH);
  await write(w, "create", WEST, "Valve", { seen: left });
  await move(w, WEST, NORTH);
  const ana = await w.device(1, [NORTH, SOUTH]);
  await editOffline(w, ana, NORTH);
  w.backup();
  await w.restore();
  await w.quarantine(BLOCKED, true);
  await write(w, "update", SOUTH, "Restored pump");
  ana.on();
  const pump = await shows(ana, SOUTH, "Restored pump");
  assert.equal(pump.notes, null, `the pump shows the edit to the valve: ${show(pump)}`);
});

/** Ana edits the pump offline. It moves away, and a valve takes its id. */
async function replacedPump(w) {
  await write(w, "create", NORTH, "Pump");
  const ana = await w.device(1, [NORTH]);
  await editOffline(w, ana, NORTH);
  const { left } = await move(w, NORTH, SOUTH);
  await write(w, "create", NORTH, "Valve", { seen: left });
  return ana;
}

knownBug(
  "the news of a restore leaves a pending edit off a namesake in its own space",
  async () => {
    const w = await start();
    const ana = await replacedPump(w);
    await w.quarantine(BLOCKED, true);
    ana.on();
    if ((await shows(ana, NORTH, "Valve")).notes) throw new Error("it shows before the restore");
    ana.off();
    await w.quarantine(BLOCKED, false);
    w.backup();
    await w.restore();
    const shown = new Set();
    ana.db.space(NORTH).jobs.watchOne("x", (job) => job && shown.add(job.notes));
    await ana.sync();
    assert.deepEqual([...shown], [null], `the valve's notes were in turn ${show([...shown])}`);
  },
);

knownBug(
  "after a second restore, a pending edit stays off a namesake in its own space",
  async () => {
    const w = await start();
    await w.post(1, { op: "create", collection: "jobs", id: "older", set: {} }, { space: NORTH });
    w.backup();
    await w.restore();
    const ana = await replacedPump(w);
    w.backup();
    await w.restore();
    await w.quarantine(BLOCKED, true);
    ana.on();
    const valve = await shows(ana, NORTH, "Valve");
    assert.equal(valve.notes, null, `the valve shows the edit to the pump: ${show(valve)}`);
  },
);
