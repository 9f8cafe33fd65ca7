// Written by a model. Bo overwrites Ana's note, and keeps the winner. After a restore he returns before her, and the conflict is open again.
// Release 0.4 does so too. CONTROL=1 has her return first.
import { CONTROL, create, fine, finish, must, start } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {note: string}}"]);
await n.edit(1, create("jobs", "j", { note: "New" }));
const [ana, bo] = [await n.device("ana"), await n.device("bo")];
const backup = await n.backup();
await ana.s.jobs.update("j", { note: "Leaks" });
await bo.s.jobs.update("j", { note: "Dry" });
await n.settle();
await must(bo.db.conflicts[0], "Bo has no conflict").keep("won");
await n.settle();
fine(await n.restore(backup));
for (const device of CONTROL ? [ana, bo] : [bo, ana]) await device.sync();
await n.settle();
const { length } = await n.conflicts(1);
finish(length === 0, "no open conflict", `${length} open`);
