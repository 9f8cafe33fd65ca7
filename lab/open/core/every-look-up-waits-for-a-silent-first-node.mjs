// The node that an app lists first is paused. The tablet syncs through another, and then looks three jobs up on the server, one after the other.
// The later look-ups must not wait for the paused node again. CONTROL=1 pauses the node that is listed last. Written by a model.
import path from "node:path";
import { pathToFileURL } from "node:url";
import * as w from "./lib/world.mjs";
w.limit(150);
const c = await w.cluster({ flags: ["--shards", 2] }),
  SPACE = "east:crew",
  { withQueries } = await import(pathToFileURL(path.resolve("js/client/dist/queries/index.js")));
await c.publish(1, ["{create: jobs, fields: {n: int}}"]);
await w.placement(c);
await c.post(SPACE, 1, w.create("jobs", "j", { n: 0 }));
const tablet = await c.device("ana", 1, [SPACE]),
  { jobs } = withQueries(tablet.db).space(SPACE),
  waits = [];
c.nodes[w.CONTROL ? 2 : 0].run.child.kill("SIGSTOP");
await w.sleep(4000);
tablet.db.connect();
w.must(
  (await w.within(30000, tablet.db.synced())) !== "timeout",
  "the tablet did not sync through the other nodes",
);
for (let i = 0; i < 3; i++) {
  const began = Date.now();
  w.must(await jobs.lookUp("j"), "the job was not found");
  waits.push(Date.now() - began);
}
w.finish(
  Math.max(...waits.slice(1)) < 2000,
  "the second and third look-ups to take under 2 s",
  `waits of ${waits.join(", ")} ms`,
);
