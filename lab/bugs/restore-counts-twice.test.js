// Promised (docs/migrations.md): `merge: sum` counts every difference once, and `merge: text` ends with every addition.
//
// A field has no value in a backup. Bo then writes to it, and Ana, offline, adds to what he wrote. The cluster is restored.
// Her pending write is stored whole, with his lost one in it, so his counts twice when he sends it again.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an addition that a restore has lost counts once when it is sent again", async () => {
  const w = await World.start([
    `{create: jobs, fields: {used: {type: int, default: 0, merge: sum}, notes: {type: string, merge: text}}}`,
  ]);
  const [ana, bo] = [await w.device(1), await w.device(1)];
  await ana.s.jobs.create({ id: "j" });
  await w.settle();
  w.backup();
  await bo.s.jobs.update("j", { used: 5, notes: "leaks" });
  await w.settle();
  await ana.off().s.jobs.update("j", { used: 6, notes: "leaks badly" });
  await w.restore();
  await w.settle();
  await bo.db.resend();
  await w.settle();
  const { used, notes } = await w.get(1, "jobs", "j");
  assert.ok(used === 6 && notes.split(" ").length === 2, `it reads ${show({ used, notes })}`);
});
