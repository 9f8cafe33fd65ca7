// Written by a model. Readings are embedded in their patients. An old app makes a reading whose patient is in another space, and gets an orphan's conflict.
// The patient then moves in, and the reading shows, but the conflict stays open. CONTROL=1 has the patient created there instead.
import { A, B, CONTROL, create, finish, must, sleep, start } from "./lib/world.mjs";

const n = await start([
  [
    "{create: patients, fields: {name: string}}",
    "{create: readings, fields: {patient: {type: ref, to: patients}, pulse: int}}",
  ],
  "{embed: readings, into: patients, parent: patient}",
]);
if (!CONTROL) await n.edit(1, create("patients", "p", { name: "Pat" }), B);
const ana = await n.device("ana", 1);
await ana.s.readings.create({ id: "r", patient: "p", pulse: 60 });
await ana.sync();
must((await n.conflicts(1)).length === 1, "the orphan has no conflict");
await (CONTROL
  ? n.edit(1, create("patients", "p", { name: "Pat" }))
  : n.move("patients/p", 1, B, A));
must((await n.record("patients", "p", 2)).readings.length === 1, "the reading does not show");
await sleep(2000);
await ana.sync();
const open = (await n.conflicts(1)).length;
finish(
  !open,
  "no conflict once the reading has its parent",
  `${open} on the server, and ${ana.db.conflicts.length} on her tablet`,
);
