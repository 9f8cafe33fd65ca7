// Written by a model. Ana types a total of 5 into a job's sum, and the job moves to a space that Bo does not follow. Bo, who has seen neither, types 3 and then 4.
// The two are decided apart. The first has a conflict, which the second takes over. Bo lists both, although the server has closed the first. CONTROL=1 has him follow the new space.
import * as w from "./lib/world.mjs";
const c = await w.cluster({ size: 1 }),
  [n] = c.nodes,
  [A, B] = ["g:a", "h:b"];
await c.publish(1, ["{create: jobs, fields: {count: {type: int, merge: sum}}}"]);
await c.post(A, 1, w.create("jobs", "j", { count: 0 }));
const ana = await c.device("ana", 1, [A], { url: n.direct }),
  bo = await c.device("bo", 1, w.CONTROL ? [A, B] : [A]),
  count = async () => (await c.get(B, 1, "jobs", "j")).count;
bo.db.connect();
await bo.db.synced();
n.mute.down = true;
await ana.db.space(A).jobs.update("j", { count: 5 });
await ana.sync();
await c.move(A, 1, "jobs", "j", B);
await bo.db.space(A).jobs.update("j", { count: 3 });
w.must(await w.until(30000, async () => (await count()) === 8), "the first total did not arrive");
await bo.db.space(A).jobs.update("j", { count: 4 });
n.mute.down = false;
n.front.sweep();
w.must((await bo.sync()) && (await count()) === 9, "the second total did not arrive");
const { conflicts } = (await c.ask(`/v1/spaces/${B}/conflicts?version=1`)).json,
  isOpen = ({ lost }) => conflicts.some((x) => x.lost.position === lost.position);
w.must(
  await w.until(30000, async () => (await bo.sync(), bo.db.conflicts.some(isOpen))),
  "Bo was not told",
);
const closed = bo.db.conflicts.find((x) => !isOpen(x)),
  kept = await closed?.keep("lost");
await bo.sync();
w.finish(
  !closed,
  "that Bo lists only the open conflict",
  closed
    ? `a closed one too. To keep it gave ${w.show(await kept.verdict)}, and the sum is ${await count()}`
    : "that",
);
