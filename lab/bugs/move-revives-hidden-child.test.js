// Promised (docs/cookbook.md): a record is hidden while any record that it refers to with `on_delete: cascade`
// is deleted. P2: an acknowledged delete shows in every later read.
//
// A reading has two such parents. One is deleted, and the other then moves. The reading is live in the new space.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a record that a delete hides stays hidden when its other parent moves", async () => {
  const w = await World.start([
    [
      `{create: patients}`,
      `{create: clinics}`,
      `{create: readings, fields: {patient: {type: ref, to: patients, on_delete: cascade}, clinic: {type: ref, to: clinics, on_delete: cascade}}}`,
    ],
  ]);
  const ana = await w.device(1, ["g:s", "g:other"]);
  await ana.s.patients.create({ id: "p" });
  await ana.s.clinics.create({ id: "c" });
  await ana.s.readings.create({ id: "r", patient: "p", clinic: "c" });
  await ana.s.patients.delete("p");
  await ana.s.clinics.move("c", "g:other");
  await w.settle();
  const got = ana.db.space("g:other").readings.list();
  assert.ok(got.length === 0, `the new space shows ${show(got)}`);
});
