// Promised (P4): an old app's additions to a sum all count. Version 2 converts units to boxes of 12. An old
// app has counted 29 units, and a new app, fully synced, adds one box. The old app should read 41. Today it
// reads 36, and nobody is told. The control adds 12 at version 1.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("an addition in coarser, newer units keeps the remainder", async () => {
  const w = await World.start([
    "{create: stock, fields: {units: {type: int, merge: sum}}}",
    "{convert: stock.units, to: {boxes: int}, up: units / 12, down: boxes * 12}",
  ]);
  const [old, fresh] = [await w.device(1), await w.device(2)];
  for (const id of ["a", "b"]) await old.s.stock.create({ id, units: 29 });
  await w.settle();
  await old.s.stock.update("a", { units: 41 });
  await fresh.s.stock.update("b", { boxes: 3 });
  await w.settle();
  const [control, got, told] = [
    (await w.get(1, "stock", "a")).units,
    (await w.get(1, "stock", "b")).units,
    (await w.conflicts(1)).length,
  ];
  if (control !== 41) throw new Error("the control failed");
  assert.ok(got === 41 || told > 0, `29 units and a box of 12 gave ${got}, with ${told} conflicts`);
});
