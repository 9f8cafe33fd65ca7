// Promised (P12): both devices can learn of a delete that races with a write. Ana, Bo and Cy each add to a
// job's notes, and Dee deletes the job without having seen any of that. Dee and Cy are told (the control),
// and the conflict has everybody's words. Today Ana is not told.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("a delete tells everybody whose merged words it hid", async () => {
  const w = await World.start(["{create: jobs, fields: {notes: {type: string, merge: text}}}"]);
  const all = [await w.device(1), await w.device(1), await w.device(1), await w.device(1)];
  await all[0].s.jobs.create({ id: "j", notes: "Pump." });
  await w.settle();
  for (const d of all) d.off();
  for (const [i, words] of ["Gas.", "Rust.", "Leak."].entries())
    await all[i].s.jobs.update("j", { notes: `Pump. ${words}` });
  await all[3].s.jobs.delete("j");
  await w.settle();
  const told = all.map((d) => d.db.conflicts.length);
  if (!told[2] || !told[3]) throw new Error(`the control failed: ${told}`);
  assert.ok(
    told.every((n) => n > 0),
    `Ana, Bo, Cy and Dee have ${told} conflicts`,
  );
});
