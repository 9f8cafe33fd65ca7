// A node's indexes are over --scope-bytes, so two spaces take turns to have one. Ana's first download takes about ten connections of 170 KB. Between
// those, the office gives away one of the jobs that her first page has brought. The download must gain all the same (P13), but each new index starts it again.
// CONTROL=1 has the office edit only her colleagues' jobs. Written by a model.
import crypto from "node:crypto";
import {
  BY_ASSIGNEE,
  CONTROL,
  S,
  cluster,
  create,
  finish,
  limit,
  link,
  sleep,
  token,
  update,
} from "./lib/world.mjs";
limit(170);
const OTHER = "south:depot",
  TRIES = 20,
  notes = () => crypto.randomBytes(600).toString("base64");
const c = await cluster(
  [
    `  - create: jobs
    fields: {assignee: string, notes: string}`,
  ],
  { flags: ["--scope-bytes", "1000000"] },
);
await c.rules(1, BY_ASSIGNEE);
for (const space of [S, OTHER])
  for (let k = 0; k < 4; k++)
    await c.post(
      1,
      Array.from({ length: 1000 }, (_, i) =>
        create("jobs", `job-${k}-${i}`, {
          assignee: space === S && i % 2 ? "ana" : "bo",
          notes: notes(),
        }),
      ),
      { space },
    );
(
  await c.device(token("bo", { spaces: { write_part: [OTHER] } }), 1, { spaces: [OTHER] })
).db.connect();
const radio = Object.assign(await link(c.nodes[0].port), {
  budget: 170_000,
  linger: 300,
  onCut: () => (radio.isOff = true),
});
const tablet = await c.device(token("ana"), 1, { url: radio.url, synced: false });

let tries = 0,
  isDone = false;
while (!isDone && tries++ < TRIES) {
  radio.isOff = false;
  isDone = (await tablet.db.syncOnce({ timeoutMs: 1000 })).done;
  await c.post(
    1,
    Array.from({ length: 500 }, (_, i) =>
      update("jobs", `job-${tries % 4}-${2 * i}`, { notes: notes() }),
    ),
  );
  if (!CONTROL && !isDone)
    await c.post(1, update("jobs", `job-0-${99 + 2 * tries}`, { assignee: "bo" }));
  await c.post(1, update("jobs", "job-0-0", { notes: notes() }), { space: OTHER });
  await sleep(500);
}
const held = tablet.s.jobs.count();
finish(
  isDone && held >= 2000 - TRIES,
  `her 2,000 jobs (1.5 MB), of which one leaves between connections, within ${TRIES} connections`,
  `${held} jobs after ${Math.min(tries, TRIES)} connections and ${Math.round(radio.down / 1000)} KB`,
);
