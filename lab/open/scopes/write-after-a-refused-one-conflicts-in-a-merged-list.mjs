// Offline, Ana writes a merged list twice, and a rule refuses her first edit. Nobody else has touched the list, but her second write has a conflict.
// With CONTROL=1 the rule allows both. OLD=1 plays it on a node of release 0.4, which passes. Written by a model.
import * as w from "./lib/releases.mjs";

w.limit(100);
if (process.env.OLD) w.release.program = w.OLD;
const c = await w.cluster([
  "  - {create: jobs, fields: {n: int, steps: {type: array, of: string, merge: list}}}",
]);
await c.rules(1, "rules:\n  - {name: cap, collection: jobs, on: [update], allow: 'after.n != 13'}");
await c.post(1, w.create("jobs", "j", { steps: ["Isolate"] }));
const ana = await c.device(w.whole("ana"), 1);
await ana.s.jobs.update("j", { steps: ["Drain"], n: w.CONTROL ? 1 : 13 });
await ana.s.jobs.update("j", { steps: ["Flush"], n: 1 });
await ana.sync();
const { conflicts } = (await c.call(`/v1/spaces/${w.S}/conflicts?version=1`)).json;
w.finish(
  !conflicts.length,
  "no conflict",
  `${conflicts.length}, and the steps ${w.show((await c.get(1, "jobs", "j")).steps)}`,
);
