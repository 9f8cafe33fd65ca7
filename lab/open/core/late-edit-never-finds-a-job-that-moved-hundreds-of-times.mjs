// A tablet edits one job offline, while the job passes through 400 spaces. The zones are 60 ms apart, so to follow it takes longer than the ten seconds
// that one step has, and each step begins again. With no fault, the edit must get a verdict (P3).
// CONTROL=1 moves the job 20 times. SERVER=path/to/shapeshift plays it on another binary. Written by a model.
import * as w from "./lib/world.mjs";
w.limit(240);
const HOPS = w.CONTROL ? 20 : 400,
  way = (hop) => `${w.GROUPS[hop % 8]}:crew-${hop}`,
  c = await w.cluster({ flags: ["--shards", 8], program: process.env.SERVER ?? w.BIN });
await c.publish(1, ["{create: jobs, fields: {n: int}}"]);
await w.placement(c);
await c.post(way(0), 1, w.create("jobs", "j", { n: 0 }));
const tablet = await c.device("ana", 1, [way(0)]);
await tablet.db.space(way(0)).jobs.update("j", { n: 1 });
for (let hop = 0; hop < HOPS; hop++) await c.move(way(hop), 1, "jobs", "j", way(hop + 1));
for (const n of c.nodes) n.back.delay = 30;
const began = Date.now();
tablet.db.connect();
const isDecided = await w.until(70000, () => !tablet.db.pending.length);
w.finish(
  isDecided,
  `a verdict on an edit to a job that has moved ${HOPS} times`,
  `${isDecided ? "one" : "none"} in ${Date.now() - began} ms`,
);
