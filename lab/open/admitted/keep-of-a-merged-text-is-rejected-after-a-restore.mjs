// Written by a model. Three people replace one word of a merged text, and a loser keeps her side. After a restore they return in another order,
// and her acknowledged keep is rejected as `conflict_closed`. CONTROL=1 has no restore.
import { CONTROL, create, fine, finish, must, show, start } from "./lib/world.mjs";

const ORDERS = ["abc", "acb", "bac", "bca", "cab", "cba"],
  n = await start(["{create: jobs, fields: {notes: {type: string, merge: text}}}"]),
  found = [];
const devices = { a: await n.device("ana"), b: await n.device("bo"), c: await n.device("cy") },
  { a: ana, b: bo, c: cy } = devices;
for (const order of ORDERS) {
  await n.edit(1, create("jobs", order, { notes: "The seal is worn today" }));
  await n.settle();
  const backup = await n.backup(),
    type = (device, from, to) =>
      device.s.jobs.update(order, { notes: device.s.jobs.get(order).notes.replace(from, to) });
  await type(ana, "worn", "split");
  await type(bo, "worn", "fine");
  await type(cy, "today", "again");
  for (const device of [ana, cy, bo, ana]) await device.sync();
  await must(
    ana.db.conflicts.find((c) => c.id === order),
    "Ana has no conflict",
  ).keep("lost");
  await n.settle();
  const before = (await n.record("jobs", order)).notes;
  must(!ana.db.rejected.length, "the keep was rejected at first");
  if (!CONTROL) fine(await n.restore(backup));
  for (const who of order) await devices[who].sync();
  await n.settle();
  if (ana.db.rejected.length) {
    found.push(order, ana.db.rejected[0].code, before, (await n.record("jobs", order)).notes);
    break;
  }
}
finish(
  !found.length,
  "that an acknowledged keep comes back",
  found.length
    ? `the order, code, former text and present text ${show(found)}`
    : "that in every order",
);
