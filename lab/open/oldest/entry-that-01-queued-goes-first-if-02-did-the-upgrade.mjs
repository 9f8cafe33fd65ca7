// Offline, with the SDK of 0.1, Ana adds a visit to the end of a job's list, and the job then moves. The node goes to release 0.2, and then to today's.
// Her visit arrives, but first in the list. With CONTROL=1 the node goes straight to today's release. Written by a model.
import { A, B, CONTROL, TODAY, begin, create, finish, rootOf } from "./lib/releases.mjs";

const n = await begin(rootOf("01"), "{visits: {type: list, of: {who: string}}}");
await n.edit(A, create("jobs", "j", { visits: ["a", "b", "c"].map((who) => ({ who })) }));
await n.app("ana", rootOf("01"), A, async (db, jobs) => {
  db.disconnect();
  await jobs.update("j", ({ visits }) => void visits.push({ who: "x" }));
});
for (let i = 0; i < 30; i++) await n.edit(B, create("jobs", `k${i}`, {}));
await n.ask(A, "records/jobs/j/move?version=1", { to: B });
if (!CONTROL) await n.upgrade(rootOf("02"));
await n.upgrade(TODAY);
await n.app("ana", TODAY, A);
const order = (await n.ask(B, "records/jobs/j?version=1")).visits.map(({ who }) => who).join(" ");
finish(order === "a b c x", "a b c x", order);
