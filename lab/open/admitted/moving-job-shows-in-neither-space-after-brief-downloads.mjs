// K10. After a restore, Ana downloads two spaces over connections that break after 800 bytes. Jobs move between them meanwhile.
// CONTROL=1 has a sound link.
import crypto from "node:crypto";
import { A, B, CONTROL, create, fine, finish, must, proxy, sleep, start } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {notes: string}}"], { shards: 8 }),
  link = await proxy(n.port);
const ids = Array.from({ length: 30 }, (_, i) => `job-${i}`);
await n.edit(1, [
  ...ids.map((id) => create("jobs", id, {})),
  create("jobs", "a-large", { notes: crypto.randomBytes(6000).toString("base64") }),
]);
await n.edit(1, create("jobs", "there", {}), B);
const ana = await n.device("ana", 1, [A, B], { url: link.url }),
  jobs = [A, B].map((space) => ana.db.space(space).jobs),
  missed = new Set();
const look = () => ids.forEach((id) => jobs.some((all) => all.get(id)) || missed.add(id));
ana.db.subscribe(look);
for (const all of jobs) all.watchCount({}, look);
link.room = CONTROL ? Infinity : 800;
let [from, to, rounds] = [A, B, 0];
for (; rounds < 4 && !missed.size; rounds++, [from, to] = [to, from]) {
  fine(await n.restore(await n.backup()));
  const syncing = ana.trySync(30_000);
  for (const id of ids) {
    await n.move(`jobs/${id}`, 1, from, to);
    await sleep(40);
  }
  await syncing;
  await ana.sync();
}
must(jobs[0].count() + jobs[1].count() === ids.length + 2, "the tablet did not converge");
finish(
  !missed.size,
  "each job on show in one of the two spaces throughout",
  `${missed.size} of ${ids.length} jobs in neither for a while, in ${rounds} rounds`,
);
