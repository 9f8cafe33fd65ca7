// Written by a model. A job's total starts from its quote of 100. A program corrects the quote to 500 and adds 70, and Bo, offline, adds 5. That gives 575.
// After a restore Bo returns before the program sends its edits again. The total is 175, with no conflict. CONTROL=1 has the program return first.
import { keeper } from "./lib/keeper.mjs";
import { CONTROL, create, fine, finish, must, start, update } from "./lib/world.mjs";

const n = await start([
    "{create: jobs, fields: {quote: int}}",
    "{add: jobs.total, type: int, merge: sum, from: quote}",
  ]),
  program = keeper(n),
  total = async () => (await n.record("jobs", "j", 2)).total;
await n.edit(1, create("jobs", "j", { quote: 100 }));
const [bo, backup] = [await n.device("bo", 2), await n.backup()];
await bo.s.jobs.increment("j", "total", 5);
await program.write(update("jobs", "j", { quote: 500 }, { base: { quote: 100 } }));
await program.write(update("jobs", "j", { total: 570 }, { base: { total: 500 } }), { version: 2 });
await bo.sync();
must((await total()) === 575, "another total");
fine(await n.restore(backup));
if (!CONTROL) await bo.sync();
for (const edit of [0, 1]) await program.resend(edit);
await n.settle();
const [after, open] = [await total(), (await n.conflicts(2)).length];
finish(after === 575 || open > 0, "575, or a conflict", `${after}, with ${open} conflicts`);
