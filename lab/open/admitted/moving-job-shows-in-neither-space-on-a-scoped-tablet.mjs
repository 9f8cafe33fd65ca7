// K11. Ana has a part of two spaces. While she is offline, two of her jobs change places, and stay hers. Her link is sound.
// CONTROL=1 gives her both spaces whole.
import crypto from "node:crypto";
import { A, B, CONTROL, create, fine, finish, scoped, start, token } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {assignee: string, notes: string}}"], { shards: 8 });
fine(
  await n.rules({
    version: 1,
    scopes: [{ collection: "jobs", match: [{ record: "assignee", token: "auth.sub" }] }],
  }),
);
const ids = ["x", "y"],
  where = { x: A, y: B };
for (const id of ids) await n.edit(1, create("jobs", id, { assignee: "ana" }), where[id]);
const ana = await n.device("ana", 1, [A, B], {
    token: CONTROL ? token("ana", [A, B]) : scoped("ana", [A, B]),
  }),
  jobs = [A, B].map((space) => ana.db.space(space).jobs);
let gaps = 0,
  since,
  longest = 0;
const look = () => {
  const isMissing = ids.some((id) => !jobs.some((all) => all.get(id)));
  if (isMissing && !since) {
    gaps++;
    since = performance.now();
  }
  if (!isMissing && since) {
    longest = Math.max(longest, performance.now() - since);
    since = undefined;
  }
};
for (const all of jobs) all.watch({}, look);
let rounds = 0;
for (; rounds < 10 && !gaps; rounds++) {
  for (const id of ids) {
    const to = where[id] === A ? B : A;
    await n.move(`jobs/${id}`, 1, where[id], to);
    where[id] = to;
  }
  for (const space of [A, B])
    await n.edit(
      1,
      [0, 1, 2].map((i) =>
        create("jobs", `more-${rounds}-${space[0]}${i}`, {
          assignee: "ana",
          notes: crypto.randomBytes(100_000).toString("hex"),
        }),
      ),
      space,
    );
  await ana.sync();
  look();
}
finish(
  !gaps,
  "each job on show in one of the two spaces throughout",
  gaps
    ? `a live query with a job in neither, for ${Math.round(longest)} ms, in round ${rounds}`
    : `no gap in ${rounds} rounds`,
);
