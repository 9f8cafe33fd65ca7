// Promised (docs/moves.md, docs/operations.md): after a restore, an edit reaches the record that it was made for, and no other.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

const start = () => World.start([`{create: jobs, fields: {title: string, notes: string}}`]);
const create = (w, id, title, more) =>
  w.post(1, { op: "create", collection: "jobs", id, set: { title } }, more);
const move = (w, space, to) => w.http("records/jobs/x/move?version=1", { to }, { space });

// The pump moves away, and a valve takes its id. Ana edits the valve, which then moves away too. The backup has only the pump.
knownBug("an edit that is sent again stays off the earlier record with its id", async () => {
  const w = await start();
  await create(w, "x", "Pump");
  w.backup();
  const { left } = await move(w, SPACE, "g:south");
  await create(w, "x", "Valve", { seen: left });
  const ana = await w.device(1);
  await ana.s.jobs.update("x", { notes: "Leaks" });
  await ana.sync();
  await move(w, SPACE, "g:west");
  await ana.sync();
  await w.restore();
  await ana.sync();
  await ana.db.resend();
  await ana.sync();
  const pump = await w.get(1, "jobs", "x");
  assert.equal(pump.notes, null, `the pump has the edit to the valve: ${show(pump)}`);
});

// A restore loses Bo's job, and he sends it again. A second restore loses nothing. Ana is offline through both.
knownBug("an edit reaches a record that was sent again between two restores", async () => {
  const w = await start();
  await create(w, "older", "Other");
  w.backup();
  const [ana, bo] = [await w.device(1), await w.device(1)];
  for (const id of ["first", "second", "x"]) await bo.s.jobs.create({ id, title: "Pump" });
  await w.settle();
  await ana.off().s.jobs.update("x", { notes: "Leaks" });
  await w.restore();
  await bo.sync();
  for (const edit of bo.db.setAside.slice(0, 2)) await edit.dismiss();
  await bo.db.resend();
  await bo.sync();
  w.backup();
  await w.restore();
  await ana.sync();
  const reasons = ana.db.rejected.map(({ reason }) => reason);
  assert.deepEqual(reasons, [], `it is rejected: ${show(reasons)}`);
});
