// The stock is 500. Ana and Bo each count 300, offline, with the SDK of 0.1. The node and their apps are upgraded, and the stock ends at 100, with
// no conflict. With CONTROL=1 they count after the upgrade. Written by a model.
import { A, CONTROL, TODAY, begin, create, finish, rootOf } from "./lib/releases.mjs";

const USERS = ["ana", "bo"],
  n = await begin(rootOf("01"), "{stock: {type: int, merge: sum}}");
await n.edit(A, create("jobs", "j", { stock: 500 }));
if (CONTROL) await n.upgrade(TODAY);
for (const user of USERS)
  await n.app(user, CONTROL ? TODAY : rootOf("01"), A, async (db, jobs) => {
    db.disconnect();
    await jobs.update("j", { stock: 300 });
  });
if (!CONTROL) await n.upgrade(TODAY);
for (const user of USERS) await n.app(user, TODAY, A);
const { stock } = await n.ask(A, "records/jobs/j?version=1"),
  { conflicts } = await n.ask(A, "conflicts?version=1");
finish(
  stock === 300 || conflicts.length > 0,
  "300, or a conflict",
  `${stock}, with ${conflicts.length} conflicts`,
);
