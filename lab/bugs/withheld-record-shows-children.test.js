// Promised (docs/moves.md): a device shows one copy of a moved record, and withholds the new copy until its own edits have caught up.
//
// A job moves twice while Ana has a pending edit to it, and the new crew adds a reading to it.
// Her device withholds the job, but shows that reading, which refers to a job that she cannot find.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug("a device that withholds a moved record withholds its new children too", async () => {
  const w = await World.start([
    [
      `{create: jobs, fields: {name: string}}`,
      `{create: readings, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
    ],
  ]);
  const spaces = [SPACE, "g:new"];
  const [ana, bo] = [await w.device(1, spaces), await w.device(1, [...spaces, "g:depot"])];
  await ana.s.jobs.create({ id: "j" });
  await w.settle();

  // She can hear the server, but nothing of hers gets through.
  for (const socket of ana.sockets) socket.send = () => {};
  await ana.s.jobs.update("j", { name: "Pump" });
  await bo.s.jobs.move("j", "g:depot");
  await bo.db.space("g:depot").jobs.update("j", { name: "Valve" });
  await bo.db.space("g:depot").jobs.move("j", "g:new");
  await bo.db.transact("g:new", ({ jobs, readings }) => {
    readings.create({ id: "r", job: "j" });
    jobs.create({ id: "last" });
  });
  const { jobs, readings } = ana.db.space("g:new");
  await new Promise((shown) => jobs.watchOne("last", (job) => job && shown()));
  assert.ok(jobs.get("j") || !readings.get("r"), `she has ${show(readings.get("r"))}, and no job`);
});
