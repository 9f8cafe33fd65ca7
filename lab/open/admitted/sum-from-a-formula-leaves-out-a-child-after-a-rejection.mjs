// Written by a model. A job's total starts from its parts, 10 and 20. Offline, Ana changes the first in a way that a rule refuses, and adds 1 to the total.
// Bo meanwhile gives the part of 20 to another job, and adds one of 4,000. The total is 11, which neither order gives, and no conflict says so.
// CONTROL=1 leaves out the refused edit.
import { CONTROL, create, fine, finish, start, update } from "./lib/world.mjs";

const n = await start([
  [
    "{create: jobs, fields: {title: string}}",
    "{create: parts, fields: {cost: int, job: {type: ref, to: jobs, on_delete: cascade}}}",
  ],
  "{add: jobs.total, type: int, merge: sum, from: parts.cost.sum()}",
]);
const lucky = { name: "lucky", collection: "parts", valid: "cost != 13" },
  part = (id, cost) => create("parts", id, { cost, job: "j" });
fine(await n.rules({ version: 2, rules: [lucky] }));
await n.edit(2, [create("jobs", "j", {}), create("jobs", "k", {}), part("p", 10), part("q", 20)]);
const ana = await n.device("ana", 2);
if (!CONTROL) await ana.s.parts.update("p", { cost: 13 });
await ana.s.jobs.increment("j", "total", 1);
await n.edit(2, [update("parts", "q", { job: "k" }), part("r", 4000)]);
await n.settle();
const [{ total }, open] = [await n.record("jobs", "j", 2), (await n.conflicts(2)).length];
finish(
  open > 0 || [31, 4011].includes(total),
  "31, 4,011 or a conflict",
  `${total}, with ${open} conflicts`,
);
