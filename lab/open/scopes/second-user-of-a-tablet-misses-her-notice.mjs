// Ana and Bo share a tablet, and are of one crew, so they hold the very same records. The office overwrites Ana's notes, and gives that job to another crew.
// Bo syncs the tablet first. When Ana signs in again, she is never told that she lost. CONTROL=1 leaves out Bo's sync. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(60);
const c = await w.cluster(["  - {create: jobs, fields: {crew: string, notes: string}}"]),
  [ana, bo] = ["ana", "bo"].map((user) => w.token(user, { crew: "red" }));
await c.rules(1, "scopes:\n  - {collection: jobs, match: [{record: crew, token: auth.crew}]}");
await c.post(
  1,
  ["j", "k"].map((id) => w.create("jobs", id, { crew: "red" })),
);
const tablet = await c.device(ana, 1),
  office = await c.device(w.whole("sue"), 1);
await tablet.s.jobs.update("j", { notes: "Ana's" });
await tablet.sync();
await office.s.jobs.update("j", { notes: "Sue's", crew: "blue" });
await office.sync();
w.must(office.db.conflicts.length === 1, "there was no conflict");
if (!w.CONTROL) {
  await tablet.signIn(bo);
  await tablet.sync();
}
await tablet.signIn(ana);
await w.until(5000, async () => (await tablet.sync(), tablet.db.conflicts.length > 0));
w.finish(
  tablet.db.conflicts.length === 1,
  "a notice of her lost notes",
  `${tablet.db.conflicts.length} notices`,
);
