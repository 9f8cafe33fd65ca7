// Written by a model. Offline, Ana creates the job "j". Another job with that id moves into her space, so her create is rejected as id_taken,
// and the other job shows in its place. She then saves the form of a new visit, which she had opened for her own job. It goes below the
// other job. With CONTROL=1 she saves the visit before she hears of the rejection, and it is rejected too.
import { CONTROL, create, deadline, end, need, node, show } from "./lib/world.mjs";
import { sdk } from "./lib/apps.mjs";

deadline(120);
const [A, B] = ["north:a", "north:b"],
  n = await node([
    "version: 1\nsteps:\n  - {create: jobs, fields: {title: string}}\n  - {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}\n",
  ]),
  ana = await sdk(n, "ana", { spaces: [B], connect: false }),
  { jobs, visits } = ana.space(B);
async function move(from, to) {
  const reply = await n.http(`/v1/spaces/${from}/records/jobs/j/move?version=1`, { to });
  need(reply.status === 200, "a move failed");
}
await ana.syncOnce({ timeoutMs: 30_000 });
await jobs.create({ id: "j", title: "Hers" });
await n.write(A, [create("jobs", "j", { title: "Theirs" })]);
await move(A, B);
if (!CONTROL) await ana.syncOnce({ timeoutMs: 30_000 });
await visits.create({ id: "v", job: "j" });
await ana.syncOnce({ timeoutMs: 30_000 });
const theirs = await n.all(B, "visits");
end(
  theirs.length === 0,
  `expected no visit below the other job; came ${show(theirs)}, and the rejections ${show(ana.rejected.map(({ code }) => code))}`,
);
