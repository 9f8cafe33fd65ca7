// Written by a model. After a backup Bo creates a job for Ana, who notes something on it, and Bo then takes it over. After a restore Ana returns first, so her edit is held.
// She stays connected while Bo returns. Her edit is applied, but her tablet goes on listing it as rejected. CONTROL=1 has her connect again.
import { A, CONTROL, fine, finish, must, scoped, show, sleep, start, until } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {assignee: string, notes: string}}"]);
fine(
  await n.rules({
    version: 1,
    scopes: [{ collection: "jobs", match: [{ record: "assignee", token: "auth.sub" }] }],
  }),
);
const [ana, bo] = [await n.device("ana", 1, [A], { token: scoped("ana") }), await n.device("bo")];
await bo.s.jobs.create({ id: "old", assignee: "ana" });
await n.settle();
const backup = await n.backup();
await bo.s.jobs.create({ id: "j", assignee: "ana" });
await n.settle();
await ana.s.jobs.update("j", { notes: "Leaks" });
await n.settle();
await bo.s.jobs.update("j", { assignee: "bo" });
await n.settle();
fine(await n.restore(backup));
must(
  (await ana.trySync()) && (await until(10_000, () => ana.db.rejected.length)),
  "her edit was not held",
);
await sleep(24_000); // a tablet asks again after 1, 5 and 21 s, and then not for a minute
await bo.sync();
must(
  await until(20_000, async () => (await n.record("jobs", "j"))?.notes),
  "her edit was not applied",
);
if (CONTROL) {
  ana.db.disconnect();
  await ana.sync();
}
await until(20_000, () => !ana.db.rejected.length);
finish(
  !ana.db.rejected.length,
  "an empty list within 20 s of her edit being applied",
  `${show(ana.db.rejected.map((r) => r.code))}, with the status ${ana.db.status}`,
);
